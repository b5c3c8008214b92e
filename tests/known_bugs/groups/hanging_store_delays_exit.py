#!/usr/bin/env python3
"""A store that hangs delays the exit after SIGTERM beyond the 3 s of the handover.

Trigger: another process holds the SQLite store's lock, and the standby has no feed. CONTROL=1 takes no lock.
Expected: the active splitter exits within 4 s. Got: after more than 5 s.
Cause: the timeouts of the handover, the exit record and the report add up (journal/bugs/hanging-store-delays-exit.md).
"""

import sqlite3

from harness import *

with Broadcast(rate_bps=300_000) as broadcast:
    active, standby = broadcast.create_splitters([[LOCAL, LOCAL]])
    for splitter in (active, standby):
        require_condition(splitter.start_child().is_healthy, 20, "/healthz")
    broadcast.encoder = Encoder([active.feed], broadcast.packets_per_second)
    broadcast.encoder.start()
    require_condition(lambda: standby.get_status().get("readiness") == "no_feed", 20, "a standby without a feed")
    connection = sqlite3.connect(broadcast.directory / "store.sqlite", timeout=20)
    if not IS_CONTROL:
        connection.execute("BEGIN EXCLUSIVE")
    active.send_signal(signal.SIGTERM)
    delay_s = wait_until(lambda: not active.is_running(), 15)
    exit_with_verdict(delay_s is not None and delay_s < 4, f"delay_s={delay_s}")
