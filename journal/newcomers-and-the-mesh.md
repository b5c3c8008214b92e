# Newcomers wait outside a running mesh

## Problem
At 8d62bb2 every newcomer entered the roster of the mesh at once. An old member that lacked a fifth of the roster stopped counting as a relay, so a wave of joins
took the team to stripes, which more than doubles the splitter's turns, just when handshakes and rosters filled its link. In `group_loss_hurts_other_groups.py` the
viewers of the surviving group then lost their picture for good.

## Options
| Option | Result |
|---|---|
| Count only old members in a relay's lag | Not built. Old members would still report that they reach under 60% of the mesh that they know, and newcomers' receipts would demote them. |
| Pay for a newcomer's entries in advance | Not built. Takeovers need the budget per delta anyway, so there would be two ways to pay. |
| **A queue, released by the median lag and an idle budget** | The median cannot be held back by a fifth of the members. Without the idle budget, small deltas would starve the newcomers' long ones. |

A waiting member needs no new state in the viewer. It holds only neighbors, like a member of a team without a mesh, and its pongs name stripes as the mode.

## Measurements
`independent/flash_join.toml` without its power loss, in `sim`: a mesh of 63 gets 425 joins in 4 s.

| | 8d62bb2 | Queue and handshake gate |
|---|---|---|
| Error-free seconds | 100% | 100% |
| Startup, p95 | 1,495 ms | 1,288 ms |
| Splitter's datagrams, streams | 4.28 | 3.90 |
| Viewers' download, streams | 1.27 | 1.22 |

A takeover in mid-wave led to 13 s of stripes, because the successor did not know who was waiting. `MemberState` now replicates that,
and a successor plans its first block like one of a running mesh. `flash_join.toml` with its power loss stays in the mesh and misses no chunk (16 before).

## Deltas in small teams
Counting a splitter's datagrams by type showed 60 to 80 control segments for each join into a mesh of 50. A team's visits take the same time per slot, so a small team's
members were visited every 50 ms, and each join sent each of them a datagram. Deltas to one member are now 400 ms apart, or 100 ms for new neighbors.
By itself that took the campaign's first 24 join-wave and lost-group seeds from 16 passes to 17.
