# A cut between two splitters caused a takeover when no member had UDP

**Found by** a model tester. Both splitters became active, and at the heal the empty one deposed the other.

**Cause.** With nobody to probe, a standby took over on its own vote.

**Invariant.** A cut between splitters alone causes no takeover.

**Fix.** Unless more than a third of the members confirm the silence, by replies or joins, the standby waits until it has seen no new record of
its group in the store for 2 s. A third exceeds the hostile share, also where only hostile members have UDP.

**Two regressions of that rule.** A crash with only cache viewers was taken over after 1.9 s, which dropped media and failed `nginx_fetches_each_block_once_and_follows_a_failover`.
A refused connection now suffices in a group without members, although a firewall that rejects looks the same. A model tester then showed that a splitter that had lost its feed
but kept the store was never replaced. A record that shows a stopped stream now holds back no standby whose feed runs.
`live_record_delays_no_takeover_from_a_splitter_without_its_process_or_its_feed` covers both. A third regression has [its own file](minority-site-gets-no-takeover.md).

**Test.** `partitions::random_partitions_spare_unaffected_viewers_and_end_with_all_playing`.

**Cost.** A real failure that few or no members confirm is taken over after up to about 2.3 s instead of 0.5 s.
A cut together with an outage of the store still causes a takeover, and the follower counts resolve it.

**Left.** With a lossy feed at the active splitter, a cut can still cause a takeover: seeds 136 and 480 of `lab faults --kind partition`.
