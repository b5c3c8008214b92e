# A healthy group redirected viewers to one that they could not reach

Found by a model tester. One group's public network failed while its private network stayed up. Its members, and every new viewer that hashed to it, played nothing for as long as that lasted. All health checks passed.

## Cause

A redirect rested on the directory alone, and the unreachable group still published a vacancy.

The invariant: while any splitter in its link or directory can serve it, a viewer plays.

## Fix

A viewer remembers each address to which it was redirected, and the addresses of the group that it has lost. One that has not admitted it after 2 s goes in a list after its next joins, and the splitter leaves those groups out of the rendezvous hash. Each group publishes how often it was told so of each other group. A group that reads this about itself, and has heard no viewer since, is not ready.

The first idea was that a group stops publishing a vacancy when its members fall silent. That fails before a kickoff, and 8 s later when the members have timed out: an empty group has no evidence. It also does nothing for one viewer that alone cannot reach its group (MISS-12). A new `Readiness` value was dropped too, because an older standby would discard every heartbeat that carries it.

A model tester broke the first version, in which a refusal counted as a failure for the rest of the search. A group that had once been full was never tried again, and the fifth session of an account entered another group. A refusal now clears the list.

## Tests

`viewers_leave_an_unreachable_group_which_reports_itself_as_not_ready`, `every_viewer_plays_under_random_faults_of_one_group`. `viewers_that_waited_for_a_match_enter_the_groups_that_their_hashes_select` guards the balance at a kickoff.

## Cost

A new viewer of an unreachable group starts about 2.5 s later. A viewer whose own outage lasted over 3 s may return to another group. A modified client can choose its group, which before took a new key or account. It can also make a group without any viewer report itself as not ready. A join and a directory record gain trailing data, which older builds ignore.
