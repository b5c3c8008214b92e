"""M14: a group that is removed by the runbook's procedure stays in stale_groups, with viewers.

Trigger: POST /api/drain, wait for viewer_count 0, stop the group's process. CONTROL=1 waits 2 s before the stop.
Expected: "A drained group is left out" of stale_groups (docs/monitoring.md).
Got: stale_groups lists it with its earlier viewer_count. No command removes it.
Cause: crates/proofcast-splitter/src/admission/directory.rs, Directory::list_stale_groups, needs viewer_count 0 in the
stored record, but Admission::poll_publication (admission/mod.rs) publishes once a second and not at shutdown.
"""

from harness import *

with Broadcast(splitter_count=2) as broadcast:
    broadcast.assign_groups(old=[0], new=[1])
    old, new = broadcast.splitters
    broadcast.splitters = [old]
    start_broadcast(broadcast, 4)
    broadcast.splitters = [new]
    broadcast.start_servers()
    require_condition(
        lambda: old.get_status().get("other_groups") and new.get_status().get("other_groups"), 10, "the directory"
    )
    require_condition(lambda: send_request(old.http_port, "/api/drain", method="POST")[0] == 200, 5, "the drain")
    require_condition(lambda: old.get_status().get("viewer_count") == 0, 20, "viewer_count 0")
    time.sleep(2 * IS_CONTROL)
    stop_process(old)
    time.sleep(8)
    stale_groups = [
        (group["last_status"]["name"], group["last_status"]["viewer_count"])
        for group in new.get_status()["stale_groups"]
    ]
    print(broadcast.summarize_outputs())
    exit_with_verdict(not stale_groups, f"stale_groups={stale_groups}")
