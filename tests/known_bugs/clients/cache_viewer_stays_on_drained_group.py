"""A viewer that plays from the cache without a session never leaves a drained group that has no feed.

Promise: D12, D10, C8, V6.
Trigger: two groups behind one cache. The operator drains the first, stops its feed, and keeps its
    process running for redirects, as docs/operator.md#groups advises. CONTROL=1 stops the process too.
Expected: the viewer continues with the second group's blocks within about 3 s.
Got: it plays nothing for good. The same happens with deploy/nginx/proofcast.conf (NGINX=1).
Cause: a splitter without a feed seals empty blocks and publishes the `any` live document, drained or
    not (coordinator/publisher.rs, origin/catalog.rs). CacheClient::record_manifest counts empty blocks,
    so LINEAGE_TIMEOUT never expires.
"""

from harness import *

with Broadcast(2, has_cache=True) as broadcast:
    broadcast.define_groups([[0], [1]])
    broadcast.start_splitter(0)
    broadcast.start_cache() if os.environ.get("NGINX") else start_origin_proxy(broadcast)
    feed = UdpFeed(broadcast.feed_ports)
    viewer = Viewer(broadcast, link=broadcast.create_cache_only_link())
    assert viewer.wait_for_media(), viewer.read_log()
    broadcast.start_splitter(1)
    assert fetch_url(broadcast.admin_ports[0], "/api/drain", method="POST").status < 300
    time.sleep(1)
    feed.ports = broadcast.feed_ports[1:]
    if IS_CONTROL:
        broadcast.kill_process(broadcast.splitters[0])
    time.sleep(1)
    stop_index = feed.last_index
    has_resumed = wait_until(lambda: list_indices(viewer.data[-2000:])[-1] > stop_index, 10)
    exit_with_figures(has_resumed, f"has_resumed={has_resumed} problem={viewer.get_status()['problem']!r}")
