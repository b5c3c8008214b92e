# Where the time goes with protocol 4

Protocol 4, the sealer and the overload rules were to cost nothing at steady state, and to speed nothing up. Each figure is one run of `sim` with 500 viewers on seed 1, at commit 9f6b9fb.
[The starting point](where-the-time-goes-0.2.0.md) has the limits' derivation, and the phases and the CPU time, which were not measured again. No run across machines was made.

| 0.2.0, then now | `match_night` | `match_night_bounded` | Limit |
|---|---|---|---|
| Error-free seconds | 100%; 100% | 100%; 100% | 100% |
| Source to verified, p50, ms | 246; 246 | 296; 297 | About 110 |
| The same, p99 | 487; 495 | 700; 700 | |
| Source to output, p99 | 584; 586 | 796; 798 | |
| Startup, p95 | 1,405; 1,368 | 1,264; 1,505 | 130 |
| Slowest expulsion | 853; 952 | 1,003; 493 | |
| Failover; pairs missed | 927, 0; 943, 0 | 978, 2; 961, 22 | 240, 0 |
| Splitter's egress, streams | 4.57; 4.57 | 3.85; 4.00 | 1.1 |
| Viewer's download, streams | 1.20; 1.21 | 1.28; 1.28 | 1.10 |

The median is 2.2 and 2.7 times the limit, as before. A build 40 minutes older gave 1,628 and 1,367 ms for the startup, so differences of 250 ms there are noise.
The gaps that remain are those of the starting point: the wait for the seal, requests hop by hop in bounded teams, and the splitter's copies and rosters.

## The other full-size scenarios

| Scenario | Result | Error-free seconds |
|---|---|---|
| `match_night_mixed`, `short_splitter_uplink`, `two_failures`, `many_withholders`, `bounded_without_attackers` | Pass | 100% |
| `short_deadline`; `worldwide_team` | Pass their files' criteria | 98.6%; 95.7% |
| `distant_splitters` | Fails: a failover of 3.2 s, and 98.5% on time in one class | 97.7% |
| `half_phones_with_cache` | Fails: 97.8% on time in one class | 97.7% |
| `low_bitrate` | Fails: an expulsion of 8.8 s, and 95.6% on time in one class | 88.0% |
| `narrow_downlinks_with_cache` | Fails: the worst viewer gets 96.7% | 99.99% |
| `saturated_splitter` | Fails, as on 0.2.0: its worst class has 99.5% error-free seconds, and had 99.7% | 99.90%, from 99.96% |

## An open regression

`vdsl_starve_and_lie_100` with 100 Mb/s of splitter uplink passes seeds 1 to 4 on 0.2.0, and now fails 1 and 3: the rural class gets 98.9% and 98.6% on time. One or two viewers lose seconds in a row while household
uploads fill their uplink. 01d6dcc passes seeds 1 to 6, and ea7e092 fails 3 and 4, so it came between them, where the viewers' backoff toward the splitter landed.

Turning off the request credit, the backoff of queue samples or the merging of reports, each alone, passes 4 of 6 seeds, as the unchanged build does. So the cause is not known.
The expected failure is `slowest_class_keeps_promise_4_while_attackers_drain_the_repair`.
