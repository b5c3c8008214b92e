"""B5, D1: an active splitter with an expired certificate locks out all new viewers beside a healthy, renewed standby.

Promise: if a splitter fails, a standby resumes within 3 s. (K8 says that an expired splitter is refused new
connections and that an expired standby does not take over. It does not say that a valid standby stays idle.)
Trigger: the standby has a renewed certificate, and that of the active splitter expires. CONTROL=1 omits the expiry.
Expected: the active splitter hands over, as it does on a revocation, and a new viewer gets media.
Got: it answers 503 and stays active, the standby answers 200 and stays a standby, and no viewer can join or rejoin.
Cause: crates/proofcast-splitter/src/cluster/mod.rs reads is_certificate_expired only in get_readiness and
get_takeover_rank. Nothing starts a handover.
"""

from harness import *

with Broadcast() as broadcast:
    active, standby = broadcast.splitters
    replace_certificate(broadcast, "1d" if IS_CONTROL else "7s")
    broadcast.assign_splitter_key(1, "renewed")
    start_broadcast(broadcast, 2)
    if not IS_CONTROL:
        require_condition(lambda: not active.is_healthy(), 15, "the expiry")
    time.sleep(2)
    admission = broadcast.probe_admission("newcomer", timeout_s=8)
    exit_with_verdict(
        admission == "admitted",
        f"admission={admission} roles={broadcast.list_roles()} "
        f"is_healthy={[splitter.is_healthy() for splitter in broadcast.splitters]}",
    )
