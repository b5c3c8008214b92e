# One stalled shard got every join refused

Found by a model tester. With one shard's thread stopped, every join was refused as `overloaded`, also for the other shard's teams and after a takeover.

## Cause

Each connection was judged by the slowest shard before its team was known, and [the refusal ended each round](refusal-hid-other-groups.md).

The invariant: while any splitter in its link or directory can serve it, a viewer plays.

## Fix

A connection is judged by the fastest shard, and a join by the shard of its team. After 2 s a shard's teams have no vacancy, so new viewers and its own members enter other teams, and move back when it runs again. A shorter lag only refuses, so that a surge does not spill from shard to shard.

The first version ended the old session before it had a slot, which a model tester showed in a full group. The member now keeps its session unless another team has room.

## Tests

`viewers_join_and_play_in_the_other_teams_while_a_shard_is_stalled`

## Cost

While only some shards lag, a refused join costs its ticket check. The members of a stalled shard are served only as far as the other teams have room.
