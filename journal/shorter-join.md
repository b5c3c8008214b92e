# A join in four round trips

## Problem
The first keyframe took 600 ms at p50, and `startup_latency_p95_ms` was 1,355 to 1,568. The targets are 260 and 600.

| Round trip | Before | Now |
|---|---|---|
| Probe | 1 (150 ms in `sim`, which dropped every reply) | 1 |
| TCP, TLS, and `Join` to `Welcome` | 3 | 3 |
| The same again at the right group, for (n - 1) / n of the viewers of n groups | 3 | 0 |
| Ping to pong, which brings the cookie | 1, and up to 60 ms of timers | 0 |
| Ping with the cookie, to the neighbors' entries | 1 | 0 |
| Hellos | 0.5 to 1 between peers | The same, beside the keyframe |
| Request to reply | 2 (one between peers) | 0 for the keyframe, 2 for the other blocks |
| **To the first keyframe** | **9, or 12 with groups** | **4** |

A link lists its addresses in one order, so its first splitter also made a handshake for every viewer of every group.

## Options
| Question | Option | Result |
|---|---|---|
| How does the probe select the group? | It shows the peer ID | TLS hides that from the network, and the probe would not. |
| | A random nonce, and the join says that it was routed | A rejoin lands in another group than the identity's session. |
| | **The group follows from two bytes of the peer ID** | A viewer could already choose its group, by naming the others as failed. With tickets the account still decides, after the handshake. |
| Where does the cookie return? | In the first ping (the branch `join-probe-cookie`) | Saves one round trip, and draws neighbors before a symmetric NAT is known. |
| | **In the join, with a second probe during the handshake** | Saves two. The second probe gets the cookie after a redirect, and reveals the NAT. |
| Who sends the keyframe? | Neighbors | 430 ms at p50 |
| | The splitter, on request | 320 ms |
| | **The splitter, beside the welcome, with two parity chunks** | 256 ms. The viewer holds up to 64 datagrams that overtake the welcome. |
| | That and the first live block | Not built. Each block costs 0.14 streams at 10% churn, and offload precedes startup. |
| A full team whose member has crashed | Admit above the capacity | Not built. A full group has waiting viewers, who would fill the margin at once. |
| | **Start the liveness check at the probe** | It overlaps the handshake. |

## Results
`sim`, seed 1, with the references scaled to 150 members, 150% churn a minute and no faults, which gives 72 joins. Each row adds to the one above, in ms.

| | Mesh: welcome p50/p95; keyframe p50; startup p95 | Bounded |
|---|---|---|
| 434058d (full size, 30 and 40% churn, about 60 joins) | 308/879; 616; 1,314 | 297/620; 597; 996 |
| The cookie in the join, and a simulator that delivers replies | 223/850; 445; 936 | 189/849; 426; 884 |
| The check at the probe, and the keyframe on request | 229/675; 350; 779 | 191/428; 319; 765 |
| The keyframe beside the welcome | 240/603; 307; 829 | 194/569; 256; 833 |

A p95 of 72 joins is the fourth worst, so differences under 100 ms are noise. About 100 ms of the first step is the simulator's error, and no gain of the product.

**Why 600 ms is missed.** The metric needs a chunk that was produced after the join began. The slowest fifth has round trips of 70 to 100 ms, so its welcome takes 400 ms, and the neighbors' reply 200 ms more, without any loss.
Half of the reference's joins also replace a crashed member of a full team, and wait for the 300 ms check. QUIC would save one round trip, and the first live block from the splitter two.

## A wave of joins
`limits/kickoff` fills a team in 3 s. Its startup p95 was 2,264 ms, and the shorter join left it at 1,760. [The suspected cause](pushes-along-neighbor-edges.md#a-wave-of-joins) was the lack of announcements.

| Change, on seeds 1 to 3 unless marked | Startup p95, ms | Output p99, ms |
|---|---|---|
| None | 1,877; 1,763; 1,632 | 869; 889; 912 |
| Poll all neighbors at once, and presume nothing (seed 1, an earlier build with 1,851) | 1,902 | 1,051 |
| Poll all after any refusal (seed 1, a build with 2,298) | 2,195 to 2,294 | 1,268 to 1,357 |
| Live blocks before the keyframe, and earlier requests (seeds 1 and 2) | 1,636; 1,653 | 914; 991 |
| **Measure the uplink 150 ms after the roster instead of 750,** with those earlier requests | 1,263; 1,255; 1,263 | 662; 629; 635 |
| The last two, and a larger first window | 1,338; 1,175; 1,185 | 603; 620; 665 |

So the guess was wrong. A viewer paces at 5 Mb/s until it has measured its uplink, and in a wave most members had not, so the team lacked capacity. The wait now grows with the count of hellos, which it was for.
Only the earlier measurement was kept.

## Waves onto a host without headroom
Of 41 `join_wave` schedules of the overload campaign, 8 failed at 434058d and 6 fail now. A full group now refuses most newcomers at the probe, which did not change seed 14.
There, six joins into a mesh of 43 cause about 290 control segments in a second, because each newcomer changes 32 rosters. `Cost::JOIN` counts 30 packets, so the gate's burst of 8 exceeds the 400 spare packets.
Probes are then lost, and their senders connect. The next step is a cost that follows the measured notices for each join. `members_play_through_a_wave_of_joins` stays an expected failure.

## At full size (ad555378, seed 1)
The references with 150 members overstate the gain. These runs include the other changes of the day.

| Scenario | Startup p95 before, ms | After |
|---|---|---|
| `match_night` | 1,355 | 1,377 |
| `match_night_bounded` | 1,568 | 1,262 |

Why the mesh did not improve is not traced.

Of the overload campaign's 60 seeds from 71000, six fail. Seeds 71011 (`peer_outage`), 71032 and 71050 (`cache_outage`, a load ratio of 2.1) passed on an earlier build of the same day, and are not traced.

## Replaced tests
| Old test | Now | Why |
|---|---|---|
| `probe_precedes_the_first_connection_until_its_reply_or_its_timeout` | `probe_precedes_the_first_connection_until_its_verdict_or_its_timeout` | It also covers a redirect |
| `refusal_stays_one_at_both_limits_of_its_time` | `longest_reply_fits_the_size_of_a_request_and_a_short_request_is_ignored` | The wire format changed |

The test of the default shard count expects 32 shards on 64 cores instead of 16, because the cap is gone.
