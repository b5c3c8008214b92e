# When repair has to carry the stream

## Problem
Five scenarios of the independent check broke promise 4. In four, bursts failed for many viewers at once, and repair had been sized
for a few chunks a block. The fifth is in [backlog-pacing.md](backlog-pacing.md).

Each table gives error-free seconds on three seeds that were not used while designing. A row removes one change from the whole set.

## Overload: `weak_uplinks`
After the defection the honest uplinks have 1.25 times the need. Bursts ran late, viewers requested chunks that were on their way,
the replies took a third of each uplink, and the bursts ran later. Honest relays were then demoted, up to 74 of them.

| Variant | Error-free seconds | p99, ms |
|---|---|---|
| Before | 0.890, 0.928, 0.883 | 1,768 to infinite |
| **A relay refuses repair once a second burst has waited 100 ms; slow teams get twice the slices** | 1, 1, 1 | under 860 |
| Without the refusal | 0.898, 0.903, 0.903 | infinite |
| Without the slices | 1, 1, 0.9993 | 1,053 to 1,182 |

The guess was that the shorter bursts would be the cure. Alone they gain nothing. They stay for 300 ms of latency, at 0.002 of offload.
judging-turns.md had tuned the demotions for the same scenario, and those were only a symptom.

## Partitions
A teammate counts as reachable for 32 s, so most requests went to members that could not hear them. Those that could served 3 Mb/s at most.

| Variant | `split_team` | `isolated_minority_full_team` |
|---|---|---|
| Before | 0.853, 0.764, 0.785 | 0.965, 0.963, 0.963 |
| **All four** | 0.987, 0.999, 0.999 | 0.995, 0.993, 0.991 |
| Without a sample of 48 sources, and the next row, when 10% of requests time out | 0.991, 0.858, 0.949 | 0.960, 0.960, 0.957 |
| Without a window half as large again in that state | 0.984, 0.989, 0.991 | 0.991, 0.985, 0.985 |
| Without the 15 Mb/s budget at members that lack bursts themselves | 0.855, 0.986, 0.893 | 0.965, 0.965, 0.965 |
| Without more repair from the splitter while most witnesses are short | 0.984, 0.987, 0.886 | not run |

Both larger budgets open on evidence that a flood of requests cannot produce. The splitter's first opened whenever most witnesses were
short in any round, which is normal in a block's first round: `repair_drain` fell from an offload of 0.980 to 0.937. It now also needs
more failed turns than parity (0.978).

A second round used a full team with 30% cut off, under withholding (`limits/partitioned_full_team.toml`, at 0.916 on its own seed):

| Variant | Error-free seconds |
|---|---|
| All of the following | 0.954, 0.965, 0.961 |
| Without 60% instead of 30% of the uplink for repair | 0.903, 0.923, 0.935 |
| Without staying in the cut-off state until bursts return | 0.935, 0.933, 0.909 |
| Without a short penalty for refusals in that state | 0.951, 0.948, 0.947 |
| **Without sending manifests to the members whose direct feed was refused** | 0.958, 0.967, 0.961 |

45% of the starved blocks lacked their manifest after 500 ms, so the last idea looked certain. It gained nothing and was removed.
With half of a full team cut off, no variant is better than the noise (0.94 to 1).

A review found that recent contact outranked the penalty for timeouts, so an attacker that greets and never answers was preferred.
The order is now reversed, and subscriptions also wait for late bursts. `split_team` then had every second error-free on its own seed.
After both changes, viewers behind symmetric NATs fall back to the splitter more often under a repair flood: `repair_drain` has an offload
of 0.947 to 0.962 instead of 0.980 to 0.985, and one of three seeds has 0.9991 error-free seconds. `hard_nat_failover` rose from 0.945 to 0.964.
The two changes were not measured singly.

The full team still breaks promise 4, at about 98.3%. A 100 Mb/s splitter can seed about 17 copies, and 120 viewers must multiply them in
1.4 s, at 250 ms a round. Not built: finding the sides from the receipts and giving each its own turns. Their relays would waste 70% of
each burst unless they also learned quickly whom they reach.

## Long paths
A satellite viewer has time for one round of repair. A missing manifest used it up, and one slow source spoiled the block.

| Variant | `long_paths` | Worst class on time |
|---|---|---|
| Before | 0.993, 0.998, 0.994 | 0.984 |
| **Three sets of sources at once, and chunks requested together with the manifest** | 0.997, 0.999, 0.998 | 0.993 |
| Without the second | 0.997, 0.999, 0.996 | 0.991 |

On the file's own seed, two sets gave 0.993 on time and three 0.996. Not crediting late replies was meant to steer requests away from
distant sources. It made no clear difference here or in `graded_delay`, whose p99 is 690 to 900 ms depending on whether the delayers
happen to be demoted.

## Read and left
- `household_traffic` stays at 0.996. The worst viewers seem to fill what is left of their own uplink, which loses their requests.
  Throttling on the pings' queueing delay would also throttle a whole team whose splitter lacks CPU.
- In `limits/flooded_downlink.toml`, expelled attackers send a victim 9.6 Mb/s on a 12 Mb/s link. No protocol helps there.
