"""After a UDP outage of 2.5 s, most viewers of a mesh play nothing for 8 s more.

Promise: honest viewers get 99% of chunks on time on 8 streams of splitter uplink, and a viewer "recovers by itself
from ... an outage" (README.md#promises, docs/viewer.md#paths).
Trigger: UDP to and from the splitters is dropped for 2.5 s while TCP and the paths between viewers work.
Expected: every viewer plays within 3 s of the end of the outage, as after an outage of all traffic (OUTAGE=all).
Actual: the fallback serves about three viewers, and the others play nothing until about 8 s after the end.
Cause: the viewers join again, start to tunnel and leave the roster. SplitterPaths::poll_pings has then counted more
than MAX_QUICK_RETRY_COUNT unanswered pings, so it probes UDP only every STANDBY_PING_INTERVAL, although UDP worked
seconds ago and the splitter refuses the viewer's requests on TLS.
"""

import os
import time

from harness import IS_CONTROL, LOCAL, Broadcast, enter_private_network, exit_with_verdict, unblock_ports

RATE_BPS = 600_000
VIEWER_COUNT = 12
OUTAGE_S = 2.5
OBSERVATION_S = 12
MAX_STALL_S = 3
PROTOCOLS = "tcp, udp" if os.environ.get("OUTAGE") == "all" else "udp"

enter_private_network()
with Broadcast(RATE_BPS) as broadcast:
    splitters = broadcast.create_splitters([[LOCAL, LOCAL]], limits=f"uplink_kbps = {RATE_BPS * 8 // 1000}")
    broadcast.start_splitters()
    for _ in range(VIEWER_COUNT):
        broadcast.start_viewer()
        time.sleep(0.25)
    broadcast.wait_for_playback()
    time.sleep(4)
    if not IS_CONTROL:
        ports = ", ".join(str(splitter.port) for splitter in splitters)
        rules = " ".join(f"meta l4proto {{ {PROTOCOLS} }} th {key} {{ {ports} }} drop;" for key in ("sport", "dport"))
        LOCAL.run_shell(f"nft 'table inet outage {{ chain input {{ type filter hook input priority 0; {rules} }}; }}'")
        time.sleep(OUTAGE_S)
        unblock_ports("outage")
    end_time = time.monotonic()
    time.sleep(OBSERVATION_S)
    stalls_s = sorted(viewer.output.get_longest_stall_s(end_time) for viewer in broadcast.viewers)
    exit_with_verdict(stalls_s[-1] <= MAX_STALL_S, f"stalls_after_outage_s={stalls_s}")
