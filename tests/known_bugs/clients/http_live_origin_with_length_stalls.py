"""A live HTTP origin that announces a fixed, huge Content-Length stalls the feed at each reconnect.

Promise: I2, I9 (HTTP reconnects at once).
Trigger: the origin closes a response after 6 s, and continues the live stream in the next one.
    VARIANT=prefix (default): 128 kb/s. VARIANT=intro: each response begins with the same 64 KiB.
    VARIANT=range: it announces Accept-Ranges, but answers a range with 500. CONTROL=1 announces no length.
Expected: the output continues at once.
Got: a stall of 4 s; a loss as long as the previous response; no feed ever again.
Cause: in input/http/recording.rs, match_prefix reads all 64 KiB before it compares, an equal prefix skips
    the whole offset in real time, and a temporary status never falls back to a request without a range.
"""

from harness import *

VARIANT = os.environ.get("VARIANT", "prefix")
INTRO = b"\x47\x1f\xff\x10".ljust(PACKET_SIZE, b"\xff") * 350 * (VARIANT == "intro")
HEADERS = b"Content-Length: 99999999999\r\n" * (not IS_CONTROL) + b"Accept-Ranges: bytes\r\n" * (VARIANT == "range")


def serve_stream(listener):
    frames, response_count = generate_frames(60, 128 if VARIANT == "prefix" else 1000), 0
    while True:
        with listener.accept()[0] as connection:
            if b"range:" in connection.recv(4096).lower():
                connection.sendall(b"HTTP/1.1 500 Cannot Seek\r\nContent-Length: 0\r\n\r\n")
                continue
            connection.sendall(b"HTTP/1.1 200 OK\r\nConnection: close\r\n" + HEADERS + b"\r\n" + INTRO)
            response_count += 1
            for _ in pace_frames(range(150 if response_count == 1 else 1000)):
                connection.sendall(next(frames))


enter_network_namespace()
threading.excepthook = lambda _: None
with Broadcast() as broadcast:
    port = allocate_port()
    listener = socket.create_server(("127.0.0.1", port))
    broadcast.start_splitter(0, f"http://127.0.0.1:{port}/live.ts")
    viewer = Viewer(broadcast).wait_for_join()
    start_thread(serve_stream, listener)
    assert viewer.wait_for_media(), broadcast.read_log()
    start_time = time.monotonic()
    time.sleep(15)
    gap_s = viewer.get_max_gap_s(start_time)
    exit_with_figures(gap_s < 2, f"max_gap_s={gap_s}")
