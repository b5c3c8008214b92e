"""A ladder from a real encoder, and recorders that compare viewers' outputs with its packets.

The spans of a ladder count video frames, which all renditions share, instead of packets.
"""

import contextlib
import re
import time
import urllib.parse
import urllib.request
from collections.abc import Callable, Iterator
from pathlib import Path

from stream import PACKET_SIZE, SPAN_FORMAT, UNKNOWN_INDEX

FRAMES_PER_SECOND = 25
TICKS_PER_FRAME = 90_000 // FRAMES_PER_SECOND
VIDEO_PID, AUDIO_PID = 0x100, 0x101
SLICE_NAL_TYPES = (1, 5)
# The name, height and bitrate of each rendition.
RENDITIONS = (("low", 72, "300k"), ("mid", 108, "800k"), ("high", 144, "2000k"))


def create_encoder_command(addresses: list[str], gop_frame_count: int) -> list[str]:
    """Return an ffmpeg command that sends each rendition to its element of `addresses`."""
    # Noise makes the slices of all frames differ.
    picture = f"testsrc2=size=256x144:rate={FRAMES_PER_SECOND},noise=alls=60:allf=t,realtime"
    command = ["ffmpeg", "-nostdin", "-v", "warning", "-f", "lavfi", "-i", picture]
    command += ["-f", "lavfi", "-i", "anoisesrc=sample_rate=48000"]
    outputs = []
    for index, (_, height, bitrate) in enumerate(RENDITIONS):
        command += ["-map", "0:v", f"-filter:v:{index}", f"scale=-2:{height}"]
        for option in ("b", "maxrate", "bufsize"):
            command += [f"-{option}:v:{index}", bitrate]
        url = f"udp://{addresses[index]}?pkt_size=1316"
        outputs.append(f"[select=\\'v:{index},a\\':f=mpegts:flush_packets=1]{url}")
    command += ["-map", "1:a", "-c:a", "aac", "-b:a", "64k", "-c:v", "libx264", "-threads", "1"]
    command += ["-preset", "veryfast", "-pix_fmt", "yuv420p", "-g", str(gop_frame_count)]
    command += ["-x264-params", "scenecut=0:b-adapt=0"]
    return [*command, "-f", "tee", "|".join(outputs)]


def split_packets(data: bytes) -> Iterator[bytes]:
    return (data[offset : offset + PACKET_SIZE] for offset in range(0, len(data), PACKET_SIZE))


def get_pid(packet: bytes) -> int:
    return int.from_bytes(packet[1:3]) & 0x1FFF


def get_payload(packet: bytes) -> bytes:
    return packet[5 + packet[4] :] if packet[3] & 0x20 else packet[4:]


def parse_dts(packet: bytes) -> int | None:
    """Return the DTS, or else the PTS, if `packet` starts a PES packet of video or audio."""
    if not packet[1] & 0x40 or get_pid(packet) not in (VIDEO_PID, AUDIO_PID):
        return None
    payload = get_payload(packet)
    field = int.from_bytes(payload[14:19] if payload[7] & 0x40 else payload[9:14])
    return (field >> 33 & 7) << 30 | (field >> 17 & 0x7FFF) << 15 | field >> 1 & 0x7FFF


