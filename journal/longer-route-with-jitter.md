# A longer route with jitter stops relaying

**Found by** a model tester. When the one-way delay rose from 5 ms to between 120 and 200 ms, viewers played 52% to 72%. With that route from the start they played 99%.

**Cause.** [The detection of a longer route](longer-route-stops-relaying.md) needs steady samples, so the whole step counts as a queue on the viewer's uplink.

**Open, without an attempt.** The find came too late to change the estimate and test it.

**Test.** `longer_route_with_jitter_stops_relaying` is expected to fail.
