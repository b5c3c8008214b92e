# Up to a third of the viewers, cut off with the standby, played nothing

**Found by** a model tester (`minority_site_gets_no_takeover`), as a regression of [link-cut-before-kickoff.md](link-cut-before-kickoff.md).

**Cause.** With few confirmations, a changing record in the store vetoed a takeover without a timeout. The record shows that the splitter
runs, not whom it reaches.

**Invariant.** While a splitter that a viewer reaches has the feed, that viewer plays.

**Fix.** Without heartbeats and without a fresh manifest from any member, a standby with a steady feed takes over once one viewer has lacked
the active splitter for 1 s. A new viewer counts only while the record shows no answered join, because one that is refused also returns.
A starting process applies the same rule.

A successor of at most a third announces nothing, and its viewers join it. An announcement that crossed a heal used to take the majority
too, and stalled it for 1.3 s in seed 90018 of `lab faults --kind partition`.

**Test.** The partition schedules limit every viewer's stall to 3 s while two sites with feeds are separated.

**Cost.** During a cut between the splitters, hostile viewers can activate the standby if no honest member has UDP. No honest member follows it.

**Later finds.** This fix let [a successor without a feed keep its viewers](feedless-splitter-keeps-viewers.md). [A heal](heal-stalls-minority-site.md) and [other positions](own-lineage-offset-unchecked.md) stalled them too.
