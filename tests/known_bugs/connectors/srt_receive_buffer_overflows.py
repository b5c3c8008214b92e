"""I6 and D16 (an SRT latency up to 65 s is accepted, buffer options "have no effect", streams up to 20 Mb/s are carried).

Trigger: a 15 Mb/s feed over lossless loopback SRT with 8 s of latency. The URL also sets `rcvbuf` and `fc`.
Expected: the whole feed is relayed 8 s late.
Got: the output stops after a few seconds and is still stopped 15 s later. The input logs no warning.
(The sender is ffmpeg with its default buffers. At 12 Mb/s, enlarging those also avoided it.)
Cause: crates/proofcast-node/src/input/srt.rs, Endpoint::create_socket, leaves libsrt's receive buffer at 8,192
packets, which must hold the whole latency (4.3 s at 20 Mb/s). input/url/srt.rs ignores `rcvbuf` and `fc`, and
Libsrt::load silences libsrt's own error.
CONTROL=1: srt-live-transmit receives with the same URL, and passes the feed to the splitter by UDP.
"""

from harness import *

RATE_KBPS = 15_000


def write_feed(process):
    try:
        for frame in pace_frames(generate_frames(60, RATE_KBPS)):
            process.stdin.write(frame)
    except BrokenPipeError:
        pass


with Broadcast() as broadcast:
    url = f"srt://127.0.0.1:{allocate_port()}?passphrase=correct-passphrase"
    listener_url = f"{url}&mode=listener&latency=8000&fc=100000&rcvbuf=100000000"
    if IS_CONTROL:
        broadcast.start_process(
            "receiver", ["srt-live-transmit", listener_url, f"udp://127.0.0.1:{broadcast.feed_ports[0]}"]
        )
    broadcast.start_splitter(0, None if IS_CONTROL else listener_url)
    viewer = Viewer(broadcast).wait_for_join()
    command = [
        "ffmpeg",
        "-v",
        "warning",
        "-f",
        "data",
        "-raw_packet_size",
        "1316",
        "-probesize",
        "32",
        "-i",
        "-",
        "-map",
        "0",
        "-c",
        "copy",
        "-f",
        "data",
    ]
    command.append(url)
    start_thread(write_feed, broadcast.start_process("encoder", command, stdin=subprocess.PIPE, bufsize=0))
    assert viewer.wait_for_media(25), broadcast.read_log("encoder")
    time.sleep(9)
    start_time, offset = time.monotonic(), len(viewer.data)
    time.sleep(20)
    rate_ratio, max_gap_s = (len(viewer.data) - offset) / 20 / 125 / RATE_KBPS, viewer.get_max_gap_s(start_time)
    warnings = [line for line in broadcast.read_log().splitlines() if "WARN" in line and "input=" in line]
exit_with_figures(
    rate_ratio > 0.95, f"rate_ratio={rate_ratio:.2f} max_gap_s={max_gap_s} input_warnings={len(warnings)}"
)
