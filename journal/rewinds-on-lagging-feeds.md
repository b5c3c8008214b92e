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
- In `lab faults --kind partition --replay 4500130`, two viewers of a cut-off sealer play 212 chunks again. The stream has no timestamps, and the feed after the heal lags by 5.9 s. Their positions are unrelated to its,
  no landmark matches, and the search ends after 2 s. The expected failure is `sealer_that_started_apart_is_not_repeated_by_a_lagging_feed_without_timestamps`.
- A stream without timestamps can still rewind a new viewer into a gap of [its history](bugs/separate-encoder-freezes-new-viewer.md), if the new feed lags.

The schedules first exempted a viewer's first block from the count of gaps. A discontinuity in it now counts, and the exemption is gone.

## A gap without a sign
In `lab faults --kind partition --replay 4400003`, viewers played 144 invalid chunks. The stream has no timestamps, and the feed of a cut-off sealer lost 112 packets, a multiple of 16.
Its blocks were under 600 ms apart, so neither a counter nor a silence marked the gap. After the heal, the other epoch contradicted the newest landmark, but with no known gap nothing was searched.
Now a matching landmark that is followed by a contradicted one marks a gap between them (`gap_without_a_sign_is_not_filled_after_the_heal`).

## A regression of this fix

In 6 of 32 plain takeovers on real processes a viewer skipped 1 to 5 chunks, against 0 of 32 before. The first guess was a keyframe longer than a block, with the newest landmark in a block
that was not awaited. That case is real (`takeover_inside_a_frame_that_exceeds_a_block_loses_nothing`), but after its fix 1 of 72 runs still failed. The main cause was that a block counts as complete
before it is decoded, so the chunk with the landmark could be absent. The comparison now waits for every data chunk. `viewer_without_peers_plays_and_is_counted_but_in_no_roster` showed it.
