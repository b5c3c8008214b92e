# A large lineage could yield to a small one between two rounds of pings

**Found by** a model tester, from reading the code.

**Cause.** Two lineages compared `heard_viewer_count`, which is 0 after 350 ms without a ping. Members ping every 800 ms or more.

**Invariant.** Of two active splitters, the one that more viewers follow stays.

**Fix.** They compare followers, each of which counts for a whole ping interval plus 700 ms.

**Test.** `leadership::larger_lineage_wins_although_it_is_between_two_rounds_of_pings`.

**Cost.** Two updates of a small map per ping.
