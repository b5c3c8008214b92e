"""On a short uplink, refused viewers make the served ones lose media in a takeover.

Promise: B5, D3, D15 (a viewer that is being served loses nothing to a newcomer).
Trigger: with uplink_kbps = 5000, two viewers without UDP play 1 Mb/s and 14 later ones are refused. The active
splitter is killed.
Expected: the two resume within 3 s and skip nothing, as they do without the refused viewers.
Actual: they skip seconds of media.
Cause (from reading): the successor's FallbackBudget starts empty. Every refused viewer begins with a light demand
and the priority OnlyPath, and shares one queue with the served ones, whose new reservations are on probation for 3 s.
"""

import time

from harness import IS_CONTROL, LOCAL, Broadcast, enter_private_network, exit_with_verdict, require_condition

enter_private_network()
with Broadcast() as broadcast:
    namespace = broadcast.create_namespace()
    chain = "type filter hook input priority 0; iifname uplink meta l4proto udp drop;"
    namespace.run_shell(f"nft 'table inet firewall {{ chain input {{ {chain} }}; }}'")
    active, _ = broadcast.create_splitters([[LOCAL, LOCAL]], limits="uplink_kbps = 5000")
    broadcast.start_splitters()
    viewers = [broadcast.start_viewer(namespace=namespace) for _ in range(2)]
    broadcast.wait_for_playback()
    time.sleep(4)
    for _ in range(0 if IS_CONTROL else 14):
        broadcast.start_viewer(namespace=namespace)
        time.sleep(0.1)
    time.sleep(7)
    require_condition(lambda: all(viewer.output.is_playing() for viewer in viewers), 1, "media at the oldest viewers")
    jump_counts = [len(viewer.output.list_jumps_s()) for viewer in viewers]
    failure_time = time.monotonic()
    active.kill_child()
    time.sleep(8)
    stalls_s = [viewer.output.get_longest_stall_s(failure_time) for viewer in viewers]
    skipped_s = [round(sum(viewer.output.list_jumps_s()[count:]), 1) for viewer, count in zip(viewers, jump_counts)]
    exit_with_verdict(max(stalls_s) < 3 and max(skipped_s) == 0, f"stalls_s={stalls_s} skipped_s={skipped_s}")
