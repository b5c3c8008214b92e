# A standby never took over if the members that it knew had gone

**Found by** a model tester. The viewers crashed, moved to another group or left at the end of a match, just as the active splitter died.

**Cause.** Members that never reply cast no vote, a standby never expires them, and its own vote needed an empty sample.

**Invariant.** A dead splitter is replaced within 3 s whatever became of its members.

**Fix.** If no member has replied for 2 s, and the store answers with a record that has not changed for 2 s, that is a vote.

**Test.** `partitions::standby_replaces_a_dead_splitter_whose_members_have_all_gone`.

**Cost.** None measured. Without the store, the standby still waits for a join.
