# Redispatch across a partition

## Problem
`split_team`, scaled to 20 members, lost seconds at the start of its partition in 15 of 20 seeds, and flipped between passing and failing with any change.
In `lab faults --kind overload`, an outage between peers cost seconds at viewers that it never touched. Three rules of the redispatch caused that:

1. A chunk was sent again only if it was rare. In an even partition half of the team holds each chunk, so nothing was sent, and both halves took half a stream each from the splitter.
2. If most incomplete reporters lacked the manifest, only that was sent again. One side often lacks it, and so hid what the other lacked.
3. No second redispatch went while reservations filled the uplink. Attackers that defect and flood the splitter with requests cause exactly that.

## Options
| Error-free seconds, 20 members | `split_team`, mean of 17 to 20 seeds | `rejoin_resets_demotion`, seeds of 10 without an error | Overload seeds 1009, 1039, 1045, 1069 |
|---|---|---|---|
| Before | 97.9% | 4 | |
| A chunk that over a third lacks goes to a relay that lacks it (mesh only) | 99.5% | 3 | |
| That, and rule 3 only for stripes (commit f7af45f) | 99.7% | 10 | All fail |
| Find the two sides once, and send each all that it lacks | 99.9%, and 16 of 17 without an error | Not run | All pass |

The rule for single chunks needed three or four steps of 400 ms each: the rare chunks reached one side, then the other, and a side without the manifest showed its chunks only after that.

## Decision
Each chunk has had one relay, so in a partition the two sides hold disjoint sets. In the second round of receipts, the reporters that share no chunk with a typical one are the far side,
if they are over a quarter, which 20% liars are not. Each side then gets what most of it lacks through its own relays, in a mesh and with stripes.
A side that its own relays do not reach consists of isolated members, and gets no second attempt.

## A wrong guess
The outages of the overload campaign were taken for isolated members. The receipts showed two connected sides.

## A test that changed
`heavy_loss_is_reported_once_across_a_failover_that_follows_an_acknowledgement` lost no pong in the last second before the failover, instead of the last 300 ms. Unanswered pings
are up to 960 ms apart, so 300 ms did not ensure the acknowledgement that its name requires.
