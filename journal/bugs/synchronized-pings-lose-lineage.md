# A large lineage could yield to a small one between two rounds of pings

**Found by** a model tester, from reading the code.

**Cause.** Two lineages compared `heard_viewer_count`, which is 0 after 350 ms without a ping. Members ping every 800 ms or more.

**Invariant.** Of two active splitters, the one that more viewers follow stays.

**Fix.** They compare followers, each of which counts for a whole ping interval plus 700 ms.

**Test.** `cluster::tests::larger_lineage_stays_active_between_two_rounds_of_pings`. A first version on the protocol tests' network failed with the fix too,
probably because two splitters that start apart admit nobody for 5 s, so that neither had a follower.

**Cost.** Two updates of a small map per ping.
