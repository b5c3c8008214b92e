# Redispatch across a partition

## Problem
CI's copy of `split_team` (20 members, 25 Mb/s) broke promise 4 on 6 of 7 seeds, with 81% to 97% of chunks on time in the worst class.

Receipts decide by majority, so the smaller half is demoted and gets no turns. Its receipts then cause redispatches, which go to two relays of the larger half and cannot reach it.
Those filled the splitter's uplink (23 Mb/s), so the fallback refused 13,265 chunks and served 1,758. Our first guess had been that the fallback's budget admitted too many viewers.

## Options
The worst class's share of chunks on time, on seeds 1 to 5 and the file's own.

| A redispatched stripe goes to | Range |
|---|---|
| Two relays, as before | 0.807 to 0.9996 |
| One relay, and one reporter that lacks it (with the changes of request-window.md, as are the next) | 0.971 to 0.998 |
| Two such reporters | 0.984 to 1 |
| One such reporter | 0.992 to 1 |
| **One such reporter, but only if a third of the reporters has the block** | 0.992 to 1 |

A second copy costs more in uplink than it gains. The condition keeps two relays for a block that nearly everyone lacks, where the reporter could be a withholder.
Liars can attract such a turn only when more than a third of the reporters lack the block, which a fifth cannot fake.

At full size, `split_team` now keeps promise 4 on seeds 1 to 3, with 99.9%, 100% and 94.6% error-free seconds, and `isolated_minority_full_team` keeps it on seed 1.
