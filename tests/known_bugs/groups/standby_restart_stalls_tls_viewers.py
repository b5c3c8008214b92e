"""The restart of a standby stalls the viewers that play over TLS, and they skip media.

Promise: a standby can be restarted during a match (docs/operator.md#standbys). Release 0.2.0 passes.
Trigger: a standby restarts and subscribes to the last 12 s of the stream. There is no cache.
Expected: no skipped media, as without the restarts (CONTROL=1).
Actual: the viewers with --no-peers stall for about 3 s, and skip 1 to 2 s. Those with UDP are not affected.
Probable cause: select_transmit in shard/egress.rs passes the standby's backlog to record_wire_bytes, which also
charges it to the pacer `throttle`. That runs at `spread_kbps`, a few Mb/s, so the fallback waits for seconds.
"""

import time

from harness import IS_CONTROL, LOCAL, Broadcast, enter_private_network, exit_with_verdict, require_condition

BACKLOG_S = 12
RESTART_COUNT = 4
OBSERVATION_S = 6
MAX_SKIPPED_S = 0.3

enter_private_network()
with Broadcast(rate_bps=3_000_000) as broadcast:
    active, standby = broadcast.create_splitters([[LOCAL, LOCAL]], limits="shard_count = 1")
    broadcast.start_splitters()
    viewers = [broadcast.start_viewer("--no-peers") for _ in range(3)]
    broadcast.wait_for_playback()
    time.sleep(BACKLOG_S)
    initial_jump_counts = [len(viewer.output.list_jumps_s()) for viewer in viewers]
    start_time = time.monotonic()
    for _ in range(RESTART_COUNT):
        if not IS_CONTROL:
            standby.kill_child()
            require_condition(standby.start_child().is_healthy, 20, "/healthz of the standby")
        time.sleep(OBSERVATION_S)
    skipped_s = max(sum(viewer.output.list_jumps_s()[count:]) for viewer, count in zip(viewers, initial_jump_counts))
    stall_s = max(viewer.output.get_longest_stall_s(start_time) for viewer in viewers)
    exit_with_verdict(skipped_s <= MAX_SKIPPED_S, f"skipped_s={skipped_s:.1f} stall_s={stall_s}")
