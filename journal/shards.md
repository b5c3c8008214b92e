# 200,000 viewers in one process

## Problem
One thread ran every team, and each viewer held a connection. A process served 17,000 viewers, and 200,000 was an extrapolation to 12 groups.
one-control-path.md removes the connections. This entry covers the threads, and what broke next.

All runs are `scripts/scale-test.sh` on one machine of 32 virtual cores over loopback. The load viewers take about as much CPU as the splitter, and a real
team of 500 takes 9 cores more, so at 400 teams the machine is the limit and the real team has 10 members.

## Shards
| Decision | Alternative | Why |
|---|---|---|
| One port. A datagram's second byte is its team index, and a classic BPF program on `SO_REUSEPORT` selects the socket. | A port per shard, as designed | A move between teams, and a standby with another shard count, would change the viewer's destination. That needs a new NAT mapping and address proof, and more firewall rules. |
| Shards and the coordinator exchange messages and share nothing. | Locks around teams | The same types run on one thread in the simulator, and a test can stall one shard. |
| The coordinator waits 3 ms for parity demands, then seals with the last known ones. | Wait for all shards | A stalled shard would delay every team. |
| Joins are refused once the coordinator's queue or any shard is 300 ms behind. | Refuse only for the late shard | The team follows from the decision, which is the work to be shed. |

## Following the bottleneck
| Step | Result at 200,000 viewers |
|---|---|
| Shards, with a socket for each load viewer | Collapse at 5,000 joins a second: p99 45 s, 2.1 GB. |
| Load viewers share sockets | Still a collapse at 4,000. So the generator was not the cause, which had been our guess. |
| Counting datagrams | A join cost about 180: each of its 32 new edges, and the edges that those displaced, was an urgent delta with an acknowledgement of its own. |
| Edge deltas wait for the next ping's acknowledgement, and at most 100 are urgent per tick | 3,000 a second hold: p99 404 ms, 11.0 cores, 1,194 MiB, and every team resumes within 1,918 ms. |
| The same at 4,000 a second | Three takeovers between two live splitters. The coordinator had stalled for over 350 ms. |
| `malloc_trim` only up to 10,000 viewers, and snapshots of 16 teams per heartbeat | No takeover and no logged stall in ten runs, one of them overloaded by 10,000 joins a second. We changed both at once, so we do not know which of them had stalled it. |
| With those, a ping on `OpenStream`, and freeing each member's list of deferred slots | Join p50 221 to 35 ms, 1,037 MiB, and every team resumes within 1,605 ms. |

Key validation also moved to the connection threads, sessions use a cheaper hash, and a stripe leaves in one segmented send. These were not measured singly.

## Where the CPU goes
A team costs 0.027 core, against a target of 0.012. The kernel has 42% of the profile, and the rest is flat. On loopback a send also pays for the receiver's socket, and the
32 virtual cores are probably 16 with two threads each, so a real network would differ in both directions.

| One change, 100 teams, one run each | Cores at peak | Per team |
|---|---|---|
| Mesh | 2.80 | 0.028 |
| No churn: no deltas and no joins at all | 1.96 | 0.020 |
| One relay per chunk (`max_burst_size = 500`), which halves the turns | 2.50 | 0.025 |
| Bounded teams: stripes, and deltas only to neighbors | 2.48 | 0.025 |

- **Signed deltas through relays** can save at most the second row, 0.008 core, less the joins and a signature per delta. It would still miss the target, and 20% of the
  relays would withhold them, so members would need a way to request deltas. Not built.
- **Fewer turns** save 0.003 core and raise a mesh's p99 latency from 483 to 631 ms (delivery-layers.md). The default stays.
- **Fewer moves.** A ramp to 50,000 from one open team costs 104 kB of control bytes a join, and with the teams open in advance 41 kB. `min_team_count` does that, so the runbook now sets it.
  A mesh cannot get much lower: each join brings a roster of 12 kB on average, and one entry to each of 250 members in a datagram with 60 bytes of framing.

## Joins
100 bounded teams take 10,000 joins a second with a p99 of 31 ms, at 10.7 cores. Near 400 teams the same rate needs those 8 cores beside 10 for the teams and 12 for the load,
and the machine is full: p99 22 s, and 4% had not joined by the end. The members kept their turns, so the overload was shed in the right order.
The maximum of 1 to 2 s in every run is a replacement viewer that joins during the takeover; without churn it is 32 ms.

## What limits a million
| Resource | At 200,000 | At a million in one process |
|---|---|---|
| Uplink, at 8 streams a team | 10 Gb/s | 50 Gb/s |
| Shards' CPU | 11 cores | 55 cores |
| A takeover's announcements, address proofs and turn keys | 1.5 s with 16 shards | About 3 s, the limit of promise 5, unless the shards grow with it |
| The coordinator: one thread for admission, tickets and replication | At least 10,000 joins a second | The same, so 100 s for a kickoff |

Five groups avoid all four, and a failure then affects a fifth of the audience.
