"""Promises D16, D15, V3 and V7: streams up to 20 Mb/s are carried, and a viewer without UDP is served in full or refused.

Trigger: plain use. One splitter without a cache, a 12 Mb/s stream, and one viewer with --no-peers (the same path as
with blocked UDP). No fault.
Expected: the viewer gets at least 99% of the stream, or is told that it does not fit.
Got: it skips half of the stream or more, in hundreds of gaps, while its state is `watching` and `problem` is null.
Cause: the viewer sends one request for at most 64 / connection count chunks (crates/proofcast-viewer/src/requests/
selection.rs, Selector::list_candidates), and the splitter silently drops every signal above 100 a second
(crates/proofcast-splitter/src/shard/session.rs, MESSAGES_PER_SECOND in Session::open_signal).
CONTROL=1: the same stream to a viewer that uses UDP.
"""

import os
import time

from harness import IS_CONTROL, LOCAL, Broadcast, exit_with_verdict

DURATION_S = 15

with Broadcast(int(os.environ.get("RATE_BPS", 12_000_000))) as broadcast:
    (splitter,) = broadcast.create_splitters([[LOCAL]])
    broadcast.start_splitters()
    viewer = broadcast.start_viewer(*([] if IS_CONTROL else ["--no-peers"]))
    broadcast.wait_for_playback()
    time.sleep(4)
    jump_count = len(viewer.output.list_jumps_s())
    time.sleep(DURATION_S)
    jumps_s, status = viewer.output.list_jumps_s()[jump_count:], viewer.get_status()
    skipped_ratio = sum(jumps_s) / DURATION_S
    exit_with_verdict(
        skipped_ratio <= 0.01 and viewer.output.get_longest_stall_s() < 3,
        (
            f"skipped_ratio={skipped_ratio:.2f} gap_count={len(jumps_s)} state={status['state']} problem={status['problem']} "
            f"rate_limited={splitter.get_status()['group']['counters']['datagrams']['rate_limited']}"
        ),
    )
