# Pings within the message budget blacked out a team

**Found by** a model tester (`padded_pongs_black_out_team`). With 20% of the members asking for padded pongs at 600 kb/s, honest viewers played a third of the stream.

**Cause.** Each member could draw 114 kb/s of pongs into the queue that all pongs share, whatever the uplink. Late pongs made honest viewers join again and tunnel.

**Invariant.** What a member draws beyond an honest one's needs takes only idle uplink.

**Fix.** Each session has 1,000 bytes a second for replies to pings. Further replies are sent only while the uplink's backlog is at most 20 ms.

**Rejected.** Always dropping them. A viewer that a cache feeds probes its MTU every 32 blocks, which exceeds the budget at high bitrates.

**Test.** `pings_of_a_fifth_of_the_members_delay_no_other_member`.

**Cost.** On a busy uplink, a viewer that loses two padded pongs in a row uses small datagrams for 15 s.
