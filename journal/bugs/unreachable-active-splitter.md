# An active splitter that no viewer could reach was never replaced

**Found by** a model tester. The public path failed before kickoff, while the link to the standby worked. The standby redirected every viewer there.

**Cause.** Only members with UDP were asked, and a join counted as evidence only without heartbeats.

**Invariant.** If more viewers fail to connect to the active splitter than it serves, a standby that they reach takes over.

**Fix.** `ReachabilityMonitor` counts viewers that join again while the active splitter reports no new connection for 1 s, and compares them with its
followers. New viewers need valid credentials, and count once per account or limited prefix. Members that come to the standby are subtracted
from the followers, which covers a splitter that hears pings but whose replies are lost.

**Wrong guess.** One timeout for all. Members with UDP search only after 1.5 s, so two lab seeds stalled for 3.0 s and 3.4 s. They now count after 0.5 s, which fixed only the first.

**One-way cuts.** If only the splitter's packets to viewers were lost, a stall lasted up to 3.4 s (partition seeds 340 and 836). A viewer took 0.8 s to return to each standby, and reached them in turn.
One that is redirected to the splitter which it has just lost now tries all at once. The test is `cut_of_only_the_packets_to_viewers_stalls_them_for_at_most_3_s`.
Probing members despite the heartbeats would be faster, but would ignore the beacons that prevent takeovers on a full uplink.

**Test.** `partitions::random_partitions_spare_unaffected_viewers_and_end_with_all_playing`.

**Cost.** In a group that serves nobody, one viewer that talks only to the standby causes a takeover. Nothing tells it from an honest one.
