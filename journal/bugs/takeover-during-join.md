# A takeover during a join skipped media

Found by a model tester (`takeover_during_join_skips_media`). A viewer whose splitter crashed just after the welcome skipped about 1 s.

**Cause.** Its second join had no played position, so the successor chose a recent start point. Teammates meanwhile supplied the predecessor's
blocks, which played. The viewer never requested the successor's blocks before that start point.

**Invariant.** The viewer's position at the welcome decides where it continues, not that at the join.

**Fix.** A viewer that has a position by then expects the successor's blocks from the first. One that has none starts over at the start point.

**Test.** `viewer_that_began_to_play_during_its_second_join_continues_at_the_first_block_of_the_successor`. There is no cost.
