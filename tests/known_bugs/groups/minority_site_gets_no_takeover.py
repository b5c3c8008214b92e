#!/usr/bin/env python3
"""B4, and docs/operator.md#standbys ("Viewers cannot reach the active splitter: a standby that they reach takes over").

Trigger: a partition separates the active splitter and 4 viewers from the standby and 2 viewers. Both sides keep their feeds and the store.
  CONTROL=1 puts 3 viewers on each side.
Expected: the standby serves its side within 3 s, as on 2dee207.
Got: it stays a standby, and its viewers play nothing until the partition ends.
Cause: cluster/standby.rs, handle_timeout. With at most a third of the members confirming, a live record vetoes the takeover without a timeout.
"""

from harness import *

enter_private_network()
with Broadcast(300_000) as broadcast:
    sites = [broadcast.create_namespace() for _ in range(2)]
    LOCAL.run_shell("echo 1 > /proc/sys/net/ipv4/ip_forward")
    active, standby = broadcast.create_splitters([sites])
    broadcast.start_splitters()
    for site_index in (0, 0, 0, int(IS_CONTROL), 1, 1):
        broadcast.start_viewer(namespace=sites[site_index])
    broadcast.wait_for_playback()
    time.sleep(3)
    partition_time = time.monotonic()
    LOCAL.run_shell("nft 'table inet partition { chain forward { type filter hook forward priority 0; drop; }; }'")
    time.sleep(6)
    stalls_s = [viewer.output.get_longest_stall_s(partition_time) for viewer in broadcast.viewers]
    exit_with_verdict(max(stalls_s) <= 3, f"stalls_s={stalls_s} standby_role={standby.get_role()}")