class Ladder:
    """Every packet and slice that the encoder has sent."""

    def __init__(self) -> None:
        # The rendition and the index in it, or None for a packet that was sent more than once.
        self.positions: dict[bytes, tuple[int, int] | None] = {}
        self.slice_frame_indices: dict[bytes, int] = {}
        self._first_dts: int | None = None
        self._packet_counts = [0] * len(RENDITIONS)
        self._frames = [(0, bytearray()) for _ in RENDITIONS]

    def add_datagram(self, rendition_index: int, datagram: bytes) -> Iterator[int]:
        """Index `datagram`, and yield the index of each frame that starts in it."""
        for packet in split_packets(datagram):
            position = (rendition_index, self._packet_counts[rendition_index])
            self.positions[packet] = None if packet in self.positions else position
            self._packet_counts[rendition_index] += 1
            if get_pid(packet) != VIDEO_PID:
                continue
            if (dts := parse_dts(packet)) is not None:
                frame_index, frame = self._frames[rendition_index]
                for unit in bytes(frame).split(b"\0\0\1"):
                    self.slice_frame_indices[unit.rstrip(b"\0")] = frame_index
                self._frames[rendition_index] = (self.get_frame_index(dts), bytearray())
                yield self.get_frame_index(dts)
            self._frames[rendition_index][1].extend(get_payload(packet))

    def get_frame_index(self, dts: int) -> int:
        if self._first_dts is None:
            self._first_dts = dts
        return (dts - self._first_dts) // TICKS_PER_FRAME

    def record_playback(
        self, read: Callable[[int], bytes], path: Path, report_event: Callable[[str], None]
    ) -> None:
        """Record in `path` the frames that `read` returns. Report switches and repeated media."""
        pending, audio_dts, previous = b"", -1, (-1, -1)
        with path.open("wb", buffering=0) as file, contextlib.suppress(ConnectionResetError):
            while data := read(1 << 18):
                now, pending = time.monotonic(), pending + data
                size = len(pending) // PACKET_SIZE * PACKET_SIZE
                for packet in split_packets(pending[:size]):
                    if packet not in self.positions:
                        file.write(SPAN_FORMAT.pack(now, UNKNOWN_INDEX, 1))
                        continue
                    dts, position = parse_dts(packet), self.positions[packet]
                    if get_pid(packet) == VIDEO_PID:
                        if dts is not None:
                            file.write(SPAN_FORMAT.pack(now, self.get_frame_index(dts), 1))
                        if position and previous[0] not in (-1, position[0]):
                            report_event("rendition_switch")
                        elif position and position <= previous:
                            report_event("repeated_video")
                        previous = position or previous
                    elif dts is not None:
                        if dts <= audio_dts:
                            report_event("repeated_audio")
                        audio_dts = dts
                pending = pending[size:]

    def record_hls(self, url: str, path: Path, is_running: Callable[[], bool]) -> None:
        """Record in `path` the frames in the video segments of the playlist at `url`."""
        seen_urls = set()
        with path.open("wb", buffering=0) as file:
            while is_running():
                time.sleep(1)
                with contextlib.suppress(OSError):
                    for segment_url in list_uris(list_uris(url)[0]):
                        if segment_url not in seen_urls:
                            for index in self._locate_slices(fetch_body(segment_url)):
                                file.write(SPAN_FORMAT.pack(time.monotonic(), index, 1))
                            seen_urls.add(segment_url)

    def _locate_slices(self, segment: bytes) -> Iterator[int]:
        for box in split_fields(segment, length_offset=4):
            for unit in split_fields(box[4:], length_offset=0) if box[:4] == b"mdat" else ():
                if unit[0] & 0x1F in SLICE_NAL_TYPES:
                    yield self.slice_frame_indices.get(unit.rstrip(b"\0"), UNKNOWN_INDEX)


def split_fields(data: bytes, length_offset: int) -> Iterator[bytes]:
    """Yield fields that each follow 4 bytes with their length plus `length_offset`."""
    start = 0
    while start < len(data):
        end = start + 4 + int.from_bytes(data[start : start + 4]) - length_offset
        yield data[start + 4 : end]
        start = end


def fetch_body(url: str) -> bytes:
    opener = urllib.request.build_opener(urllib.request.ProxyHandler({}))
    with opener.open(url, timeout=3) as response:
        return bytes(response.read())


def list_uris(playlist_url: str) -> list[str]:
    lines = re.findall(r"^[^#\n].*", fetch_body(playlist_url).decode(), re.MULTILINE)
    return [urllib.parse.urljoin(playlist_url, line) for line in lines]
