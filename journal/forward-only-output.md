# Output never moves backward

**Problem.** With 10,080 viewers, 481 output repeated packets. On one machine, 13 of 16 viewers moved to a group whose feed lagged, and rewound by about 17 s.
A viewer took any timestamp more than 10 s behind for a restarted encoder. Every earlier fix had kept a feed within those 10 s, and CPU starvation does not.

**Rule.** An earlier timestamp is a lagging copy, and the viewer waits. Only evidence under the epoch key makes it a change of source.

## What counts as evidence

| Candidate | Verdict |
|---|---|
| A larger limit than 10 s | Rejected. Another encoder then freezes viewers for that long, and a larger lag still rewinds them. |
| The sealer signs "new source" when its feed does not match its timeline | Rejected. A sealer of another group, or a restarted one, has nothing to compare with. A lagging copy does not match either. |
| The sealer saw a muxer's start after the viewer's last packet | Rejected. A copy that lags by more than the stream's age shows the same. |
| A flag in the manifest's position | Rejected. It would reach every viewer for free, but stored proofs freeze the layout. |
| Another packet at a timestamp that the played stream has | **Chosen.** No copy can have one, whatever its sealer knows. |
| A timestamp from before the played encoder's start, or another PCR PID | **Chosen**, for the same reason. |
| One feed had the viewer's media, and then restarted its timestamps | **Chosen.** It covers a loop and a file that is sent again, whose packets are identical. |
| The sealer itself opened a file after the viewer's last packet | **Chosen.** It covers a restarted splitter that plays a file. |

So the sealer signs what it knows and not a verdict, and the viewer compares that with what it has played. The existing StreamHistory statement carries it.

## A history that covers any lag

The old history had one sample for each 500 ms of the last 12 s. That density would be 230 kB for a clock that has run for two hours, on every join.
A sample is now the packet whose timestamp interval contains a round number of ticks. It is kept while its distance to the nearer end of the history is at most four times its power of two.
Two processes that never spoke therefore hold samples at the same times, and two hours take under 1 kB for each clock. The start is kept as densely as the end, because a restarted encoder
returns there. A viewer keeps 16 times as many samples of what it has played. Without timestamps, the low bits of a packet's hash give its rank.

The history follows a welcome, is part of the live document, and goes to every member if the source has changed around a takeover. Sending it at every takeover
would cost a team over a second of one stream at the worst moment (computed).

## What it replaced

The limit of 10 s, `is_other_encoder`, `contradicts_history`, the loop period, the history sampler with its four constants, and `BacklogFilter` with its four. That filter dropped up to 2 s of a woken
splitter's input only to stay within the 10 s. Its unit test went with it; `standby_that_wakes_with_a_full_input_buffer_and_takes_over_repeats_nothing` passes without it.
`new_viewer_plays_a_separate_encoder_within_half_a_second` replaces the expected failure about a viewer without a history, because every viewer now has one.

## Wrong guesses

- I expected another encoder to be recognized once it had run for half of its offset. Samples can be three quarters of the offset apart, so the test uses the whole offset.
- The history left the splitter before the first block of a new source, and still arrived after it, so viewers skipped that block and its keyframe. A block that is far behind and marked
  as discontinuous now waits 400 ms for a history. The first version held every such block, which delayed lossy feeds with a small lag.
- Without timestamps I counted packets since the newest shared sample. A feed that had been out for 15 s then seemed 15 s behind, and partition seed 1059 stalled for that long.
  Discarding the count once 12 later samples were missing from the played history fixed that seed, but not seed 187, whose viewers had only a sparse history. The history now marks a feed's last outage.
- I left a change of feed inside a group to the fingerprints of the last five minutes. With real processes, a standby whose feed preceded the active splitter's first packet still rewound all 8 viewers,
  by 20 s and by 125 s. Standbys now report their feeds' histories, and the sealer treats an earlier timestamp as a viewer does.
- That change first kept a change of feed in the signed history as if it were a restart. A woken standby, which cannot know how far its predecessor has come, then signed false evidence.
  Only a step back within one feed is a restart. The sealer also skips a woken feed's packets that the timeline has had, which the backlog filter used to drop by their rate.
- A restarted standby with another encoder, 100 s behind, then reported no feed: its own history of the timeline was too short for a proof. The active splitter now answers a feed's history with the timeline's.

## Streams without timestamps

After the election, 16 of the seeds 0 to 599 of `run_random_takeovers` rewound a viewer. In each, media of unknown order was treated as new. `media_without_timestamps_and_a_known_order_is_skipped` has seeds of each cause.

