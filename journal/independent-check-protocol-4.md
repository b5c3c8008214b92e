# Independent check of protocol 4

A model that wrote none of the code ran release builds as real processes, each run in its own network namespace, and compared with 8d62bb2.
The first runs used ea7e092, and the later ones 61d357e, with and without a fix of the first find, and 1721ec6. The load average was 35 to 120 on 32 cores, so times are upper bounds.
Teams had at most 20 members. Nothing here ran at full size, in a browser, or against the join refusals at their limit.

## Finds

| Find | State |
|---|---|
| A shard without teams set its reply rate to 0. Its first team then got no repair, and a viewer without UDP played nothing. No fault was needed, and five of six fault runs with such a viewer and several shards could not start. | A regression, fixed by 1721ec6. Test: `viewer_without_udp_plays_in_the_first_team_of_an_idle_shard` |
| Viewers wait for up to 15 minutes for an encoder that started before a young splitter. | A regression, kept [on purpose](forward-only-output.md#the-limit-of-15-minutes), with an expected failure |
| A viewer that moved from encoder A to B and back waited for half of B's uptime: stalls of 7.5 and 19.5 s. | Fixed by 61d357e before it was reported: 3.3 and 7.3 s |
| An expected failure had become a normal test although its bug remained: seed 72 of 8 to 97. Seeds 70, 78 and 82 cost served viewers packets. | Open, with two expected failures in `short_uplink.rs` |
| A splitter of the other protocol version was reported as one of another stream, and the changelog did not say what mixed versions do. | Both fixed |
| A standby whose separate encoder started 12 s later stalls viewers for 6 s after a takeover. With 0 and 35 s it is 0.6 s. | Open, and the same in 8d62bb2. The cause is not confirmed, and it has no test. |

## Promises under faults

Six runs of random faults with a record of outputs, bans and epochs (seeds 77101 to 77103 and 77201 to 77203), two of `fault_run.py` (77110 on etcd, 77210 on SQLite), both cases of
`compound_faults.py`, six runs of single and overlapping faults (77104 to 77107, 77204, 77206), and eleven of mixed attackers under join waves (77108, 77109, 77208, 77301 to 77304). No checker reported a violation.

| Promise | Record |
|---|---|
| No forged, repeated or reordered packet | None in the runs that check it. The runs of mixed attackers check only for forged ones. |
| Expulsion within 5 s of the first detection | At most 0.46 s from the join for 46 forgers of `fault_run.py`, and 1.7 s from the detection for 77 under faults and join waves |
| Bans last | All 126 returns in `fault_run.py` were refused, and all 58 probes of the random runs |
| No wrongful ban | None, with false accusers present |
| Takeover within 3 s | 0.3 to 0.8 s. A standby whose feed lags adds its lag. A move after the loss of a whole group takes 3.2 to 3.5 s, and 3.0 to 3.2 s in 8d62bb2. |
| No reused number | Epochs rose in every activation |
| 99% on time | 0 of 5.6 million packets missed in `fault_run.py`. Under join waves with failovers, viewers of both builds skip: single gaps of up to 1.2 s, against 0.5 s in 8d62bb2 (three runs each). |

**Forgers without a ban.** In the runs of mixed attackers, a fifth of the forgers had no ban after 7 s, in both builds (14 of 75 in 8d62bb2). No honest viewer had detected a forgery by any of them.
With 12 s it was 5 of 97, and the late ones were expelled within 0.1 s of their detection. Seven more were alone in their group. One, in seed 77103, had joined an isolated splitter and then moved.
That sequence, repeated three times on each build, gave no detection either. With an honest viewer beside it, the forger was banned at once.

## Feeds

62 runs with ffmpeg streams, most both as a takeover and as a move between groups, then the variants of the finds.

| Case | Result |
|---|---|
| A copy that lags by 3, 9 or 14 s; two failures in a row with lags of 4 and 13 s | No repeat. The stall is the lag plus 0.2 s. |
| The active splitter's feed at 5, 50 or 85%; both feeds slow in turn | No gap, and at most 1.3 s behind. Between groups, viewers move at 3.9 to 5.1 s and skip up to 4 s. |
| A slow feed, and then the loss of the fast one | No repeat, and a stall of 11 s until the slow one has caught up |
| An encoder that restarts at the failure or 2 s before it, with other, the same, or at first the same bytes | Plays after 0.6 to 1 s, or 3.5 s by a move |
| Loops of 8 and 15 s with lags of 1 and 6 s | They play on. The stall is about the lag, or that of the move. |
| Another encoder from 200 s behind to 300 s ahead, whose start the splitters saw | Plays after 0.6 s, or 3.4 s by a move |
| The only splitter and its feed restart, with the same bytes; with the same first 6 s | Viewers wait for 23 s, as documented; for 9.5 s |

## Upgrade

8d62bb2 made a ticketed site with two bans and a report. After the changelog's steps the link, the ban list, the report and the exported proof were identical, also when the store was deleted and only the spools remained.
Both builds verify each other's proofs. The banned key and the banned account stayed refused, and a return to 8d62bb2 worked. A viewer of either build exits with a message that names the splitter's version.
A new standby beside an old active splitter stays unhealthy, disturbs nobody, and becomes active when that stops. With groups of both versions, 11 of 12 joining viewers exited although a group of their version was running.

## Changed tests

Every Rust test was compared by name and body up to ea7e092, with the scripts and the browser tests. No scenario file changed, no limit of the scaled scenarios, and nothing retries.

| Test | Judgment |
|---|---|
| `every_viewer_is_served_or_refused_6_s_after_a_takeover`, seed 35 to 47, then no longer expected to fail | Hid an open bug, see above |
| `slow_downlinks_beside_one_distant_viewer_refuse_nobody` | Accepted any failure. Its message is restored. |
| `heavy_loss_of_media_and_pongs_is_reported_once_across_a_failover` | It was eased to lose no pong in the last 300 ms, the case that counts a report twice. Its workload is restored, as an expected failure (145 seconds counted for 144); the eased case has its own name. |
| `pause_of_the_source_moves_no_member_between_groups_with_skewed_feeds` | Eased from 8 to 2 s of skew, with the promise. The changelog says so. |
| `new_viewer_plays_a_separate_encoder_within_half_a_second` | Easier than the expected failure that it replaces: the other encoder lies inside the viewer's history. The new expected failure covers the rest. |
| `unusable_proxy_is_an_error_unless_the_host_is_exempt` | Narrower: four values instead of one, but no process and no check for a direct connection. The deleted script passes. `viewer_names_a_proxy_variable_that_it_cannot_parse` now runs the process. |
| `members_play_again_within_3_s_of_an_outage_of_udp` | The same limit and one more outage, but in virtual time. The deleted script passes, with 2.6 s. |
| `failure_of_the_player_is_an_error_only_before_the_end_of_the_match` | As strict, with a shell script for mpv, and it adds the opposite case. The deleted script passes with mpv. |
| `gateway-address.test.js` for `tab_chooses_its_address` | Stricter, by reading. Its honest control shows that the client speaks the protocol. |
| `unverified_chunks_are_not_forwarded` | Its teammate now sends a genuine turn. `turns.rs` has the forged ones. |
| `turns.rs`, the beacon, the generation's takeover, the handshake gate, the block keys | As strict or stricter. The block key's test no longer flips a bit of the ciphertext, and nothing tests a deferred cache response, because that mechanism is gone. |
| `end_position_is_fixed_until_a_takeover` | With `each_match_gets_one_position_once_its_media_is_sealed`, it keeps the limits. No test here shows that a takeover restarts the 2 s. |
| `timeline_skips_the_old_packets_that_a_woken_standby_reads_before_the_live_ones` | It tests the order that the deleted filter served, in one schedule instead of six. |
| `cut_at_the_first_seam_of_a_loop_loses_nothing` | Still an expected failure, of a gap instead of a stall |
| `parity_follows_the_loss_only_as_far_as_the_uplinks_allow` | The cap fell from 0.3 to 0.25 with fixed parity |
| The remuxer's frame count, 298 to 297 (after ea7e092) | Eased by the last frame, which the page now withholds |
| `silence.test.js` | Deleted with the JavaScript remuxer. Its replacement was not checked. |
