"""An HTTP origin that runs `ffmpeg -c copy` for each request has its whole buffer played twice.

Promise: I9, and docs/inputs.md: "An overlap is recognized if it has the same video PES packets as before", and
    an origin that restarts its timestamps "repeats frames only in a still picture".
Trigger: after a reconnect, the response begins at the keyframe with index 75, which is 75 frames before the
    interruption. CONTROL=1 begins at the keyframe with index 50.
Expected: each frame is played once.
Got: 75 frames (3 s) are played again.
Cause: at 25 frames/s ffmpeg puts a PCR in every second frame, counted from the start of its output. After an odd
    count of frames, each anchor has 8 bytes more or fewer of its frame than before. `split_anchor` and
    `identify_anchor` in overlap.rs hash the whole payload, so the second anchor already differs.
"""

from harness import *

AUDIO_SOURCE, AUDIO_CODEC = "anoisesrc", "aac"
BUFFER_START_INDEX, INTERRUPTION_INDEX, FRAME_COUNT = 50 if IS_CONTROL else 75, 150, 200


def list_pes_payloads(data, pid):
    payloads = []
    for packet in split_bytes(bytes(data), PACKET_SIZE):
        if len(packet) == PACKET_SIZE and (packet[1] & 31) << 8 | packet[2] == pid and packet[3] & 16:
            payload = packet[5 + packet[4] :] if packet[3] & 32 else packet[4:]
            if packet[1] & 64:
                payloads.append(payload[9 + payload[8] :])
            elif payloads:
                payloads[-1] += payload
    return payloads


def remux_frames(clip_path, start_index):
    """Return ffmpeg's MPEG-TS from frame `start_index` on, divided before each video PES packet."""
    command = f"ffmpeg -v error -i {clip_path} -ss {max(0, start_index / 25 - 0.01)} -c copy -f mpegts -"
    data = subprocess.run(command.split(), capture_output=True, check=True).stdout
    offsets = [offset for offset in range(0, len(data), PACKET_SIZE) if data[offset + 1 : offset + 3] == b"\x41\0"]
    return [data[start:end] for start, end in zip([0, *offsets[1:]], [*offsets[1:], len(data)])]


def serve_response(listener, buffered_frames, live_frames):
    with listener.accept()[0] as connection:
        connection.recv(4096)
        connection.sendall(b"HTTP/1.1 200 OK\r\nConnection: close\r\n\r\n" + b"".join(buffered_frames))
        for frame in pace_frames(live_frames):
            connection.sendall(frame)


enter_network_namespace()
with Broadcast() as broadcast:
    port, clip_path = allocate_port(), broadcast.directory / "clip.mkv"
    run_shell(
        f"ffmpeg -v error -f lavfi -i testsrc2=s=160x90:r=25 -f lavfi -i {AUDIO_SOURCE}=r=48000 -t {FRAME_COUNT / 25} "
        f"-c:v libx264 -preset ultrafast -g 25 -b:v 300k -c:a {AUDIO_CODEC} -b:a 96k {clip_path}"
    )
    first_frames, second_frames = remux_frames(clip_path, 0), remux_frames(clip_path, BUFFER_START_INDEX)
    listener = socket.create_server(("127.0.0.1", port))
    broadcast.start_splitter(0, f"http://127.0.0.1:{port}/live.ts")
    viewer = Viewer(broadcast).wait_for_join()
    buffered_count = INTERRUPTION_INDEX - BUFFER_START_INDEX
    serve_response(listener, [], first_frames[:INTERRUPTION_INDEX])
    serve_response(listener, second_frames[:buffered_count], second_frames[buffered_count:])
    last_payload = list_pes_payloads(b"".join(first_frames), VIDEO_PID)[-2]
    assert wait_until(lambda: last_payload in list_pes_payloads(viewer.data, VIDEO_PID), 10), viewer.read_log()
    payloads = list_pes_payloads(viewer.data, VIDEO_PID)
    repeated_count = len(payloads) - len(set(payloads))
    exit_with_figures(repeated_count == 0, f"frame_count={len(payloads)} repeated_count={repeated_count}")
