"""`watch --play` exits 1 at the end of a match in which it has played nothing.

Promise: docs/viewer.md#states and docs/matches.md#the-end (`watch` exits 0 when the match has ended).
Trigger: no fault. The encoder stops at the final whistle, a viewer starts with --play, and the operator runs
  `match end`. A cancelled match has the same effect. With CONTROL=1 the encoder keeps running.
Expected: exit status 0, as without --play.
Got: exit status 1 and "error: the player failed with exit status: 2".
Cause: mpv exits 2 on an empty stream, and crates/proofcast/src/watch.rs, drain_outputs returns the player's status
  although the viewer itself has closed the stream.
"""

import shutil
import time

from harness import BINARY, IS_CONTROL, Broadcast, enter_network_namespace, exit_with_figures, wait_until

enter_network_namespace()
assert shutil.which("mpv"), "mpv is not installed"
with Broadcast() as broadcast:
    (broadcast.directory / "mpv.conf").write_text("vo=null\nao=null\n")
    broadcast.start_splitter()
    command = "ffmpeg -v error -re -f lavfi -i testsrc2=size=160x90:rate=25 -c:v libx264 -tune zerolatency -g 25"
    command += f" -t {60 if IS_CONTROL else 2} -f mpegts udp://127.0.0.1:{broadcast.feed_ports[0]}?pkt_size=1316"
    encoder = broadcast.start_process("encoder", command.split())
    if not IS_CONTROL:
        assert encoder.wait(20) == 0
    time.sleep(8)
    viewer = broadcast.start_process(
        "viewer", [BINARY, "watch", broadcast.link, "--play"], {"MPV_HOME": str(broadcast.directory)}
    )
    assert wait_until(lambda: "joined" in broadcast.read_log("viewer"), 10)
    time.sleep(3)
    assert broadcast.run_command("match", "end").returncode == 0
    exit_status = viewer.wait(20)
    log = broadcast.read_log("viewer")
    assert "the match has ended" in log, log
    exit_with_figures(exit_status == 0, f"exit_status={exit_status} last_line={log.splitlines()[-1]!r}")
