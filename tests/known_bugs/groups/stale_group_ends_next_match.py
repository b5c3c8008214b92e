#!/usr/bin/env python3
"""M3, M5, D10: viewers of a running match are told that it has ended, and exit 0.

Trigger: the second group is cut off from the store during `match end` and `match start`. In match 2 the first group's splitter
  is killed, so its viewer moves to the second group, and a new viewer joins there. Then the store is reachable again.
  CONTROL=1 cuts the group off only after `match start`.
Expected: both viewers keep playing, because they started in match 2 and nobody ended it.
Got: both exit 0 with "the match has ended" about 4 s after the store's return.
Cause: crates/proofcast-splitter/src/admission/join_processor.rs, answer_join stamps each member with the group's stale
  `match_state.number`, even if `join.resume.match_number` is higher. membership.rs, check_member then ends every member with
  that number, whenever it was admitted.
"""

from harness import *

enter_private_network()
with Broadcast(rate_bps=300_000) as broadcast:
    first, second = broadcast.create_splitters([[LOCAL], [LOCAL]])
    start_etcd(broadcast)
    broadcast.start_splitters()
    wait_for_directory(first, second)
    if not IS_CONTROL:
        block_ports("store", [second.store_port])
    assert broadcast.run_command("match", "end").returncode == 0
    assert "match 2 has started" in broadcast.run_command("match", "start").stdout
    if IS_CONTROL:
        time.sleep(1.5)
        block_ports("store", [second.store_port])
    require_condition(
        lambda: first.get_status().get("other_groups") == [], 10, "the expiry of the second group's record"
    )
    moved_viewer = broadcast.start_viewer()
    broadcast.wait_for_playback()
    first.kill_child()
    new_viewer = broadcast.start_viewer()
    require_condition(lambda: second.get_status().get("viewer_count") == 2, 15, "2 viewers in the second group")
    broadcast.wait_for_playback()
    unblock_ports("store")
    require_condition(lambda: second.get_status().get("is_directory_current"), 20, "the store's return")
    wait_until(lambda: not moved_viewer.is_running() and not new_viewer.is_running(), 8)
    print(get_last_log_line(moved_viewer))
    exit_with_verdict(
        moved_viewer.is_running() and new_viewer.is_running(),
        f"moved_viewer_exit={moved_viewer.child.poll()} new_viewer_exit={new_viewer.child.poll()} "
        f"match_start_output={broadcast.run_command('match', 'start').stdout.strip()!r}",
    )