| Cause | Seeds | Fix |
|---|---|---|
| The played media had a gap without a flag: a loss of a multiple of 16 packets, or an epoch that no landmark confirmed. The viewer searches only for gaps that it knows. | 31, 78, 80, 138, 225, 265, 357, 404 | A silence of over two blocks and an unconfirmed epoch count as possible gaps. |
| An epoch repeated 7 packets, all after the newest landmark | 143, 193, 295 | The last played packet is a landmark. |
| A second takeover discarded the search for a gap's end | 465, 541 | The search lasts until a chunk plays. |
| An older landmark matched, and the newest was contradicted | 299 | That starts a search. |
| Within one epoch, the sealer changed to a leading copy without a lock, and then back to the lagging one | 131, 352 | It skips that copy until it locks, for at most the largest skew, 8 s. |

The viewer's fixes leave 2 of 600, and the sealer's then none. Viewers play 2.4% fewer packets in these runs.
Counting the skipped packets in the sealer's history fixed neither of its seeds, because the feeds' own outages hide the count.

Further seeds showed five more causes. In each, a lagging copy delivered media that lay in a gap.

| Cause | Seeds | Fix |
|---|---|---|
| A follower's timeline jumped to another sealer's blocks, and its feed kept the skew from before | 985, 1256 | After any skip, a copy continues the timeline only once it has matched again, or after 8 s. |
| The timeline followed a leading feed through an outage, which changed the own feed's skew | 2382 | The same. |
| The viewer had skipped 1,250 packets in a search, and forgot them | 2021 | Skipped packets enter its history. |
| An epoch's positions jumped, and nothing contradicted them | 2914 | A jump starts the search for a gap's end, unless the epoch's history has a packet from after that gap. |
| A viewer joined just after an outage of its sealer's feed, and then moved to a copy that lagged by 2.2 s | `partition` 810021 | An outage in the signed history counts as a gap for 9 s, unless the new epoch has a later sample. |

I first let a viewer wait whenever the new epoch's history lacked its last played packets. A viewer that has played one block has no such sample, so 4 of 150 `feed-partition` schedules stalled for 5 s.
The simulator's streams without a ladder have no timestamps, so its campaigns test these rules and not those for real encoders.

The searches are also bounded. A copy that lags by more than a search lasts can still repeat media, as can one that fills a short loss of a multiple of 16 packets.

## What no evidence decides

| Case | What happens |
|---|---|
| A stream precedes everything that the viewer's history covers, and that history has no encoder start | Within 15 minutes it counts as a lag, and the viewer waits, or the standby reports no feed. Beyond that it plays: timestamps wrap, so half of all unrelated encoders are behind. |
| A splitter and its network feed both restart, and the feed has the same bytes as before | It is a lagging copy in every respect. Viewers wait until it reaches their position. |
| A byte-exact loop lags by over half of its period | It is the same feed as one that leads, and the nearer reading counts. |
| Another encoder whose sealer has run for less than its offset | The viewer waits for the next sample of its history: at most half of the offset, or 1/32 of it for media that it has played itself. |
| Two streams without timestamps share no sampled packet | The new one plays. |

### The limit of 15 minutes

An [independent check](independent-check-protocol-4.md) reached the first row with ordinary setups. Each run had ffmpeg streams and a fault after 20 s of splitter uptime, and ended 35 s later.

| Setup | Stall in 8d62bb2 | Stall now |
|---|---|---|
| Both encoders ran before the splitters, and the backup is 30 s behind | 0.6 s | 10.3 s |
| The same, 200 s behind, by a takeover; by a move | 0.7; 3.0 s | To the end of the run |
| The encoder ran for 300 s before the only splitter, and both restart | 3.3 s | To the end of the run |
| The takeovers and the restart above, with splitters that saw the encoder's start | Not run | 0.6 and 3.3 s |

A limit of 60 s would bound those stalls, and was rejected: `timeline_waits_for_a_copy_that_precedes_its_first_packet` and
`move_to_a_feed_that_lags_by_minutes_repeats_nothing_across_the_wraparound` then rewind. A repeat is a wrong answer, and a stall costs only time and has a remedy.
`backup_encoder_that_is_200_s_behind_is_a_new_source_for_a_young_splitter` is the expected failure.
[Electing the sealer](electing-the-sealer.md#the-wait-of-15-minutes) has since removed the last of these stalls, and those of a backup with other settings.
