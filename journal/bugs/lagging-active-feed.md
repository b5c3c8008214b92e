# With a lagging feed at the active splitter, the loss of a standby stalls viewers

**Found by** a model that checked [the eased tests](../eased-tests.md): partition seeds 321, 441, 505 and 553 stall for 4.1 to 6.2 s, and 448, 504 and 688 take over after a cut between the splitters.

**Cause.** In these schedules the active splitter's feed stops, and returns up to 7.5 s late. The timeline has meanwhile continued from a standby's copy.

**No fix is possible** within a play deadline of 2 s. A model tester has checked this argument, and noted that it does not cover lags below that. Once that standby is isolated, no process that the viewers reach has the next packets until the lag has passed. Returning to the own feed earlier only moves the same stall.
If only the link is cut, the viewers either stall for the lag or move to the standby, so "no takeover" and "no stall" exclude each other. The product takes over.

The schedules therefore allow a lag of over 2 s. Below that the original limits hold, which `cut_from_a_standby_has_no_effect_if_the_active_feed_lags_by_under_2_s` checks. The original limits remain as the expected failures `isolated_standby_stalls_no_viewer_with_a_lagging_active_feed` and `cut_between_splitters_causes_no_takeover_with_a_lagging_feed`.
