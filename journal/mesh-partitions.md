# Redispatch across a partition of a mesh

## Problem
`split_team`, scaled to 20 members, lost seconds at the start of its partition in 15 of 20 seeds, and flipped between passing and failing with any change.
Three rules of the redispatch caused that:

1. A chunk was sent again only if it was rare. In an even partition half of the team holds each chunk, so nothing was sent, and both halves took half a stream each from the splitter.
2. If most incomplete reporters lacked the manifest, only that was sent again. Isolated members lack it for good, and so hid what the others lacked.
3. No second redispatch went while reservations filled the uplink. Attackers that defect and flood the splitter with requests cause exactly that.

## Decision
Members that no burst reaches do not count for chunks. A chunk that over a third of the others lacks in a second round goes to a relay that lacks it, which is on the side that needs it.
Only reporters that miss over a third of the bursts count for that: without this condition `flushed_stall` fell from 99.18% to 98.90% on time for its narrowest class.
With the isolated members left out, a repeated redispatch in a mesh is never futile, so rule 3 now applies only to stripes.

| Error-free seconds, 20 members | Before | Rules 1 and 2 | All three |
|---|---|---|---|
| `split_team`, mean of 17 to 20 seeds | 97.9% | 99.5% | 99.7% |
| `rejoin_resets_demotion`, seeds without an error, of 10 | 4 | 3 | 10 |

## A test that changed
`heavy_loss_is_reported_once_across_a_failover_that_follows_an_acknowledgement` loses no pong in the last second before the failover, instead of the last 300 ms. Unanswered pings
are up to 960 ms apart, so 300 ms did not ensure the acknowledgement that its name requires. The case without one remains an expected failure.
