"""B4 and V7. Repeats, but the documents promise the TLS path only for UDP that is blocked, not throttled.

Trigger: a router polices inbound UDP to 240 kb/s (flood protection); TCP is unrestricted. 1 Mb/s stream, no cache.
Expected: the viewer moves to the `tls` path and plays the whole stream.
Got: it stays on UDP and plays a small part, with `state` `watching` and no `problem`.
Cause: crates/proofcast-viewer/src/session/paths.rs, SplitterPaths::handle_pong: any pong by UDP keeps the UDP path.
CONTROL=1: the router drops all of that UDP.
"""

from harness import *

enter_network_namespace()
with Broadcast() as broadcast:
    rule = f"udp sport {broadcast.ports[0]}" + ("" if IS_CONTROL else " limit rate over 30 kbytes/second")
    run_shell(f"nft 'table inet router {{ chain inbound {{ type filter hook input priority 0; {rule} drop; }}; }}'")
    broadcast.start_splitter()
    feed = UdpFeed(broadcast.feed_ports)
    viewer = Viewer(broadcast).wait_for_join()
    time.sleep(15)
    offset, first_index = len(viewer.data), feed.last_index
    time.sleep(15)
    played_ratio, status = (
        len(list_indices(viewer.data[offset:])) / (feed.last_index - first_index),
        viewer.get_status(),
    )
exit_with_figures(
    played_ratio > 0.9,
    f"played_ratio={played_ratio:.2f} path={status['path']} state={status['state']} problem={status['problem']}",
)
