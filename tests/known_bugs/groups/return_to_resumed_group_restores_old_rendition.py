#!/usr/bin/env python3
"""A viewer that returns to its region's resumed group gets the rendition of its stale session there.

Promise: a viewer plays at most its limit, and a switch loses frames only if a feed stops or chunks are late (docs/ladder.md).
Trigger: a group is paused, its team moves, and a member switches renditions at the host. The host sends that member
back when the group resumes. CONTROL=1 switches before the pause.
Expected: it keeps its rendition. Got: it plays the former one, skips to that one's next keyframe, and switches again.
Probable cause: the resumed splitter still has the member's session, and its welcome names that session's rendition.
"""

import http.client

from harness import *

MAX_ATTEMPT_COUNT = 5


def play_rendition(viewer, name):
    connection = http.client.HTTPConnection(LOOPBACK, viewer.http_port, timeout=5)
    connection.request("PUT", "/api/max-rendition", name)
    connection.getresponse()
    connection.close()
    require_condition(lambda: viewer.get_status().get("rendition") == name, 60, f"rendition {name}")


enter_private_network()
with Broadcast(rate_bps=300_000) as broadcast:
    core, edge = broadcast.create_splitters([[LOCAL], [LOCAL]], limits="shard_count = 1")
    region = '[regions.home]\ngroups = ["group1"]\nnetworks = ["127.0.0.0/8"]\n'
    broadcast.config_path.write_text(f'core_groups = ["group0"]\n{broadcast.config_path.read_text()}\n{region}')
    high_feed = Feed((LOOPBACK, allocate_port()))
    del core.command[-2:], edge.command[-2:]
    for name, feed in (("low", core.feed), ("high", high_feed)):
        core.command.append(f"--rendition={name}=udp://{LOOPBACK}:{feed.address[1]}")
    broadcast.start_splitters()
    broadcast.encoder.feeds.append(high_feed)
    wait_for_directory(core, edge)
    for attempt in range(MAX_ATTEMPT_COUNT):
        viewer = broadcast.start_viewer()
        require_condition(viewer.output.is_playing, 25, "media")
        require_condition(lambda: list_joined_ports(viewer)[-1:] == [edge.port], 30, "a join at the edge")
        play_rendition(viewer, "low" if IS_CONTROL else "high")
        time.sleep(2)
        edge.send_signal(signal.SIGSTOP)
        require_condition(lambda: core.get_status().get("viewer_count"), 30, "the move")
        play_rendition(viewer, "low")
        log_size = len(viewer.read_log())
        edge.send_signal(signal.SIGCONT)
        has_reverted = wait_until(lambda: "playing rendition high" in viewer.read_log()[log_size:], 6) is not None
        if has_reverted:
            break
        viewer.send_signal(signal.SIGTERM)
        require_condition(lambda: core.get_status().get("viewer_count") == 0, 30, "the viewer's departure")
    exit_with_verdict(not has_reverted, f"attempt_count={attempt + 1}")
