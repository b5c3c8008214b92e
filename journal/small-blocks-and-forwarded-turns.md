# Small blocks, and a relay that forwards the other slice's turn

Both are trade-offs, and neither is on the main branch. All figures are one run of `sim`.
The references are cut to 36 s, with their attacks and without their failover, which weighs the attacks' onset more.

## Blocks that end with a frame

The branch `frame-blocks-2` seals a block once 14 chunks and 50 ms have passed. The first four rows were measured before its smaller reserve and its reuse of plans.

| Blocks of 170 ms; small blocks | Source to output, p50/p99 ms | Download, streams | Error-free seconds |
|---|---|---|---|
| `match_night` | 307/661; 220/584 | 1.20; 1.24 | 100%; 100% |
| `match_night_bounded` | 318/774; 225/730 | 1.275; 1.305 | 100%; 100% |
| `short_deadline` | 301/562; 206/438 | 1.39; 1.50 | 99.96%; 100% |
| `mostly_phones`, seeds 1 and 2 | | 1.32; 1.36 | 98.7% and 97.5%; 95.8% and 94.1% |
| `many_withholders` | 334/1,771; 271/1,855 | 1.23; 1.27 | 99.2%; 97.5% |
| `satellite_stripes`, seeds 1 to 4 | 407/1,733; 286/1,950 | 1.39; 1.53 | Worst class: 99.3% to 99.5%; 97.5% to 99.7% |

They meet the medians' targets, and the two scaled scenarios that [they once broke](pushes-along-neighbor-edges.md) now pass. What keeps them out:

- Error-free seconds rank above latency, and they fall wherever many relays fail at once. The tests of `satellite_stripes` and the scaled `saturated_splitter` fail.
- One cause is that a request to the splitter costs a credit whatever its block's size. At a third of the cost, three seeds of `satellite_stripes` rose from 97.5%, 98.9% and 99.0% to 99.2%, 99.0% and 99.1%.
  That would triple an overloaded splitter's requests, so a request should cover several blocks instead. The same would undo the tripling of requests to the cache.
- `standby_that_was_cut_off_for_longer_than_its_buffer_continues_exactly` outputs other packets than it expects. That was not traced.

The sealer and each viewer handle about 18 manifests a second instead of 6. A mesh's splitter sends 42 more datagrams a second, and its receipts grow from 0.22 to 0.34 streams. CPU was not measured.

## The forwarded turn

On the branch `forwarded-turn`, the splitter sends a chunk only to the first slice's relay, which passes it to the second's before its burst. Withholders withhold that too.

| `match_night` | Two turns | One, forwarded |
|---|---|---|
| The splitter's UDP, streams | 2.95 | 1.91 |
| Its datagrams a second, in both directions | 3,550 | 3,520 |
| Source to output, p50/p99 ms | 307/661 | 332/743 |
| Error-free seconds | 100% | 100% |

It meets the target of 2.2 streams for 25 ms. It saved no packets, because control segments grew by nearly as much as the turns fell.
It is not fit to ship: the forwarded turn needs a tag from the splitter, or any member can make another burst, and a first relay that withholds gets the second one demoted.

## A team's packets

Seconds 18 to 32 or so of the cut references, in datagrams a second. Framers send the accusations.

| Kind | Mesh, out | Mesh, in | Stripes with small blocks, out | In |
|---|---|---|---|---|
| Control segments | 866 | 375 | 966 | 385 |
| Turns | 640 | | 675 | |
| Pongs; pings | 399 | 399 | 360 | 360 |
| Receipts | | 322 | | 365 |
| Path probes; their reports, for the whole shard | 137 | 135 | 135 | 129 |
| Accusations | | 148 | | 148 |
| Ping requests, before the check needed stopped reporters | 120 | | 41 | |

So 50,000 packets a second carry about 14 teams under this attack. The largest kind is control segments, and the forgers rejoin three times a second. They have not been cut.
