"""When an SRT encoder disconnects cleanly, the splitter drops media that it has already acknowledged.

Promise: I2, V15 (the output is a contiguous slice of the source). No document names this loss.
Trigger: an SRT listener with latency_ms=2000; the caller closes 0.5 s after its last packet.
    CONTROL=1 keeps the connection open.
Expected: the viewer gets the last packet.
Got: about the last 1.5 s (the latency minus 0.5 s) are lost, and no loss is logged.
Cause (inferred): serve_callers in input/srt.rs drops the connection at the first error of `receive`,
    while libsrt's buffer still holds the packets whose delivery time has not come.
"""

from harness import *

with Broadcast() as broadcast:
    srt_port, udp_port = allocate_port(), allocate_port()
    broadcast.start_splitter(0, f"srt://127.0.0.1:{srt_port}?mode=listener&latency_ms=2000")
    viewer = Viewer(broadcast).wait_for_join()
    encoder = broadcast.start_process(
        "encoder", ["srt-live-transmit", f"udp://127.0.0.1:{udp_port}", f"srt://127.0.0.1:{srt_port}"]
    )
    feed = UdpFeed([udp_port])
    assert viewer.wait_for_media(), broadcast.read_log()
    feed.is_paused = True
    time.sleep(0.5)
    if not IS_CONTROL:
        encoder.send_signal(signal.SIGINT)

    def count_lost():
        return feed.last_index - list_indices(viewer.data)[-1]

    exit_with_figures(wait_until(lambda: count_lost() == 0, 4), f"lost_packet_count={count_lost()}")
