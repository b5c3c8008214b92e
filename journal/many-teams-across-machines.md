# Many teams across machines

## Question
On 32 cores one splitter has served 200,000 load viewers, but those relay nothing, and the machine holds only about three real teams.
Do 10,000 relaying viewers hold together on one splitter process across a network: mesh and bounded teams on shaped home links, with
20% attackers, churn, three etcd members, a cache, a server partition and a power loss? Does each team keep the promises by itself, and at what offload?


**The question is still open.** The sizing run lacked CPU on the audience's machines, and the full run lacked network capacity at the servers.

## What the lab lacked
- `lab swarm` ignored `max_peer_count` without saying so: a bounded scenario ran as a mesh.
- It had no cache. A loopback proxy for each viewer now passes the HTTP client's connections through the link model.
- It measured no offload. Each viewer now counts what the splitters and the cache send to its link.
- The source's bytes depended on the seed, so teams with different seeds could not share a splitter.

## Sizing run
One run on 30 virtual machines with 160 cores. Traffic passed through user-space tunnels with an MTU of 60,000, not 1,500. Processor speeds
vary by up to a factor of 2 between machines, and CPU steal reached 41%.

Three 4-core servers each ran a splitter (2 shards, 150 Mb/s of uplink, `team_capacity = 520`) and an etcd member. A fourth machine ran the source and nginx,
and each audience machine an edge nginx. Six teams of 500 ran the three `match_night` scenarios with seeds 1 to 6, all with the cache, and with
port-restricted NATs in place of symmetric ones. The active server was cut off from the other two from 60 to 70 s. At 90 s it went silent and lost power.

| Team | Machines × cores | Timer lag p99, ms | Error-free seconds | On time | Offload | Slowest expulsion, ms | Failover, ms | Pairs missed in it |
|---|---|---|---|---|---|---|---|---|
| Mesh | 3 × 8 | 40 | 99.984% | 99.9992% | 0.974 | 2,652 | 1,468 | 22,640 |
| Bounded | 3 × 8 | 22 | 100% | 100% | 0.960 | 692 | 1,413 | 63,137 |
| Mixed | 4 × 8 | 36 | 99.997% | 99.9995% | 0.935 | 1,034 | 1,353 | 41,340 |
| Mesh | 6 × 4 | 69 | 97.4% | 99.53% | 0.946 | 1,163 | 1,528 | 132,961 |
| Bounded | 6 × 4 | 78 | 93.9% | 98.46% | 0.940 | 737 | 1,496 | 200,281 |
| Mesh | 4 × 4 | 160 | 2.4% | 42.4% | 0.703 | 1,635 | 1,543 | 748,372 |

Every verdict is `partial`, because the lag exceeds 20 ms. The delivery ratios exclude the windows around the two faults.
No team had a forged chunk played, a wrongful or missed expulsion, a banned admission, a lost ban or a reused number, with 2,227 bans in the store.
The partition caused no takeover. A standby was active 458 ms after the power loss.

In steady state the active splitter took 0.7 to 0.9 core and at most 76 MiB. Its machine sent about 110 Mb/s, and up to 127 Mb/s just after the joins.

## Noticed
- Delivery follows the timer lag. The worst team's machines were 98 to 99% busy. A team takes about 13 cores for its viewers, and each
  machine's tunnel 0.6 to 0.8 core. The mesh team's 8-core machines dropped about 62,000 packets at their tunnel devices.
- Every team missed chunks in the failover, far more than in `sim`. Each audience machine reached 94 to 100% CPU at some second, and the starved teams
  shared the splitter's uplink, so this run cannot tell whether the product or the machines caused it.
- The cache lowers offload: it sent the first bounded team 16.2 copies of the stream, and the splitter 3.6. A guess is that much of it went to that
  team's 410 expelled forgers, which rejoin and start from the cache. Attackers do not use the cache in `sim`.
- Checking took about 55 s, nearly all of it waiting. The checker reads each proof from etcd with one request, so give it a local copy of the store.

## What failed
A first sizing run had no splitter: a `udp://0.0.0.0` input needs `?allow=`, which a trial on loopback does not show.

## Full run
Twenty teams (8 mesh, 8 bounded, 4 mixed with the cache) on 6 × 8 cores each, three 8-core servers with `uplink_kbps = 500000`, and the same faults. One run of commit 651d0f4.
The audience had CPU to spare this time: timer lag was 2 to 5 ms at p99. Every team had 0 error-free seconds.

We had sized the audience and not the servers. Their tunnel process is single-threaded, and was at 0.96 core from the first second on the active server and from the tenth on the standbys,
at 40,000 to 67,000 packets a second. The active server sent 344 Mb/s during the joins and 143 to 181 later. The splitter itself took about 2 cores and 210 MiB, and dropped nothing at its sockets.

| Observation | Figure |
|---|---|
| Feed that reached the first splitter | 14.1 of about 33 MB |
| Members, of 10,000 | 4,200 after 14 s, at most 6,400 |
| Takeovers | About ten, the first at 59 s |
| Slowest expulsion by team | 15 to 100 s; one was missed |
| Wrongful expulsions, banned admissions, lost bans, reused numbers | 0 |
| Played chunks with a packet that is not a later packet of the source | 1,270 to 10,949 a team |

The last row is the checker's measure of promise 1. It also counts genuine packets that are played again or out of order. The feeds were seconds apart and each had lost different packets, so a successor
probably could not align its feed, and continued at an earlier point. We did not keep the histories, so that is a guess.

Two faults of the product remain, whatever the tunnel did:
- The splitter paces to its configured uplink, and does not notice a narrower path. Its own traffic then starves its feed and its heartbeats.
- Nothing stops a successor with an unalignable, lagging feed from repeating media, if the guess holds.

## Next
Reproduce the second in `sim`, with heavy feed loss and skew during takeovers. Then repeat the run with four groups of five teams, since one tunnel carried six teams at 110 Mb/s.
