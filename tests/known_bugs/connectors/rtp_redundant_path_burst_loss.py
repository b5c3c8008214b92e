"""I11 (a late RTP datagram is dropped, duplicates are dropped for 5 s); docs/inputs.md: one RTP stream may come from several addresses.

Trigger: one 3 Mb/s RTP stream arrives on two paths, the second 500 ms behind and lossless. The first path
drops 300 ms of datagrams, three times. Each frame's datagrams are sent back to back, as ffmpeg does.
Expected: no packet is played twice or out of order. (The datagrams that arrive too late may be missing.)
Got: frames that are 500 ms late are spliced between current ones, so the output jumps backward several times per
dropout, and the splitter signs that for every viewer. With SKEW_FRAME_COUNT=2 LOST_FRAME_COUNT=1 RATE_KBPS=10000 (80 ms
of skew, within the 100 ms wait) datagrams that arrived in time are played out of order too.
Cause: crates/proofcast-media/src/rtp.rs, ReorderBuffer::push and restart_sequence. A gap over MAX_DISTANCE (32)
counts as a sender restart, and only the last 32 missing numbers are remembered as lost. Two older ones from the
second path then restart the sequence backward.
CONTROL=1: the first path drops 80 ms (under 32 datagrams) instead.
"""

from harness import *

SKEW_FRAME_COUNT = float(os.environ.get("SKEW_FRAME_COUNT", 12.5))
LOST_FRAME_COUNT = 2 if IS_CONTROL else int(os.environ.get("LOST_FRAME_COUNT", 8))
events, sequence_number = [], 1000
for frame_index, frame in enumerate(generate_frames(12, int(os.environ.get("RATE_KBPS", 3000)))):
    datagrams = []
    for payload in split_bytes(frame):
        datagrams.append(struct.pack(">BBHII", 0x80, 33, sequence_number, frame_index * 3600, 7) + payload)
        sequence_number += 1
    if not any(0 <= frame_index - first < LOST_FRAME_COUNT for first in (80, 150, 220)):
        events.append((frame_index / 25, 0, datagrams))
    events.append(((frame_index + SKEW_FRAME_COUNT) / 25, 1, datagrams))
with Broadcast() as broadcast:
    broadcast.start_splitter(input_url=f"rtp://127.0.0.1:{broadcast.feed_ports[0]}")
    viewer = Viewer(broadcast).wait_for_join()
    paths = [socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in range(2)]
    start_time = time.monotonic()
    for offset_s, path_index, datagrams in sorted(events):
        sleep_until(start_time + offset_s)
        for datagram in datagrams:
            paths[path_index].sendto(datagram, ("127.0.0.1", broadcast.feed_ports[0]))
    time.sleep(1.5)
    result = check_output(viewer.data)
assert result["played"] > 15_000, result
exit_with_figures(result["repeated"] == result["backward_steps"] == 0, result)
