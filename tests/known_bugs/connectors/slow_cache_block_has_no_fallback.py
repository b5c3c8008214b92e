"""C8 (if the cache fails or is slow, a viewer without a team asks the splitter) and B4.

Trigger: a `--no-peers` viewer (blocked UDP is the same path) plays from a CDN in front of the shipped nginx. The CDN
takes 3 s for one block in 30, as when one collapsed fetch stalls. The splitter is healthy, idle and connected.
Expected: the viewer gets that block from the splitter before its deadline.
Got: it never asks the splitter, and skips every such block.
Cause: crates/proofcast-viewer/src/requests/mod.rs, RequestScheduler::count_media_connections, returns 0 while the
cache counts as reliable, which takes two failures in a row to end. Without a media connection,
Selector::list_candidates in requests/selection.rs has no splitter candidate for a viewer without UDP.
CONTROL=1: no block is slow.
"""

from harness import *

slow_blocks, is_slow_enabled = set(), False


def serve_cdn_client(connection):
    connection.setsockopt(socket.IPPROTO_TCP, socket.TCP_NODELAY, 1)
    while request := connection.recv(65536).decode():
        byte_range, block = re.search(r"range: (\S+)", request), re.search(r"/(\d+)(-\d+)?\.block", request)
        response = fetch_url(broadcast.cache_port, request.split()[1], {"Range": byte_range[1]} if byte_range else {})
        if is_slow_enabled and block and int(block[1]) % 30 == 0:
            slow_blocks.add(block[1])
            time.sleep(3)
        connection.sendall(
            b"HTTP/1.1 %d \r\nContent-Length: %d\r\n\r\n" % (response.status, len(response.body)) + response.body
        )


with Broadcast(has_cache=True) as broadcast:
    broadcast.start_cache()
    broadcast.start_splitter()
    UdpFeed(broadcast.feed_ports, 3000)
    cdn_port = start_tcp_server(serve_cdn_client).getsockname()[1]
    viewer = Viewer(broadcast, "--no-peers", link=broadcast.link.replace(f":{broadcast.cache_port}", f":{cdn_port}"))
    assert viewer.wait_for_join().wait_for_media(), viewer.read_log()
    time.sleep(5)
    offset, is_slow_enabled = len(viewer.data), not IS_CONTROL
    time.sleep(35)
    result, status = check_output(viewer.data[offset:]), viewer.get_status()
played_ratio = result["played"] / (result["played"] + result["missing"])
exit_with_figures(
    played_ratio >= 0.99,
    f"slow_blocks={len(slow_blocks)} played_ratio={played_ratio:.3f} errored_seconds={status['errored_second_count']} "
    f"splitter_bytes={status['splitter_byte_count']} splitter_requests={status['repair_request_count']}",
)
