# A viewer without UDP kept dead media connections

**Found by** the partition seeds 491 and 81274 (stalls of 4.2 and 4.8 s, 7 s after a heal), and by a model tester with
`new_address_stops_viewer_without_udp` (no media for good after a change of address). The link estimator was suspected at first, wrongly.

**Cause.** A rejoin replaced only the control connection. The media connections waited in TCP's backoff, or belonged to the old address.

**Invariant.** A viewer that has joined again requests media on connections that work.

**Fix.** If no media connection has delivered since the welcome, all are replaced once they have been silent for 2 s, unless the
splitter is refusing the viewer. A viewer that uses UDP does so only if they used to deliver, its tunnel had failed, and no datagram has arrived for 8 s.

**Failed.** The same for every tunneled viewer. On an overloaded uplink viewers tunnel and rejoin while their replies
are only late, and `pings_of_a_fifth_of_the_members_delay_no_other_member` then saw pongs of 320 to 385 ms.

**Tests.** `viewer_without_udp_plays_again_after_its_address_changes`, and `every_viewer_plays_7_s_after_the_isolation_of_most_viewers`, which was an expected failure.

**Cost.** Six handshakes after such a rejoin. A change of address stalls the viewer for about 2 s.
