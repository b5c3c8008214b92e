# A standby that restarted during a link's cut became a second active splitter

**Found by** a model tester. When the first splitter later crashed, the standby with all sessions followed the empty one.

**Cause.** A starting process stopped waiting after 5 s whatever it heard, and a standby followed any other lineage once it suspected its leader.

**Invariant.** A process starts no lineage while it has evidence of a working one.

**Fix.** A standby's heartbeat says how long its leader has been silent, and the 5 s count from that. A starting process also waits while the
group's record changes. A standby follows another lineage only if that serves as many viewers as it holds, or after 3 s.

The takeover by offer dropped the wait for the record, and every such restart in `lab faults --kind partition` (4 of 200 schedules) began a second generation after 1.5 s.
The wait is back, and ends when a viewer keeps joining at the starting process. `standby_that_restarts_during_a_cut_does_not_become_active` has three of those schedules.

**Test.** `partitions::random_partitions_spare_unaffected_viewers_and_end_with_all_playing`.

**Cost.** Such a process is unhealthy until the link returns.
