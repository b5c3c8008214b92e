"""Viewers that switch renditions just as the sealer stops wait for 3 s, although its successor seals at once.

Promise: a sealer's SIGTERM needs no operator action and hands the stream over (docs/operator.md#standbys), and a
failover takes at most 3 s.
Trigger: the sealer gets SIGTERM within about 100 ms of the keyframe at which viewers switch. SIGKILL does the same.
Expected: a stall of under 2.5 s, as without the switch (CONTROL=1).
Actual: a stall of 3.0 to 3.1 s, after which the viewers catch up without skipping media.
Probable cause: a switch restarts the playout's STARTUP_GRACE of 3 s, during which the viewer waits for a block of
the old epoch before it continues with the new one.
"""

import http.client
import signal
import time

from harness import (
    IS_CONTROL,
    LOCAL,
    LOOPBACK,
    Broadcast,
    Feed,
    allocate_port,
    enter_private_network,
    exit_with_verdict,
    require_condition,
    wait_until,
)

RENDITIONS = ["low", "high"]
MAX_ATTEMPT_COUNT = 35
MAX_STALL_S = 2.5


def set_max_rendition(viewer, name):
    connection = http.client.HTTPConnection(LOOPBACK, viewer.http_port, timeout=5)
    connection.request("PUT", "/api/max-rendition", name)
    assert connection.getresponse().status in (200, 204)
    connection.close()


def count_switches(viewers):
    return sum(viewer.read_log().count("playing rendition") for viewer in viewers)


def wait_for_switch(viewers, initial_count):
    wait_until(lambda: count_switches(viewers) > initial_count, 3, interval_s=0.002)


enter_private_network()
with Broadcast() as broadcast:
    splitters = broadcast.create_splitters([[LOCAL, LOCAL]], limits="shard_count = 1")
    # Both renditions carry the same bytes, so the output must equal the source across switches.
    high_feeds = [Feed((LOOPBACK, allocate_port())) for _ in splitters]
    for splitter, high_feed in zip(splitters, high_feeds):
        splitter.command = splitter.command[: splitter.command.index("--input")]
        for name, feed in zip(RENDITIONS, (splitter.feed, high_feed)):
            splitter.command.append(f"--rendition={name}=udp://{LOOPBACK}:{feed.address[1]}")
    broadcast.start_splitters()
    broadcast.encoder.feeds.extend(high_feeds)
    time.sleep(5)
    viewers = [broadcast.start_viewer() for _ in range(4)]
    broadcast.wait_for_playback()
    time.sleep(4)
    for attempt in range(MAX_ATTEMPT_COUNT):
        (sealer,) = [splitter for splitter in splitters if splitter.get_status().get("is_sealer")]
        start_time, switch_count = time.monotonic(), count_switches(viewers)
        if not IS_CONTROL:
            for index, viewer in enumerate(viewers):
                set_max_rendition(viewer, RENDITIONS[(attempt + index) % 2])
            wait_for_switch(viewers, switch_count)
        sealer.send_signal(signal.SIGTERM)
        time.sleep(1.5)
        broadcast.wait_for_playback()
        stall_s = max(viewer.output.get_longest_stall_s(start_time) for viewer in viewers)
        if stall_s > MAX_STALL_S:
            break
        sealer.kill_child()
        require_condition(sealer.start_child().is_healthy, 20, "/healthz of the former sealer")
        time.sleep(1.5)
    exit_with_verdict(stall_s <= MAX_STALL_S, f"stall_s={stall_s} attempt_count={attempt + 1}")
