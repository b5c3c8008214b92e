# Fixed parity, and blocks that start at keyframes

## Problem
Each block waited up to 3 ms for every shard's demand for parity, which a sealer on another host cannot ask for. A switch between renditions needs a block that starts at a keyframe.

## How much to list
Each listed chunk adds 16 bytes to every copy of the manifest, whether or not a team sends it.

| Listed | Result |
|---|---|
| 30% and one chunk: the old limit of a mesh, and a probe | Stripes then end inside a stripe, whose rest viewers expect and announce, so the team's prefix had to be rounded to whole stripes. One run each: a mesh downloaded 0.55% more, and a bounded team 2%. Not kept. |
| 25%, and at least two | Chosen. That is what stripes sent before, so they send all of it and no viewer expects an unsent chunk. A mesh's limit falls from 30% to 25%, and it leaves one chunk for a probe. |

Viewers request only data from the splitter and the cache, and from neighbors only what those announce. One path did leak parity: a viewer without the
manifest guesses a block's size, and the splitter answered the excess indices. It now sends parity only to a viewer that holds the manifest.

## Keyframes
A start point ends the current block at once. It does so at most every 333 ms, so a feed that flags every frame gets at most three more blocks a second.

## Results
`match_night` and `match_night_bounded` at full size, compressed to 30 s, seeds 1 and 2, in virtual time. All rows come from one build near commit 1de37c2 with temporary switches.
The first row lists what the team demanded for the previous block, which stands in for the old exchange. Error-free seconds are 100% in every run.

| Mesh | Playout p50, ms | p99, ms | Download | Missed in the failover |
|---|---|---|---|---|
| Parity on demand | 337, 327 | 765, 709 | 1.232, 1.241 | 0, 0 |
| Fixed parity | 326, 329 | 728, 714 | 1.242, 1.245 | 0, 0 |
| That and keyframes (the product) | 322, 324 | 758, 738 | 1.243, 1.249 | 0, 0 |
| That, sealed once 10 chunks wait | 214, 222 | 611, 666 | 1.306, 1.302 | 0, 0 |

| Bounded | Playout p50, ms | p99, ms | Download | Missed in the failover |
|---|---|---|---|---|
| Parity on demand | 444, 459 | 867, 917 | 1.315, 1.318 | 11, 81 |
| Fixed parity | 448, 458 | 880, 957 | 1.323, 1.318 | 25, 248 |
| That and keyframes (the product) | 484, 478 | 899, 934 | 1.296, 1.320 | 19, 59 |
| That, sealed once 10 chunks wait | 430, 475 | 837, 949 | 1.380, 1.380 | 273, 155 |

The aim was no more download. A mesh misses it by about 0.5%, which the eight further hashes in two manifests explain; keyframes add about 0.2%. A bounded team's change is within the spread of the seeds.

Sealing once 10 chunks wait (`end_index >= self.next_index + 70` as a further reason in `BlockSealer::get_seal_time`) gains a mesh 105 ms for 5% more download. A bounded team pays the same and gains
little or nothing, and all teams share one block size, so it is not the default.
