"""After a reconnect to an HTTP origin that regroups its audio, all silent audio is dropped.

Promise: I9, and docs/inputs.md: "If an origin groups its audio frames differently in each response, the video
    is exact, and the audio repeats or lacks less than one PES packet."
Trigger: the origin runs `ffmpeg -c copy` for each request, and the audio is digital silence. The second
    response begins 2.4 s before the interruption. CONTROL=1 has noise as its audio.
Expected: each frame is played once, and the audio continues.
Got: the second response has no audio at all, for as long as the silence lasts.
Cause: every silent anchor has the content of a recorded one. In
    SkipCounts::handle_anchor, `resolve_anchor` maps each later anchor to some recorded one, and none to the
    last of its PID, so the PID is skipped without end.
"""

from harness import *

AUDIO_SOURCE, AUDIO_CODEC = "anoisesrc" if IS_CONTROL else "anullsrc", "mp2"
BUFFER_START_INDEX, INTERRUPTION_INDEX, FRAME_COUNT = 50, 110, 300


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
    audio_size, expected_size = (
        sum(map(len, list_pes_payloads(data, AUDIO_PID))) for data in (viewer.data, b"".join(first_frames))
    )
    missing_s = round((1 - audio_size / expected_size) * FRAME_COUNT / 25, 2)
    exit_with_figures(repeated_count == 0 and missing_s < 1, f"repeated_count={repeated_count} missing_s={missing_s}")
