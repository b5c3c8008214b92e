# Subscriptions between nodes

## Problem
Every process needed a feed, the store and a key that signs media. A node without them has to get the sealed stream over links that
can be cut, replaced or too slow, and from nodes whose key may be stolen. [The manual](../docs/groups.md#subscriptions) has the rules.

## Decisions
| Question | Options | Choice |
|---|---|---|
| Who has a link? | All pairs, as before; two fixed upstream nodes; each edge to every core node | The third. All pairs of 200 edges are 39,800 links, and this is 600 with two core nodes and groups of two. With two fixed ones an edge misses a third core node that survives, and the election misses its report. |
| Who dials? | Both ends; only the edge | Only the edge, and the core answers on that link. Adding an edge then needs no change at the core. |
| A node's number | One table for all; local to each process | Local, with the own group first. Configs differ while an edge is added, and the group's code keeps its indices. |
| Which upstream nodes? | The sealer and its likely successor, named by the election; a distance vector | Hop counts in the answers to polls. It needs no knowledge of the election, and finds a path around any set of cuts. A count of 4 ends a loop. |
| Polls | Every node every 40 ms; the two upstream nodes, and one other a tick | The second: at most 150 a second from a node, also among 80 core nodes. A new sealer announces itself to all, so nobody waits for its turn. |
| Loss on a replaced connection | Reset on the driver's link events; a sequence for each subscription | The sequence. It also covers an overtaken connection, and works the same in all three drivers. The status repeats it, which shows a lost tail. |
| Duplicates of headers and histories | A sequence from the sealer; the block that they precede, and their value | The second. An unsigned sequence would let a stolen key block all later statements with one high number. |
| A slow link | The driver's 64 MiB queue, which is 3 minutes of the stream; a window | A window of 1 s of unacknowledged entries, with a cursor into the log in place of a queue. |
| Seal times | Convert at each use; convert once in the log | Once: the parsed header has local time, and the signed manifest the sealer's. No deadline in the splitter changed. |
| Which offset? | Half of a round trip; the smallest one-way difference | The second, with the viewer's `ClockOffset`. An edge 150 ms away would otherwise take 150 ms from every viewer's deadline. |
| A higher epoch | Follow it always; only if it is new or the own has stopped | The second. After a partition the loser often has the higher number, and every node would splice twice. |
| An edge as an upstream node | Never; like any node; as the last resort | The last resort. Two core nodes that are cut from each other have no other path. But a block's rate, start point and chunk signatures are not in its manifest, so a thief who wins the race against the genuine copy could spoil turns. From an edge the chunk signatures are verified too. |
| Block keys | Derived from the placement key on each node; a secret for each epoch; the period keys in each block | The third, about 120 bytes a block. With either of the others a revoked edge decrypts the cache until the key or the epoch changes. |

## Wrong guesses
The figures are from `scenarios/small/edges.toml` in the simulator, with `deployment.splitter_delay_ms` as given. Two hosts are twice that apart.

- One connection seemed enough for a link. At 150 ms, the replay for a sealer that had just stopped held up its rival's heartbeats in slow start. It took over again, and the two
  alternated every 2.4 s without any fault. Adding the round trip to the election's timeout did not end that, and in `distant_splitters` it raised the 99th percentile of the failover from 1,314 to 1,606 ms.
  The stream now has a connection of its own.
- That connection starts cold, and at first made `distant_splitters` (540 ms between the hosts, 25 Mb/s of uplink) much worse: 45 to 60% of the seconds were error-free. It had three causes.

  | Cause | Fix | Error-free, seeds 1 and 2 | Missed chunks |
  |---|---|---|---|
  | The link timed out after 1 s, while one block took three round trips | The timeout is twice the dial's time | 72%, 91% | 3,020, 5,754 |
  | A silent upstream node was dropped and subscribed at again, which queued the same blocks twice | Its subscription stays until it is replaced | 100%, 99.7% | 1,951, 5,745 |
  | The window stopped and then sent everything, so the uplink's budget was charged in bursts while TCP sent evenly. The link dropped 521 packets, and TCP stayed below the stream's rate. | The window is 1 s of the stream, and each acknowledgement moves it | 100%, 100%, no drop | 636, 927 |

  With one connection the same scenario missed 56 to 209 chunks, on a build that also lacked other changes.
- A better upstream node replaced the old one at once. After a heal at 75 ms, its new connection was in slow start, and 1 to 4% of the seconds had errors. The old one now stays for 3 s.
- The standby's copy of the stream was left out of the uplink's budget for a while, because two tests with a few streams of uplink failed with it. On a host with one link it then overran that link,
  and standbys lagged by seconds. Every copy is charged.
- `narrow_transit_link_starves_only_the_region_behind_it` failed because nobody starved: the standby behind the narrow link has a feed, and now seals for the viewers there.
  The test is about the link model, so it now has both hosts in the other region.

## Measured
Real processes of a development build on loopback, single runs on a busy machine.

| Edges | Links | Traffic, Mb/s | Sealer, % of a core | An edge |
|---|---|---|---|---|
| 0 | 2 | 10 | 7 | |
| 10 | 32 | 81 | 14 | 4 |
| 40 | 122 | 296 | 32 | 4 |
| 80 | 242 | 715 | 31 | 4 |

The stream had 3 Mb/s, and a link was still one connection. With 80 edges the machine was overloaded, and the sealer began three more epochs.

With nftables, seven sets of cuts of 5 s among two core nodes and two edges, up to a path of three links, cost 24 viewers no errored second of 1,752 and began no epoch.

A site of 0.2.0 with two groups and three bans started under this build with its own files: from SQLite and etcd, after SIGTERM and SIGKILL, and with the second group as a core group and as edges.

## A regression on a short uplink
A standby now gets the whole stream over the active splitter's uplink, where it used to get fingerprints. That is 1.1 streams for each standby, whatever the number of teams, so only a host with a few streams of uplink notices it.
`limits/short_splitter_uplink` has one team and 2.5 streams. At full size on seed 1 it fell from 100% to 23% error-free seconds, with an expulsion of 13.6 s, and it is error-free again once the takeover has left no standby.
With 3.6 streams it passes with 100%. [Blocks without media](blocks-without-media.md) have since fixed it.
