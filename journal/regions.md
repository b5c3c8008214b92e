# Regions

## Problem
A hash spread each team over all continents. `limits/worldwide_team.toml` shows the result: 150 ms between any two members.

## Decision
A **pool** is the teams of one region and one rendition, and the secret hash selects within it. `select_group` ranks groups by region first, and then by the secret hash.
`None` is a region like any other, so a site without regions runs the same code: with its messages padded to their old sizes, `satellite_stripes` gave the earlier build's exact figures.

| Question | Options | Choice |
|---|---|---|
| A region's identity | An index is smaller, but differs between the configs of a growing site. | The name, in each member's record |
| A group has room, but no team for the region | Refuse, or mix | Mix, and move the member once a team can open |
| Overflow | One group for a whole region gives fewer small teams, but takes all joins. | Rendezvous hashing over the other regions |
| A team's six hosts | All of its region first: a site of seven groups then moves no team. | Two of its region, then the others |

## What failed
| Fault | Seen as | Fix |
|---|---|---|
| Newcomers during a move opened a team, which stayed the pool's only open one. Expelled forgers return there. | Across machines, small teams that were fed directly | A hosted team opens if its pool is mostly hosted. The first version then split it over the host's idle team, so it now replaces a team that is not needed. In `sim` with a team of 500 moved 140 ms away, the host then sends 13 to 17 Mb/s, and did 20 to 32 (two builds that also differ in other changes). |
| Resent blocks have their old seal times, so all members took them for overdue. | Across machines, 50 to 90 streams of requests for each moved team | A member dates their bursts from the move. In `sim`, the second after the move: 51 to 22.5 Mb/s from the host, 5,217 to 0 refused chunks, and over the run 6.0 to 2.4 copies from the cache. The 99th percentile of latency in the second of the loss rose from 1,103 to 1,330 ms. |
| A takeover sent a few newcomers to other regions, where each was fed directly. | Across machines, 7 streams for 8 viewers | A pool of up to 32 redirects its recent members. |

A wrong guess: the same run showed the host's load rising from 10 s after the move, which was blamed on the newcomers' team. It stayed after that fix, and reached 80 streams.
The cause is the host's limit of two teams, one of them open and empty: the hosted team got a surplus index, and was then merged into a small team. With eight teams the load is flat.
[A moved team now replaces the empty one](cost-of-a-move.md).

Also left: 2 s after a move every member sends its whole roster, about 5,500 packets a second and 30 Mb/s for each team, for 1.3 s.

## Results
These are single runs in `sim`, with seed 1.

| Scenario | Error-free seconds | Median latency | Peer traffic within the region |
|---|---|---|---|
| `limits/worldwide_team.toml`, which has no regions | 95.1% | 756 ms | |
| The same with two regions, each with a group and with 60 ms of every link's delay as its transit | 100% | 334 ms | 98.5% |
| `final.toml`, before viewers selected their renditions | 81.7%; 100% in every class with a steady link | 217 ms | 97.9% |

`lab faults --kind site-loss` passed 200 of 200 seeds from 3000. Its first versions left 6 of 300 runs without a forgery, because the forgers' team was fed directly; they are now in the larger team.
It requires the promises. Missed chunks are only advisory there, and the worst tenth of its runs miss 14 to 132 in all.
From seed 700000, `outage` passed 2,000 of 2,000 and `edge-outage` 1,999. Seed 700474 stalls for 1,060 ms at an expulsion, against a limit of 1,000 ms, and 934 ms at 434058d.
