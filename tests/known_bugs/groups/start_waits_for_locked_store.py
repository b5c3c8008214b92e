#!/usr/bin/env python3
"""HANG-7: a splitter that restarts during a store outage serves nobody until the store returns.

Trigger: another process holds the SQLite store's lock while the only splitter restarts. CONTROL=1 takes no lock.
Expected: a viewer plays. Got: /healthz answers 503, and says that the splitter is loading the bans.
Cause: only the store can give it an unused epoch and the other groups' bans (journal/limits-of-a-cut-off-process.md).
"""

import sqlite3

from harness import *

with Broadcast(rate_bps=300_000) as broadcast:
    (splitter,) = broadcast.create_splitters([[LOCAL]])
    broadcast.start_splitters()
    splitter.kill_child()
    connection = sqlite3.connect(broadcast.directory / "store.sqlite")
    if not IS_CONTROL:
        connection.execute("BEGIN EXCLUSIVE")
    splitter.start_child()
    delay_s = wait_until(broadcast.start_viewer().output.is_playing, 6)
    exit_with_verdict(delay_s is not None, f"delay_s={delay_s} healthz={splitter.send_request('/healthz')}")
