#!/usr/bin/env python3
"""D17: an account sheds its demotion by rejoining without leaving first.

Trigger: on a stream with tickets, a withholder is demoted three times (32 s), is killed, and its account joins at once with
  a new key. CONTROL=1 stops it with SIGTERM, so that it leaves first.
Expected: "a demotion survives a rejoin of the same account or identity for 5 minutes", so the new session gets no turn.
Got: the new session relays within a few seconds.
Cause: crates/proofcast-splitter/src/coordinator/shard_router.rs. A penalty is recorded only when a session is removed
  (handle_removal), and restore_penalty does not look at the account's sessions that still exist.
"""

from harness import *

with Broadcast(rate_bps=600_000) as broadcast:
    [splitter] = broadcast.create_splitters([[LOCAL]])
    broadcast.require_tickets()
    broadcast.start_splitters()
    for index in range(9):
        broadcast.start_viewer("--ticket", create_ticket(f"honest{index}"))
    broadcast.wait_for_playback()
    ticket = create_ticket("withholder")
    withholder = broadcast.start_attacker("withhold", "withholder", "--ticket", ticket)
    time.sleep(24)
    require_condition(lambda: get_counters(splitter).get("demotion_count", 0) >= 3, 40, "the third demotion")
    withholder.send_signal(signal.SIGTERM if IS_CONTROL else signal.SIGKILL)
    withholder.child.wait()
    returning = broadcast.start_viewer("--ticket", ticket)
    time.sleep(15)
    turn_count = returning.get_status()["relay_turn_count"]
    skipped_count = sum(len(viewer.output.list_jumps_s()) for viewer in broadcast.viewers)
    exit_with_verdict(turn_count == 0, f"turns_in_15_s_of_a_32_s_demotion={turn_count} output_gaps={skipped_count}")
