# Where the time goes at commit 8d62bb2

This is the starting point of release 0.3. Models measured these figures on shared virtual machines. Each is one run unless stated. Limits are computed.

## Across machines
An outside checker, `fleet.py`, ran real `proofcast watch` processes on 240 hosts of 3 cores, against four groups of two 4-core hosts with `uplink_kbps = 200000`.
Audience hosts added 20 ms and 0.5% loss to what they sent. There were 19% attackers, 10% churn a minute and uneven `--max-upload`, but no NAT and no cache.
All joined within 13 s. One group's active splitter froze at 45 s, and both splitters of another at 70 s; the run ended at 110 s. Fault windows count.
Traffic passed through user-space tunnels, which carried at most about 110,000 packets a second for a host. "Bounded" is `--max-peers 32`.

| | 5,040 mesh | 5,040 bounded | The same on three continents | 10,080 mesh | 10,080 bounded | Limit |
|---|---|---|---|---|---|---|
| Error-free seconds | 99.0% | 99.2% | 98.7% | **90.6%** | **72.1%** | 100% |
| The same before the group's loss | 99.87% | 99.99% | 99.76% | 99.17% | **64.5%** | 100% |
| Kickoff, first byte: half; 90%; last, s | 0.6; 1.7; 4.7 | 0.7; 1.7; 3.5 | 1.7; 2.7; 5.4 | 0.8; 1.9; 4.4 | 0.9; 2.0; 73 | 0.1: two round trips and a keyframe |
| Source to output at 60 s: p50; p99, ms | 220; 520 | 320; 660 | 580; 990 | 280; 1,060 | 500; 31,000 | About 110: one relay and half a burst |
| Takeover, resumed: half; 90%; last, s | 0.8; 0.9; 1.5 | 1.0; 1.2; 2.5 | 1.2; 1.4; 2.0 | 1.0; 1.2; 2.3 | 1.2; 2.2; 39 | 0.24: two beacons, a probe, one delivery |
| Group lost, resumed: half; 90%; last, s | 3.9; 4.3; 5.9 | 3.6; 4.0; 4.8 | 4.3; 5.2; 6.7 | 4.5; 6.0; never | 4.9; 10.8; never | 0.4: that and a join |
| Audience hosts, 25 to 40 s: computing; kernel; stolen; idle, % | 11; 27; 18; 44 | 19; 34; 14; 33 | 20; 37; 15; 27 | 20; 40; 14; 26 | 29; 44; 19; 8 | No disk wait |
| A viewer's cores; packets received a second | 0.017; 352 | 0.030; 657 | 0.033; 716 | 0.018; 358 | 0.025; 552 | 285 packets |

The continents were 110, 160 and 220 ms of round trip apart. Why the last were last:

- **5,040 on one continent.** Before the group's loss, all errors were on four hosts or fewer, most with stolen CPU. After it, viewers wait 3 s before they try another group.
- **10,080 mesh.** The loss stalled 2,040 viewers, but 4,124 had errors 3 s later: nearly every surviving team switched to stripes, and the splitters' links filled. One more group then collapsed for good.
- **10,080 bounded.** Audience hosts ran short of CPU at the kickoff. Three groups recovered in about 20 s. At the fourth, viewers' packets rose from 8,600 to 88,000 a second,
  its relays fell from 1,444 to 96, its feed was delayed by up to 30 s, and its standby never took over. 481 viewers output 4.5 million packets that were repeated or invalid.
  That run's checker did not tell which, but a move to a lagging group rewinds viewers on one machine too.

Scripts on one machine show these collapses with 100 viewers. They need a link that is limited in packets and has a queue of 0.6 s or more; with 0.1 s they pass.
The lesser errors of the mesh run's other groups did not reproduce, and may have come from the audience's CPU.

## One team, in `sim`
These runs were shortened to 45 s, which weighs the attacks' onset more. The full `match_night` has a p99 of 577 ms on another seed.

| p50/p99, ms | `match_night` | `_bounded` | Limit |
|---|---|---|---|
| Wait for the seal | 70/164 | 70/164 | 0, with a block for each frame |
| Splitter's queue | 19/69 | 20/70 | 12 |
| Splitter to relay | 34/51 | 27/41 | 17 |
| Position in the burst | 20/118 | 19/110 | 57 to 143 for all of it |
| Relay to viewer | 42/86 | 40/86 | 32 |
| Seal to verified, if requested (2% and 72% of chunks) | 366/680 | 223/638 | 130 |
| Wait for earlier chunks | 82/380 | 69/510 | 0 |
| **Source to output** | 309/640 | 411/847 | About 110 |
| First keyframe, p50 | 580 | 636 | 130 |
| Failure to the output of newer media | 1,040/1,251 | 1,184/1,841 | 240 |
| Splitter's egress, streams: turns; rosters and expulsions; all | 2.3; 1.6; **4.4** | 3.1; 0.3; **3.8** | 1.1 |
| Viewer's download, streams | 1.19 | 1.27 | 1.10 |

