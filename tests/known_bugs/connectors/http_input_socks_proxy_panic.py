"""I8 (the HTTP input uses ALL_PROXY).

Trigger: ALL_PROXY=socks5://127.0.0.1:PORT, the usual form of that variable, with a working SOCKS5 proxy.
Expected: the feed is fetched through the proxy, or the splitter reports that the variable is not supported.
Got: each request thread panics ("Enable feature socks-proxy"). The splitter stays active,
never has a feed, and its own log line blames the origin: "the origin is silent".
Cause: crates/proofcast-node/src/input/http/client.rs, select_proxy, accepts a SOCKS URL although ureq is built
without its socks-proxy feature. Transfer::start does not notice that its thread has panicked.
CONTROL=1: ALL_PROXY is not set.
"""

from harness import *


def serve_feed(connection):
    connection.recv(65536)
    connection.sendall(b"HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n")
    for frame in pace_frames(generate_frames(60)):
        connection.sendall(frame)


def serve_socks_client(connection):
    """Accepts a CONNECT without authentication, and answers as the origin."""
    connection.recv(512)
    connection.sendall(b"\5\0")
    connection.recv(512)
    connection.sendall(b"\5\0\0\1" + bytes(6))
    serve_feed(connection)


origin_port, proxy_port = (start_tcp_server(handler).getsockname()[1] for handler in (serve_feed, serve_socks_client))
with Broadcast() as broadcast:
    environment = {} if IS_CONTROL else {"ALL_PROXY": f"socks5://127.0.0.1:{proxy_port}"}
    broadcast.start_splitter(0, f"http://127.0.0.1:{origin_port}/live.ts", environment, expects_start=False)
    has_media = Viewer(broadcast).wait_for_media(18)
    log = broadcast.read_log()
print(log[-1200:])
panic_count = log.count("panicked")
exit_with_figures(
    panic_count == 0 and (has_media or "ALL_PROXY" in log), f"has_media={has_media} panic_count={panic_count}"
)
