# Where the time goes with edges and pushes

Each figure is one run of `sim` at full size on seed 1, at commit 8ffb362. "Before" is [protocol 4 alone](where-the-time-goes-protocol-4.md).
[The pushes' entry](pushes-along-neighbor-edges.md) has the phases of a chunk, and [the run of 10,080](ten-thousand-viewers.md) the machines' time.

| Before; now | `match_night` | `match_night_bounded` | `bounded_without_attackers` | Limit |
|---|---|---|---|---|
| Error-free seconds | 100%; 100% | 100%; 100% | 100%; 100% | 100% |
| Source to output, p50, ms | 307; 321 | 355; 331 | 522; 355 | About 110 |
| The same, p99 | 586; 645 | 798; 644 | 982; 684 | |
| Slowest expulsion, ms | 952; 1,328 | 493; 1,025 | | |
| Failover, ms; pairs missed | 943, 0; 604, 0 | 961, 22; 576, 0 | | 240, 0 |
| 99% have resumed, ms | 859 | 677 | | |
| Viewer's download, streams | 1.21; 1.20 | 1.28; 1.28 | 1.26 | 1.10 |

The median is about three times the limit. Blocks that end with a frame take about 100 ms off it, and are on the branch `frame-blocks`.

## The other scenarios
19 of 23 pass, from 17.

| Scenario | Verdict | Error-free seconds, before; now | Pairs missed in the failover |
|---|---|---|---|
| `distant_splitters` | Passes now | 97.6%; 99.96% | 73 |
| `half_phones_with_cache` | Passes now | 98.2%; 99.96% | 581 |
| `low_bitrate` | Passes now | 88.0%; 99.98% | 14,737 |
| `short_deadline` | Passes | 98.6%; 99.98% | 277 |
| `two_failures` | Passes | 100%; 100% | 95 |
| `worldwide_team` | Passes its file's criteria | 93.0%; 94.2% | 69,690 |
| `many_withholders` | Passes its file's criteria, and is **worse** | 99.9%; 98.6% | 0 |
| `short_splitter_uplink` | **Fails now**, because of [the standby's copy](subscriptions.md#a-regression-on-a-short-uplink) | 100%; 23% | 296,836 |
| `narrow_downlinks_with_cache`, `saturated_splitter`, `feed_loss_excluded` | Fail as before | 99.98%, 99.96% and 78.6% now | 4; 322; 6,852 |

`hidden_signed_forgery` passes with an expulsion of 4,961 ms, against the 5,000 of promise 2. The cause was not traced; the unicast retry of a bulletin comes after 3.5 s.
`many_withholders` had 100% a few commits earlier, and that difference was not traced either.

## Fault campaigns on fresh seeds
At 3ba20a0, from seed 700,001. The takeover campaign is worse than at 06eeb09, where 1,998 of 2,000 passed; the last 150 that were run during the redesign had all passed. No failure was traced.

| Kind | Passed | Failing seeds, less 700,000 |
|---|---|---|
| `takeover` | 989 of 1,000 | Expulsions of 10.7 and 7.1 s: 110, 795. Missed chunks: 164, 255, 257, 335, 411, 483, 749, 850, 981. |
| `edge-outage` | 200 of 200 | |
| `partition` | 99 of 100 | A stall of 1,020 ms: 90 |
| `overload` | 57 of 60 | Join waves: 10, 16. A cache outage: 30. |
