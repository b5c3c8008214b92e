"""B4, D15, D21.

Trigger: a 450 kb/s stream with limits.uplink_kbps = 3600 (8 streams) and 4 ordinary viewers. Then 10 --no-peers viewers
join. No fault. Arguments: TEAM_SIZE NO_PEERS_COUNT STREAM_KBPS UPLINK_KBPS. CONTROL=1 omits the 10.
Expected: the 4 keep 99% of the packets on time, and the viewers that do not fit are refused.
Got: within 3 to 8 s all 14 viewers play nothing, and none recovers. At 1 Mb/s with 16 such viewers the 4 kept playing.
Cause (from reading): crates/proofcast-splitter/src/team/block_plan.rs, plan_block keeps the direct mode, whose pushes have
the lowest priority in crates/proofcast-splitter/src/shard/egress.rs, EgressScheduler::push_message. That queue drops nothing
by age and holds MIN_QUEUE_LENGTH entries, 6 s at this uplink, so once it is full every chunk leaves after its deadline.
"""

from harness import *

TEAM_SIZE, NO_PEERS_COUNT, STREAM_KBPS, UPLINK_KBPS = map(int, sys.argv[1:5] or (4, 10, 450, 3600))
with Broadcast(limits=dict(uplink_kbps=UPLINK_KBPS)) as broadcast:
    encoder = start_broadcast(broadcast, TEAM_SIZE, rate_bps=STREAM_KBPS * 1000)
    time.sleep(4)
    others = [
        broadcast.start_viewer(is_checked=False, watch_options=("--no-peers",))
        for _ in range(0 if IS_CONTROL else NO_PEERS_COUNT)
    ]
    first_sequence = len(encoder.send_times)
    time.sleep(25)
    sequences = range(first_sequence, len(encoder.send_times))
    time.sleep(3)
    status, team = broadcast.viewers[0].get_status(), broadcast.find_active_splitter().get_status()["teams"]
    ratios, other_ratios = (
        [broadcast.compute_on_time_ratio(viewer, sequences) for viewer in viewers]
        for viewers in (broadcast.viewers, others)
    )
    print(f"teams={team} no_peers_on_time_ratios={other_ratios}")
    exit_with_verdict(
        min(ratios) >= 0.99,
        f"team_on_time_ratios={ratios} state={status['state']} problem={status['problem']!r} "
        f"scheduling_delay_s={encoder.max_scheduling_delay_s:.2f}",
    )
