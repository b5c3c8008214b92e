# A lack of uplink looked like a dead feed (fallback_refusal_not_shown)

Found by a model tester. `problem` said "the splitter answers, but no media arrives".

## Cause

The text ignored refusals in the state `waiting`.

## Fix

It follows the last pong, in native viewers too. The refusal event would not do, because no event says when the refusal ends. The message no longer presumes blocked UDP.

## Tests

`problem_follows_the_last_pong`

## Cost

None.
