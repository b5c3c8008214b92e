"""After an HTTP encoder that loops a clip restarts, the input withholds its live output for up to 10 s.

Promise: I2, I9 (HTTP reconnects at once when the source stops).
Trigger: an encoder loops a 12 s clip with advancing timestamps, like `ffmpeg -re -stream_loop -1 -c copy`.
    It restarts 8 s into a later pass, so the clip and the timestamps begin again. CONTROL=1 restarts with
    another clip.
Expected: the output continues at once.
Got: no output for 8 s.
Cause: ShiftSearch in overlap.rs takes the clip for an overlap with restarted timestamps, and holds the
    response, which arrives in real time, until it reaches the position of the interruption.
"""

from harness import *

INTERRUPTION_FRAME_INDEX = 8 * 25


def shift_timestamps(frame, index, shift):
    ticks = 90_000 + index * 3600
    old_pcr, new_pcr = ((value << 15 | 0x7E00).to_bytes(6, "big") for value in (ticks, ticks + shift))
    return frame.replace(old_pcr, new_pcr).replace(encode_pts(ticks + 45_000), encode_pts(ticks + 45_000 + shift))


def serve_frames(listener, frames):
    with listener.accept()[0] as connection:
        connection.recv(4096)
        connection.sendall(b"HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n")
        for frame in pace_frames(frames):
            connection.sendall(frame)


enter_network_namespace()
with Broadcast() as broadcast:
    port, clip = allocate_port(), list(generate_frames(12, 300))
    listener = socket.create_server(("127.0.0.1", port))
    broadcast.start_splitter(0, f"http://127.0.0.1:{port}/live.ts")
    viewer = Viewer(broadcast).wait_for_join()
    later_pass = [shift_timestamps(frame, index, 600 * 90_000) for index, frame in enumerate(clip)]
    serve_frames(listener, later_pass[:INTERRUPTION_FRAME_INDEX])
    restart_time = time.monotonic()
    assert viewer.data, viewer.read_log()
    serve_frames(listener, [frame.replace(b"IDX", b"NEW") for frame in clip] if IS_CONTROL else clip)
    gap_s = viewer.get_max_gap_s(restart_time)
    exit_with_figures(gap_s < 3, f"max_gap_s={gap_s}")
