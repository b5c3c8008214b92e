# One group's refusal hid the other groups

Found by a model tester. The link's first group lost the store between two matches. It answered `no_match`, or `at_capacity`, and no viewer tried the second group.

## Cause

A refusal ended the round of addresses, and every round started at the same one.

The invariant: while any splitter in its link or directory can serve it, a viewer plays.

## Fix

Each refused round moves the start of the next by one address. Trying every address in each round was rejected: it multiplies the handshakes of a crowd that waits for a match.

## Tests

`refusal_of_a_group_without_the_store_hides_no_other_group`

## Cost

A round that starts at a standby takes one more handshake. A viewer that has waited for long needs up to 5 s for each consecutive address of the group that is cut off.
