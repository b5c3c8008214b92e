#!/usr/bin/env python3
"""K16: the limit of four sessions for an account holds only within one group.

Trigger: an account has four sessions in its group. Other viewers fill that group, and the account joins four more
  times. No fault is needed. CONTROL=1 leaves the group with vacancies.
Expected: the account has at most four sessions.
Got: eight of its viewers play at once, four in each group.
Cause: crates/proofcast-splitter/src/admission/controller.rs, decide_join redirects from a full group before
  admission/membership.rs, admit_member counts the account's sessions, and that count is the group's own.
"""

from harness import *

with Broadcast(rate_bps=500_000) as broadcast:
    splitters = broadcast.create_splitters([[LOCAL], [LOCAL]], limits="team_capacity = 6\nmax_team_count = 1")
    broadcast.require_tickets()
    broadcast.start_splitters()
    require_condition(
        lambda: all(splitter.get_status().get("other_groups") for splitter in splitters), 10, "the directory"
    )
    ticket = create_ticket("household")
    devices = [broadcast.start_viewer("--ticket", ticket) for _ in range(4)]
    broadcast.wait_for_playback()
    home = max(splitters, key=lambda splitter: splitter.get_status()["viewer_count"])
    while not IS_CONTROL and (viewer_count := home.get_status()["viewer_count"]) < 6:
        viewer = broadcast.start_viewer("--ticket", create_ticket(f"other{len(broadcast.viewers)}"))
        require_condition(viewer.output.is_playing, 10, "another account's playback")
        time.sleep(0.2)
        if home.get_status()["viewer_count"] == viewer_count:
            viewer.send_signal(signal.SIGTERM)
    time.sleep(2)
    devices += [broadcast.start_viewer("--ticket", ticket) for _ in range(4)]
    time.sleep(10)
    playing_count = sum(device.output.is_playing() for device in devices)
    exit_with_verdict(playing_count <= 4, f"playing_sessions_of_one_account={playing_count}")
