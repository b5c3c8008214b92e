# Searching for attacks

## Problem

`match_night.toml` scored 100% on every build, while `vdsl_starve_and_lie`, which combines existing behaviors, scored 98.1%.
Ten kinds, 35 modes and the link parameters have too many combinations to write by hand.

## Options

| Decision | Chosen | Rejected, by reasoning unless a number is given |
|---|---|---|
| Parallelism | A sliding window: candidate `i` derives from the results up to `i - window_size` | Generations idle most cores at each barrier. Taking results as they arrive is not deterministic. |
| Diversity | Named features. A subset with 95% of the severity replaces its superset, and similar findings lose priority. | One niche per feature set fills with one attack plus irrelevant behaviors. |
| Envelope | Discard each mutation that leaves it | Repairing a scenario needs a second copy of every condition. |
| Degenerate links | Physical conditions in the envelope, and a cached control run without attackers | Discarding every candidate whose control fails would hide real defects, such as those below. |
| Shrinking | Two parallel rounds: single removals, then cumulative ones | Greedy removal is about 20 sequential runs on one core per finding. |

## Measurements

The base was `attacks/no_attack.toml` with 20 honest members and 5 attackers, 12 s at 500 kb/s, uplinks of 3,000, 1,500 and
256 kb/s, and a splitter uplink of 4 Mb/s. It scores 100%. A candidate took 1 to 2 CPU-seconds in a debug build. Seed 1, window 4.

| Search | Lowest error-free ratio after 20 candidates | When stopped |
|---|---|---|
| Evolution, first archive | 45.0% | 45.0% after 44 CPU-seconds, with one finding |
| Evolution | 10.0% | 0% after 55 CPU-seconds; the next findings had 27.9% and 31.3% |
| Random sampling | 6.7% | 0% after 54 CPU-seconds; the next findings had 6.7% and 83.3% |

This does not show that evolution beats sampling: it is one seed, the base fails too easily, and both results of 0% had the
undersized splitter described below. Repeat the comparison with `--sample-ratio 1` on thousands of candidates.

Two findings need no attacker. Neither has been confirmed at 3 Mb/s or in a larger team.

| Population | Error-free | Observation |
|---|---|---|
| Half of the downlinks at 1.5 times the stream, and 100 ms of delay on 90% of the links | 45.0% | Viewers download 1.6 times the stream, and fast viewers 1.74 times. That exceeds the narrow links. |
| Uplinks of 1,500, 750 and 128 kb/s, about twice the stream on average | 6.7% | The worst viewer gets 39% of chunks on time. Not diagnosed. |

## Failures and wrong guesses

- **One finding emptied the archive.** A finding without attackers had no features, so it was a subset of every attack and
  replaced all weaker ones. Such findings now have the feature `no_attackers` and a quota of two, and narrow downlinks, long
  delays and high loss are features.
- **The search starved the splitter.** It raised the bitrate to 1,500 and 2,250 kb/s and left the splitter at 4 Mb/s, which the
  envelope allowed. The splitter's uplink now scales with the bitrate. The runs above precede this change.
- **The latency gradient was expected to guide the first hundreds of candidates.** Every search had errored seconds within 20.

## The first search on 32 cores

The bases were `match_night`, `attacks/no_attack` and the VDSL attack of [relay-score.md](relay-score.md), with `--max-team-size 50 --max-duration 32 --seed 1 --max-findings 6`.
It ran 400 candidates in 80 s. These findings are not shrunk, and each has one seed.

| Features | Error-free | Worst class |
|---|---|---|
| No attackers: narrow downlinks and symmetric NATs | 91.1% | 8.9% |
| Long delays and narrow downlinks, with false receipts, MTU flags and liveness answers | 92.6% | 72.2% |
| No attackers: cross traffic, dropped fragments and narrow downlinks | 97.7% | 5.0% |
| Cross traffic, withholding, inflated capacity, and floods of requests, subscriptions and manifests | 98.2% | 85.2% |

Five of the six findings have narrow downlinks, so the repair traffic toward a nearly full downlink is the next thing to fix.

Then two candidates never ended, and the search waited for them. Stack samples showed a loop in the viewer's `Connector`. An urgent search ends its
round at once, and a failed attempt reset the delay before the next round. A real viewer would have reconnected once per round trip for 3 s. The lab's
attacker fails a connection in zero time, so virtual time stood still. The connector now keeps the delay. A [watchdog](bugs/search-hang.md) now ends such a search.

## The search with protocol 3

The bases were `match_night`, `match_night_bounded`, `match_night_mixed` and `attacks/vdsl_starve_and_lie`, with `--max-team-size 30 --max-duration 32 --count 199
--window-size 64 --seed 1 --max-findings 4`. The build was cd9bed6 with both changes of [request-window.md](request-window.md). All findings have 100% without attackers. None is fixed.

| Features | Result | Two other seeds |
|---|---|---|
| Unsolicited forgeries, while the forgers flood `repeated_join` | 3 missed expulsions, and 100% error-free | One misses expulsions too |
| VDSL, cross traffic, withheld replies, 400 block requests a second | 96.6%; worst viewer 87.5% on time | 97.4%; 98.9% |
| The same, with withheld bursts, unsigned forgeries and more floods | 93.4%; worst viewer 97.0% on time | 93.4%; 98.0% |

The first also fails on cd9bed6 itself, and passes without `repeated_join`. No viewer rejects a forgery in it, and 909 datagrams fail authentication.
The likely cause is that each join replaces the forger's session, so its forgeries have an outdated MAC and are dropped unread, while the checker counts their arrival. That is not confirmed.
In the other two, viewers' uplink queues drop 5,500 and 9,000 datagrams, and the splitter refuses more chunks than it serves.
