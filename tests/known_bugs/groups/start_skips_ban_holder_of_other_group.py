#!/usr/bin/env python3
"""B2, S5: a starting splitter admits a forger whose ban is only on a crashed host of another group.

No disk is lost, no store is restored, and both the store and `[groups]` list the holder.
Trigger: group 1 is stopped. Group 0 bans a forger during a store outage and crashes. The store returns, group 1 starts,
and the reporter has left. CONTROL=1 puts the two hosts into one group.
Expected: the forger, which was told `banned`, is not admitted. Got: it joins at once and plays.
Cause: durable/holder_tracker.rs and catch_up.rs consider only the hosts of the own group.
"""

import sqlite3

from harness import *

enter_private_network()
with Broadcast(rate_bps=300_000) as broadcast:
    holder, other = broadcast.create_splitters([[LOCAL, LOCAL]] if IS_CONTROL else [[LOCAL], [LOCAL]])
    broadcast.start_splitters()
    other.send_signal(signal.SIGTERM)
    other.child.wait()
    reporter = broadcast.start_viewer()
    broadcast.wait_for_playback()

    connection = sqlite3.connect(broadcast.directory / "store.sqlite")
    connection.execute("BEGIN EXCLUSIVE")
    forger = broadcast.start_attacker("forge", "forger")
    require_condition(lambda: not forger.is_running() and "banned" in forger.read_log(), 20, "the expulsion")
    holder.kill_child()
    reporter.kill_child()
    connection.close()

    require_condition(other.start_child().is_healthy, 15, "the start of the other host")
    viewer = broadcast.start_viewer("--identity", broadcast.directory / "forger.key")
    delay_s = wait_until(viewer.output.is_playing, 8)
    exit_with_verdict(delay_s is None, f"forger_plays_after_s={delay_s} healthz={other.send_request('/healthz')[0]}")
