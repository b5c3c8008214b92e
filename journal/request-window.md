# The request window on narrow downlinks

## Problem

With 100 Mb/s of splitter uplink, downlinks of 1.5 to 1.8 streams still missed 2,100 to 2,750 pairs in a failover, so the splitter was not the cause.
A trace of one 4.5 Mb/s viewer showed two causes:

1. A successor seals its backlog at three times the stream rate. The viewer estimates the stream's rate from the seal times, so the window's floor of 1.5 streams
   became 4.5. The window went from 104 to 206 chunks.
2. A request leaves the window when a prompt reply would have arrived, whether or not it has. The viewer requested about 560 chunks in 0.9 s, on a link that carries 350.

The queue reached 480 ms, requests expired while their replies were queued, and their repetitions kept it full for 5 s.

## Options

`sim`, means of seeds 11 to 22. The scenario is `saturated_splitter` for 21 s without attackers or churn: 30 viewers and 12 later joins, 40% of them narrow, and a failover at 13 s.

| Change | Error-free seconds | Worst class | Pairs missed in the failover |
|---|---|---|---|
| None (cd9bed6) | 98.79% | 94.8% | 303 |
| A: the rate follows production times, across epochs | 99.33% | 96.9% | 93 |
| B: on a narrow downlink, a request occupies the window until it expires | 99.58% | 98.0% | 297 |
| A and B | 99.63% | 98.1% | 72 |
| A, and B on every downlink | 99.83% | 99.2% | 67 |
| A, B, and a queue sample that lasts 1 s | 99.60% | 98.1% | 116 |
| A, B, and a floor of 1.2 streams on narrow links | 99.43% | 97.3% | 92 |
| A, B, and timeouts extended by 1.5 times the queue | 99.46% | 97.4% | 94 |
| A, B, and pings whenever a narrow link is busy | 99.51% | 97.8% | 116 |
| A, B, and the start-up backlog after all live blocks | 99.41% | 97.6% | 128 |
| A, B, and newcomers ask without announcements | 99.65% | 98.3% | 51 |

Means of seeds 1 and 2, which are too few to show small differences:

| Scenario | None | A and B | A, and B everywhere | A, B, without announcements |
|---|---|---|---|---|
| `narrow_downlinks`, pairs missed | 552 | 89 | 80 | 130 |
| `split_team`, error-free | 90.6% | 98.8% | 96.5% | 98.6% |
| `fast_class_outage` | 98.3% | 98.3% | 96.9% | 96.1% |
| `flooded_downlink` | 99.56% | 99.62% | 99.56% | 99.56% |
| `long_paths` with 80 viewers | 99.70% | 99.60% | 99.77% | 99.81% |
| `flushed_stall` | 99.20% | 99.25%, but seed 1 breaks promise 4 | 99.28% | 99.28% |

## Decision

A and B are the best overall: B on every downlink lets silent sources hold the window in a partition. At full size, `flushed_stall` then keeps promise 4 on seeds 1 and 2, and misses it by 0.015 points on seed 3.

## Real sockets

`lab run --mode net` with A and B, one run each on 32 cores. `net` has no cache, so the mixed team had 70 Mb/s of splitter uplink and its verdict is `partial`. The others pass.

| Scenario | Error-free; worst class | p99, ms | Offload | Upload; download | Startup p95, ms | Expulsion; failover, ms; pairs missed |
|---|---|---|---|---|---|---|
| `match_night_bounded` | 100% | 731 | 0.9921 | 1.01; 1.27 | 1,598 | 919; 938; 14 |
| `match_night_mixed` | 99.997%; 99.97% | 591 | 0.964 | 0.90; 1.25 | 1,356 | 646; 781; 1,211 |
| `vdsl_starve_and_lie` | 100% | 900 | 0.988 | 1.42; 1.37 | 3,391 | |
| `vdsl_starve_and_lie_100` | 100% | 849 | 0.949 | 1.52; 1.44 | 1,114 | |
