# A viewer whose suppliers are mostly hostile

**Narrowed. Found by** model testers in the simulator: `cache_outage --seed 7001` (a class 98.87% on time, a viewer 84%) and
`attacks/vdsl_starve_and_lie --seed 2 --set link_classes.4.nat=symmetric`. MISS-5, MISS-7, MISS-8 and MISS-9 are related.

## Cause

A temporary trace printed each viewer's suppliers every second, and its requests before each late block. The worst viewers were all behind symmetric NATs.
They reach only open members, and attackers are open, so a fifth of the team was two thirds of their candidates.

1. A supplier that answered hellos but no requests was never reported. It kept its edge and its share of the quota, so two honest suppliers of twelve could supply only 75% of the stream.
2. The draw preferred members with free NAT entries, which attackers always have. Other members had used up the honest open ones.
3. A member with a peer limit spent its NAT entries on paths that could not work, and then had none for 30 s.
4. A member that had reported every edge was left with 1% on each.
5. A new neighbor from the mesh counted as reachable for 32 s of a partition, and an unreachable one was reported only at its next hello, up to 14 s later.

**Invariant.** Whatever a member has reported, its remaining suppliers may send it the stream, and suppliers that deliver nothing do not count as its suppliers.

## Fix

[The delivery page](../docs/delivery.md#neighbors) has the rules. `Unreachable` now also names suppliers that ignore requests, so the wire format is unchanged.

All figures are the worst class's share of chunks on time, from single `sim` runs. The team has 150 members with peer limits, 20% withholders, and of the others 10% open and 30% symmetric NATs. It has a failover.

| Build | Seed 7001 | Seed 2 |
|---|---|---|
| Before | 80.85% | 78.03% |
| Reports and quotas alone | 90.82% | |
| With causes 3 to 5 fixed, and no reserve of edges | 97.32% | 98.03% |
| With the reserve | 96.74% | 99.82% |
| Final: optional edges leave the reserve alone, and a member that reports ignores free NAT entries | 99.95% | 98.53% |

| Other cases | Before | After |
|---|---|---|
| `few_open_nats`, seeds 1 and 2 | 97.34%, 76.12% | 99.73%, 100% |
| `cache_outage --seed 7001`, worst viewer† | 84% | 99.8% |
| `isolated_minority`, seeds 7001 and 2, worst viewer | 95.1%, 96.3% | 99.4%, 95.2% |
| `isolated_minority_full_team --seed 7001`, worst viewer† | 91.5% | 96.3% |
| `split_team`, seeds 3, 4 and 7001 | 99.39%, 100%, 99.98% | 99.71%, 99.77%, 99.65% |

† On the build before the last row of the next table.

| What failed | Effect |
|---|---|
| A floor under the sum of the edges' weights | A viewer that reported everybody had 32% in all. |
| Counting late replies as failures | Congested viewers reported their honest suppliers. A class fell from 99.92% to 98.08%. |
| Reporting whenever a third of the suppliers failed | In a partition every member reported. `split_team` fell to 97.35% on seed 3, and `partitioned_full_team --seed 7001` from 98.81% to 98.08%. Silent suppliers now count only below a quarter. |

## Left open

- A viewer with `--max-peers 16` has 20 NAT entries. Where two thirds of its candidates are hostile, all of its first 12 are so in 0.8% of draws, and it then has at most 8 more draws in 30 s.
  Only more entries, which its limit forbids, or a cache or the splitter can help. Its losses can therefore last until the entries expire.
- A partition that isolates a tenth of a team costs some of those viewers 2 to 5 s. 45 viewers need 135 Mb/s, of a splitter's 25, until they have found each other.
  `partitioned_full_team --seed 7001` broke promise 4 before this work, and was not run on the final build.
- MISS-2 remains: `limits/flooded_downlink --seed 1` gives a class 96.5%. The flood leaves 2.4 of 12 Mb/s for a 3 Mb/s stream, which no receiver can change.
- The teams of 30 of MISS-5 and the searches of MISS-9 were not repeated. `vdsl_starve_and_lie_100` has 99.8% for its worst viewer on two seeds, before this work.
- SEC-11 and MISS-19 were not attempted. `attacks/no_attack` demotes one or two relays, and misses no chunk.

**Tests.** `symmetric_nats_get_the_stream_when_most_open_members_withhold`, whose scenario fails on the earlier binary, and unit tests of the graph and the reports.
Three expected failures, named `every_…`, show the first three remainders.

**Cost.** A report can replace an honest supplier, and each replacement costs roster deltas and NAT entries.
