# Viewers of a successor that died never played again

**Found by** a model tester. Two viewers followed a standby during a partition. It crashed, and they rejected every welcome of the healthy splitter.

**Cause.** A viewer accepts no earlier epoch of its lineage. Only a member could show a splitter the later one, and their sessions had timed out.

**Invariant.** A viewer that reaches an active splitter of its group gets an epoch that it can follow.

**Fix.** The viewer answers the welcome with `Superseded`, tunneled under that welcome's session. The splitter takes a later epoch after 2 s.
Such a notice is no sign that members are leaving. A standby of the dead epoch follows the earlier one after 3 s without a sign of its leader.

**Rejected.** Accepting the earlier epoch after a timeout: a viewer's epoch table and replay checks rely on rising epochs.

**Test.** `partitions::random_partitions_spare_unaffected_viewers_and_end_with_all_playing`, whose site schedules crash the successor.

**Cost.** The viewers play 3 to 4 s after the standby's restart in the tester's case, because the first join has to time out. Viewers of earlier releases send no such notice.
