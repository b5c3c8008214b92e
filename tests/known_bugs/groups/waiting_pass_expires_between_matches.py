#!/usr/bin/env python3
"""V11, M5: a viewer that waits for a match with a valid ticket exits 1 if the splitters are stopped for over 5 minutes.

Trigger: after `match end` a viewer waits. The splitter is stopped for 310 s, in which the ticket expires. Then it starts, and so
  does the match. libfaketime advances the restarted splitter's clock; with VARIANT=real the script sleeps instead.
  CONTROL=1 stops the splitter for 200 s, in which the ticket expires too.
Expected: "it is admitted even if the ticket expires before the start" (docs/viewer.md).
Got: exit 1, "the ticket has expired; log in again".
Cause: crates/proofcast-proto/src/wire/waiting_pass.rs, LIFETIME_S = 300. Only a refusal renews the pass, so a longer stop of
  the splitters, or sleep of the viewer, voids it.
"""

from harness import *

STOP_DURATION_S = 200 if IS_CONTROL else 310
with Broadcast(rate_bps=200_000) as broadcast:
    (splitter,) = broadcast.create_splitters([[LOCAL]])
    broadcast.require_tickets()
    broadcast.start_splitters()
    require_condition(lambda: broadcast.run_command("match", "end").returncode == 0, 10, "`match end`")
    viewer = broadcast.start_viewer("--ticket", create_ticket("account", 30))
    require_condition(lambda: "has not started" in viewer.read_log(), 10, "the no_match refusal")
    splitter.send_signal(signal.SIGTERM)
    splitter.child.wait()
    if os.environ.get("VARIANT") == "real":
        time.sleep(STOP_DURATION_S)
    else:
        library_path = next(Path("/usr/lib").glob("*/faketime/libfaketimeMT.so.1"))
        splitter.environment.update(
            LD_PRELOAD=str(library_path), FAKETIME=f"+{STOP_DURATION_S}", DONT_FAKE_MONOTONIC="1"
        )
    require_condition(splitter.start_child().is_healthy, 10, "/healthz after the restart")
    assert broadcast.run_command("match", "start").returncode == 0
    require_condition(lambda: viewer.output.is_playing() or not viewer.is_running(), 15, "an answer to the viewer")
    exit_with_verdict(viewer.is_running(), f"viewer_exit={viewer.child.poll()} last_line={get_last_log_line(viewer)!r}")
