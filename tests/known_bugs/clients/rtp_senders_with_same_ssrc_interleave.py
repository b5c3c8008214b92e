"""Two different RTP feeds with one SSRC are mixed, and nothing names the second sender.

Promise: I15 (of two senders the first is relayed and the other logged).
Trigger: two encoders with the same fixed SSRC and initial sequence number 0 send different programmes
    to one port. The second starts 1 s later. CONTROL=1 gives it another SSRC.
Expected: the viewer plays only the first.
Got: the output alternates between both.
Cause: DatagramFramer::is_current_rtp_stream takes any sender with the SSRC and a sequence number within
    3,000 for a redundant path, without comparing content; ReorderBuffer then restarts back and forth.
"""

from harness import *


def send_feed(port, ssrc, filler):
    sender, sequence_number = socket.socket(socket.AF_INET, socket.SOCK_DGRAM), 0
    for index, frame in enumerate(pace_frames(generate_frames(3, 1000))):
        for payload in split_bytes(frame.replace(b"\xaa" * 32, filler * 32)):
            sender.sendto(
                struct.pack(">BBHII", 0x80, 33, sequence_number, index * 3600, ssrc) + payload, ("127.0.0.1", port)
            )
            sequence_number += 1


with Broadcast() as broadcast:
    broadcast.start_splitter()
    viewer = Viewer(broadcast).wait_for_join()
    first_feed = start_thread(send_feed, broadcast.feed_ports[0], 0, b"\xaa")
    time.sleep(1)
    start_thread(send_feed, broadcast.feed_ports[0], int(IS_CONTROL), b"\xbb")
    first_feed.join()
    assert viewer.data, viewer.read_log()
    foreign_count = sum(b"\xbb" * 32 in packet for packet in split_bytes(bytes(viewer.data), PACKET_SIZE))
    exit_with_figures(
        foreign_count == 0,
        f"foreign_packet_count={foreign_count} is_logged={'ignored a datagram' in broadcast.read_log()}",
    )
