# Pushes along neighbor edges

## Problem

A member with a peer limit requested 72% of its chunks hop by hop. A hop took an announcement, a request and a reply: 115 ms, of which 31 carried data.
Half of its datagrams were `Block` signals. Source to output was 522/982 ms (p50/p99) on `bounded_without_attackers`.

All figures are `sim` at full size, one seed each, unless stated. "The short reference" is `match_night_bounded` cut to 30 s, with its attacks and its failover.
Any change re-rolls a run. Under overload that moves error-free seconds by a point or more, so only large differences there mean anything.

## Options

The difficulty is that the relay of each chunk is another member, so a fixed tree for each chunk index has no root. Only the chosen design was built. The others' figures are estimates.

| Design | Why not |
|---|---|
| One undirected tree, flooded from wherever a burst lands | Each of the 64 entry points costs about two duplicates: 26% more download |
| Hubs for each chunk index that flood among themselves | 19% duplicates, and it cannot follow uneven uplinks |
| A lasting relay for each chunk index | No round robin, and every demotion or takeover invalidates trees just when they are needed |
| Building each block's tree by announcements before its seal | As many signals as before |
| **A tree for each relay, from distance vectors** | Chosen. The splitter keeps no state for it, and a tree exists before its relay's first turn. |

A vector takes four bits a member, so a round of 32 signals costs 2% of a 3 Mb/s stream. Two copies of a chunk would each reach everybody, so there is one, with parity as in a mesh.
Turns are single chunks, because a stripe of six took 125 ms to burst at 20 Mb/s, and lost more than the parity at once.

## The graph was a band

The first version gained nothing: 509/946 ms. A trace showed a fifth of the chunks five or more hops from their relay.
The graph's diameter was 8, and two hops reached 39% of the team. Optional edges had filled each member with those who joined with it,
and the NAT entries that later members needed for their evictions were gone within a second. The earlier design had suffered from that unnoticed, as "TEST-10".

A growing team now gets no optional edges. Two hops reach 75%, and three all.

## What failed on the way

| Symptom | Cause | Change |
|---|---|---|
| `worldwide_team` at 87.7% error-free, with 5,800 failed suppliers | A new subscription was expected to deliver at once, so each failure overloaded and failed the next supplier | A deficit must last for a round trip and 400 ms. With the next two rows and all parity: 98.8%. |
| A download of 1.43 to 1.72 streams | The old rule of one more copy for a team that falls short. Both copies were pushed. | Deleted. `split_team` is the same without it. |
| `half_phones_with_cache` at 635/1,227 ms | Phones with 256 kb/s were made relays, to reach 60% of the team | Only suppliers relay, unless there are very few: 428/1,022 |
| 72 demotions of honest members in a kickoff | The whole team judged relays to which it had no route yet | Only neighbors judge a member for its first 6 s: 7 |
| `weak_uplinks` collapsed for 8 s when a takeover met a defection: 47% error-free in a 24 s cut | Chunks that overloaded forwarders had dropped looked lost. Their redispatch was pushed to everybody, and doubled the load. | The next table |

| In that cut; the old design has 100% | Error-free |
|---|---|
| No redispatch at all. It loses most of the takeover's backlog. | 100% |
| Forwarding late chunks only while the queue is empty | 74% |
| A stricter test of what is lost | 56% |
| A second copy to the neighbors alone | 87% |
| Shorter timeouts in the queue | 96% |
| A redispatch reaches only the relay's neighbors, and slower members relay too | 99.2% |
| **That, late pushes are dropped, all parity after a takeover, less redundancy in requests, and a quarter for neighbors that ignore requests** | 100% |
| The last row without the parity; without dropping late pushes | 98.8%; 99.2% |

Wrong guesses there: no demotions, judging by neighbors alone, smaller offers, no failure detection and earlier requests each left it between 44% and 61%.

A push is open-loop, so it stays worse than a request where uplinks have no slack. The whole `weak_uplinks` has 99.3% to 99.5% error-free seconds instead of 100%, all lost after its takeover.
