"""Promises B4, V6 and V7: a viewer without UDP recovers by itself from a short outage.

Trigger: a 6 Mb/s stream, one viewer with --no-peers (the same path as with blocked UDP), no cache. The active splitter is
paused for 1 s, once.
Expected: playback is clean again a few seconds later, as it was before.
Got: the viewer skips a large part of every second from then on, until it is restarted.
Cause: each request that times out adds a media connection, up to 12, and the count never falls again
(crates/proofcast-viewer/src/requests/mod.rs, RequestScheduler::expire_requests). A request covers 64 / count chunks
(requests/selection.rs, Selector::list_candidates), so the requests double, and exceed the 100 signals a second that
crates/proofcast-splitter/src/shard/session.rs, Session::open_signal, accepts.
CONTROL=1: no pause.
"""

import os
import signal
import time

from harness import IS_CONTROL, LOCAL, Broadcast, exit_with_verdict

DURATION_S = 15

with Broadcast(int(os.environ.get("RATE_BPS", 6_000_000))) as broadcast:
    (splitter,) = broadcast.create_splitters([[LOCAL]])
    broadcast.start_splitters()
    viewer = broadcast.start_viewer("--no-peers")
    broadcast.wait_for_playback()
    time.sleep(6)
    initial_jump_count = len(viewer.output.list_jumps_s())
    if not IS_CONTROL:
        splitter.send_signal(signal.SIGSTOP)
        time.sleep(1)
        splitter.send_signal(signal.SIGCONT)
    time.sleep(10)
    jump_count = len(viewer.output.list_jumps_s())
    time.sleep(DURATION_S)
    jumps_s = viewer.output.list_jumps_s()[jump_count:]
    skipped_ratio = sum(jumps_s) / DURATION_S
    exit_with_verdict(
        skipped_ratio <= 0.01 and viewer.output.get_longest_stall_s() < 4,
        (
            f"gap_count_before={initial_jump_count} skipped_ratio_10_to_25_s_later={skipped_ratio:.2f} gap_count={len(jumps_s)} "
            f"rate_limited={splitter.get_status()['group']['counters']['datagrams']['rate_limited']}"
        ),
    )
