# A restarted group forgot its drain, and took viewers without a feed

Found by a model tester. A drained splitter whose feed had been stopped was restarted. Half of all new viewers went to it and got no media.

## Cause

The drain was only in memory, and the choice of a group ignored whether it had a stream.

The invariant: while any splitter in its link or directory can serve it, a viewer plays.

## Fix

A process takes the drain from its group's record in the store, unless a command or its leader has set it. A group without a stream is no target while another has one, and after 9.5 s of that difference it moves its members as in a drain. The first version waited 3.5 s. A model tester showed that a 6 s pause of the encoder, with feeds 5 s apart, then moved viewers away and back and cost them 4 s more. The schedules allow 13 s for a dead feed since, and 10 s for every other fault.

The seeded schedules then found a case that no script had (seed 4): the group with the only stream was drained, so the viewers of the group without a feed had nowhere to go. A drained group is now the last resort.

## Tests

`drain_outlasts_a_restart_of_the_group_until_an_undrain`, `every_viewer_plays_under_random_faults_of_one_group`

## Cost

A restart no longer ends a drain. A dead feed still costs its group's viewers about 11 s. A viewer of an earlier build exits on that move if its ticket has expired, where it used to wait for the feed. A group that lacks both its feed and the store cannot know that another has the stream, and keeps its viewers.
