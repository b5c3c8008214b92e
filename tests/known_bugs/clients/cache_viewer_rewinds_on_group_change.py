"""A viewer that plays from the cache without a session repeats media when it changes groups.

Promise: D9, V1.
Trigger: two groups behind one cache have the same feed, the second 5 s later (8 s is allowed).
    The first group crashes. CONTROL=1 has no lag.
Expected: the viewer drops what it has already played, as an admitted viewer does.
Got: about 2 s are output twice. The same happens with deploy/nginx/proofcast.conf (NGINX=1).
Cause: EpochFollower::follow_live_document calls begin_lineage(start_block, None). Only a splitter's
    welcome supplies a position_offset, and the viewer does not compare the new lineage with its output.
"""

from harness import *

with Broadcast(2, has_cache=True) as broadcast:
    broadcast.define_groups([[0], [1]])
    broadcast.start_splitter(0)
    broadcast.start_cache() if os.environ.get("NGINX") else start_origin_proxy(broadcast)
    UdpFeed(broadcast.feed_ports[:1])
    threading.Timer(0 if IS_CONTROL else 5, UdpFeed, [broadcast.feed_ports[1:]]).start()
    viewer = Viewer(broadcast, link=broadcast.create_cache_only_link())
    assert viewer.wait_for_media(), viewer.read_log()
    broadcast.start_splitter(1)
    time.sleep(8)
    broadcast.kill_process(broadcast.splitters[0])
    time.sleep(1)
    assert viewer.wait_for_media(), viewer.read_log()
    time.sleep(1)
    figures = check_output(viewer.data)
    exit_with_figures(figures["backward_steps"] == 0, figures)
