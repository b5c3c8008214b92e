# A rejected welcome lost its reason (rejected_welcome_hides_its_reason)

Found by a model tester. A tab with a wrong clock said at times that too many viewers were joining.

## Cause

Its own retries used up its join budget, and that refusal replaced the welcome's error.

## Fix

`JoinOutcome` keeps the error across that refusal and across `NotActive`. Any other answer replaces it.

## Tests

`problem_names_the_current_cause`

## Cost

None.
