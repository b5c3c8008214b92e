# Pacing a flushed backlog

## Problem
An encoder that stalls for 5 s and then flushes at ten times its rate delivers 16.7 Mbit in 0.55 s. The splitter sealed at three times
the measured input rate, which the flush itself had raised, so at 20 Mb/s. That overflowed 12 Mb/s downlinks, whose viewers then
requested what was still in their own queue.

## Options
| Seal rate | `flushed_stall`: error-free seconds, three seeds | Offload |
|---|---|---|
| Three times the decayed input rate | 0.988, 0.989, 0.988 | 0.957 |
| **Three times the sustained rate, or the lowest rate that seals every byte within 60% of the deadline** | 1, 0.9994, 1 | 0.986 |

A lower fixed cap was not an option, because streams of 20 Mb/s are supported. The sustained rate is the minimum of three 500 ms windows.
A median of five shorter ones was rejected on paper: this flush spans three of them. The price is that a step up in bitrate looks like
a flush for 1.5 s, during which bytes can wait up to 1.2 s.

## The limit
A stall of 8 s, flushed the same way, needs more than 12 Mb/s on the wire however it is paced within the first 60% of the deadline.
In a full team those links get 78% of the chunks on time (`limits/long_flushed_stall.toml`).

## A second attempt (MISS-3, MISS-4, MISS-6)
Model testers showed that promise 4 still fails in both scenarios. This attempt failed too. `flushed_stall` at full size, the share of chunks
on time in the class with 12 Mb/s downlinks:

| Change | Seed 1 | 2 | 3 | 7001 |
|---|---|---|---|---|
| None | 99.40% | 99.12% | 99.31% | 98.998% |
| No byte waits for more than 1.0 s, instead of 1.2 s | 99.05% | 98.82% | 99.18% | 98.76% |
| The same with 1.44 s | 99.27% | 99.26% | 99.36% | 99.14% |
| A backlog is sealed at twice the stream rate | 98.33% | 98.75% | 99.19% | 98.43% |
| Stripes from the first block of the flush | 99.01% | 99.11% | 99.45% | 98.76% |
| The plan ignores the flush's rate (worst class) | 99.16% | 99.49% | 99.24% | 99.47% |

None was kept. The third row is within the noise between seeds. The last moves the loss to all viewers: 90% error-free seconds instead of 99.3%.
The worst single viewer stays at 96.6% to 99.4% in every row. The runs of `long_flushed_stall` with these changes did not finish in time.

A trace of such a viewer shows its link full for 2 s, at 1,000 contents a second. About a fifth of them are of no use: each stripe repeats the manifest,
and stripes arrive that it has already requested. A viewer that refuses the mesh's bursts still gets its neighbors' stripes. That is the fix left to try,
and it needs receipts that do not blame the relay. `flushed_stall_leaves_every_viewer_99_percent` is the expected failure.

### The arithmetic
A stall of `s` seconds at 3 Mb/s, flushed at ten times that rate, delivers `3.33 s` Mbit within `s / 9` seconds. The last byte is due 2 s later,
and about 0.4 s of that is the way through the team. Headers and manifests add 12%.

| Stall | Media | Time to send it | Wire rate without any duplicate | Share of a 12 Mb/s downlink |
|---|---|---|---|---|
| 5 s | 16.7 Mbit | 2.16 s | 8.7 Mb/s | 72% |
| 8 s | 26.7 Mbit | 2.49 s | 12.0 Mb/s | 100% |

So the first case is a fault of ours. In the second, those downlinks have no room for one lost or repeated chunk. The others lose too, which the
downlinks do not explain: 500 members then need 6.0 Gb/s of the 8.3 that the honest uplinks have, and the splitter's 25 Mb/s carry only one copy, of
which attackers withhold a fifth. In a copy with 20 members, every viewer is error-free again 2 s after the flush.

### Narrow downlinks without a flush
`saturated_splitter` with seed 9402 gave its worst viewer 89%. Two runs on later builds gave 99.8% and 99.5%, without a change that aims at it, so the
seed no longer shows the fault. The failover still misses 1,800 to 2,500 pairs, and there the worst viewer gets 98.4% over the whole run.
