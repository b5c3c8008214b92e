# A short uplink served everybody in part

Model testers found it with three scripts: `direct_team_serves_nobody_without_udp`, `direct_team_collapses_on_small_uplink` and
`low_rate_fallback_serves_nobody_in_full`. With more viewers without UDP than the uplink carries, each got a part of the stream and none was refused.
At 450 kb/s, ten of them blacked out a team of four for good.

## Invariants
1. A viewer that needs the whole stream from the splitter is served in full or refused, at every bitrate and in every mode.
2. A viewer that is being served loses nothing to a newcomer.
3. No queue sends media that is already late.
4. A refused viewer plays once there is room.

## Causes and fixes
The scripts showed the first three causes. Seeded schedules of the real state machines (`short_uplink.rs`: 200 kb/s to 3 Mb/s, 0 to 15 members
with UDP, waves of 8 to 16 without, takeovers) found the next five, and reading found the last two.

| Cause | Fix |
|---|---|
| The direct mode's pushes shared the fallback's queue, and the budget did not count them | They have the priority of turns, and are counted like them |
| A queue held 2,048 entries of any age, which is 6 s at 3.6 Mb/s | Turns and pushes expire after half the play deadline, and replies when the viewer repeats its request |
| A demand counted as heavy from 100 contents, which is a whole stream at 400 kb/s | The limit is two mean blocks |
| Served members shared one bucket and one queue with each newcomer's first blocks | A served member has a reservation with its own credit, and after 3 s a queue of its own class |
| At a low bitrate the refused viewers' retries drew more refusals than the uplink carried, ahead of the media | Those refusals go last, within 5% of the uplink. A viewer whose connection keeps refusing waits 1 s. |
| A viewer that guessed a block's size got its parity too, and so needed more than its reservation | Without UDP and without the manifest it gets only data |
| The budget did not count pongs, and a direct team grew into the uplink of served viewers | It counts them. A team uses stripes when a direct feed would end a reservation. |
| A successor's meters started at zero, so it admitted everybody | It starts from the feed's rate and the planned pushes |
| Retries counted as demand, so a refused viewer could look like a flood and stay refused | A repeated request for refused contents is not counted |
| An older member that began to request, or a member of another team, displaced a served one | After 3 s a reservation precedes every other demand of its kind |

## What failed
- A reservation as a decaying sum of one stream plus one block. A viewer that had stalled once could never catch up, and lost 10% from then on.
  It now has a credit of 2 s, which fills at 1.1 streams.
- Limits on the backlog by rank alone, in one queue. The refusals to a wave of newcomers filled that queue.
- Measuring played bytes in a time window. Playout waits up to 2 s for a block, so the test now identifies each played packet.

## Exceptions
Two documented rules outrank invariant 2. A viewer without UDP displaces one that has UDP, and the first viewer of an address prefix displaces
the second of another. A successor does not know who was served, and picks the oldest members.

## A takeover beside refused viewers
A model tester found it with `takeover_on_short_uplink_skips_media`: the served viewers skipped 1.5 to 3.7 s. The successor's budget started empty, so they
competed with every refused viewer just when they had to catch up.

The successor now ranks the members without UDP as its predecessor did. As many as fit get an established reservation with their first request. That count
uses the feed's mean rate, with its manifests, because the backlog inflates the peak. `takeover_beside_refused_viewers_costs_the_served_ones_nothing` failed on
3 of 3 seeds before, and passes on 98 of 100. The other schedules no longer excuse losses from 3 to 6 s after a takeover.

It is narrowed, not gone. The script passed 6 of 7 runs on a loaded machine, and once skipped 0.5 s. The expected failure is
`takeover_on_a_nearly_full_uplink_costs_the_served_ones_nothing`. A standby that started after the members joined knows only the order of their slots.

## Liars (SEC-11)
A liar could take 2.6 streams while it was charged one, and an older member could take a served viewer's share. Neither works now.
`attacks/fallback_drain` (seeds 1 and 2) and `office_fallback_squat` (its own seed, full size) give every honest viewer every chunk on time.

One case has no fix. A liar that blocks its own UDP and joins first, from a prefix of its own, sends exactly what an honest viewer without UDP sends.
A rule that gives its share to a later viewer gives an honest viewer's share to a later liar. With a cache neither needs the splitter.
`earlier_liars_from_many_prefixes_leave_room_for_an_honest_member` is the expected failure.

## What is left
Before the viewer's requests were limited, all of the fresh seeds 8 to 39 passed on a narrow link and 24 on a configured uplink (`PROOFCAST_SEEDS=8..40`). In six, a newcomer is neither served
nor told so 6 s after a takeover. In the two that were traced, the successor had admitted one viewer too many and dropped it again.
Seed 35 is the expected failure `every_viewer_is_served_or_refused_6_s_after_a_takeover`. In seed 47 the refusal came 6.6 s after the takeover.
In seeds 31 and 37, at 300 and 200 kb/s, served viewers lost 5% to 15% of 22 s to a wave of 13 or 15 joins. The cause was not traced.
They no longer do, which `wave_of_joins_at_a_low_bitrate_costs_served_viewers_nothing` checks.

## Cost
Each team keeps 2.9 streams for its turns, at most 40% of its uplink, even while it needs less. A team of one or two therefore serves about two
fewer viewers without UDP than would fit.

## Tests
`viewers_are_served_in_full_or_refused_on_a_configured_uplink`, `full_queue_sends_only_what_is_still_in_time` and
`older_members_that_start_to_request_take_nothing_from_a_served_one`. The three scripts failed before and pass now.
