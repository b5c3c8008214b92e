# A viewer got no media for 2 s after two quick moves

Found by a model developer. The epoch lead gave `attacks/team_selection` another schedule, and its seed 1 failed `viewer_on_time_ratio_min`. The bug is older: 10 of seeds 1 to 60 fail at commit 2dee207.

**Wrong guesses.** The splitter's message budget and its fallback budget refused nothing. Giving the simulator its old epochs back would have hidden the bug, and was not done.

**Cause.** A trace of the viewer's datagrams showed two moves within 20 ms, to another shard and back. The segment with the second route was lost, so the viewer's acknowledgements, pings and requests went to the wrong shard. Without acknowledgements the splitter repeated only the first two segments, which the viewer had.

**Fix.** Every retransmission extends to the newest route until that is acknowledged. All 60 seeds pass.

**Tests.** `extended_retransmission_repairs_a_late_loss_without_an_acknowledgement`, `every_viewer_keeps_playing_during_team_selection`.

**Cost.** Such a retransmission has up to 16 KiB in place of 2,300 bytes. A route behind more than 16 KiB of unacknowledged roster still waits for the viewer's rejoin.
