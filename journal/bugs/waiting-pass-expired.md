# A waiting viewer exited if the splitters were stopped for 5 minutes

**Found by** a model tester (`waiting_pass_expires_between_matches`).

**Cause.** A pass lasted 300 s, and only a refusal renewed it. A viewer's sleep had the same effect.

**Invariant.** A viewer that showed a valid ticket for a match is admitted to that match.

**Fix.** The pass also names the awaited match, in the upper 24 bits of its time field, so viewers of earlier builds copy it unchanged.
It is valid for that match, or within its 300 s.

**Rejected.** Only the match number: a match that ends between two joins would void the pass. Also accepting the next number: a modified
client could then renew it once between each two matches, for ever.

**Test.** `waiting_pass_stands_in_only_for_a_ticket_that_is_not_valid`.

**Cost.** Such a viewer can also rejoin with its expired ticket until that match ends. It could always keep its session that long.
