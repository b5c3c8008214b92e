"""K6, K8: after the shared certificate has expired, the documented renewal blocks at its first step.

Promise: "restart each standby, wait for its /healthz, and restart the active splitter", and "a standby with a valid
certificate replaces such an active splitter" (docs/key-rotation.md#renew-a-certificate).
Trigger: the certificate that both splitters share, as after `init`, expires while they run. The operator restarts
the standby with a new key and certificate. CONTROL=1 renews before the expiry.
Expected: the standby becomes healthy, and a new viewer is admitted.
Got: it becomes active, but stays `catching_up` while the expired splitter runs, and no viewer can join.
Cause: it refuses links with the expired splitter, which durable/holder_tracker.rs lists as a possible holder of bans.
"""

from harness import *

with Broadcast() as broadcast:
    active, standby = broadcast.splitters
    replace_certificate(broadcast, "1h" if IS_CONTROL else "8s")
    start_broadcast(broadcast, 4)
    if not IS_CONTROL:
        require_condition(lambda: active.get_status().get("readiness") == "certificate_expired", 12, "the expiry")
    broadcast.assign_splitter_key(1, "new")
    stop_process(standby)
    standby.start_child()
    healthy_after_s = wait_until(standby.is_healthy, 15)
    admission = broadcast.probe_admission("newcomer")
    exit_with_verdict(
        healthy_after_s is not None and admission == "admitted",
        f"healthy_after_s={healthy_after_s} readiness={standby.get_status()['readiness']} admission={admission}",
    )
