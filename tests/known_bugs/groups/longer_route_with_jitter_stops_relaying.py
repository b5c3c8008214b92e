"""A longer route to the splitter still stops relaying if that route has jitter.

Promise: honest viewers get 99% of chunks on time on 8 streams of splitter uplink (README.md#promises).
Trigger: the one-way delay between the splitter and the viewers rises from 5 ms to between 120 and 200 ms, without
loss, reordering or a rate limit. CONTROL=1 has that delay and jitter from the start.
Expected: the viewers keep playing the stream, as in the control.
Actual: their `uplink_kbps` falls below that of a supplier, and they skip much of the stream for 15 s or more.
Cause: OneWayDelay::find_step takes an excess for the route's only if two thirds of the samples are within
JITTER_TOLERANCE plus an eighth of the smallest. Otherwise the whole step counts as the uplink's queue.
"""

import collections
import fcntl
import heapq
import itertools
import multiprocessing
import os
import random
import select
import struct
import time

from harness import IS_CONTROL, LOCAL, Broadcast, enter_private_network, exit_with_verdict

RATE_KBPS = 1_000
VIEWER_COUNT = 12
RECOVERY_S = 5
OBSERVATION_S = 12
SHORT_ROUTE_S, LONG_ROUTE_S = (0.005, 0.0), (0.12, 0.08)
JITTER_INTERVAL_S = 0.1
TUNSETIFF, IFF_TUN_NO_PI = 0x400454CA, 0x1001


def create_tunnel_end(namespace, remote_address):
    with namespace.enter_namespace():
        descriptor = os.open("/dev/net/tun", os.O_RDWR)
        fcntl.ioctl(descriptor, TUNSETIFF, struct.pack("16sH", b"delayed", IFF_TUN_NO_PI))
    namespace.run_shell(
        "ip link set delayed up txqueuelen 10000; "
        f"ip route replace {remote_address}/32 dev delayed src {namespace.address}"
    )
    return descriptor


def forward_packets(descriptors, route_s):
    """Delay each packet by route_s[0] plus a random part of route_s[1], in order within each direction."""
    queue, sequences, due_times = [], itertools.count(), collections.defaultdict(float)
    jitter_ratios, jitter_expiry_time = [0, 0], 0
    while True:
        timeout_s = max(0, queue[0][0] - time.monotonic()) if queue else None
        for source in select.select(descriptors, [], [], timeout_s)[0]:
            index, now = descriptors.index(source), time.monotonic()
            if now > jitter_expiry_time:
                jitter_ratios, jitter_expiry_time = [random.random(), random.random()], now + JITTER_INTERVAL_S
            due_times[index] = max(due_times[index], now + route_s[0] + route_s[1] * jitter_ratios[index])
            heapq.heappush(queue, (due_times[index], next(sequences), descriptors[1 - index], os.read(source, 2048)))
        while queue and queue[0][0] <= time.monotonic():
            os.write(*heapq.heappop(queue)[2:])


def count_played_packets(viewer):
    return sum(last - first + 1 for first, last in list(viewer.output.runs))


enter_private_network()
with Broadcast(RATE_KBPS * 1000) as broadcast:
    site = broadcast.create_namespace()
    route_s = multiprocessing.RawArray("d", LONG_ROUTE_S if IS_CONTROL else SHORT_ROUTE_S)
    descriptors = [create_tunnel_end(LOCAL, site.address), create_tunnel_end(site, LOCAL.address)]
    multiprocessing.get_context("fork").Process(
        target=forward_packets, args=(descriptors, route_s), daemon=True
    ).start()
    broadcast.create_splitters([[site]], limits=f"uplink_kbps = {8 * RATE_KBPS}")
    broadcast.start_splitters()
    viewers = [broadcast.start_viewer() for _ in range(VIEWER_COUNT)]
    broadcast.wait_for_playback()
    time.sleep(5)
    route_s[:] = LONG_ROUTE_S
    time.sleep(RECOVERY_S)
    initial_counts = list(map(count_played_packets, viewers))
    time.sleep(OBSERVATION_S)
    played_ratios = sorted(
        round((count_played_packets(viewer) - initial_count) / broadcast.packets_per_second / OBSERVATION_S, 2)
        for viewer, initial_count in zip(viewers, initial_counts)
    )
    uplinks_kbps = [viewer.get_status().get("uplink_kbps") for viewer in viewers]
    exit_with_verdict(
        sum(played_ratios) / VIEWER_COUNT >= 0.9, f"played_ratios={played_ratios} uplinks_kbps={uplinks_kbps}"
    )
