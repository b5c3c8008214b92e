# 10,080 viewers on 240 machines

## Question
At 8d62bb2 this audience collapsed: 72% and 91% error-free seconds, and 481 viewers with repeated packets ([the tables](where-the-time-goes-0.2.0.md)).
The scripts that reproduce the collapse with 100 viewers pass now. Does the same run pass, where the hosts' packet rates and CPU are the real limits?
One machine cannot answer that: the audience alone takes over 200 cores.

The run is made twice: with the overload control of bdec686, and with one sealer, edges and pushes.

## Method
As at 8d62bb2: `fleet.py` checks real `proofcast watch` processes on 240 hosts of 3 cores, each with 34 honest viewers and 8 attackers, and 20 ms and 0.5% loss on what it sends.
Four groups of two 4-core hosts have `uplink_kbps = 200000` and `prefix_fairness = false`. One active splitter freezes at 45 s, and a whole group at 70 s.
Traffic passes user-space tunnels on the same cores, and processors differ by up to a factor of 2. Each column is one run. "Outside the group's loss" leaves out seconds 67 to 89.

## With the overload control (bdec686)
| | Mesh | Bounded | 8d62bb2, mesh and bounded | Limit |
|---|---|---|---|---|
| Error-free seconds | 98.2% | 97.5% | 90.6%, 72.1% | 100% |
| The same outside the group's loss | 99.2% | 98.8% | 99.2%, 64.5% (before it) | 100% |
| Viewers with a repeated or invalid packet | 0 | 0 | 481 (bounded) | 0 |
| Kickoff, first byte: half; 90%; last, s | 1.5; 2.5; 14.7 | 1.5; 2.5; 17.2 | 0.8; 1.9; 4.4 and 0.9; 2.0; 73 | 0.1 |
| Source to output at 60 s: p50; p99, ms | 230; 580 | 390; 2,070 | 280; 1,060 and 500; 31,000 | 110 |
| Takeover, resumed: half; 90%; last, s | 0.9; 1.0; 2.1 | 1.2; 1.5; 2.3 | 1.0; 1.2; 2.3 and 1.2; 2.2; 39 | 0.24 |
| Group lost, resumed: half; 90%; last, s | 4.3; 5.3; 13.9 | 4.8; 6.0; 12.9 | 4.5; 6.0; never and 4.9; 10.8; never | 0.4 |
| Audience hosts, 25 to 40 s: computing; kernel; stolen; idle, % | 22; 41; 6; 31 | 29; 46; 12; 14 | 20; 40; 14; 26 and 29; 44; 19; 8 | No disk wait |
| A viewer's cores; packets received a second | 0.017; 358 | 0.023; 561 | 0.018; 358 and 0.025; 552 | 285 packets |

Nothing collapsed, and 99.9% was missed. Why the last were last:

- **The kickoff** has 86% of the mesh's errors outside the group's loss. At 170 joins a second a splitter sent 26,000 packets a second, against 9,000 later, and its teams ran as stripes from second 4 to 24, which costs a viewer more CPU.
- **Slow hosts.** Three hosts with under 5% idle CPU had 64% of the bounded run's errors, and their latency stayed near 10 s. Five hosts had 56% of the mesh's.
- **The last joins** waited for the prefix limit of 20 a second. With `prefix_fairness = false` no member was counted for its prefix, so no join counted as growth. That was a bug.
- **The lost group's** viewers waited 3 s and then joined anew. One survivor received 23,000 packets a second, refused 900 joins and dropped 46,000 requested chunks in one second.

## With one sealer, edges, offers and pushes (67d7c68)
One group is the core, and three are edges. The splitter that freezes at 45 s is also the sealer, so every viewer notices it.

| | Mesh | Bounded | Target |
|---|---|---|---|
| Error-free seconds | **95.9%** | **95.4%** | 99.9% |
| The same outside the group's loss | 94.8% | 94.1% | 99.9% |
| The same on the hosts with under 25% of stolen CPU | 96.6% (215 hosts) | 95.4% (207) | |
| Viewers with a repeated or invalid packet | 0 | 0 | 0 |
| Kickoff, first byte: half; 90%; last, s | 2.1; 4.4; 14.8 | 1.9; 4.5; 19.3 | |
| Source to output at 60 s: p50; p99, ms | 350; 2,810 | 330; 960 | |
| Sealer and active splitter lost, resumed: half; 90%; 99%; last, s | 0.7; 0.9; 1.5; 2.6 | 1.0; 1.4; 1.7; 3.0 | 99% in 0.8, all in 3 |
| Group lost, resumed: half; 90%; 99%; last, s | 0.7; 1.2; 2.4; 2.4 | 1.0; 1.4; 2.0; 2.0 | 99% in 1.5 |
| Errored viewer-seconds in the 22 s around that loss | 1,647, from 9,373 | 1,065, from 11,937 | 0 |
| Audience hosts, 25 to 40 s: computing; kernel; stolen; idle, % | 25; 42; 14; 20 | 28; 41; 18; 13 | |
| A viewer's cores; packets received a second | 0.021; 392 | 0.024; 417 | |

The resume times count only the viewers that stalled for over 0.55 s: about half of those that moved. In both runs the loss of the group raised the errors by less than 60 viewers in any second.
The total is worse than before, and the runs do not separate three causes:

- **The machines were worse.** The audience lost twice as much CPU to the hypervisor. Active splitters lost 23 to 56% of theirs, and standbys replaced them three times in the mesh run and in two groups of the bounded one.
  The bounded run's largest peak, 2,700 viewers from second 34 to 39, is one of those groups: its splitter had 56 to 68% stolen, and took that long to be replaced.
- **The kickoff was steeper,** because the prefix limit no longer held the last tenth of the audience back.
- **The kickoff is handled worse.** It has 63% of the mesh's errors outside the group's loss, and 37% of the bounded run's. In seconds 5 to 10 the latency was 700 ms at p50 and 1,570 at p90, from 370 and 560.
  The splitter without stolen CPU reached its 200 Mb/s from second 14 to 20, redispatched 840 chunks a second, and demoted 820 of 2,520 members. Before, one demoted about 360.
