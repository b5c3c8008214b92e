# One mechanism for overload

## Problem
With 10,080 viewers, one group collapsed and stayed collapsed (where-the-time-goes-0.2.0.md). On one machine, 100 bounded viewers that lack CPU for 5 s
do the same, if the splitter's link carries twice its steady packets with a queue of 1 s. At commit 8d62bb2 that run gave:

| | Before the trigger | 10 to 40 s after it |
|---|---|---|
| Packets on time | 100% | 0% |
| Viewers' packets a second to the splitter | 588 | 1,460 to 1,840 |
| Demoted relays | 0 | 87 |
| Splitter's egress | 5.7 Mb/s | 9 to 15 Mb/s |

Each part reacted to lateness by adding work: requests, pings, redispatches, a third relay, new neighbors and demotions.

**Invariant:** work that failure causes is granted from a budget that only success enlarges. docs/delivery.md has the states.

## The signal
| Option | Outcome |
|---|---|
| The link estimator's one-way delay | Kept for the limit in bytes. It sees neither the inbound queue nor the CPU, and an answer takes as long as the queue. |
| A quantile of round trips | Not built: two thirds of slow viewers would raise it. |
| The smallest excess of any member over its usual round trip, counting unanswered probes | Chosen. It needs no clock and no claim. A liar could inflate its usual round trip, so that is capped at the median. |
| The lag of the shard's timer | Added. Under a CPU quota, probes leave while the thread runs, and showed only 70 to 100 ms. |

## The viewer's limit
| Option | Outcome |
|---|---|
| A rate that the splitter grants in pongs | Not built. At the onset everyone holds a stale, generous grant, and a full team pings every 3.2 s. |
| A fixed low rate | Not built. A viewer that the splitter feeds needs 40 requests a second. |
| Credit that only a reply returns, and backoff without it | Chosen. It needs no wire field, and what the splitter refuses cannot grow. |

## What each step gained
`lab faults --kind overload`, seeds 1 to 48. Other changes, among them those to joins, landed between the rows, so the gains are not isolated.

| Step | Result |
|---|---|
| Load budget and excused failures, at the splitter alone | `short_splitter_uplink` still fails, with 78% error-free seconds |
| Request credit, ping backoff, and no samples of a link during a queue or a pause | The run above recovers at once, at a peak of 714 packets a second. 32 seeds pass. |
| The pacer makes up for pauses; refused viewers without UDP back off | 33 seeds. Unaffected viewers in seed 37 go from 76% to 94% error-free seconds, and in seed 16 from 79% to 100%. |
| Merged reports of unreachable neighbors; redispatch behind a short queue; fewer connections for slow streams | 36 seeds. The reports alone had been 800 to 1,000 packets a second from 50 viewers. `short_splitter_uplink` passes. |
| Replies spread over 100 ms | On a link with a queue of 100 ms, the served viewers of seed 3 in `short_uplink.rs` go from about 20% of the stream to all of it |
| No receipts or early retransmissions into a known queue | Seeds 49 to 120: from 58 to 61 of 72 |
| Most probes lost counts as a queue | Seed 1109 no longer stays at 0% error-free seconds after a takeover |

## What is left
Before the last row, 96 of the 120 fresh seeds from 1001 passed. None of the others breaks a promise.

| Failing kind | Seeds | Cause |
|---|---|---|
| Cache outage | 7 | Only the bound on viewers' packets, at 2.0 to 2.4 times. The handshakes and TCP acknowledgements of viewers that are being served count toward it. |
| Group loss | 7 | Three seconds pass before the first move, and the hosts then admit 4 to 10 viewers a second |
| Wave of joins | 5 | Members lose seconds. Not traced. |
| Outage between peers | 2 | Untouched viewers lose part of a second or two. In two traced seeds of this kind, nearly half of the relays had vanished. |
| Takeover, slow viewers | 3 | The bound on viewers' packets, and seed 1109 |

The budget reads an excess of the round trip, so a constant, lossless queue that only established reservations fill still passes for a route.
`short_uplink.rs` on a link with a queue of 100 ms failed 2 of 40 seeds, one of them for that reason.

Narrow downlinks may have lost a little. `saturated_splitter` with 50 viewers for 60 s, seeds 2 to 9, gives its two narrow classes 99.66% error-free seconds at 8d62bb2,
and 99.09% with all of this. Five builds in between gave 99.1% to 99.8% without a trend, so that test cannot name a cause. Sampling a narrow downlink without backoff gave 99.27%, and was not kept.

## What failed
- **Dispatching late blocks instead of dropping them,** with fewer notices while turns wait, and the turns' backlog reported as a queue. Together they took
  `short_splitter_uplink` to 22% error-free seconds and expulsions of 16 s. The backlog never drained. All three were undone.
- **Returning the credit of unanswered requests at every pong.** A full uplink drops its refusals but not its pongs, so viewers took a refusal for their own loss,
  and sent three times their steady traffic. A pong now says when refusals no longer get through.
