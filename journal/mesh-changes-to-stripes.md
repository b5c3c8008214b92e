# A mesh that changes to stripes

## Problem

`fast_class_outage` and `flushed_stall` were at the limit of promise 4. The guess was that a mesh keeps no routes, so its first second of stripes is requested from a single copy.
A trace of the splitter's plans showed two different faults.

- In `flushed_stall`, the flush raises the stream's rate for 3 s. The mesh fell below 1.7 times the need, and changed to stripes that had no routes, although it could have carried the flush.
- In `fast_class_outage`, 55% of the members go offline at once. They counted as present until their pings were overdue, 1.4 s in that team and 3.8 s in a full one.
  Meanwhile they got redispatches, and the remaining relays spent over half of their uplinks on bursts to them.

## Options

Each figure is the worst link class's share of chunks on time, in one `sim` run of the file's team of about 100. The seeds of `fast_class_outage` are its own and 2.

| Option | `flushed_stall` | `fast_class_outage` |
|---|---|---|
| Before | 99.18% | 98.96% |
| A mesh always keeps routes, for 2% more download | 99.81% | 98.92% |
| That, with more manifests and the spare parity in a redispatch, and only relays that have delivered | | 97.7%, 97.6% |
| The mesh stays for 4 s down to 30% of its minima, while its members find routes | 100% | 97.5%, 96.8% |
| That, and a liveness check at a mass failure | | 99.3%, 99.5% |
| That, and the mesh also stays while its members lack the roster's latest changes | | 97.2%, 97.2% |
| **The check, and the mesh stays for 6 s down to 60%** | 100% | 99.3%, 97.4%; 99.99% on seed 4 |

So routes were not the cause in `fast_class_outage`, and a mesh without spare uplink is worse than stripes, whose requests go to whoever has uplink left.
A pong's `slot_count` is 0 while the team needs no routes, so a healthy mesh pays nothing.

The liveness check costs up to four datagrams a member, at most once in 3.2 s. It silences nobody if three quarters fail it, or while the splitter has a queue.

## Still open

`fast_class_outage` fails on some seeds. The remaining members have 1.87 times their need, and lose the four blocks that were dealt before any receipt.

More manifests and spare parity in a redispatch gained nothing in `many_withholders` with 130 members either: the p99 of four seeds was 938 to 1,257 ms with them, and 902 to 1,317 ms without.
