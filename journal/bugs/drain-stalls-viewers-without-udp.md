# A drain stalled a viewer without UDP for just over 1 s

Found by `lab faults --kind partition`, in seeds 7, 191, 327, 463 and 71239: 1,018 to 1,043 ms against a limit of 1,000.

**Cause.** The other group gives the viewer a new session, whose paths started on UDP again. It waited the 700 ms of `UDP_TIMEOUT` before it opened its media connections.

**Wrong guess.** The retry after a refusal, which waits half of the play deadline. With `--set stream.play_deadline_ms=3000` the stall was still 1,032 ms.

**Invariant.** What a viewer knows of its own network outlives a session.

**Fix.** A tunneled viewer starts its new session tunneled. A pong by UDP ends that, as before. It costs nothing.

**Test.** Those seeds are in `random_partitions_spare_unaffected_viewers_and_end_with_all_playing`; seed 7 was an expected failure. Seed 202 passes too. Seeds 290, 71026, 71226 and 90346 have another cause, in the heal after a minority site's takeover.
