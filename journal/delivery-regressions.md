# Three regressions of delivery since c3e6ea7, and the unconfirmed misses

**Found by** full-size `sim` runs before a release. Commit d6a9b2a was the suspect. One temporary build had a switch for each of its parts, and for the splitter's link estimator.
Figures are the worst class's share of chunks on time, from single runs. Any change re-rolls a seed, which moves them by up to 2 points.

## `independent/partitioned_full_team`

It fell from 98.81% and 99.52% (seeds 7001 and 1) to 97.72% and 98.16%.

**Wrong guesses.** No part of d6a9b2a explains it, alone or together, and the link estimator never acts in it.

**Cause.** Commit 4eaaf37 sends the refusals to a refused member last, and drops them beyond 5% of the uplink. That was meant for members without UDP, which have no other source.
A member with UDP waits for the timeout instead, and meanwhile requests those chunks from no neighbor. The splitter refused three times as many chunks as before.

| Seed 1, shortened to 28 s | On time |
|---|---|
| Unchanged | 97.64% |
| Without the reports, the new quotas and the rules for long paths | 97.56% |
| The viewer avoids a splitter that does not answer | 97.69% |
| Refusals to members with UDP precede the fallback | 99.00% |

**Invariant.** A member that has other sources learns of every refusal at once, and all its requests count as demand.

**Fix.** Both rules of 4eaaf37 now apply only to members without UDP. Seeds 7001, 1, 9501 and 9502 have 99.38%, 99.55%, 99.79% and 99.58%. Their worst viewers get 96% to 97%, which stays open.

**Tests.** `every_refusal_to_a_member_with_udp_is_sent` and `member_with_udp_that_repeats_its_requests_is_refused_as_a_flood`.

**Cost.** Those refusals precede the reservations again, bounded only by each member's message limit.

## `attacks/vdsl_starve_and_lie --set link_classes.4.nat=symmetric` (MISS-5)

**Open.** Cross traffic leaves 300 kb/s of a 1 Mb/s uplink. A trace shows such a viewer rating nearly all its suppliers and the splitter as unreliable at once, probably because its requests wait in its own uplink.
No single part of d6a9b2a explains the fall from 98.8% to 96.3% on seed 2.

Since 4eaaf37 a repeated request is no further demand, so attackers that flood the splitter are served: 37,076 chunks instead of 3,732 in a team of 200. That explains a part in small teams only.

| Attempt, in a team of 100 for 52 s | Seed 2 | Seed 4 | Seed 5 |
|---|---|---|---|
| Unchanged | 97.42% | 99.72% | 99.78% |
| No reports of suppliers | 97.65% | 99.90% | 99.23% |
| No connections for throttled UDP | 98.56% | 99.49% | 99.77% |
| The timeout includes the uplink's queue. It was not run at full size, and is the best lead. | 99.34% | 99.24% | 99.87% |
| The repetitions of members with UDP count as demand. At full size, seed 2 stays at 96.33% and seed 9501 has 97.88%. | 99.36% | 99.95% | 100% |

**Test.** `every_symmetric_nat_gets_the_stream_under_a_request_flood_and_cross_traffic` is an expected failure.

## A newcomer on a narrow downlink (MISS-6)

**Open, and older than d6a9b2a.** In `saturated_splitter` with 100 Mb/s of splitter uplink, one viewer joins 8 s before the end and gets 81%. It has no neighbors for 4 s, and measures a round trip of 240 ms on a path of 70 ms.
Its fetches from the cache probably fill the downlink before its roster and its first pong arrive. No repair was attempted.

With 100 members and 200% churn a minute, the worst viewer of seeds 1 and 2 gets 0% and 81% at c3e6ea7, and 93% and 91% now. The seed decides which newcomer loses.

**Tests.** `every_viewer_gets_the_stream_on_a_narrow_downlink` and `failover_misses_no_chunk_on_a_narrow_downlink` (MISS-13) are expected failures.

## Reruns

Each command follows `proofcast lab run scenarios/`. † marks a run with the last attempt of both tables.

| Bug | Command | Result |
|---|---|---|
| MISS-1† | `match_night_hard_nat.toml --seed 8101` | A class without UDP gets 98.2%. A team of 10 without attackers gets 100%. |
| MISS-5 | `attacks/vdsl_starve_and_lie.toml --max-team-size 30 --max-duration 32`, seeds 1 to 6 | 100%. The search itself was not repeated. |
| MISS-6† | `saturated_splitter.toml --seed 9402` | The worst viewer gets 98.5%, and the failover misses 4,123 pairs. |
| MISS-9 | `attacks/no_attack.toml` with 25 members at 500 kb/s, uplinks of 1,500, 750 and 128 kb/s, and 4 Mb/s at the splitter, seeds 1 to 6 | 100% |
| MISS-9 | The same file with `--max-team-size 50`, and 4.5 Mb/s downlinks behind symmetric NATs for `dsl`, seeds 1 to 6 | 100% |
| MISS-9 | The command of MISS-5 with 50 members, no attackers, and 4.5 Mb/s downlinks that drop fragments for `rural_dsl`, seeds 1 to 3 | 100% |
| MISS-13† | The three `match_night` files, seed 9501 | No pair is missed. `long_paths` misses 47 to 130. |
| MISS-15 | `match_night.toml --seed 5151 --max-team-size 50` at 8,000 kb/s | The takeover misses 17 pairs, and the worst viewer gets 99.7%. |
| MISS-19 | `attacks/no_attack.toml --seed 1` | Three demotions and no missed chunk. Without churn† there is one. An unproven relay is demoted for one failed turn, which a crash or a burst of loss causes. |
