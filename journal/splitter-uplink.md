# The splitter's uplink

## Problem

With 25 Mb/s for a team, control traffic matters. A full mesh needs 500 × 500 roster entries of 56 bytes, which is 112 Mb, or 7 s of what the turns leave.

## Attempts

| Order of traffic | Result in `sim` |
|---|---|
| Turns before signals | After a takeover pongs starved, and viewers concluded that UDP was blocked |
| Notices and signals before turns | A wave of 20 expulsions made turns late, and 115 honest relays were demoted |
| Notices, then pongs, first within a quarter of the uplink | Roster deltas took that quarter. In `nat_rebinding`, viewers fell back to TLS, which changed the roster again: 49.8% error-free seconds, and no recovery. |
| Pongs, then notices, within that quarter. Mesh entries have a budget, handshakes are charged, and a queued segment is not retransmitted. | `nat_rebinding` 99.96%, and `flash_join` 98.7%, from 88.4%. The four changes were measured together. |

## Decision

The last row. A newcomer gets its neighbors at once, and the rest of the mesh from half of the uplink that turns leave. A member whose roster lags does not
count toward the mesh, so a team in a wave of joins uses stripes and returns to the mesh when its rosters are complete.

The fallback serves a viewer in full or refuses it. Sharing it evenly would give every needy viewer part of the stream, and nobody a picture.

The cost is a slower failover: the successor's first blocks take about 200 ms longer to leave than with 100 Mb/s.

An independent check found that a flood of pings could hold back notices without limit. Notices now go first while the queue of signals is over half full.

## Left

Overload still collapses: `match_night` has 79% error-free seconds at 16 Mb/s and 4% at 12, with expulsions of 20 s. The cause is not confirmed. The likely one is that
a newcomer's first roster waits behind all turns, refusals and deltas. The plan also counts a copy in stripes as 1.25 streams, although it is about 1.6.

## Shares for each class

Commit d3dd806 replaced the threshold for notices with a share for each class, refuses the fallback by the real backlog, limits handshakes, and drops the mesh
when its rosters do not fit. Its own measurements were lost, so the gain of each part is unknown, and the sweep below 25 Mb/s has not been repeated.
These are `sim` runs of cd9bed6 against 1a3da60:

| Scenario | Before | After |
|---|---|---|
| `match_night`: expulsion; failover; pairs missed (worst of 5 seeds, then of 3) | 1,657 ms; 1,060 ms; 10 | 884 ms; 947 ms; 0 |
| `match_night_hard_nat`, worst class | 64% | 94.9%, 99.0% and 100% on seeds 1 to 3 |
| `cache_outage`, worst class | 90% | 98.8% |
| `fast_class_outage`, worst class | 89% | 97.3% (mean of 2 seeds) |
| `split_team`, overall | 98.6% and 87% | 90.6% (mean of 2 seeds) |

A wrong guess cost most of that sweep: a 120 s run of 500 viewers was budgeted at 200 core-seconds. It took 500 to over 600, and 19 of 164 runs finished.

## The sweep with egress shares
`match_night` for 40 s, one run each, had 79%, 4% and 0 error-free seconds at 16, 12 and 8 Mb/s. It now has 100% at all three. That holds only where the splitter knows its uplink:
many-teams-across-machines.md has a run in which it did not.
