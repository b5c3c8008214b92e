# A longer route to the splitter stops all relaying

**Open. Found by** a model tester: the one-way delay rose from 5 to 150 ms, and 16 viewers played 40%. A rise to 80 ms passes.

**Cause.** A ping's queue delay is measured against the smallest delay so far, which rises by only 0.5 ms a second. The uplink estimator
takes more than 60 ms on an idle link for the household's queue, so every estimate collapses.

**Not attempted yet.** [The fix for a suspended clock](suspended-splitter-clock.md) does not apply, because these timestamps are consistent.
A household's queue delays only the uplink, and a route usually both directions. Or the splitter can tell, because all members' delays rise together.

**Test.** The expected failure `longer_route_stops_relaying`.
