# Tickets with `crit`, a malformed `aud` or a huge `nbf` were admitted

**Found by** model testers, as leads.

**Cause.** `jsonwebtoken` 9 has no `crit` field, and skips the check of a claim that it cannot parse, such as `aud: [1, "x"]` or `nbf: 1e30`.

**Fix.** The verifier reads the header for `crit`, types `aud`, and refuses an `nbf` beyond 64 bits.

**Test.** `every_configured_claim_is_required_and_checked`.

**Cost.** The header is parsed once more for each join.

## An unknown algorithm was called a malformed ticket

Found by a model tester (`unknown_ticket_algorithm_called_malformed`). The library fails to parse a header whose `alg` it lacks, such as ES512 or none. The splitter now reads `alg` first, and names it as the fault.
The test is `every_configured_claim_is_required_and_checked`.
