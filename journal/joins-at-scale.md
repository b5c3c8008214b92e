# 200,000 joins with realistic load viewers

## Problem
The scale test had not run since the servers' redesign. Its load viewers also sent no join probes, answered no path probes, and followed no bulletins. They do all three now.
They have no teammates, so the members of a team in one process share what their relays were given.

## First runs (c0ffde34)
404 mesh teams on 32 otherwise idle cores, which the load processes share. One run each; the latencies and counts are those of one of the four load processes.

| Joins a second | Join p50; p99 | Not joined at the end, of 50,000 | Cores at peak | Coordinator's thread, during and after the joins |
|---|---|---|---|---|
| 5,000 | 0.2 s; 14 s | 697 | 11.7 | 100%; 100% |
| 10,000 | 2.7 s; 24 s | 675 | 13.2 | 100%; 100% |

The coordinator was full without any join, so the gate saw a lag and kept refusing. It visited every member twice a second, with a copy of its record and three lookups, and added up each team's figures on every tick.
Its visits now slow down to 400 a tick while they find nothing to do, and figures come every 200 ms. The two changes were not measured singly.

With both, 100 teams on a busy machine took 0.13 cores of that thread at rest, and 0.35 at about 2,500 joins a second. So one thread should carry about 10,000 (an extrapolation), and admission stayed in the coordinator.

## What stands in the way of 10,000 a second
| Part | Measured | At 10,000 a second and 400 teams (extrapolated) |
|---|---|---|
| Handshakes | 4.8 cores at about 5,000 a second: 29% kernel, and most of the rest public-key work | 9.5 cores |
| Shards | 8 to 9 cores during the joins, and 10 to 11 at peak | 10 or more |
| Load processes | 12 to 13 cores | 18 |

That exceeds 32 cores, so this test cannot show the target on one machine.

A shard's profile is flat: 24% kernel, and no function above 5%, mostly cache misses in visits, rosters and sessions. A tenth was scans of the fallback's demands, which kept every requester for 20 s. Members with UDP now leave it with their demand.
Skipping the visits of members without changes broke `wave_of_joins_enters_a_running_mesh_without_ending_it`, and was dropped without finding the cause.

## After the coordinator's fix (ad555378)
The same test, one run each. The ranges are over the three load processes whose reports were captured, of four.

| Joins a second | Join p50; p99 | Incomplete joins at the end, of 50,000 | The real team's error-free seconds |
|---|---|---|---|
| 4,000 | 175 ms; 415 to 445 ms | 724 to 765 | 100% |
| 10,000 | 1.3 s; 26 to 31 s | 756 to 5,171 | 100% |

Both runs end with a SIGKILL of the splitter. About 730 joins stay incomplete even at 4,000 a second, as in the first runs, so the coordinator is not their cause. They are not traced, and the latencies cover completed joins only.
The splitter's cores and memory were not captured, and no ratio to 8d62bb2 was measured.

## The incomplete joins
They are the churn after the SIGKILL: 83 replacements a second in each load process, for 9 s. The successor answers 25,000 roster states a second for 8 s, which takes 14 to 15.6 cores of its 16 shards.
The gate sees that lag and admits two newcomers a second, and the test ended 10 s after the SIGKILL. With 14 s, the one process whose report was read had no incomplete join, and its slowest took 11.6 s.

The gate now lets newcomers replace departed members while the lag is under 300 ms. That about halves the incomplete joins, and does not end them. A longer window for the rosters was not built, because the old members would not know those newcomers for longer.

All on 32 cores, with 404 teams and four load processes. The wait is the time for which the machine's CPUs waited for their host, in a run that used 1,500 to 1,800 s.

| Commit | Runs | Joins a second | Wait | Join p50; p99 | Incomplete, of 50,000 | Real team's error-free seconds |
|---|---|---|---|---|---|---|
| 12e89e04, 14 s after the SIGKILL | 1 | 4,000 | 67 s | 0.18; 2.6 s | 0 | 97.3% |
| 12e89e04, 14 s | 1 | 10,000 | 94 s | 1.4; 22 s | 1,075 | 100% |
| 5c5d6646, 10 s | 3 | 4,000 | 7 to 21 s | 0.17; 0.34 to 2.1 s | 116 to 682 | 100% |
| d1e93791, 20 s | 3 | 4,000 | 448 to 488 s | 0.23 to 0.29; 13 to 20 s | 4,390 to 6,212 | 95.2 to 98.6% |
| d1e93791, 20 s | 1 | 12,000 | 518 s | 4.5 to 5.8; 47 to 50 s | 21,101 to 23,545 | 97.3% |

The last two commits differ only in documents. So the machine has no headroom at 200,000: on a contended host the audience stops at about 180,000, the successor does not recover within 20 s, and it takes 3 GiB.
No three runs in a row have admitted everyone. At three times the rate, memory stayed under 1.9 GiB, but members lost seconds.

At peak the splitter took 10.1 to 10.4 cores, or 0.025 a team, and 1,304 to 1,323 MiB. Its main thread took about 40% of a core, so the shards are the limit. Their profile is as flat as before, with a tenth in the neighbor graph.
