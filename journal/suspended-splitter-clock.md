# After a splitter's machine was suspended, every block counted as late

**Found by** a model tester (`suspended_splitter_makes_every_block_late`), with a single splitter whose monotonic clock stopped for 3 s.

**Cause.** `ClockOffset` keeps the smallest one-way sample and rises by only 500 ppm. It takes a clock that has stood still for a queue.

**Invariant.** No reply is dated before its request.

**Fix.** A pong whose timestamp converts to over 50 ms before its ping discards the estimate. The estimates of both queue delays
had the same mistake, the uplink's after a suspension of the viewer.

**Test.** `members_play_again_after_the_clock_of_the_splitter_has_stood_still`.

**Cost.** None.

**Left, from reading.** A cache viewer without a session, and an active splitter that reads a suspended standby's feed reports, have only one-way samples.