The slowest 1% are nearly all requested or decoded chunks. A request hop takes 115 ms, of which 31 carry data. One forger's expulsion and rejoin costs a mesh's splitter 185 kB.
The reference flatters bounded teams, because its attackers serve requests from 200 Mb/s uplinks.

| Experiment | Result, source to output |
|---|---|
| Seal at a frame's end once 10 chunks wait | Mesh 316/698 to 206/574, for 0.06 more download. No gain with stripes. |
| That, a wakeup per datagram, 21% parity and earlier repair | Mesh 156/416, at a download of 1.43 |
| Pushes along neighbor edges | Bounded 405/803 to 274/719. An upper bound: parents were assigned for free. |
| Takeover after 150 ms of silence, with those blocks | At a 1 s deadline, 17 missed pairs instead of 11,788. Fault campaigns were not run. |
| One relay forwards the other slice's turn | Egress 2.9 to 1.8 streams without attackers, for 10 to 18 ms. Still 4.0 under attack. |
| Batching roster changes; fetching the first keyframe from the splitter | No gain |
| Sending chunks before their seal (estimated) | 58 ms at p50, none at p99, and it breaks the rule for attestations |

## CPU
| | Today | Floor | Largest parts |
|---|---|---|---|
| Splitter, core per mesh team | 0.024 | 0.0046 | Kernel send 15%, rosters 14%, status and admission 14%, neighbor graph 11%, allocation 7% |
| A join, ms | 1.5 to 2.3; bounded 1.0 to 1.6 | 0.44 of public-key work today | Six connection threads allow about 8,500 a second, and the coordinator about 10,000 (estimates) |
| Bounded viewer, core; wakeups a second | 0.024; 154 | 0.0048; 96 at the same tick | Protocol logic 30%, kernel 20%, Tokio 19%, signing 12%. Half of its datagrams are `Block` signals. |
| Mesh viewer, core | 0.011 | 0.0037 | |
| Tab, cores | 0.35 | 0.16 | Worker 0.075, network process 0.074, SCTP 0.05. Messages of 16 kB halve a channel's cost. |
| `sim` of one team, cores | 3.8; bounded 8.3 | | Viewer logic 37%, public-key work 22%. `lab swarm` takes 8.4 and 13.2. |

Sending a datagram takes about 3 us by `sendto`, `sendmmsg` or io_uring alike, 0.55 to 1.1 with GSO of six, and 1.0 with AF_XDP.
An experimental patch with mimalloc cuts the splitter's CPU by 20%. With shared signature results it takes `sim` to 2.5 and 5.8 cores. Its `PROOFCAST_MEMOIZE` table is unbounded, and must not ship so.
Load viewers send a splitter 550 datagrams a second for each team, and `match_night` sends 3,470, so the scale test understates the cost.

Three scale tests of 200,000 load viewers on 32 cores took 11.6, 13.7 and 14.9 cores. Two of them ended with a viewer that had not joined or a team without media. In all three some viewer needed 4.4 s to follow the takeover.

## A broadcaster's ladder
One match with four renditions, for apps and tabs, takes 16 splitter processes, 16 feeds and 8 configs, and makes 549 etcd transactions a second without a viewer.
A 25 s dip below the bitrate cost 22 errored seconds; hls.js, 8 s behind live, switched down without a stall.

## Tabs (ten, so offload cannot exceed 71%)
| Median, encoder to screen | Loopback | 40 ms, 0.5% loss | 60 ms, 1% |
|---|---|---|---|
| Shipped player | 1.2 s | 1.6 s | 2.0 s |
| One MSE fragment per frame, 200 ms of buffer | 0.49 s | 0.71 s | 0.86 s |
| WebCodecs, without audio | 0.25 s | 0.61 s | 0.70 s |

At 80 ms and 1% loss, tabs have 34% error-free seconds: turns queue in the gateway's TCP connections, and the splitter redispatches into the same queues.
BBR on the server gives 99%, and dropping stale media at the gateway 96%. Native viewers have 100% at 80 ms and 2%. The first picture takes 1.6 s at 80 ms, against a floor of 0.75 s.
