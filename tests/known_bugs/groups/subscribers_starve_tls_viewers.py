"""A core node with many edges and few teams stops serving its viewers that play over TLS, without any fault.

Promise: a viewer without peers plays from the splitter's spare uplink (docs/viewer.md#paths).
Trigger: 12 edges subscribe at a core node that has one team, at the default uplink of 10 Gb/s. There is no cache.
A ladder of three renditions needs only 4 edges.
Expected: uninterrupted playback, as without the edges (CONTROL=1).
Actual: the viewers with --no-peers skip seconds of media, or stop playing.
Probable cause: as in standby_restart_stalls_tls_viewers.py. The subscribers' traffic is charged to the pacer
`throttle`, and exceeds its `min_spread_kbps` of 8 streams for each team, so the fallback waits ever longer.
"""

import time

from harness import IS_CONTROL, LOCAL, Broadcast, enter_private_network, exit_with_verdict, require_condition

EDGE_COUNT = 12
OBSERVATION_S = 25
MAX_ERRORED_S = 2

enter_private_network()
with Broadcast(rate_bps=3_000_000) as broadcast:
    core, *edges = broadcast.create_splitters([[LOCAL]] * (1 + EDGE_COUNT), limits="shard_count = 1")
    broadcast.config_path.write_text('core_groups = ["group0"]\n' + broadcast.config_path.read_text())
    broadcast.splitters = [core]
    broadcast.start_splitters()
    viewers = [broadcast.start_viewer("--no-peers") for _ in range(2)]
    broadcast.wait_for_playback()
    for edge in [] if IS_CONTROL else edges:
        edge.command = edge.command[: edge.command.index("--input")]
        require_condition(edge.start_child().is_healthy, 20, f"/healthz of {edge.log_path.stem}")
    # Excludes the edges' initial backlogs.
    time.sleep(10)
    initial_jump_counts = [len(viewer.output.list_jumps_s()) for viewer in viewers]
    start_time = time.monotonic()
    time.sleep(OBSERVATION_S)
    skipped_s = max(sum(viewer.output.list_jumps_s()[count:]) for viewer, count in zip(viewers, initial_jump_counts))
    stall_s = max(viewer.output.get_longest_stall_s(start_time) for viewer in viewers)
    exit_with_verdict(max(skipped_s, stall_s) <= MAX_ERRORED_S, f"skipped_s={skipped_s:.1f} stall_s={stall_s}")
