# An admitted tab stopped at a handover although its cache worked (cache_without_gateways)

Found by a model tester. With the gateways down, a new tab played and an old one did not. A native viewer that had lost its splitters had the same fault.

## Cause

Only a viewer without a session read the live document.

The invariant: an admission never leaves a viewer with fewer sources than it had before.

## Fix

A member reads the live document once its splitter has been silent for 1.2 s. It follows a later epoch at once, and another lineage after 3 s of documents without a block, so that an outage of its own does not move it. It then searches until a welcome or takeover agrees with what it plays. Dropping the session would have been simpler, but a new join needs a valid ticket and a free slot.

## Tests

`member_with_a_silent_splitter_follows_its_cache_and_then_the_takeover`, `member_takes_another_lineage_from_its_cache_only_if_its_own_stays_silent`

## Cost

Requests for the live document during a splitter outage. It cannot help a stream with tickets, because only a splitter has the next epoch's block keys.
