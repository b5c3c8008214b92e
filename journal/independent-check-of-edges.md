# A check of the election, offers, team moves and subscriptions on real processes

## Method
The check was made from the documents, by an engineer who wrote none of these mechanisms. It used a `dev` build of 20b84c1, on a shared machine with a load average of 25 to 145.

`record/random_fault_run.py` of the fault reproductions got `--core N`, which makes the later groups edges, and a cut of a group from all other servers. It records every viewer's output while forgers and a false accuser attack.
There were 13 runs of 70 to 80 s, with 14 viewers or in one 36, and one to four groups. Nodes were killed, erased, paused, stopped and cut, also in one direction, and feeds lagged, stopped and lost packets.
Its check that no epoch recurs is gone, because a takeover now continues the sealer's epoch. The check that one block URL has one body remains.

| Promise | Result |
|---|---|
| Only the encoder's packets are played, once and in order | Kept in all runs |
| A ban is stored with a valid proof, reaches every node, and keeps the forger out | Kept in all runs |
| Nobody else is banned | Kept in all runs |
| Every group has one active splitter after the faults, and all viewers play | Kept in all runs |
| One fault of one process loses no media | Kept, except that one viewer without UDP missed 28 packets once, with no cause found |
| A lost group's teams move and miss nothing | Broken in three runs, see below |

With overlapping faults and feeds that lag by 2 to 3 s, viewers missed up to 3 s. Most of those gaps fall where no current feed was reachable, or two sealers met. Not every one was traced.

## Findings
| Finding | Reproduction |
|---|---|
| Teams miss their move, and stall for 3 s, if their group is lost just after another has restarted or resumed. | `record/team_misses_move_after_return.py`: 6 of 10 runs failed, and both controls passed. With b54a4a9, all 12 pass. |
| A team froze until its next move if an epoch began while it assembled at its host. The host announced itself with the epochs of the time of the request, and nothing repeats an `EpochStart`. A shard now adds the last one that it has announced. | `team_gets_the_epoch_that_begins_while_it_assembles`. With `--seed 6 --groups 1,1,1 --core 2` and faults of whole groups, 2 of 5 runs showed it before, and 0 of 12 after. |
| A group with under 15 viewers refused a join as at capacity for 4 s, during such a loss. | Seen once, with `--seed 5 --groups 2,2,1 --core 2 --overlap`, and not in one more run with b54a4a9 |
| Viewers without peers or UDP log that the splitter has no uplink left for them, on loopback. Three did so within 1.5 s of joining, before any fault. | 12 viewers in 7 runs. Four runs without faults did not show it. |
| A report had 16 expulsions for 14 bans. A paused group probably counts a member that has moved. | Seen once |
| Six forgers were not expelled within 15 s. They had probably no teammate to forge for, which the logs do not show. | Five runs |

## The fault reproductions
134 of 136 pass. `cache_scans_origins_in_sequence` failed before the redesign too. `link_failure_before_kickoff` expects one activation, but a cut now makes the standby of an empty group active; no viewer joins again or misses a packet.
Two failed once at a load above 80, and then passed: `cache_only_failover_gap` with 3.01 s, and `report_incomplete_after_match_end`, in which one `match end` of over 70 exited with 1 for an unknown reason.

## Upgrade
A site of 8d62bb2 with etcd, one stored ban and one that only its spools held, started as a core group with a new edge. Both bans were stored with valid proofs, and the edge refused both forgers. So it did with SQLite and a stored ban.
