# The splitter's CPU for a team

## Problem

A team cost a splitter 0.024 core, against a floor of 0.0046 for sending its turns and receiving its pings. The target was 0.010.

## Changes

Shares of the profile with 20 teams of load viewers and 2 shards, 25 s after the last join. No change alters the simulator's results.

| Change | Before | After |
|---|---|---|
| The fed members are listed once a block, and not on each tick | 5.3% | Under 1% |
| Quotas are computed only when an input has changed | 9.0% for all of `maintain_member` | 4.5% |
| Control streams are encrypted with AWS-LC | 5.5% for `push_message` | 1.5% |
| [mimalloc](allocator.md) | | 10% less CPU for a team of 20; no visible gain with 20 teams |
| A shard reads on a timer from 250 members on, down from 1,000 | | Not measured; these shards were above both |

## Result: the target is missed

| Cores of the whole splitter | 8d62bb2 | Now |
|---|---|---|
| 20 teams, 40 s of peak, side by side on a busy machine, one run | 0.46 | 0.40 |
| 50 teams, 25 s of peak, three alternating runs on an idle machine, before the cipher's change | 1.17 to 1.41 | 1.42 to 1.62 |

The second row is worse, and its cause was not found. The two builds did not do the same job: each ran its own load viewers, the newer ones relay bulletins, and the old splitter's real team had
only 68 to 87% error-free seconds, against 100%. A guess is that the new splitter was still building its meshes, which it now does after the joins. Neither row has a real team's inbound traffic.

## What stands in the way

| Part | Share |
|---|---|
| The kernel's sending, which on loopback includes the delivery | 14% |
| Handling pings, receipts and requests | 12% |
| Visiting each member twice a second, in the shard (10%) and in the coordinator (5%), whether or not anything has changed | 15% |
| Context switches, about 4,000 a second | 10% |
| Planning blocks | 7% |

About 0.1 core does not depend on the teams: a standby, or a splitter with 20 viewers, takes that much in wakeups. The next step would be visits that changes trigger, in place of periodic ones.
