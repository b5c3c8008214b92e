# A restarted group forgot its drain, and took viewers without a feed

Found by a model tester. A drained splitter whose feed had been stopped was restarted. Half of all new viewers went to it and got no media.

## Cause

The drain was only in memory, and the choice of a group ignored whether it had a stream.

The invariant: while any splitter in its link or directory can serve it, a viewer plays.

## Fix

A process takes the drain from its group's record in the store, unless a command or its leader has set it. A group without a stream is no target while another has one, and after 3.5 s of that difference it moves its members as in a drain.

The seeded schedules then found a case that no script had (seed 4): the group with the only stream was drained, so the viewers of the group without a feed had nowhere to go. A drained group is now the last resort.

## Tests

`drain_outlasts_a_restart_of_the_group_until_an_undrain`, `every_viewer_plays_under_random_faults_of_one_group`

## Cost

A restart no longer ends a drain. When the source starts or stops, and two groups' feeds are over about 2 s apart, some viewers move needlessly. A group that lacks both its feed and the store cannot know that another has the stream, and keeps its viewers.
