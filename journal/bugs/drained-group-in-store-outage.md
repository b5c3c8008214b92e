# A drained group admitted viewers during an outage of the store

Found by a model tester. With etcd down, a drained splitter without a feed admitted new viewers itself, and they never played.

## Cause

All records go stale in an outage, so it had no target for a redirect.

## Fix

A drained group without a stream judges the other records as of the last time at which its own advanced. If such a target has died since, the [viewer's own report](unreachable-group.md) excludes it.

## Tests

`drained_group_keeps_redirecting_in_an_outage_of_the_store`

## Cost

In an outage, a viewer may lose 2 s on a target that has died.
