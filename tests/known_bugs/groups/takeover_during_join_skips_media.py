#!/usr/bin/env python3
"""D3, V15: a viewer whose splitter crashes just after its welcome skips about 1 s, although every feed is intact.

Trigger: the active splitter is killed within about 20 ms of a welcome, before the standby has that session. Up to 6 tries,
  because of that window. CONTROL=1 kills it 0.5 s after the welcomes.
Expected: the output is one contiguous slice of the source.
Got: the viewer plays some media, skips 0.8 to 1.2 s, and continues.
Cause (from reading): crates/proofcast-viewer/src/session/epoch_follower.rs, follow_welcome keeps the playout cursor within a lineage,
  while the successor, which admits the viewer anew only after REPORT_WINDOW, picks a later start block for it.
"""

from harness import *

with Broadcast() as broadcast:
    splitters = broadcast.create_splitters([[LOCAL, LOCAL]])
    broadcast.start_splitters()
    for _ in range(2):
        broadcast.start_viewer()
    broadcast.wait_for_playback()
    for try_count in range(1, 7):
        time.sleep(2)
        active = next(splitter for splitter in splitters if splitter.get_role() == "active")
        viewers = [broadcast.start_viewer() for _ in range(3)]
        assert wait_until(lambda: has_joined(viewers[1]), 5, 0.002) is not None
        time.sleep(0.5 if IS_CONTROL else 0)
        active.kill_child()
        time.sleep(4.5)
        if jumps := [jump for viewer in viewers for jump in viewer.output.list_jumps_s()]:
            print([viewer.output.runs for viewer in viewers])
            break
        for viewer in viewers:
            viewer.send_signal(signal.SIGTERM)
        require_condition(active.start_child().is_healthy, 15, "/healthz of the restarted splitter")
    exit_with_verdict(not jumps, f"jumps_s={jumps} try_count={try_count}")
