# The outside check of 0.3.0

## Method
A model that wrote none of the system listed the promises of the brief, the README and the manual, and checked each against a record of real processes.
`tests/independent/site_run.py` records, and `site_promises.py` checks. They share no code with the product, and `test_site_promises.py` shows that the checks can fail.

A site has three core nodes, three etcd members, two regions with a group of two edges each, and nginx with the shipped config. Each host is a network namespace.
A region has 12 to 24 viewers (mesh and `--max-peers 8`), one with `--no-peers`, a false accuser and a withholder. Without tickets, one more viewer reaches only the cache.
A newcomer starts every 3.5 s and a forger every 1.2 s, and so does a viewer with an expelled forger's key or account. 100 to 1,000 load viewers fill other teams.
The stream is 3 Mb/s of numbered packets, or three renditions from a live x264, between which a third of the viewers switch every 5 s.

The sealer, an active splitter, a group, a site, the whole core, etcd's leader and all of etcd were killed, paused, cut off or restarted, nodes also with an empty or old disk.
The store was restored from an old snapshot, groups were drained, stopped by SIGTERM and added, and viewers were paused.

The runs used a release build of a25450db and fresh seeds, for 5 to 8 minutes each, on a shared 32-core machine with a load average of 60 to 230.

| Seed | Options | Faults | Media missed | Longest stall, s |
|---|---|---|---|---|
| 9101 | | 54 | 0.015% | 2.1 |
| 9102 | Ladder, tickets | 54 | 0.125% | 2.0 |
| 9103 | Two faults at a time, tickets, three core groups, etcd 60 ms away | 86 | 0.091% | 2.2 |
| 9104 | Two faults at a time of the store and the core, three core groups, etcd 120 ms away | 79 | 0.008% | 2.1 |
| 9105 | Faults of groups and sites, teams of 16 | 54 | 0.001% | 2.1 |
| 9106 | 71 nodes, tickets | 21 | 0.063% | 2.2 |
| 9201 | Two faults at a time, etcd 80 ms away | 81 | 0.045% | 2.1 |
| 9202 | Ladder, two faults at a time, three core groups. **It lost the store and every core disk at once.** | 65 | 9.5% | 11.5 |
| 9203 | Tickets | 56 | 0.004% | 1.5 |
| 9204 | 71 nodes, faults of groups, sites and the sealer | 44 | 0.002% | 1.7 |

Both figures leave out the times without a core node. `fault_run.py`, with one group and faults of the feeds, passed all its checks on seed 9205.

## Promises
| Promise | Check | Count | Verdict |
|---|---|---|---|
| 1: only signed media is played; output never repeats or moves backward | Every packet of `/stream.ts` is compared with the source | 245 million packets and 865,000 ladder frames, at 1,560 viewers | Kept |
| A switch repeats no frame | Video packets and audio timestamps only rise | 1,446 switches | Kept |
| A switch loses frames only if a feed stops or chunks are late | Gaps in the frames | | **Broken**, finding 3 |
| HLS is the verified stream | Each slice of each segment is one of the encoder's, in order | 83,000 frames | Kept |
| 2: expulsion within 5 s | From the forger's join until it is told, which includes the wait for a detection | 3,819 forgers, median 0.1 s | No breach shown; see below |
| 2: a banned key or account stays banned | It joins again, in a random region | 3,379 joins | **Broken** 8 times, finding 2, and 56 times after finding 4 |
| No confirmed ban is lost or reordered, across leader changes, restores and three writers | Each listing of the log extends the last, except at a restore. The store ends with each ban that was listed or told to its forger. | 3,800 bans, 2,765 listings, 14 restores | Kept, except for findings 4 and 5 |
| Every node gets every ban | The counts at the end equal the store's | | Kept, except for finding 4 |
| 3: no expulsion without a proof; accusations are ignored | Only forgers are banned, and a second checker verifies each stored proof | 3,603 proofs | Kept |
| 4: 99% within 2 s | For each viewer, from 3 s after its start | 1,395 viewers without seed 9202 | Kept for all that ran throughout. Seven newcomers missed it: three by finding 1, and four that lost under 1 s in a site's or group's isolation. |
| 5: a standby resumes within 3 s; a lost group's teams move | The longest stall of any permanent viewer after each fault | 594 faults | Kept, except after finding 4 |
| 5: no number is reused | At all origins, a block number has one body and an epoch one certificate | 84,000 responses, 31,000 blocks, 323 epochs | Kept |
| The site recovers by itself; SIGTERM exits with 0; nothing panics | One sealer, one active splitter a group, and all ready within 40 s | | Kept, except for finding 6 |

106 forgers took over 5 s from their join or were never banned. For 98 of them some team had one member meanwhile, so they may have had no victim.
The other 8 took up to 12.8 s. Those that were traced had joined a resumed group whose members had left, or a team of two.
In every slow case that was compared with the origins' blocks, the proven forgery was of a block under 1 s old when the forger was told.

