"""Two viewers with slow downlinks make the splitter refuse a viewer whose link is fine.

Promise: B4, D15, and docs/delivery.md#a-narrow-link (the limit is what the splitter's own link carries).
Trigger: three viewers with --no-peers play 1 Mb/s on separate links. The downlinks of the two oldest fall to 700 kb/s.
Expected: the third plays everything, because neither its link nor the splitter's is limited.
Actual: it is refused ("the splitter has no uplink left") for as long as the slow viewers stay.
Cause: PathSampler::poll_sample takes the delay of two of three members for that of the splitter's link. A full
downlink responds to the rate, so LinkEstimator cuts the limit. The budget then serves the oldest members, who are
the slow ones, and each probe fails on their links. The third member's zero delay never counts against the cut.
"""

import time

from harness import IS_CONTROL, LOCAL, Broadcast, enter_private_network, exit_with_verdict, get_last_log_line

SETTLE_DURATION_S, MEASUREMENT_DURATION_S = 10, 10


def count_played_packets(viewer):
    return sum(last - first + 1 for first, last in viewer.output.runs)


enter_private_network()
with Broadcast() as broadcast:
    namespaces = [broadcast.create_namespace() for _ in range(3)]
    broadcast.create_splitters([[LOCAL]])
    broadcast.start_splitters()
    for namespace in namespaces:
        healthy_viewer = broadcast.start_viewer("--no-peers", namespace=namespace)
        broadcast.wait_for_playback()
    time.sleep(4)
    if not IS_CONTROL:
        for index in (1, 2):
            LOCAL.run_shell(f"tc qdisc add dev site{index} root tbf rate 700kbit burst 5k latency 300ms")
    time.sleep(SETTLE_DURATION_S)
    initial_count = count_played_packets(healthy_viewer)
    time.sleep(MEASUREMENT_DURATION_S)
    played_count = count_played_packets(healthy_viewer) - initial_count
    played_ratio = played_count / broadcast.packets_per_second / MEASUREMENT_DURATION_S
    exit_with_verdict(played_ratio > 0.9, f"played_ratio={played_ratio:.2f} log={get_last_log_line(healthy_viewer)!r}")
