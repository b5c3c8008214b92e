"""A viewer whose UDP is blocked while the standby is down rejoins five times a second instead of tunneling.

Promise: a viewer whose UDP is blocked continues over TLS, with a stall of under 2 s on ordinary paths
(docs/viewer.md#paths, journal/bugs/throttled-udp.md).
Trigger: the standby is down when the viewer joins. Later the viewer's UDP is dropped in both directions.
Expected: a stall of at most 3 s and a few joins, as with a running standby (CONTROL=1).
Actual: the viewer joins about every 210 ms until the splitter refuses it as rate_limited, and tunnels only then.
Cause: SplitterPaths::is_stalled_without_standby starts a search 200 ms after each unanswered ping, which ends at
the active splitter. handle_welcome then restarts Timer::UdpTimeout (700 ms), so that timer never expires.
"""

import os
import time

from harness import IS_CONTROL, LOCAL, Broadcast, enter_private_network, exit_with_verdict, list_joined_ports

OBSERVATION_S = 14
MAX_STALL_S = 3
MAX_JOIN_COUNT = 4
DROP_UDP = (
    "nft 'table inet block {{ chain input {{ type filter hook input priority 0; {} meta l4proto udp drop; }}; }}'"
)

enter_private_network()
with Broadcast() as broadcast:
    namespace = broadcast.create_namespace()
    active, standby = broadcast.create_splitters([[LOCAL, LOCAL]])
    broadcast.start_splitters()
    if not IS_CONTROL:
        standby.kill_child()
    time.sleep(1)
    for _ in range(3):
        broadcast.start_viewer()
    viewer = broadcast.start_viewer(namespace=namespace)
    broadcast.wait_for_playback()
    time.sleep(float(os.environ.get("BLOCK_DELAY_S", "4")))
    start_time, initial_join_count = time.monotonic(), len(list_joined_ports(viewer))
    namespace.run_shell(DROP_UDP.format(""))
    LOCAL.run_shell(DROP_UDP.format(f"ip saddr {namespace.address}"))
    time.sleep(OBSERVATION_S)
    stall_s = viewer.output.get_longest_stall_s(start_time)
    join_count = len(list_joined_ports(viewer)) - initial_join_count
    exit_with_verdict(
        stall_s <= MAX_STALL_S and join_count <= MAX_JOIN_COUNT,
        f"stall_s={stall_s} join_count={join_count} skipped_s={sum(viewer.output.list_jumps_s()):.1f} "
        f"is_rate_limited={'rate_limited' in active.read_log()}",
    )
