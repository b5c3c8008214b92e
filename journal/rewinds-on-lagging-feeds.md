# Rewinds on a lagging feed

Found by model testers. Viewers played up to 5 s again in each of these cases.

| Case | Cause |
|---|---|
| A drain or a takeover just after a join | No landmark matched, and that counted as "not played yet". |
| Two drains, a group restart, a change of group behind a cache | A move discarded the landmarks. |
| A successor has what its predecessor's feed had lost | No landmark lies in a gap, and unmatched blocks were skipped for only 2 s. |
| A drain during a loop | The splitter matched the previous iteration, and the viewer trusted the offset. |
| A takeover between two lossy feeds | Each loss lowered the copy score, so the successor's feed continued at its live edge. |

**Invariant.** Output never moves backward, and every gap is counted. An ordinary takeover or drain loses and repeats no byte.

**Fix.** Fingerprints order only packets that were played. PCRs and decoding times order all packets of one encoder, and are signed with
them. A viewer keeps its landmarks across moves, with their timestamps. It trusts a position only if the newest landmark is there or the next
timestamp follows. Otherwise it skips earlier packets, continues exactly after the newest landmark if that arrives, and else at the first later
timestamp. Two ffmpeg processes start at the same timestamp, so a different packet at a played time shows another encoder, which plays at once.

The same check at each discontinuity inside an epoch was rejected: the first seam of a loop looks like a rewind. The splitter covers that case.
A feed that has matched timestamps on every PID keeps its skew, and after an unmatched loss it continues 100 ms late instead of 100 ms early.

**Tests.** `playout/schedule_tests.rs` (`PROOFCAST_SEED_COUNT` sets the seeds), and `takeover_between_lossy_feeds_never_moves_backward`.

The first version repeated 1 to 13 packets in 4 of 1,000 seeds. It trusted a position that was off by less than one PCR interval, and it took a feed
outage for a stream without timestamps. The last played packet and its continuity counter are now compared too.

**Cost.** A file that a restarted splitter replays within 10 s of its first start looks like a lag, and viewers wait for it.

## Left
- In a byte-exact loop, a lag of over half the period looks like a lead. No sound rule exists: a lag of L and a lead of the period less L give the same bytes at the same times, and the output equals that of a forward gap. A viewer that has not played across the seam cannot order the packets before it. The expected failure is `move_to_a_feed_that_lags_by_most_of_a_short_loop_repeats_nothing`.
- A stream without timestamps can still rewind a new viewer into a gap of [its history](bugs/separate-encoder-freezes-new-viewer.md), if the new feed lags.

The schedules first exempted a viewer's first block from the count of gaps. A discontinuity in it now counts, and the exemption is gone.

## A gap without a sign
In `lab faults --kind partition --replay 4400003`, viewers played 144 invalid chunks. The stream has no timestamps, and the feed of a cut-off sealer lost 112 packets, a multiple of 16.
Its blocks were under 600 ms apart, so neither a counter nor a silence marked the gap. After the heal, the other epoch contradicted the newest landmark, but with no known gap nothing was searched.
Now a matching landmark that is followed by a contradicted one marks a gap between them (`gap_without_a_sign_is_not_filled_after_the_heal`).

## An outage that outlived its landmarks
In `lab faults --kind partition --replay 4500130`, two viewers played 212 chunks out of order. Their cut-off sealer had no feed for 32 s, and at the heal it sealed 32 kB from the live edge.
They then moved to a sealer whose feed lagged by 5.9 s, and so was inside that outage. The stream has no timestamps. The outage counted as played time, so every landmark before it expired, and the longest known gap was 0 s.
With no match and no signed history, the new epoch could be another encoder, and the search ended after 2 s.

A viewer now keeps the times of its recent outages apart from the landmarks. It searches for as long as an outage lasted, and until at most 9 s after its end, which exceeds the largest skew. A matching landmark still ends the search at once.
The cost is that another encoder without timestamps, or a feed that has passed all played packets, waits up to 9 s instead of 2 s just after a long outage.
Keeping the last landmark before the outage was not tried: without a match, the search would still end after 2 s. A history with every epoch would change the messages.
The test is `sealer_that_started_apart_is_not_repeated_by_a_lagging_feed_without_timestamps`.
On 600 seeds each of `partition` and `feed-partition` from 4700001, no invalid chunk was played. 4 and 5 seeds miss a limit on stalls or readmissions, with the same figures as without the change.

## An outage of unknown duration
In `lab faults --kind partition --replay 4000058`, four viewers played 98 chunks out of order. Their cut-off sealer had no feed, and at the heal it sealed one block from the live edge.
They then moved to a feed that lagged by 6.6 s. The stream has no timestamps. The search ended before that feed reached the played block, for two reasons.

- Two viewers searched for the 3.06 s between the seal times around the outage. The sealer had been about 1 s behind the live edge before it, so more media was missing. The search now adds a margin.
- Two viewers joined during the outage, so that block was their first, and they searched for 2 s. A discontinuity in the first played block now counts as an outage of an assumed duration.

The search still ends at most 9 s after the outage, or at a matching landmark. The test is `heal_between_sealers_with_a_long_feed_lag_repeats_no_chunk`.
On 200 seeds each of `partition` and `feed-partition` from 4800001, no invalid chunk was played. The same 2 and 1 seeds miss a limit on stalls with and without the change, and one of those stalls grows from 3.38 to 3.58 s.

Those runs had a margin of 2 s and assumed 9 s, which covers every supported skew. But without timestamps a feed that does not lag looks the same, so its viewers wait for the whole search,
and `partition` seed 27 then stalled for 2.6 s where its test allows 1 s.

| Assumed; margin, s | Seed 27: stall after the heal's allowance, s | Seed 4000058: invalid chunks |
|---|---|---|
| 0; 0 | 0.29 | 98 |
| 0; 2 | 0.95 | 74 |
| 5; 0 | 0.29 | 24 |
| **5; 1** | 0.66 | 0 |
| 5; 2 | 1.47 | 0 |
| 9; any from 0.5 | 2.61 | 0 |

The chosen values were picked on these two seeds, and are a partial fix: a viewer that joins during an outage of over 5 s can still repeat media on a feed that lags by more than about 6 s. No seed shows that yet.
The sealer knows the outage's duration, and should state it in the block.

## A regression of this fix

In 6 of 32 plain takeovers on real processes a viewer skipped 1 to 5 chunks, against 0 of 32 before. The first guess was a keyframe longer than a block, with the newest landmark in a block
that was not awaited. That case is real (`takeover_inside_a_frame_that_exceeds_a_block_loses_nothing`), but after its fix 1 of 72 runs still failed. The main cause was that a block counts as complete
before it is decoded, so the chunk with the landmark could be absent. The comparison now waits for every data chunk. `viewer_without_peers_plays_and_is_counted_but_in_no_roster` showed it.
