"""Promise D15: a viewer that needs much of the stream from the splitter is served in full or refused.

Trigger: a 400 kb/s stream (a low rendition), limits.fallback_kbps of 4 streams, and 7 viewers with --no-peers.
Expected: the 3 oldest get the whole stream, and the others are refused, as at 1 and 3 Mb/s.
Got: no viewer gets the whole stream, and several get a fraction of it.
Cause: crates/proofcast-splitter/src/fallback_budget.rs, FallbackBudget::allocate_rate, ranks and refuses only demands
above MAX_LIGHT_DEMAND, a fixed 100 contents. At this rate the whole stream is a demand of about 90, so those viewers
share the bucket at random.
CONTROL=1: the same at 3 Mb/s.
"""

import time

from harness import IS_CONTROL, LOCAL, Broadcast, exit_with_verdict

DURATION_S = 15
RATE_BPS = 3_000_000 if IS_CONTROL else 400_000


def count_played_packets(viewer):
    return sum(last - first + 1 for first, last in viewer.output.runs)


with Broadcast(RATE_BPS) as broadcast:
    broadcast.create_splitters([[LOCAL]], limits=f"fallback_kbps = {RATE_BPS * 4 // 1000}")
    broadcast.start_splitters()
    for _ in range(7):
        broadcast.start_viewer("--no-peers")
        time.sleep(1)
    time.sleep(8)
    initial_counts = [count_played_packets(viewer) for viewer in broadcast.viewers]
    time.sleep(DURATION_S)
    ratios = [
        round((count_played_packets(viewer) - count) / DURATION_S / broadcast.packets_per_second, 2)
        for viewer, count in zip(broadcast.viewers, initial_counts)
    ]
    exit_with_verdict(
        max(ratios) > 0.95 and not any(0.05 < ratio <= 0.95 for ratio in ratios), f"played_ratios={ratios}"
    )
