"""V10 (`watch` exits 1 with its own message on a ticket fault) and M5 (a waiting viewer joins within 5 s of `match start`).

Trigger: between matches, a viewer starts with a ticket that expired an hour ago.
Expected: it exits 1 at once with "the ticket has expired", while its user can still log in again.
Got: it logs that it waits for the next match, and exits 1 only at kickoff.
Cause: crates/proofcast-splitter/src/admission/controller.rs. decide_join returns NoMatch before it checks the ticket,
and issue_waiting_pass does verify the ticket but discards the error.
CONTROL=1: the viewer starts during a match.
"""

from harness import *

with Broadcast(has_tickets=True) as broadcast:
    broadcast.start_splitter()
    assert IS_CONTROL or broadcast.run_command("match", "end").returncode == 0
    viewer = Viewer(broadcast, "--ticket", create_ticket({"sub": "viewer", "exp": int(time.time()) - 3600}))

    def has_exited():
        return viewer.process.poll() is not None

    is_reported_early = wait_until(lambda: "expired" in viewer.read_log(), 8)
    broadcast.run_command("match", "start")
    wait_until(has_exited, 10)
    exit_status = viewer.process.poll()
exit_with_figures(is_reported_early, f"reported_before_kickoff={is_reported_early} final_exit_status={exit_status}")
