# Where newcomers make their first contact

## Problem
At 52,000 viewers a join took 1.5 s at the median, against 0.63 s at 12,000. Every viewer began at the link's first address, which was a core node.

The wrong guess was that it refused their probes. A redirect by probe needs no token, and that node refused only 234 joins. But attackers, monitors and viewers whose probe took over 150 ms connect without a verdict.
That node was a standby, so it sent them to its group's active splitter, which was the sealer. With 23 members its load budget allowed few handshakes, and it refused 69,000 in 95 s.
Those 23 were monitors, which the core drew for its empty teams and fed directly.

## Options
| Option | Verdict |
|---|---|
| Leave the core out of the link | The link would no longer outlast its edges. |
| Start at any of the link's addresses | Half are standbys, which cost a client without probes one more handshake, and the core keeps a share. |
| Mark the first contacts in the link | A new syntax for what the order can say |
| **List edges first, and start at a random entry of the first half** | Chosen. With 100 edges, 32 of the 50 active splitters share the first contacts, and the core has none. |
| A redirect in the refusal of a handshake | Not built. The ClientHello lacks the group key, and the edges' gates have room. |

A random first contact is in another region two times in three, near the probe's timeout. So the link alternates its regions, a viewer probes three adjacent entries, and a redirect still counts after the timeout.
That also passes over a lost site without any wait. A link with fewer than six addresses of one family keeps its order.

Rotating the connector's own list broke the search for a standby behind NAT64, which relies on the link's order. Only the rounds of a search are rotated.
`change_of_address_family_costs_no_chunk_and_neither_does_the_next_takeover` and `other_groups_get_no_probes_once_every_process_is_found` list 30 addresses that do not redirect.
Their viewer now gets those just after its search has begun. Their assertions are unchanged.

## What else grew with the count of groups
| Term | Change |
|---|---|
| Each member got every group's addresses and a new token at each change of any group. | It gets its six hosts, and only when those change. |
| Each group ranked its hosts independently. Of a region's 136 teams, a host would get 4 on average and one about 8 (computed). | All share one order, and a region's groups start at even distances in it. In the unit test each of 34 hosts gets 4. |
| A core in no region drew monitors. | It gets none until it has a viewer. |

## Results
One run each, on other machines, and with other changes between them.

| | 52,000 before | 54,000 after |
|---|---|---|
| Join to the first error-free second, p50; p90 | 1.51; 2.67 s | 0.63; 1.27 s |
| Joins that the core refused | 69,700 | 0 |
| The sealer's packets a second during the joins, in and out | 44,000, with 30 edges | 18,000, with 24 |

On one machine, 103 nodes were all ready, and 100 viewers joined 48 groups without a refusal, some at addresses that the link lacks. Only a stream for browsers is limited to 64 nodes, because a gateway reaches only those of its link.
