"""D15 ("served in full or refused, and viewers without UDP come first"), V7.

Trigger: a 3 Mb/s stream with limits.uplink_kbps = 24000 (8 streams), 4 ordinary viewers and 4 with --no-peers. No fault.
CONTROL=1 has 5 ordinary viewers, so the team relays instead of using the direct mode.
Expected: as in the control, at least one --no-peers viewer is served in full, and the others are refused.
Got: all four get 35% to 50% of the stream, so none has a picture.
Cause: crates/proofcast-splitter/src/team/block_plan.rs, plan_block selects the direct mode from the count of UDP members
alone. crates/proofcast-splitter/src/shard/egress.rs, EgressScheduler::get_spare_kbps omits the direct pushes, which
share the fallback's queue, so FallbackBudget::allocate_rate admits more viewers than the uplink carries.
"""

from harness import *

with Broadcast(limits=dict(uplink_kbps=24_000)) as broadcast:
    encoder = start_broadcast(broadcast, 5 if IS_CONTROL else 4, rate_bps=3_000_000)
    time.sleep(4)
    viewers = [broadcast.start_viewer(is_checked=False, watch_options=("--no-peers",)) for _ in range(4)]
    time.sleep(8)
    first_sequence = len(encoder.send_times)
    time.sleep(15)
    sequences = range(first_sequence, len(encoder.send_times))
    time.sleep(3)
    mode = broadcast.find_active_splitter().get_status()["teams"][0]["mode"]
    ratios = [broadcast.compute_on_time_ratio(viewer, sequences) for viewer in viewers]
    exit_with_verdict(max(ratios) >= 0.95, f"team_mode={mode} no_peers_on_time_ratios={ratios}")
