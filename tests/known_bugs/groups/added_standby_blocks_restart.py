#!/usr/bin/env python3
"""docs/store.md#catching-up: a host that served alone waits without a timeout for a standby that has never run. REGRESSION from 2dee207.

Trigger: the operator appends a standby's address to `[groups]` and restarts the only splitter before that standby exists.
  CONTROL=1 lists that address from the first start.
Expected: viewers play after `limits.catch_up_timeout_s`, as for "a host restarts that was serving alone". Disk and store are intact.
Got: every join is refused without a timeout. /healthz answers 200 and says that the new host may hold bans.
Cause: durable/holder_tracker.rs, get_mask returns u64::MAX for any record with another server_count.
"""

from harness import *

with Broadcast(rate_bps=300_000) as broadcast:
    splitter, standby = broadcast.create_splitters([[LOCAL, LOCAL]], limits="catch_up_timeout_s = 1")
    broadcast.splitters.remove(standby)
    config = broadcast.config_path.read_text()
    if not IS_CONTROL:
        broadcast.config_path.write_text(config.replace(f', "{LOOPBACK}:{standby.port}"', ""))
    broadcast.start_splitters()
    viewer = broadcast.start_viewer()
    broadcast.wait_for_playback()
    broadcast.config_path.write_text(config)
    splitter.send_signal(signal.SIGTERM)
    splitter.child.wait(10)
    require_condition(lambda: not viewer.output.is_playing(), 5, "the end of the viewer's buffer")
    splitter.start_child()
    delay_s = wait_until(viewer.output.is_playing, 15)
    exit_with_verdict(delay_s is not None, f"delay_s={delay_s} healthz={splitter.send_request('/healthz')}")
