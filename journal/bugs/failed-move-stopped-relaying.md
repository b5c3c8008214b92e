# After a drain into a full group, the remaining viewers never relayed again

Found by a model tester. 13 viewers were drained into a group with room for 2. The other 11 got no turns for good, and with a capped fallback no video.

## Cause

A redirected member lost its turns until it rejoined, and each `at_capacity` ended its round before its own group. Nothing limited how many members were in that state.

The invariant: while any splitter in its link or directory can serve it, a viewer plays.

## Fix

The loss of turns expires after 4 s, whatever the viewer does. At most a quarter of a team is in that state at a time, and a member is redirected at most every 8 s. A move that fails ends at the viewer's own group, also if the link lacks it, so an undrain leaves no move pending.

## Tests

`team_keeps_its_relays_while_a_drain_fails_and_its_members_after_an_undrain`

## Cost

Viewers that ignore a redirect slow a drain, because each holds a share of that quarter for 4 s.
