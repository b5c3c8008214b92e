# An open tab missed 10 s of the next match (next_match_join_delay)

Found by a model tester. It sent no status event meanwhile.

## Cause

The worker waited 10 s without a viewer, so that the page could play its buffer.

## Fix

The next viewer starts at once. The worker repeats the final status until that viewer is admitted, for at most 10 s.

## Tests

In `web/test/pages.test.js`: "plays the next match within 5 s of its start, and sends status events meanwhile".

## Cost

Waiting tabs start to poll the splitters 10 s sooner.
