# A tab forgot its revocations after a match (tab_forgets_revocation_after_match)

Found by a model tester. It joined the thief's splitter and played its stream.

## Cause

The worker created the next viewer from the options alone.

## Fix

Every viewer of a worker gets the revocations of the previous one, and verifies them again. That covers the next match, `setTicket` and a change of sharing.

## Tests

In `web/test/pages.test.js`: "remembers a revocation after the end of the match".

## Cost

None. A reload forgets them, like a restart of `watch`.
