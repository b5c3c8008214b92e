#!/usr/bin/env python3
"""D12, D10, B4: a viewer that moves to a group with a separate encoder soon after its join discards several seconds of the live stream.

Trigger: each group has its own ffmpeg with a different picture. The second's timestamps are 9 s lower, as if it had been started 9 s later.
  The first group is drained just after a viewer began to play. CONTROL=1 makes the difference an hour. Needs ffmpeg.
Expected: the viewer continues at the other encoder's live edge without a stall, as on 2dee207.
Got: it plays nothing until the second encoder's timestamps reach the first ones that it has played.
Cause: playout/media_order.rs. is_other_encoder needs played samples at the new packets' times. Without them, find_order takes any
  timestamp up to MAX_LAG before the played ones for a lagging copy.
"""

import harness
from harness import *


class StallRecorder(Output):
    """Records only arrival times, because the packets are not the harness's numbered ones."""

    def record_bytes(self, data):
        super().record_bytes(b"")


def start_ffmpeg(broadcast, splitter, picture, frequency, offset_s):
    host, port = splitter.feed.address
    return broadcast.create_process(
        f"ffmpeg-{picture}",
        (
            f"ffmpeg -v error -re -f lavfi -i {picture}=size=160x120:rate=25 -re -f lavfi -i sine={frequency} -c:v libx264 -threads 1 "
            f"-preset ultrafast -tune zerolatency -g 25 -b:v 300k -c:a aac -b:a 32k -output_ts_offset {offset_s} "
            f"-f mpegts udp://{host}:{port}?pkt_size=1316"
        ).split(),
    ).start_child()


harness.Output = StallRecorder
enter_private_network()
with Broadcast() as broadcast:
    first, second = broadcast.create_splitters([[LOCAL], [LOCAL]])
    for splitter in (first, second):
        require_condition(splitter.start_child().is_healthy, 20, "/healthz")
    start_ffmpeg(broadcast, first, "testsrc2", 440, 3600 if IS_CONTROL else 9)
    start_ffmpeg(broadcast, second, "testsrc", 880, 0)
    wait_for_directory(first, second)
    set_draining(second, True, first)
    time.sleep(3)
    viewer = broadcast.start_viewer()
    broadcast.wait_for_playback()
    set_draining(second, False, first)
    drain_time = time.monotonic()
    set_draining(first, True, second)
    require_condition(lambda: second.port in list_joined_ports(viewer), 15, "the move to the second group")
    time.sleep(2)
    wait_until(viewer.output.is_playing, 12)
    stall_s = viewer.output.get_longest_stall_s(drain_time)
    exit_with_verdict(stall_s <= 2, f"stall_s={stall_s}")
