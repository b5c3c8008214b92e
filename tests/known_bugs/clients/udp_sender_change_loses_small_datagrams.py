"""A restarted UDP encoder that sends one packet per datagram loses its first datagrams.

Promise: I15 (another sender takes over without losing a datagram; "datagrams of any size").
Trigger: a 6 Mb/s feed in 188-byte datagrams continues at once from another source port.
    CONTROL=1 uses 1,316-byte datagrams.
Expected: no packet is missing.
Got: several hundred are missing.
Cause: SenderFilter in input/sender_filter.rs holds a new sender for 400 ms, and rejects what exceeds
    MAX_QUEUE_LENGTH, which counts datagrams (1,024), not bytes. That is 3.85 Mb/s at 188 bytes.
"""

from harness import *

with Broadcast() as broadcast:
    broadcast.start_splitter()
    viewer = Viewer(broadcast).wait_for_join()
    senders = [socket.socket(socket.AF_INET, socket.SOCK_DGRAM) for _ in range(2)]
    for index, frame in enumerate(pace_frames(list(generate_frames(2, 6000)))):
        for datagram in split_bytes(frame, DATAGRAM_SIZE if IS_CONTROL else PACKET_SIZE):
            senders[index // 25].sendto(datagram, ("127.0.0.1", broadcast.feed_ports[0]))
    assert wait_until(lambda: viewer.data.endswith(frame[-12:]), 5), viewer.read_log()
    figures = check_output(viewer.data)
    exit_with_figures(figures["missing"] == 0, f"{figures} was_rejected={'ignored a datagram' in broadcast.read_log()}")
