# A longer route to the splitter stops all relaying

**Fixed. Found by** a model tester (`longer_route_stops_relaying`): the one-way delay rose from 5 to 150 ms, and 16 viewers played 40%. A rise to 80 ms passed.

**Cause.** A ping's queue delay was measured against the smallest delay so far, which rises by only 0.5 ms a second. The uplink estimator
takes more than 60 ms on an idle link for the household's queue, so every estimate collapsed. Three other values rested on the same kind of minimum:

- The downlink looked congested, so viewers refused bursts for 2 minutes.
- The round trip was the smallest ever seen to any splitter. The splitter judges turns by it, so it was also wrong after a takeover by a farther standby.
- Seal times, and so the wait for bursts, stayed early by the step.

**Invariant.** A delay that no traffic causes is not a queue, and what was concluded from it is taken back.

**Fix.** `session/path_delay.rs` takes an excess for the route's once it is constant and no ping is lost: after 0.6 s if both directions have it, otherwise after 3 s.
The viewer then calibrates again, accepts bursts again, and moves its round trip and seal times. If it was a queue after all, the next shorter sample restores the minimum.

| Option | Verdict |
|---|---|
| A minimum over a short window | It would follow a bulk upload's queue, so the viewer would stop yielding. Not built. |
| A bound from teammates' response times | A mesh without loss makes no requests, and attackers could fake it. Not built. |
| Constant delay alone | Built first. A phone that had filled its own 500 ms queue took it for the route, because a full tail-drop queue is constant too. |
| Constant delay without lost pings | Chosen. |

**Tests.** `longer_route_stops_counting_as_a_queue` (four kinds of step, 50 seeds each), `standing_queue_of_a_bulk_upload_remains_a_queue` and
`full_queue_that_drops_pings_remains_a_queue`. They test new code, so they were not seen to fail. The tester's script passed with all 16 viewers at 100%, and is removed.

**Cost.** An upload whose queue stands still for 3 s without loss, as when the receiver's window limits it, now counts as the route. The viewer still yields to any further growth.
