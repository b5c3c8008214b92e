# A withholder that claims a long round trip is never demoted

**Fixed. Found by** a model tester, from reading. Another showed it on real processes, where two such members dropped 33 turns each. With the fix they get none, so that script still sees no demotion.

**Cause.** A turn is due one claimed round trip after its burst, and a block is forgotten 1.5 s after its dispatch. A larger claim therefore kept every turn from being judged.
A mesh already gave such a member no turns, but stripes did.

**Fix.** A claim counts up to the team's median plus a quarter of the receipt window. With stripes, the excess over the median plus 100 ms also counts as part of the member's burst,
so a far member gets turns only where the team has too few others.

**Test.** `member_that_claims_a_long_round_trip_gets_no_stripes_and_cannot_postpone_its_judgment`, not run without the fix.
