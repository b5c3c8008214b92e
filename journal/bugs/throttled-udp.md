# A viewer stayed on UDP that was throttled, and stalled when it was blocked

Found by a model tester (`throttled_udp_never_uses_tls`: 15% played), with the lead that a block in mid-session stalls a viewer for about 5 s.

**Cause.** Any pong kept the UDP path. After a block, the viewer waited for a ping, 1.2 s of silence, a rejoin and another 700 ms. In the simulator that took 2 to 4.8 s.

**Invariant.** A viewer whose TCP reaches a working splitter gets the stream.

**Fix.** A viewer with UDP may request on media connections too, and stays in its team. It opens them when the splitter's replies are lost for 0.5 s, or when no splitter answers at all. A switch to the tunnel would have flapped, because a pong passes any throttle.
A standby's pong rules the second case out, so that UDP that is blocked at the active splitter still causes a takeover.

**Failed attempts.** The first version sent these requests by UDP after all, and the second met a splitter that ignored connections of members with UDP. The third took the losses of a join for a throttle: requests went out before the address was proven, and overflowed a narrow downlink. Losses now count only if they amount to a tenth of the stream while less than 1.5 streams arrive.

**Tests.** `viewer_with_throttled_udp_takes_the_rest_over_tls`, `viewer_returns_to_udp_after_a_throttle_or_a_block`, `udp_that_is_blocked_in_mid_session_stalls_a_viewer_for_less_than_the_play_deadline`, with the lab's new fault `udp_throttle`. Schedules like theirs failed on the first version.

**Cost.** Up to 12 connections for such a viewer, and one ping to each standby when the active splitter has been silent for 0.4 s.

**Left.** A block still costs chunks in 21 of 55 random schedules: up to 4 s at a round trip of 200 ms, where detection, handshakes and slow start take ten round trips, and about 1 s on shorter paths from 6 Mb/s. With a throttle, 6 of 55 stayed below 99% from 2 s after its start, all in teams of ten at round trips of 90 ms or more. The expected failure `udp_that_is_blocked_on_a_long_path_costs_no_chunk` shows the first.
