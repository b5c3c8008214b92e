# A cut between two splitters caused a takeover when no member had UDP

**Found by** a model tester. Both splitters became active, and at the heal the empty one deposed the other.

**Cause.** With nobody to probe, a standby took over on its own vote.

**Invariant.** A cut between splitters alone causes no takeover.

**Fix.** Unless more than a third of the members confirm the silence, by replies or joins, the standby waits until it has seen no new record of
its group in the store for 2 s. A third exceeds the hostile share, also where only hostile members have UDP.

**Rejected.** Trusting a refused connection: a firewall that rejects looks like a crash.

**Test.** `partitions::random_partitions_spare_unaffected_viewers_and_end_with_all_playing`.

**Cost.** A real failure that few or no members confirm is taken over after up to about 2.3 s instead of 0.5 s.
A cut together with an outage of the store still causes a takeover, and the follower counts resolve it.

**Left.** With a lossy feed at the active splitter, a cut can still cause a takeover: seeds 136 and 480 of `lab faults --kind partition`.
