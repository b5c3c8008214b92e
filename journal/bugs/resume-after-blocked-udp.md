# A successor resumed after blocks that no viewer had

Found by a model tester with `random_fault_run.py`. With UDP blocked at the active splitter, viewers lost up to 573 packets (1.4 s).

**Cause.** That splitter goes on sealing, and its heartbeats call each block delivered after 450 ms. The successor resumed there.

**Invariant.** A successor resumes no later than the newest block that the probed viewers have shown.

**Fix.** `Standby::get_resume_position` takes the earlier of the two positions. After a crash the heartbeat's is the earlier one, as before.

**Test.** `successor_sends_again_what_was_sealed_while_udp_was_blocked`.

**Left.** With few viewers this takeover takes 2 to 3 s, so the oldest blocks pass their play deadline. Viewers count them.
On other seeds, at a load average of 90 on 32 cores, they still lost up to 505 packets, so the gain on real processes is not shown.
It does not reproduce in virtual time: `blocked_udp_at_the_active_splitter_costs_no_chunk` passes with 1 and 8 viewers, and with either feed 0.8 s behind.
