"""A viewer that played from the cache at a full broadcast, and slept through the end, never exits.

Promise: M4 (a viewer that was asleep exits 0 when it next reaches a splitter).
Trigger: the group is at capacity, so the viewer plays from the cache. It is paused from before
    `match end` until the live document has expired. CONTROL=1 does not pause it.
Expected: exit status 0.
Got: it reaches the splitter and waits for the next match, which it appends to the same output.
Cause: without a session its join has no `resume`, so the answer is NoMatch, not MatchEnded.
    SplitterSession::handle_join_reply never compares LastEndedMatch with the match that it has played.
"""

from harness import *

with Broadcast(has_cache=True, limits="team_capacity = 2\nmax_team_count = 1") as broadcast:
    broadcast.start_splitter()
    start_origin_proxy(broadcast)
    UdpFeed(broadcast.feed_ports)
    for _ in range(2):
        Viewer(broadcast).wait_for_join()
    viewer = Viewer(broadcast)
    assert viewer.wait_for_media() and wait_until(lambda: "at capacity" in viewer.read_log(), 5), viewer.read_log()
    if not IS_CONTROL:
        viewer.process.send_signal(signal.SIGSTOP)
    resume_time = time.monotonic() + (0 if IS_CONTROL else 9)
    assert broadcast.run_command("match", "end").returncode == 0
    sleep_until(resume_time)
    viewer.process.send_signal(signal.SIGCONT)
    has_exited = wait_until(lambda: viewer.process.poll() == 0, 8)
    exit_with_figures(
        has_exited, f"exit_status={viewer.process.poll()} last_line={viewer.read_log().splitlines()[-1]!r}"
    )
