#!/usr/bin/env python3
"""P6: if neither the spool nor the store has a ban after 800 ms, viewers with --max-peers get no expulsion notice. REGRESSION from 2dee207.

Trigger: the SQLite store is locked, and the spool directory stops accepting writes. CONTROL=1 only locks the store.
Expected: each neighbor of the forger gets the acknowledged Notice::Expel, and counts it in `expelled_peer_count`.
Got: none does. The forger is removed as an ordinary departure.
Cause: unknown. Shard::remove_member counts this removal as an expulsion, and the notice is sent in virtual time.
"""

import sqlite3

from harness import *


def get_expelled_count(viewer):
    return int(re.search(r'"expelled_peer_count": (\d+)', json.dumps(viewer.get_status()))[1])


with Broadcast(rate_bps=300_000) as broadcast:
    (splitter,) = broadcast.create_splitters([[LOCAL]])
    spool_directory = broadcast.directory / "spool"
    broadcast.config_path.write_text(f'spool_directory = "{spool_directory}"\n' + broadcast.config_path.read_text())
    broadcast.start_splitters()
    viewers = [broadcast.start_viewer("--max-peers", "8") for _ in range(4)]
    broadcast.wait_for_playback()
    connection = sqlite3.connect(broadcast.directory / "store.sqlite", isolation_level=None)
    connection.execute("BEGIN EXCLUSIVE")
    if not IS_CONTROL:
        spool_directory.rename(broadcast.directory / "previous_spool")
        spool_directory.touch()
    forger = broadcast.start_attacker("forge", "forger")
    require_condition(lambda: "banned peer" in splitter.read_log(), 15, "the ban in the splitter's log")
    delay_s = wait_until(lambda: all(map(get_expelled_count, viewers)), 6)
    exit_with_verdict(delay_s is not None, f"expelled_counts={list(map(get_expelled_count, viewers))}")