## Findings
| | Finding | Reproduction |
|---|---|---|
| 1 | With edges and tickets that name no peer ID, a newcomer that was once refused as overloaded never joined. It then probed before every attempt. The edge sent it to a core node for its pass, and that node's probe reply sent it back. [Fixed](bugs/probe-redirect-loop.md) in 298d5c4a. | 15 of 48 viewers that started while the core was down were still stuck 12 s after its return. Dropping their probes freed 11 within 4 s. |
| 2 | A splitter that reaches neither the core nor the store admits a key or account that another group has banned meanwhile. One fault suffices. Each was expelled at the heal, after 1 to 6 s. | `cut_off_splitter_admits_banned_forger.py` |
| 3 | A viewer that returns to its group, or joins again just after a switch, can get another rendition in its welcome. It skips up to one keyframe interval, and switches back. | `return_to_resumed_group_restores_old_rendition.py` |
| 4 | Erasing every core disk during a restore lost the 196 bans since the backup, as the manual says. The new epochs were also lower than the old ones, and members stalled for up to 90 s, and again at a later election. One edge kept the lost bans. | Seed 9202 |
| 5 | One unconfirmed ban was lost, although its forger had been told. The core was down, the edge lost its disk 1 s later, and the forger's only teammate had left. The known issues list this. | Seed 9201 |
| 6 | An edge without viewers reported itself as unreachable, and so not ready, for up to 2 minutes after a partition. It clears when it hears a viewer. | Seeds 9106 and 9202 |
| 7 | Seven bans from cuts were listed both with and without their accounts, as the known issues say. None lacked its account. | Seed 9103 |
| 8 | With keyframes 0.2 s apart, the ladder is reported as misaligned, and some switches skip an interval or repeat an audio packet. At 0.28 s none did. | `--ladder --gop-frames 5`, on an earlier build |

Two wrong guesses: a viewer's log line about an expulsion marks the confirmation of its own report, not the change of its roster. And a test stream without presentation times rewinds at a switch, which no encoder's stream did.

## After the last fixes
A build of fc502c7a with the fix of finding 1 had three runs of 3 minutes (seeds 9301 to 9303), with 72 faults, 22 million packets, 227 switches and 439 bans.
Nothing forged or repeated was played, no ban was wrongful or lost, no number was reused, and every viewer had 99%.

- All 48 viewers of finding 1's reproduction played within 1.3 s of the core's return.
- Finding 2 showed three times, and switching viewers still skipped frames, as in finding 3. One forger in a team of two was not banned in the last 19 s of its run.
- **Promise 5 was broken once.** A group was paused 2.4 s after the whole core had restarted. Its team did not move, and 11 viewers skipped media in a stall of up to 3.1 s.
  An earlier build also did not move a team 2.8 s after such a restart. The cause was not traced.

## Not checked
- When each member drops a forger from its roster, and the time of the first detection. No viewer shows either.
- Delay, loss and narrow links between viewers or nodes, teams above 50 real viewers, and 20% attackers. Only the path to etcd had a delay.
- SRT and HTTP inputs, feed faults with regions, browsers, the C library, TLS to the cache, and viewers without UDP.
- Pardons, revocations, the end of a match, reports, upgrades, and stolen edge keys.
- Bans at a high rate. There was about one a second, so no batch was large.
- A power loss that drops unsynced writes. A kill keeps the page cache.

## Changed tests
This continues [the last review](tests-changed-with-regions-and-rate-control.md), from `198abe31` to `298d5c4a`. The judgments are model-labelled, from the diffs alone.

| Weaker | How |
|---|---|
| `every_viewer_gets_the_stream_with_400_ms_of_link_delay` | It passed at `434058d`, and is back only as an expected failure. |
| `documented_ladder_plays_each_rendition_and_survives_a_stopped_feed` | It waits for the splitter's status, so a late status passes. |
| The two scripts about viewers on TLS | One unit test of the pacer replaces them. No real viewer's stall is checked. |
| `sealer_loss_during_switch_stalls_viewers.py` | Likewise: a unit test of the playout replaces it. |
| `bounded_team_has_no_error_at_the_start_of_an_outage_between_other_peers` | This expected failure stops at its new first seed, so its three old seeds no longer run. |
| `failover_misses_no_chunk_on_a_narrow_downlink` | This expected failure needs one of 16 seeds to fail, from one of 3. It shows no regression. |
| The fixture of `address_views.rs` | The other groups' addresses arrive after the search has begun. A first contact at one that does not redirect is no longer a case. |
| The lab's check of proofs | A host may ban without a proof if another has a valid one. That is right for edges, but applies to core nodes too. |
| The lab's count of banned admissions | While two splitters are active, an unconfirmed ban binds neither, also not the one that has it. The report still lists such admissions. |
| `upgrade_behind_the_documented_srt_command_loses_no_byte` | Slightly: the test now writes the SRT outputs itself. The deployment test runs the documented ones, without an upgrade. |

`slow_viewers_rarely_harm_the_others_and_never_double_their_packets` replaces an expected failure, and so requires more. It allows 3 failed runs of 12, and no expected failure shows that rest.

As strict or stricter: the limit of 1 s for seed 15, the congested link at both rates, the schedules of `short_uplink.rs`, four former expected failures that are now normal tests with the same limits,
the cache clients of the ticket tests, the HLS tests without retries, the store's committed counts, the swarm's ban list and the fleet's inventory.
