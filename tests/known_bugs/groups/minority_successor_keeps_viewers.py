#!/usr/bin/env python3
"""B4: while a splitter that a viewer reaches has the feed, that viewer plays.

Trigger: the link between the splitters is cut, and 1 of 5 viewers loses the active splitter for 4 s, so the standby serves it.
  Then the standby's feed stops. With CONTROL=1 the viewer loses nothing.
Expected: the viewer plays from the first splitter within 3 s.
Got: it plays nothing while the link is cut.
Cause: cluster/standby.rs, can_serve_minority. Such a successor never steps down or redirects when it has no media, and its
  pongs keep the viewer from searching.
"""

from harness import *


def separate_sites(name, first, second):
    addresses = f"{{ {first.address}, {second.address} }}"
    rule = f"type filter hook forward priority 0; ip saddr {addresses} ip daddr {addresses} drop;"
    LOCAL.run_shell(f"nft 'table inet {name} {{ chain forward {{ {rule} }}; }}'")


enter_private_network()
with Broadcast(300_000) as broadcast:
    sites = [broadcast.create_namespace() for _ in range(3)]
    LOCAL.run_shell("echo 1 > /proc/sys/net/ipv4/ip_forward")
    active, standby = broadcast.create_splitters([sites[:2]])
    broadcast.start_splitters()
    for site_index in (0, 0, 0, 0, 2):
        viewer = broadcast.start_viewer(namespace=sites[site_index])
    broadcast.wait_for_playback()
    time.sleep(3)
    separate_sites("servers", sites[0], sites[1])
    separate_sites("viewer", sites[0], sites[1 if IS_CONTROL else 2])
    time.sleep(4)
    LOCAL.run_shell("nft delete table inet viewer")
    time.sleep(3)
    require_condition(viewer.output.is_playing, 3, "media before the second fault")
    fault_time = time.monotonic()
    standby.feed.is_enabled = False
    time.sleep(15)
    stall_s = viewer.output.get_longest_stall_s(fault_time)
    exit_with_verdict(stall_s <= 3, f"stall_s={stall_s} standby_role={standby.get_role()}")
