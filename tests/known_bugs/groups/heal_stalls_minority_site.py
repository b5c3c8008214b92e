#!/usr/bin/env python3
"""B4, B5: the end of a partition stalls the viewers of the smaller site, and they skip media.

Trigger: the standby, whose feed lags by LAG_S (1.5), serves 1 of 5 viewers during a partition, which then heals.
  With CONTROL=1 the partition lasts.
Expected: that viewer returns to the first splitter without a loss of media.
Got: it stalls for about 2 s after the heal, and skips media.
Cause: from the logs, the successor steps down when the first splitter renews its epoch, and its viewers join that one only
  1 s later. They probably then wait for blocks that nobody supplies.
"""

from harness import *

enter_private_network()
with Broadcast(300_000) as broadcast:
    sites = [broadcast.create_namespace() for _ in range(2)]
    LOCAL.run_shell("echo 1 > /proc/sys/net/ipv4/ip_forward")
    active, standby = broadcast.create_splitters([sites])
    standby.feed.lag_s = float(os.environ.get("LAG_S", "1.5"))
    broadcast.start_splitters()
    for site_index in (0, 0, 0, 0, 1):
        viewer = broadcast.start_viewer(namespace=sites[site_index])
    broadcast.wait_for_playback()
    time.sleep(3)
    LOCAL.run_shell("nft 'table inet partition { chain forward { type filter hook forward priority 0; drop; }; }'")
    time.sleep(4)
    require_condition(viewer.output.is_playing, 3, "media from the standby")
    heal_time = time.monotonic()
    if not IS_CONTROL:
        LOCAL.run_shell("nft delete table inet partition")
    time.sleep(7)
    stall_s, jumps_s = viewer.output.get_longest_stall_s(heal_time), viewer.output.list_jumps_s()
    exit_with_verdict(stall_s <= 1.5 and not jumps_s, f"stall_s={stall_s} jumps_s={jumps_s}")
