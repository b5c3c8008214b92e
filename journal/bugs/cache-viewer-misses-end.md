# Viewers without a session missed the end of their match

Found by model testers. `cache_viewer_misses_end`: after a takeover during `match end`, a viewer that played from the cache never ended. `sleeping_cache_viewer_misses_end`: the same after a sleep. Both then played the next match.

## Cause

Only a session had a match number. A viewer without one depended on a single live document, which a successor did not repeat, and which an immediate `match start` skipped. The invariant: every kind of viewer ends with its match, and never plays into the next.

## Fix

`PlayedMatch` holds the viewer's match, from a welcome or from the release of its cache's media. Every join names it, so any splitter refuses it after the end. A document or welcome of a later match ends it too, and once it has ended no other lineage revives it.

The publisher runs its phases in a standby too, and a new active splitter repeats the end. It always ends one match before it publishes the next, and leaves 4 s of blocks unpublished in between. Block numbers continue across matches, so without that gap a viewer would fetch its way into the next match between two polls. A viewer that starts during the end gets no document.

The schedules found one more case (seeds 124 and 340): a second `match end` within 2 s restarted the phases of the first, so members played on into the next match. Each end now has its own.

## Tests

`second_end_does_not_postpone_the_first`, `cache_viewer_ends_whenever_the_splitter_fails_during_the_end`, `viewer_without_a_session_that_slept_through_the_end_ends_at_its_next_join`, `every_viewer_ends_with_its_match_under_random_faults`

## Cost

The cache carries the next match 6 s after an end at the earliest.
