"""After outages of 0.4 s, a splitter with an unlimited link refuses viewers that it was serving.

Promise: B4, D15, and docs/delivery.md#a-narrow-link (a false alarm must refuse nobody).
Trigger: four viewers without UDP play 1 Mb/s. The path from the splitter drops all packets for 0.4 s, three times.
Expected: nothing is skipped, because TCP retransmits well within the play deadline of 2 s.
Actual: served viewers are refused ("the splitter has no uplink left") for many seconds.
Cause: probes that TCP retransmits look like a queue that drains, so LinkEstimator::continue_test cuts the limit.
Its floor is at most 1.3 times the earlier traffic, and with `rise_count > 0 || is_dropping` only that traffic.
Pacing takes 95% of it and reservations keep 94% of the rest, so a reservation ends. A new one needs the peak
rate to fit 85% of the uplink beside the headroom for turns, which takes several probes.
"""

import time

from harness import IS_CONTROL, LOCAL, Broadcast, enter_private_network, exit_with_verdict, wait_until

OUTAGE_DURATION_S = 0.4


def drop_packets(namespace, table_name, expression):
    chain = f"type filter hook input priority 0; iifname uplink {expression} drop;"
    namespace.run_shell(f"nft 'table inet {table_name} {{ chain input {{ {chain} }}; }}'")


enter_private_network()
with Broadcast() as broadcast:
    namespace = broadcast.create_namespace()
    drop_packets(namespace, "firewall", "meta l4proto udp")
    broadcast.create_splitters([[LOCAL]])
    broadcast.start_splitters()
    viewers = [broadcast.start_viewer(namespace=namespace) for _ in range(4)]
    broadcast.wait_for_playback()
    time.sleep(6)
    for _ in range(3):
        if not IS_CONTROL:
            drop_packets(namespace, "outage", "")
            time.sleep(OUTAGE_DURATION_S)
            namespace.run_shell("nft delete table inet outage")
        time.sleep(4)
    wait_until(lambda: all(viewer.output.is_playing() for viewer in viewers), 8)
    stalls_s = [viewer.output.get_longest_stall_s() for viewer in viewers]
    refused_count = sum("no uplink left" in viewer.read_log() for viewer in viewers)
    exit_with_verdict(refused_count == 0 and max(stalls_s) < 3, f"refused_count={refused_count} stalls_s={stalls_s}")
