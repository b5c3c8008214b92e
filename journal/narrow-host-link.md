# A host link below the configured uplink (HANG-2)

A model found it in the run of 10,000 viewers (many-teams-across-machines.md), and a model tester showed it with `hang_2_narrow_host_link`.
The splitter paced only to `limits.uplink_kbps`, 10 Gb/s by default. On a narrower link the queue stood in the network, where the feed, heartbeats
and expulsions have no priority.

**Invariant:** the queue stands in the egress scheduler, whatever the link carries. No hostile fifth can cause or hide a congestion, and a delay or
loss that does not respond to the rate lowers no limit for good.

## Signals that were rejected, on paper
| Signal | Why not |
|---|---|
| The socket's send queue | It shows only a queue on the host itself |
| The standbys' round trips | They may use another link |
| Round trips to members | They include the viewers' uplinks, which relaying fills on purpose |
| Delays reported in pings | A full team pings every 3.2 s, and the queue of a link overflows within one |
| A slow start of the fallback | It would refuse viewers at each kickoff and takeover on a healthy link |

## Design
Before each block, a shard sends a `PathProbe` to a random, rotating sample of up to 24 members. Each reports the arrival time and its count of
received bytes. `PathSampler` takes the one-way delay and the lasting loss that two thirds of them reach.

A common delay of 70 ms starts a test, which holds back only the fallback. If the delay grows, drains or goes with missing bytes, `LinkEstimator`
sets the limit to the rate at which the bytes arrived. If it stays constant, the route has changed, and the base delay is measured again.
A cut for a loss is undone if the loss stays. The budget and the plans take the limit as if it had been configured.

The limit rises by 30% for each second of padding that causes no delay. The padding answers the requests of refused viewers. Admitting one of them on
trial would have served it in part.

## What failed
- A loss of 90% on the stalled connections cut a link of 16 Mb/s to 2.5. A cut now halves the rate at most, and the first leaves what the link has carried.
- An estimate 10% too high never fell, because each test measured it again. Each cut now lowers the limit by at least 8%.
- Without refused viewers the limit rose untested. In `match_night` on a link of 12 Mb/s it reached 21, and error-free seconds were 91.7%.
  All members now share the padding in that case.
- A full tail-drop queue has a constant delay, like a longer route. The sum of the reported bytes tells them apart. One liar can falsify that
  sum, so it justifies only two cuts, and only while two thirds report the delay.
- An outage of 1.3 s looked like a queue that drains, because connections deliver the probes late. The limit then refused viewers for 6 s on a link of
  100 Mb/s (`lab faults --kind partition`, seed 68). Samples are now ignored for 3 s after a pause between them. The test is
  `growing_queue_sets_a_limit_and_the_aftermath_of_an_outage_does_not`.
- A model tester showed three more false alarms among viewers without UDP: outages of 0.4 s, 20% random loss, and two slow downlinks out of three.
  Each refused a served viewer. A connection turns all three into a delay that responds to the rate. The attempt was a floor
  at what the established reservations need, while at most a third of the members have UDP. It failed: reservations that had begun on an overloaded
  link kept it overloaded, and in seeds 3 and 5 no viewer without UDP was served in full. It was undone.

## The false alarms
The scripts were `slow_viewers_lower_splitter_rate`, `random_loss_refuses_served_viewers` and `short_outage_refuses_served_viewers`.

**Invariant:** a splitter whose own link is not congested refuses no healthy viewer, whatever the other paths do.

| Cause | Fix |
|---|---|
| Two thirds of the members outvoted a healthy one | Every probe passes the splitter's queue, so the shortest round trip bounds it. A member that disproves a common delay bounds the delay and the loss for 10 s. A liar can shorten its round trip only by guessing a probe, and one wrong guess disqualifies it. More than a fifth of the members disprove by their claims alone. |
| A connection releases stalled probes at once, which looked like a draining queue and like three lossy windows | Such a batch has the delay from before it, and discards the member's windows. For 5 s its windows last 600 ms. |
| A limit at the earlier traffic ended a reservation | A first cut ends no established reservation until a queue confirms it, or for 10 s |
| A sample with less loss by chance made a cut permanent | A series of cuts is undone if its first loss returns without a queue, or if most connections keep stalling |

Failed attempts:
- The delay that four fifths reach. Members that had joined a standing queue then hid it (seeds 1 and 3 on a narrow link). The same members failed as
  witnesses (seeds 6 and 32), so a claim counts against a delay only from a member that was sampled while the link was idle.
- Long windows for every connection. A real congestion was noticed after 3 s.

The tests are `slow_downlinks_cost_a_healthy_viewer_nothing` and `random_loss_on_all_downlinks_refuses_nobody`, which failed on 6 of 6 and 3 of 4 seeds
before, and pass on 98 and 100 of 100. `short_outages_of_all_downlinks_refuse_nobody` passed before too, so the check for outages of 600 ms had already covered
that case. On a narrow link the same 5 of 100 seeds fail before and after (49, 54, 70, 76 and 91); their causes were not traced.

The cost: if a link's capacity really falls, its established viewers are served in part until the limit is confirmed.
`heavy_loss_of_media_and_pongs_is_reported_once_across_a_failover` needs 8 errored seconds for each viewer, and got fewer once the loss no longer cut the rate.
It now [keeps its viewers on UDP](eased-tests.md).

## What is left
- A healthy viewer on a long path, whose round trip exceeds the others' queues, disproves nothing if it is at most a fifth of the members: a liar would
  send the same. Seeds 46 and 94 of 100 refuse a viewer for that reason. The expected failure is `slow_downlinks_beside_one_distant_viewer_refuse_nobody`.
- If two thirds of the members do have queues of their own, a liar with the shortest round trip can hide a congestion that already stands.
- `hang_2_narrow_host_link` with a queue of 27 ms instead of 270 collapsed in 1 of 4 runs, and in 1 of 2 before the false alarms were fixed.
- `match_night` for 40 s with the default `uplink_kbps` is error-free on a link of 25 Mb/s. On one of 12 Mb/s it has 94.1% error-free seconds, and
  100% if that rate is configured. Nearly all of the loss follows the takeover, and the run ends before a recovery. The likely cause is that the
  successor's first probes already meet a full queue. It has no test in CI:
  `lab run scenarios/match_night.toml --max-duration 40 --set deployment.configured_uplink_kbps=10000000 --set deployment.splitter_uplink_kbps=12000`.
- A queue shorter than a block interval overflows before any delay stands on it. Members with UDP then lose about half a second of media once, until
  the loss shows. `first_congestion_of_a_link_with_a_short_queue_costs_no_chunk` is the expected failure.
- A member of a full team gets too few turns for its loss to be measured. A policer without a queue is therefore not noticed there.
- A successor measures its own link from the start. Fewer than three members, and viewers of earlier builds, measure nothing.

## Cost
Two new signals, which earlier builds drop. The probes take up to 0.15 Mb/s for each shard. A common delay holds the fallback back for about 0.7 s.
A narrow link carries padding for up to a second in nine.

## Tests
`viewers_are_served_in_full_or_refused_on_a_link_below_the_configured_uplink`, `longer_route_and_random_loss_cost_no_chunk` and
`hostile_fifth_neither_fakes_nor_hides_a_congestion`. The script failed before and passes now.
