# Moving the teams of a lost group whole

## Problem
A viewer waited 3 s for a takeover, and then joined another group like a newcomer. With 10,080 real viewers on 240 hosts (commit bdec686), the 2,000 of a lost group
resumed after 4.3 s at the median, 9 s at p99 and 14 s for the last. Each survivor got 23,000 packets a second, refused 900 joins a second, and dropped 46,000 fallback chunks in one second.
Every cost came from throwing state away: a handshake, a new team, a new roster, hole punching, an uplink calibration and a backlog, for each viewer.

The limit is the detection, one round trip and one delivery: about 0.4 s.

## Options
| Question | Option | Verdict |
|---|---|---|
| Where is a member's record? | Replicated to a backup group, as to a standby | Not built. Edges have no links to each other, so the core would carry every join twice. A shard would be active for some teams and a standby for others. |
| | **With the member, sealed** | No server holds anything for another group. It costs a notice of about 300 bytes, two or three times after a join and then every 40 s, and nothing with a single group. |
| How does it reach the host? | In a TLS join | Kept only for viewers without UDP. 2,500 joins take about 4 s of CPU and pass the gate for newcomers. |
| | **In one datagram under the old session key** | No public-key work. The answer is the takeover that a standby sends, so the viewer has no new state for it. |
| Who decides that the group is lost? | The viewer | An attacker, or a viewer with an outage of its own, could open teams at other groups, each fed directly. |
| | **The host, from the core's reports** | So the viewer may ask early and often. While no group is lost, a shard drops a request without the coordinator. |
| Which host? | Rendezvous hashing of the team at the host | Five teams over three groups can split 4, 1, 0, and groups that know different sets disagree. |
| | **A list in the token, rotated by the team's index** | The spread is even, and hosts only have to agree on who lives. Regions will only change how the list is ordered. |
| What becomes of the team? | An ordinary open team | The placement hash would then reshuffle nearly all of its members, and a share of every other team. |
| | **A closed team whose members no hash moves** | It opens only when the host grows into its index. |

The directory uses sightings with ages, and a core node forwards only what it has heard from the origin. Forwarding ages in a loop would add the link's delay on each round,
so with 100 ms between two core nodes a dead group would never expire.

## Details that mattered
- **The host holds its takeovers until the team has assembled.** A plan for the first few members is a direct feed, and a pong would state that mode for up to 3.2 s.
  The first 48 to ping would also all be reporters, and attackers can be first.
- **Roster states wait for 2 s.** The answer lists the members that have arrived, so an early one would remove the others. Meanwhile relays burst to everyone.
- **A token ages.** Early in a match there is one team, so an attacker could collect tokens for all of its slots. Expiry and "the later token wins" leave it the vacant slots of the last 2 minutes.

## Wrong guesses
- A `Leave` to the former group was to stop its turns. It carried the new route, so it reached the wrong shard, and an earlier one would have removed the viewer from the rosters of those
  who had not moved. The viewer now ignores the former group's addresses.
- Tokens were replaced at most every 3 s. The first is often issued before the address is proven, and a host can then not reach the member. A new address now replaces it at once.
- A host needed an unused team index. A group at its limit of teams, all half empty, then had room for nobody. It now exceeds the limit until it has merged the team.
- An independent check lost a group just after another had returned. A restarted host had never heard the lost group, a resumed one still held the old sessions, and the next host deferred to either for good.
  A group that is not heard now counts as lost, a token replaces an older record, and a host waits for its predecessors only for a time.
- In an outage of the whole core, each isolated edge redirected its members to the others, which admitted them. An isolated group now refuses a viewer that has played.

## Results
All runs were on one busy machine, once each.

| Run | Before | Now |
|---|---|---|
| Three groups, 60 real viewers and 12 attackers, both processes of one group stopped | 3 errored seconds for each moved viewer | None. The last resumed after 0.62 s, and after 0.48 s with edge groups. |
| `match_night` in `sim`, two groups, 415 members moved under attack | Not run | p99 0.88 s, no chunk missed |
| `match_night_bounded`, the same | Not run | p99 1.07 s, 6 chunks missed in all |
| 5,090 bounded viewers at 0.6 Mb/s in `sim`, of whom 2,300 move to one host | Not run | p99 0.87 s, 19 chunks missed in all. The last took 4.5 s; that was not traced, and fits a newcomer without a token. |
| Eight Chromium tabs | Not run | No errored second, and every data channel stays open |
| The overload campaign's first 30 seeds of a lost group | 5 of the first 20 failed, all on hosts with a CPU limit | All pass |

## A fork does not wait for a keyframe
The plan was that after a real fork a viewer resumes at the first keyframe after its last timestamp. It still resumes at the first packet after that timestamp, or at the exact byte if it finds its last packets
in the new epoch. A keyframe can be 2 s away, which with 0.7 s of detection leaves little of promise 5, and the sound would stop too. The viewer therefore keeps its own record of played packets.
Only the exchange of landmarks with the sealer, and the offset in the welcome, are gone.

## Tests that were replaced
| Before | Now |
|---|---|
| `viewers_leave_a_group_that_falls_behind_another_and_none_is_sent_there`, and the expected failure `viewers_leave_a_group_without_a_feed_within_the_time_of_a_failover` | `viewers_of_a_group_whose_feed_stops_or_lags_stay_there_and_play_at_the_live_edge`, `core_group_without_a_feed_sends_its_viewers_away_once_it_is_cut_off` |
| `no_viewer_is_redirected_to_a_group_that_is_catching_up`, `group_that_is_catching_up_is_listed_as_such` | One test in which both groups wait, since a core node that has caught up now completes the other's records |
| `landmark_gives_the_offset_between_two_timelines_of_one_stream` | Nothing on the server. The viewer's `playout::schedule_tests` enter other lineages without an offset. |
| `carrier_nat_enters_at_once_and_stays_in_a_full_group` expected 2,000 of 3,200 without prefix fairness | All 3,200. The limit of 20 joins a second was a bug, and slowed the run of 10,080. |
| The expected failure `loss_of_a_whole_group_costs_its_viewers_no_chunk` | It passes. Both of its groups are now core groups, as all were when it was written. |
| The system test of a dead group expected errored seconds in the report | It has none to expect. |
