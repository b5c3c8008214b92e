"""Random loss that the viewers repair makes a splitter with an unlimited link refuse one of them.

Promise: B4, D15, and docs/delivery.md#a-narrow-link (the rate is restored if the loss stays).
Trigger: four viewers with --no-peers play 1 Mb/s, and 20% of the packets to them are dropped at random.
Expected: all keep playing, because their repeated requests cover the loss.
Actual: a served viewer is refused ("the splitter has no uplink left") for many seconds.
Cause: LinkEstimator::handle_sample tests a loss by cutting the limit itself, to 1.0 times the earlier traffic, and
the budget ends reservations at once. check_loss restores only `previous_limit_kbps`, if one sample shows more than
75% of the loss. After a sample that is lower by chance the cut stays, and the loss fails the probes.
"""

import time

from harness import IS_CONTROL, LOCAL, Broadcast, enter_private_network, exit_with_verdict

enter_private_network()
with Broadcast() as broadcast:
    namespace = broadcast.create_namespace()
    broadcast.create_splitters([[LOCAL]])
    broadcast.start_splitters()
    viewers = [broadcast.start_viewer("--no-peers", namespace=namespace) for _ in range(4)]
    broadcast.wait_for_playback()
    time.sleep(6)
    if not IS_CONTROL:
        chain = "type filter hook input priority 0; iifname uplink numgen random mod 100 < 20 drop;"
        namespace.run_shell(f"nft 'table inet loss {{ chain input {{ {chain} }}; }}'")
    time.sleep(22)
    stalls_s = [viewer.output.get_longest_stall_s() for viewer in viewers]
    refused_count = sum("no uplink left" in viewer.read_log() for viewer in viewers)
    exit_with_verdict(refused_count == 0 and max(stalls_s) < 3, f"refused_count={refused_count} stalls_s={stalls_s}")
