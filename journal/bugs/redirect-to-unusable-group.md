# Viewers were redirected to a group that could admit nobody

Found by a model tester. Half of all new viewers got no media while one of two groups had an expired certificate or was catching up.

## Cause

The published vacancy counted only members.

The invariant: while any splitter in its link or directory can serve it, a viewer plays.

## Fix

A group publishes a vacancy only if it would admit a new viewer. For any other reason that a group fails a viewer, the [viewer's own report](unreachable-group.md) applies.

## Tests

`no_viewer_is_redirected_to_a_group_that_is_catching_up`

## Cost

None.
