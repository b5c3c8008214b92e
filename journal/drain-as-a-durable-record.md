# Lost drains, and a drained group listed as dead

Found by model testers. The invariant: the operator's latest command counts.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| A drain just before a restart, or in a store outage, was lost. A standby that had missed an undrain drained again. | The drain was a flag without a version, in heartbeats and in the directory. | It is a dated record in the spool and the store. The request is answered after the write. | `drain_that_only_the_spool_has_outlasts_a_restart`, `successor_follows_the_last_drain_command_that_it_missed` |
| `drained_group_listed_as_stale` | A group counted as drained only with no viewers in its last record, which is up to 1 s old. | The drain alone decides. | `stopped_group_is_stale_unless_it_was_drained` |
| An undrain does not cancel a pending redirect. | Not reproducible any more: since bugs/failed-move-stopped-relaying.md, a move that fails ends in the own group. | None | `team_keeps_its_relays_while_a_drain_fails_and_its_members_after_an_undrain` |

Cost: a drain request takes up to 0.5 s. A group that crashes during its drain is not listed.

## Regression: an undrain on an earlier build

Found by a model tester. An earlier build writes no command, so after a drain, a rollback and an undrain, the next upgrade drained the group again. The reverse lost a drain.

Such a build does publish its state, in a directory record without an extension. A process that is not active and reads one of its own group, as the first or as a changed record, stores a command for a state that differs.
That command is dated 1 ms after the known ones, so any command of the operator outranks it. Deriving it from heartbeats was rejected on paper: a delayed one would undo a command, and the result would flip the leader's next heartbeat.

Test: `upgrade_keeps_the_drain_state_of_an_earlier_build`. Cost: a drained group that starts on an etcd snapshot from before the upgrade takes the snapshot's state.
