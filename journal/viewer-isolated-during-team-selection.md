# A viewer gets no media for 2 s during team selection (open)

Found by a model developer. The epoch's value rotates a relay's recipients, so the epoch lead gave `attacks/team_selection` another schedule, and its seed 1 failed `viewer_on_time_ratio_min`.

**It is older.** Of seeds 1 to 60, 10 fail at commit 2dee207 and 13 with the lead. Most failures precede the withholding.

**What a trace of seed 1 shows.** From 14.2 s to 16.3 s the viewer has no reliable neighbor and verifies no manifest. It waits for neighbors to settle until 15.7 s, as after a new roster or a change of its address. All its requests to the splitter time out, and none is refused. The splitter counts no rate-limited datagram, so its message budget is not the cause. The cause is unknown.

**Test.** `every_viewer_keeps_playing_during_team_selection` is expected to fail.
