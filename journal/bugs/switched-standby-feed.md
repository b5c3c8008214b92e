# A standby's feed that was switched to another programme

Found by a model tester. A standby's feed was a copy for 4 s and then carried another programme. `feed_lag_ms` stayed near 0, and at the
next loss of 260 ms in the active splitter's feed, viewers moved to the other programme for good.

**Cause.** The copy score fell only when a lock found its next anchor, which a foreign feed never has. An unlocked "copy" could shorten any
gap of over 200 ms, and the way back to the own feed existed only for a feed that had not counted as a copy.

**Invariant.** A feed counts as a copy only while its recent packets show that it is one.

**Fix.** The evidence expires when a feed and the timeline have both run for 1 s without a match. That alone would leave the first second open,
so an unlocked feed beats a locked one only if the two share a later anchor. And after any gap that a standby's feed has continued, the
timeline returns to the own feed if the two turn out to differ.

**Tests.** `standby_feed_that_is_switched_to_another_programme_stops_being_a_copy` and
`timeline_returns_from_a_standby_feed_that_was_switched_during_an_outage_of_the_own_feed`.

**Cost.** If both feeds have a gap, a lagging standby that has not reached the own feed's next anchor no longer shortens it.
