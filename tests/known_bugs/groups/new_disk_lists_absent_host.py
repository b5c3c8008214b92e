#!/usr/bin/env python3
"""docs/store.md#catching-up: a group restart waits without a timeout for a host that has never run. REGRESSION from 2dee207.

Trigger: three hosts are listed and two run. The standby restarts once with an empty disk and catches up. Later both crash and both
  restart, with their disks and the store intact. CONTROL=1 keeps the standby's disk.
  VARIANT=upgrade replaces the new disk with the runbook's rolling upgrade from PROOFCAST_PREVIOUS_BINARY.
Expected: a viewer plays after `limits.catch_up_timeout_s`, because every host that has run is back.
Got: every join is refused, and /healthz (200) names the third host.
Cause: durable/holder_tracker.rs, poll_record: a process without a spooled BanHolders publishes the mask u64::MAX while it catches up.
  That outranks the active splitter's record of the same version, which narrows the mask only when heard_mask changes.
"""

from harness import *


def restart_splitter(splitter, has_new_disk):
    splitter.send_signal(signal.SIGTERM)
    splitter.child.wait(10)
    if has_new_disk:
        shutil.rmtree(splitter.environment["STATE_DIRECTORY"])
        os.mkdir(splitter.environment["STATE_DIRECTORY"])
    splitter.command[0] = BINARY
    require_condition(splitter.start_child().is_healthy, 20, "/healthz after the restart")
    time.sleep(2)


is_upgrade = os.environ.get("VARIANT") == "upgrade" and not IS_CONTROL
with Broadcast(rate_bps=300_000) as broadcast:
    active, standby, absent = broadcast.create_splitters([[LOCAL] * 3], limits="catch_up_timeout_s = 1")
    broadcast.splitters.remove(absent)
    if is_upgrade:
        active.command[0] = standby.command[0] = os.path.abspath(os.environ["PROOFCAST_PREVIOUS_BINARY"])
    broadcast.start_splitters()
    time.sleep(2)
    restart_splitter(standby, not IS_CONTROL and not is_upgrade)
    if is_upgrade:
        restart_splitter(active, False)
    records = [path.name for path in broadcast.directory.rglob("*.holders1")]
    for splitter in broadcast.splitters:
        splitter.kill_child()
    for splitter in broadcast.splitters:
        splitter.start_child()
    delay_s = wait_until(broadcast.start_viewer().output.is_playing, 12)
    exit_with_verdict(
        delay_s is not None, f"delay_s={delay_s} records={records} healthz={active.send_request('/healthz')}"
    )
