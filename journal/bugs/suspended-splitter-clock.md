# After a splitter's machine was suspended, every block counted as late

**Found by** a model tester (`suspended_splitter_makes_every_block_late`), with a single splitter whose monotonic clock stopped for 3 s.

**Cause.** `ClockOffset` keeps the smallest one-way sample and rises by only 500 ppm. It takes a clock that has stood still for a queue.

**Invariant.** No reply is dated before its request.

**Fix.** A pong whose timestamp converts to over 50 ms before its ping discards the estimate. The estimates of both queue delays
had the same mistake, the uplink's after a suspension of the viewer.

**Test.** `members_play_again_after_the_clock_of_the_splitter_has_stood_still`.

**Cost.** None.

**A cache viewer without a session** has only one-way samples. In virtual time it played nothing more after a suspension of 3 or 20 s, because each block was overdue before it was fetched.
It now discards the estimate if two successive, different live documents seem older than three quarters of the play deadline. One is not enough, because the viewer itself may have been paused.
The test is `cache_viewer_plays_again_after_the_clock_of_the_splitter_has_stood_still`. The cost is that a viewer whose cache is always that slow plays late instead of skipping.

**Left, from reading.** An active splitter keeps the wrong offset for a suspended standby's feed reports, until it drops that feed at the first wait for it. That is unconfirmed, and has no test.
