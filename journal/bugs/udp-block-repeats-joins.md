# A viewer that has heard no standby joins in a loop when its UDP is blocked

**Found by** a model tester, in the last record check. The standby was down at the join, and the viewer's UDP was dropped later. In six of six runs it joined ten times, was rate-limited, and stalled for 3.0 to 3.6 s.
With a running standby it stalled for up to 1.4 s. Where most viewers lost their outgoing UDP just after their start, their joins made the standby take over from a healthy splitter.

**Cause, from reading.** Without a standby's pong, an unanswered ping starts a search after 200 ms. That ends at the active splitter, and each welcome restarts the 700 ms timer that would begin the tunnel.

**Open, without an attempt.** Leaving a running timer alone is the likely fix. The find came too late to test it.

**Test.** `udp_block_without_standby_repeats_joins` is expected to fail.