- **Taking any constant excess for a longer route.** A queue that rose slowly was absorbed 40 ms at a time, and never counted. Only a delay for which the load has been cut may become the route.
  A full queue of 100 ms still passed for one, and then dropped 15% of the packets for 5 s unnoticed. The route's part is now kept apart, and given up when the loss rises.
- **Slow recovery after every congestion.** Outages and pauses look like one, and a later term inherited the reduced budget: 5 of 120 takeover schedules missed chunks.
  Only a late answer or a lag now confirms a queue.
- **A longer lifetime for reserved replies.** Stale replies then delayed the live ones after a takeover.
- **A spread rate for each team.** A shard without teams had a rate of zero, and its first viewer without UDP got nothing for 17 s. A model tester found it.
- **An initial budget of 1,000 packets a second.** The campaign's hosts have 400 to spare.
- **Demoting by the share of failed turns.** Not built: where few members can relay, 20% attackers are most relays. The threshold therefore depends on how many relays they can be.
  Penalties apply at once and are taken back later, so withholders lose their turns as fast as before.

## What it replaced
The splitter no longer tracks which requests repeat a refused one, and the viewer's special delay for a source that refuses is gone. Padding follows the list of refused members
instead of their requests. The link estimator keeps its own thresholds for the limit in bytes; merging it into the budget was not attempted.

## The cost
On an ample link, 8d62bb2 served a whole team at once when its peers failed. The budget now takes a round of probes for each doubling beyond five streams a team.

## Tests that changed
| Test | Change |
|---|---|
| `heavy_loss_of_media_and_pongs_is_reported_once_across_a_failover` | It loses no pong in the last 300 ms before the failover. A report without any acknowledgement counts twice by design (counting-errored-seconds.md), and the phase of the pings decided whether the test met that. |
| `every_viewer_is_served_or_refused_6_s_after_a_takeover` | Its seed passes now, and seed 72 takes its place as the expected failure |
| `udp_return_is_noticed_late` | Replaced by `members_play_again_within_3_s_of_an_outage_of_udp` |

## After the redesign of the servers
Seeds 1001 to 1120 have 60 schedules with slow viewers, an outage between peers or a cache outage. Nine failed once stripes were pushed, and each has a cause below.

| Trigger | Cause | Change |
|---|---|---|
| Slow viewers | When their CPU returned, they answered seconds of probes at once: 640 reports in a second, against 140. Each stale pong also released a ping. | A viewer that lacks CPU answers one probe in 60 ms, and times its pings from the last one sent |
| Slow viewers | They took their own backlog for a silent splitter, and accepted a standby's offer | Such a viewer needs 1.2 s without a pong or a manifest |
| Outage between peers | mesh-partitions.md | |
| Cache outage | Each chunk was written alone, as two TCP segments, and drew an acknowledgement | Up to six replies on a connection leave together |
| Cache outage | Every viewer without UDP opened two connections and requested without credit | With a cache it starts with one connection, and spends credit |

Seed 16 still exceeds the bound on viewers' packets, at 2.05 times. Its twelve viewers without UDP send 140 requests a second until ten of them are refused.

### One signal for both limits
`LinkEstimator` limits bytes and `LoadBudget` packets. As a first step toward one mechanism, the estimator was given the budget's delay, the smallest excess of a round trip, as an upper bound on its own.

| Failing seeds of `short_uplink.rs` | A link below the configured uplink, of 24 | Slow downlinks, of 16 |
|---|---|---|
| Its own delay | 0 | 1 |
| The smaller of the two | 3 | 1 |
| The same without its witness | 3 | 1 |

That was not kept, and the two still run side by side. The probable cause, not traced, is that the budget's delay takes a constant queue for a route after 1 s, while the estimator's test lasts for up to 2 s.

The budget does not replace the estimator. With the estimator's output ignored (8fa2d680), served viewers lost packets in all four schedules that ran on a link below the configured uplink, seeds 0 to 3.
In seeds 1 and 2 they got about half of the stream. With it, all four pass. On a correctly configured uplink no test needs it, and its false alarm in `slow_downlinks_beside_one_distant_viewer_refuse_nobody` goes with it.

### Fresh seeds
Of the seeds 3001 to 3300 with these three triggers, 141 of 150 pass, and none breaks a promise. The 2,000 seeds were not run.

| Trigger | Failing seeds, of 50 | Seen |
|---|---|---|
| Slow viewers | 3228, 3264 | Untouched viewers at 98.4%. 2.5 times the packets when the CPU returns. |
| Outage between peers, all with bounded teams | 3067, 3271, 3295 | Untouched viewers at 99.4% and 99.5%. 2.1 times the packets. |
| Cache outage | 3046, 3118, 3214, 3268 | Untouched viewers at 93% and 95%. 2.0 and 2.2 times the packets. |

In seed 3046 the hosts have 1.6 times their steady CPU. They change the generation or the epoch 15 times in 12 s, until 3 s after the outage has ended. That loop is the most serious of the nine, and its cause is not traced.

`saturated_splitter` still fails at full size: its worst class has 99.77% error-free seconds, against 99.5% before and 99.7% at 8d62bb2, and the other four have 100%.
