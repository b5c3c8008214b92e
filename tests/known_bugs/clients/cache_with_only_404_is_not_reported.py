"""A cache that answers 404 to every request appears in neither `problem` nor the log.

Promise: V9 (`problem` names a failing cache).
Trigger: the cache answers 404 to everything, as it does if it fails to remove the path of `cdn_url`.
    No splitter is reachable. CONTROL=1 answers 403.
Expected: `problem` mentions the cache.
Got: it mentions only the splitter.
Cause: Fetcher::record_failure in viewer/fetcher.rs ignores each 404, however many follow each other.
"""

from harness import *


def handle_connection(connection):
    while connection.recv(4096):
        connection.sendall(b"HTTP/1.1 %d X\r\nContent-Length: 0\r\n\r\n" % (403 if IS_CONTROL else 404))


with Broadcast(has_cache=True) as broadcast:
    start_tcp_server(handle_connection, broadcast.cache_port)
    viewer = Viewer(broadcast, link=broadcast.create_cache_only_link())
    assert wait_until(lambda: "watching as" in viewer.read_log(), 10), viewer.read_log()
    is_reported = wait_until(lambda: "cache" in (viewer.get_status()["problem"] or ""), 8)
    exit_with_figures(is_reported, f"problem={viewer.get_status()['problem']!r}")
