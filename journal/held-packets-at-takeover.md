# Open: a takeover loses packets that wait for the cross-check

Found by a model tester, who also found the cause of the open failure in feed-repair.md. For 10 s after a loss in the own feed, each packet waits
for the standby's copy. The timeline then runs behind by that standby's lag, and only the active splitter's feed buffer holds that span.
If the standby's feed loses packets of it and the active splitter stops, viewers miss and count them.

No fix has been built. Without the wait, hidden losses of padding and audio would pass again. The active splitter could instead report its
held packets to the standbys, as they report their feeds to it, and they would fetch what they lack.

`takeover_loses_no_packet_that_waited_for_the_cross_check` shows the bug, and is expected to fail.
