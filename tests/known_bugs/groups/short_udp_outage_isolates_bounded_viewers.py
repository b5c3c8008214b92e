"""A UDP outage of 3 s leaves viewers with `--max-peers 8` without any neighbor for 30 s.

Promise: honest viewers get 99% of chunks on time on 8 streams of splitter uplink, and a viewer "recovers by itself
from ... an outage" (README.md#promises, docs/viewer.md#paths).
Trigger: UDP to and from the splitters is dropped for 3 s while TCP works. A block at the viewers' side has the same
effect on the viewers behind it.
Expected: from 10 s after the outage every viewer plays the whole stream again, as it does without a peer limit
(MAX_PEERS=none).
Actual: no viewer has a neighbor, the fallback serves three or four of them, and the others play nothing for about 30 s.
Cause: the viewers join again and ping through the tunnel, which clears Claims::address. NeighborGraph::set_profile
then removes every edge, and each removal occupies a NAT entry for NAT_TIMEOUT. With a limit of 8,
Node::count_nat_entries is 0, so add_suppliers adds nobody, not even a former neighbor whose entry the NAT still holds.
"""

import os
import time

from harness import IS_CONTROL, LOCAL, Broadcast, enter_private_network, exit_with_verdict, unblock_ports

RATE_BPS = 600_000
VIEWER_COUNT = 16
OUTAGE_S = 3
RECOVERY_S = 10
OBSERVATION_S = 12
MAX_PEERS = os.environ.get("MAX_PEERS", "8")


def count_played_packets(viewer):
    return sum(last - first + 1 for first, last in list(viewer.output.runs))


enter_private_network()
with Broadcast(RATE_BPS) as broadcast:
    splitters = broadcast.create_splitters([[LOCAL, LOCAL]], limits=f"uplink_kbps = {RATE_BPS * 8 // 1000}")
    broadcast.start_splitters()
    for _ in range(VIEWER_COUNT):
        broadcast.start_viewer(*(() if MAX_PEERS == "none" else ("--max-peers", MAX_PEERS)))
        time.sleep(0.25)
    broadcast.wait_for_playback()
    time.sleep(4)
    if not IS_CONTROL:
        ports = ", ".join(str(splitter.port) for splitter in splitters)
        LOCAL.run_shell(
            "nft 'table inet udp_outage { chain input { type filter hook input priority 0; "
            f"udp sport {{ {ports} }} drop; udp dport {{ {ports} }} drop; }}; }}'"
        )
        time.sleep(OUTAGE_S)
        unblock_ports("udp_outage")
    time.sleep(RECOVERY_S)
    initial_counts = [count_played_packets(viewer) for viewer in broadcast.viewers]
    time.sleep(OBSERVATION_S)
    played_ratios = sorted(
        round((count_played_packets(viewer) - initial_count) / (OBSERVATION_S * broadcast.packets_per_second), 2)
        for viewer, initial_count in zip(broadcast.viewers, initial_counts)
    )
    peer_counts = [viewer.get_status().get("reachable_peer_count") for viewer in broadcast.viewers]
    exit_with_verdict(played_ratios[0] >= 0.9, f"played_ratios={played_ratios} reachable_peer_counts={peer_counts}")
