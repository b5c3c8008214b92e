# A team that stayed collapsed after a shortage of CPU

## Problem
On a cloud host that lost 30% of its CPU for a while, a team of 500 real viewers failed, and did not recover when the CPU returned.
The simulator shows the same: `match_night` with a cache and 150 members, each with 0.7 times its usual CPU from second 20 to 30, and then with 1.3 times its mean so far.
Each viewer's socket held 700 datagrams, which is 2 s. It took their lateness for losses, so it requested them, reported their relays and probed its neighbors. All of that costs CPU.

## Options
Error-free seconds 7 and 17 s after the shortage, one run each. The two parts of the table have different builds.

| A viewer that lacks CPU | After 7 s | After 17 s |
|---|---|---|
| Acts as before | 38% | 57% |
| Sends no receipts, and no requests while its newest manifest is 0.6 to 4 s old | 90% | 99% |
| The same, and sends no hello | 95% | 100% |
| The same, with a more sensitive detector of pauses | 95% | 99% |
| Sends no receipts, and checks no neighbor | 64% | 78% |
| The same, and no such requests (chosen) | 98% | 100% |

Hellos stay, because a viewer that always lacks CPU would otherwise reach no new neighbor. Without the receipts' part, relays sent twice the stream, which the splitter's redispatches would explain.

## Left
A team of 50 on the same budgets reaches only 63% after 17 s, from 26%. That was not traced.
During the shortage itself nearly every second has errors, because 0.7 times the CPU does not carry the stream. About 60 members are demoted in the 2 s before a member of a mesh notices its pauses:
its driver may skip the ticks between two blocks, so only gaps over 230 ms count. The driver knows how late it wakes, and could tell it.
