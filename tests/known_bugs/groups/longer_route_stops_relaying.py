#!/usr/bin/env python3
"""B4, V5: when the route to the splitter becomes longer, all viewers take the delay for a full uplink queue and stop relaying.

Trigger: the one-way delay between the splitter and the viewers rises from 5 to 150 ms, without loss or a rate limit. The splitter has the
  documented 8 streams of uplink. CONTROL=1 has 150 ms from the start.
Expected: the viewers keep playing 99% of the stream, as they do with that delay from the start.
Got: their `uplink_kbps` collapses, the fallback cannot replace them, and they skip much of the stream.
Cause: crates/proofcast-viewer/src/session/paths.rs, handle_pong takes `queue_delay` from ClockOffset, a minimum that rises by only 0.5 ms
  per second. So egress/uplink_estimator sees a standing queue of 145 ms, far above its MAX_IDLE_DELAY of 60 ms. It needs /dev/net/tun.
"""

import fcntl
import multiprocessing
import select

from harness import *

RATE_KBPS = 1_500
MEASUREMENT_S = 12
LONG_DELAY_S = 0.15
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


def forward_packets(descriptors, delay_s):
    queue = collections.deque()
    while True:
        timeout_s = max(0, queue[0][0] - time.monotonic()) if queue else None
        for source in select.select(descriptors, [], [], timeout_s)[0]:
            destination = descriptors[1 - descriptors.index(source)]
            queue.append((time.monotonic() + delay_s.value, destination, os.read(source, 2048)))
        while queue and queue[0][0] <= time.monotonic():
            os.write(*queue.popleft()[1:])


def count_played_packets(viewer):
    return sum(last - first + 1 for first, last in viewer.output.runs)


if not Path("/dev/net/tun").exists():
    exit_with_verdict(True, "skipped: the kernel has no TUN device")
enter_private_network()
with Broadcast(RATE_KBPS * 1000) as broadcast:
    site = broadcast.create_namespace()
    delay_s = multiprocessing.RawValue("d", LONG_DELAY_S if IS_CONTROL else 0.005)
    descriptors = [create_tunnel_end(LOCAL, site.address), create_tunnel_end(site, LOCAL.address)]
    context = multiprocessing.get_context("fork")
    context.Process(target=forward_packets, args=(descriptors, delay_s), daemon=True).start()
    broadcast.create_splitters([[site]], limits=f"uplink_kbps = {8 * RATE_KBPS}")
    broadcast.start_splitters()
    viewers = [broadcast.start_viewer() for _ in range(16)]
    broadcast.wait_for_playback()
    time.sleep(5)
    delay_s.value = LONG_DELAY_S
    time.sleep(8)
    initial_counts = list(map(count_played_packets, viewers))
    time.sleep(MEASUREMENT_S)
    played_ratios = sorted(
        round((count_played_packets(viewer) - count) / broadcast.packets_per_second / MEASUREMENT_S, 2)
        for viewer, count in zip(viewers, initial_counts)
    )
    uplinks_kbps = [viewer.get_status().get("uplink_kbps") for viewer in viewers]
    exit_with_verdict(
        sum(played_ratios) / len(viewers) >= 0.95, f"played_ratios={played_ratios} uplinks_kbps={uplinks_kbps}"
    )
