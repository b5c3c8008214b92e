#!/usr/bin/env python3
"""S5, B5: after a clean stop of a whole group, a splitter that starts alone never admits a viewer. REGRESSION from 2dee207.

Trigger: the store is healthy and no ban exists. SIGTERM stops the active splitter and then its successor. Only the first starts again.
  VARIANT=shared_spool gives both one spool directory and stops both at once. CONTROL=1 starts both again.
Expected: a viewer plays after `limits.catch_up_timeout_s`, because neither process exited with an uncommitted ban.
Got: every join is refused without a timeout, while /healthz answers 200.
Cause: durable/holder_tracker.rs: a process never removes itself from BanHolders at a clean exit, and get_initial_mask
  detects a shared spool only if the recovered mask has one bit.
"""

from harness import *

has_shared_spool = os.environ.get("VARIANT") == "shared_spool"
with Broadcast(rate_bps=300_000) as broadcast:
    first, second = broadcast.create_splitters([[LOCAL, LOCAL]], limits="catch_up_timeout_s = 1")
    if has_shared_spool:
        second.environment = first.environment
    broadcast.start_splitters()
    time.sleep(2)
    first.send_signal(signal.SIGTERM)
    if not has_shared_spool:
        first.child.wait(10)
    second.send_signal(signal.SIGTERM)
    assert [splitter.child.wait(10) for splitter in (first, second)] == [0, 0]
    first.start_child()
    if IS_CONTROL:
        second.start_child()
    viewer = broadcast.start_viewer()
    delay_s = wait_until(viewer.output.is_playing, 15)
    exit_with_verdict(delay_s is not None, f"delay_s={delay_s} healthz={first.send_request('/healthz')}")
