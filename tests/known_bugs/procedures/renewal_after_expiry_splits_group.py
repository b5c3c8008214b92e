"""D5, K6: the documented renewal, run after the expiry, leaves two active splitters in one group.

Promise: of two active splitters the lower steps down, and a restarted standby stays a standby.
Trigger: the group's certificate expires during a match. The operator renews it and restarts the standby, the first
step in docs/key-rotation.md. CONTROL=1 renews before the expiry.
Expected: one active splitter, so that the next step is a handover.
Got: the renewed process starts a lineage of its own and answers 200, while the viewers stay with the expired one.
That one logs "connected to splitter" about ten times a second. Its restart has no handover: all viewers rejoin.
Cause: TLS refuses the expired certificate in both directions, and Cluster::is_first_process
(crates/proofcast-splitter/src/cluster/mod.rs) treats a splitter that was refused for expiry as absent.
"""

from harness import *

with Broadcast() as broadcast:
    active, standby = broadcast.splitters
    replace_certificate(broadcast, "1d" if IS_CONTROL else "7s")
    start_broadcast(broadcast, 2)
    if not IS_CONTROL:
        require_condition(lambda: not active.is_healthy(), 15, "the expiry")
        time.sleep(1.5)
    replace_certificate(broadcast, "400d")
    stop_process(standby)
    require_condition(standby.start_child().is_healthy, 15, "/healthz of the renewed splitter")
    time.sleep(5)
    roles = broadcast.list_roles()
    exit_with_verdict(
        roles.count("active") == 1,
        f"roles={roles} connection_log_count={active.read_log().count('connected to splitter')}",
    )
