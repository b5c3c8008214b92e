# A takeover lost packets that waited for the cross-check (LOSS-11)

Found by a model tester, who also found the cause of the open failure in feed-repair.md. For 10 s after a loss in the own feed, each packet waits
for the standby's copy. The timeline then runs behind by that standby's lag, and only the active splitter's feed buffer holds that span.
If the standby's feed loses packets of it and the active splitter stops, viewers miss and count them.

**Invariant.** A packet that the active splitter holds back has a second copy.

**Fix.** While a packet has waited for over 100 ms, the active splitter reports its own feed (`HeldFeedReport`, which earlier builds ignore).
Standbys fetch what they lack, and a successor uses that copy as a feed for which it never waits. A lagging standby cannot know yet which
packets it will lose, so it fetches them all, as it does for the timeline.

Rejected: removing the wait, because hidden losses of padding and audio would pass again; sealing the held packets at a handover, because that
does nothing for a crash. The copy has its own key among the feeds, because a stopped process's feed is removed.

**Tests.** `takeover_loses_no_packet_that_waited_for_the_cross_check`, which was an expected failure, and the seeded
`takeover_keeps_every_packet_that_the_active_splitter_held_back`. `loss_11_takeover_loses_held_packets` passes.

**Cost.** 7% of a stream to each standby while packets are held. A crash still loses the unsealed 170 ms if every other feed loses them too.
