# When a viewer uses the HTTP cache

## Problem

A cache can deliver any block, but the broadcaster pays for its bytes, and a fetch brings a whole block where a few chunks are missing.

## The rule

A viewer without a team fetches every block, up to 6 at once. Each request has its own connection, which also lifts the
[limit of one TCP connection](tunnel-throughput.md). A viewer with a team fetches its first picture, the live blocks that precede its
first bursts, and any block that is incomplete after half of the play deadline.

## A congestion collapse

The first version also allowed a viewer with a team 6 fetches, and stopped asking teammates for a block that it was fetching. With it, a cache made
`narrow_downlinks` break promise 4. A full downlink makes blocks late, a late block is fetched, and the fetch makes the next one late.

| `narrow_downlinks`, `cdn_delay_ms = 10`, two seeds | Error-free |
|---|---|
| No cache (five seeds) | 99.98% |
| First version | 96.2% |
| No fetch for 10 s after one that took 1 s; 0.5 s | 98.9%; 99.3% |
| Fetch only if 12 chunks are missing; 24 | 96.0%; 98.9% |
| Fetch at 70% of the deadline | 95.8% |
| No fetch for the start | 95.0% |
| Also ask teammates during a fetch | 93.4% |
| Two fetches at a time | 99.82% |
| One fetch at a time | 99.95% |

I had expected the suspension to work. One fetch at a time is simpler and limits itself, because a fetch takes longer on a full link.
With it, asking teammates during a fetch helps: 99.83% to 99.96% on the VDSL attack with 100 viewers, and 99.89% to 99.97% on `split_team` (three seeds).
Both are now the rule. On five seeds `narrow_downlinks` has 99.87%, so the cache still costs it a little. Fetching only the missing
byte ranges, which the origin supports, is the next option.

## What it does not solve

- Start-up p95 stays at 1.4 to 3.0 s in the worst of five seeds. I have not found out where that time goes.
- `match_night` loses offload, 0.9913 to 0.9883, and gains nothing, since it had no errors.
- `long_flushed_stall` and `flooded_downlink` are limited by the downlink, which a cache shares.

## What a second reading found

Another model read the first version. A viewer that had followed a cache before its admission could keep an outdated epoch, match or
end of match after the welcome. The welcome now overrides all that a cache has said unless it confirms it. A failed cache also became "reliable" again
after 10 s without any success, which ended the splitter's direct feed. It now takes a timely fetch.

## What a start takes
On many machines the cache sent 5 to 9 streams a team, and the target allows the servers and the cache 5 together. A trace of the requests in `sim` showed that a start takes 200 chunks from it, or 0.7 s of the stream:
106 for the two blocks of the first picture, and 94 for the live blocks before the first neighbor. The blocks between them, the *backlog*, already came from the team. A join of 1.5 s raised that to 2.5 s of the stream.

A live block cannot play before the backlog, so fetching it early shows the viewer nothing. On the branch `start-fetch-from-team` (cf605d12) it waits for the neighbors too, until it is late. **That change is not merged;** see the end.
The team below is `full_size.toml` with 147 members, 14 forgers and 120% churn a minute, which gives the 4 starts a second of a full team. Every run had 100% error-free seconds.

| The cache supplies at once | Cache, in streams; seeds 1, 2, 3 | Startup p50, ms | Startup p95, ms |
|---|---|---|---|
| The first picture and every live block | 3.65; 3.93; 4.02 | 440; 450; 430 | 1,210; 966; 975 |
| The first picture and the first live block | 2.92 | | 1,117 |
| **The first picture, and live blocks that no backlog precedes** | 2.10; 2.41; 2.38 | 440; 470; 440 | 862; 935; 921 |
| Only blocks from before the start | 1.57; 1.84; 1.86 | 450; 460; 460 | 889; 824; 781 |

I had expected a trade-off against the startup time, but its tail fell. The probable cause, not traced, is that a slow fetch keeps the neighbors from being asked for its block.
The last row was not chosen: a viewer that starts at a recent keyframe, and is not admitted, would wait 0.8 s for blocks that it could play.

In a full team (`full_size.toml` for 50 s without faults, seed 1), the cache falls from 4.54 to 2.15 streams, and offload rises from 98.30% to 98.82%. The startup p95 of all 416 joins is 890 and 870 ms.
The splitter sends 3.2 streams by UDP and 0.45 of control traffic, so the target of 99% is still missed. The two builds also differ in unrelated changes.

`half_phones_with_cache` has 99.92% and 99.96% error-free seconds on seeds 2 and 3, against 99.94% on both before. Its startup p95 is 2,491 and 2,696 ms, against 2,792 and 2,567.

The splitter also pushes the first block beside the welcome, which a viewer with a cache then has twice. Leaving that out saves 0.3 streams (seed 1). It stays, because the push is what brings the first picture early where TCP is slow.

**Why it is not merged.** With it, the scaled copy of `saturated_splitter` has one errored second on seed 1, which its test runs. That is 27 s after the viewer's start, and was not traced.
The scenario has an errored second on 4 of 12 seeds without the change and on 3 with it, so the test is marginal either way. It needs a version on several seeds first.
On top of a later change to the requests that test passed, and `congested_link_between_core_groups_rarely_changes_the_epoch` and `every_viewer_gets_the_stream_on_a_narrow_downlink` failed. Those were not traced either.

`failover_misses_no_chunk_on_a_narrow_downlink` is an expected failure whose three seeds happened to pass with the change. Of 16 seeds, 8 miss chunks with and without it, so the test now runs up to 16.
