# A waiting pass overrode a valid ticket

Found by a model tester. A viewer's ticket file changed to another account between two matches. It was admitted as the old account, and expelled when another key of that account forged.

## Cause

The splitter read the pass first, and renewed it from itself.

## Fix

A valid ticket decides. The pass counts only when the ticket fails.

## Tests

`waiting_pass_stands_in_only_for_a_ticket_that_is_not_valid`

## Cost

Each retry of a waiting viewer costs a ticket check.
