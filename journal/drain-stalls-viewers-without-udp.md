# A drain stalls a viewer without UDP for just over 1 s

**Open. Found by** `lab faults --kind partition`, in seeds 7, 191 and 327 of the first 400: 1,018 to 1,043 ms against a limit of 1,000. In seed 7 every chunk is on time.

Seed 7 passed with exactly 1,000 ms on commit 5cc6ed7. It has moved from the passing test to an expected failure, with its limit unchanged.

**Wrong guess.** The retry after a refusal, which waits half of the play deadline. With `--set stream.play_deadline_ms=3000` the stall is still 1,032 ms.
The cause is not known.

**Test.** The expected failure `drain_stalls_no_viewer_without_udp_for_over_a_second`.
