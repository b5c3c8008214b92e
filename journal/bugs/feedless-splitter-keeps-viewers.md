# A splitter without its feed and its standby kept its viewers

**Found by** model testers (`feedless_active_keeps_viewers_without_udp`, `minority_successor_keeps_viewers`). The viewers played nothing while the splitters' link was cut.

**Cause.** Its pongs kept the viewers from searching. Only a UDP announcement or a heartbeat could have told anyone that another process had the feed.

**Invariant.** While a splitter that a viewer reaches has the feed, that viewer plays.

**Fix.** An active splitter whose feed has stopped redirects four members to the processes that send it no heartbeat, at growing intervals. They try those for 3 s and keep their sessions.
One that is admitted under a later epoch shows it to its old splitter, which steps down because it has no media. If the other process is active under an earlier epoch, it renews that after 1.1 s, and the viewer then repeats its join.

**Rejected.** A search by every viewer that gets no media. Each encoder stall would cost 200,000 handshakes.

**First attempt.** When the encoder stopped for both splitters, the redirected members added up to a majority of a small audience and activated the standby (seeds 2 and 6).
A standby without a feed now ignores such joins while the store shows a live splitter whose stream has stopped. Only a splitter that has had its feed redirects, so two without one do not alternate.

**Second attempt.** 200 seeds found three more faults, all with viewers without UDP. A splitter that had stepped down took over again on its former members' joins, and kept them for 17 s (seed 44).
Without a feed and a heartbeat it now waits for the store. Ignored joins were still recorded, and counted at the heal (114). And an expired lease made a joining viewer count as a member that had left, which delayed the renewal (9).
A renewal also repeated the 600 ms without admissions that follow a takeover, although it is the rival's viewers that need them (25).
And a viewer that had moved waited 2 s for its old splitter's next block, although that had sealed no media for longer than the play deadline.

**A model tester** then showed that the splitter which had stepped down became active again once its feed returned (`stepped_down_splitter_activates_again`). It now also needs replies to its probes, or a viewer that keeps joining.
It suspected that three redirected members of three caused a takeover after an encoder stall, so at most a third are redirected.

**A feed that never ran.** Such a splitter redirected nobody, so viewers without UDP missed a feed that only a cut-off standby got, for as long as the cut lasted. A feed that had run for 1.5 s counted as none.
The rule for a splitter that has stepped down already keeps two without a feed from alternating, so each now redirects, every 8 s until it has sealed media. A standby without a feed ignores those joins also if the record shows no stream yet.
`viewers_leave_a_splitter_whose_feed_has_never_run` runs `lab faults --kind kickoff`. A fixed scenario of that kind stalled to its end before the fix. The cost is that a power loss before kickoff is taken over after up to 2.3 s.

**Left.** Of seeds 1 to 200, 49 and 105 stalled for up to 3.9 s, and 75 and 121 for up to 1.5 s.

**Test.** `viewers_move_to_the_splitter_that_has_the_feed`, on the schedules of `lab faults --kind feed-partition`.

**Cost.** During an encoder stall with a standby down, four members try that standby every 8 s.
