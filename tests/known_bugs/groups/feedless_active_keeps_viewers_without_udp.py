#!/usr/bin/env python3
"""D6: an active splitter that has lost its feed and its standby keeps viewers without UDP, which play nothing.

Trigger: the link between the splitters is cut and the active one's feed stops. No member has UDP. CONTROL=1 leaves UDP open.
Expected: the standby takes over, and the viewers play again.
Got: the standby stays a standby. On 2dee207 it takes over, but the viewers stay with the splitter that has no media.
Cause (from reading): cluster/standby.rs. is_leader_starved needs a heartbeat or a probe reply, and the live record vetoes any other takeover.
  A viewer without UDP does not search while its splitter answers.
"""

from harness import *


def drop_packets(namespace, hook, match):
    namespace.run_shell(
        f"nft 'table inet fault {{ chain rules {{ type filter hook {hook} priority 0; {match} drop; }}; }}'"
    )


enter_private_network()
with Broadcast(300_000) as broadcast:
    active_site, standby_site, viewer_site = (broadcast.create_namespace() for _ in range(3))
    LOCAL.run_shell("echo 1 > /proc/sys/net/ipv4/ip_forward")
    if not IS_CONTROL:
        drop_packets(viewer_site, "output", "meta l4proto udp")
    active, standby = broadcast.create_splitters([[active_site, standby_site]])
    broadcast.start_splitters()
    viewers = [broadcast.start_viewer(namespace=viewer_site) for _ in range(2)]
    broadcast.wait_for_playback()
    time.sleep(3)
    drop_packets(active_site, "input", f"ip saddr {standby_site.address}")
    drop_packets(standby_site, "input", f"ip saddr {active_site.address}")
    active.feed.is_enabled, fault_time = False, time.monotonic()
    time.sleep(2)
    has_resumed = wait_until(lambda: all(viewer.output.is_playing() for viewer in viewers), 8) is not None
    stalls_s = [viewer.output.get_longest_stall_s(fault_time) for viewer in viewers]
    exit_with_verdict(has_resumed, f"stalls_s={stalls_s} standby_role={standby.get_role()}")
