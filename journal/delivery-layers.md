# Delivery: what each layer gains

All runs are `scenarios/match_night.toml`, seed 1, in `sim`, with `--set protocol.NAME=VALUE`.

## The baseline
The `baseline` tag is 1c229e9, the first commit at which the real-process tests of the main job passed. The state machines were
written with all four layers at once, so that commit is not a plain relay. The plain relay is the first row below, by switches.

## Layers
Rows marked * ran before a bug was found that left the scenario without churn (simulator.md), so they flatter the design a little.

| Design | Error-free seconds | On time | p99 ms | Download / stream |
|---|---|---|---|---|
| Round robin, one relay per chunk, 48+6 * | 1.1% | 77.6% | inf | 1.13 |
| The same with 32+32, as in Rotor * | 85.9% | 98.5% | inf | 1.91 |
| Weighted, two relays per chunk, 48+6 * | 49.6% | 88.3% | inf | 1.21 |
| + demotion | 78.3% | 96.8% | inf | 1.26 |
| + adaptive parity and redispatch * | 69.2% | 95.7% | inf | 1.16 |
| + pull repair: the default | 100% | 100% | 485 | 1.21 |
| Default * | 100% | 100% | 481 | 1.19 |
| Default without demotion | 100% | 100% | 553 | 1.26 |
| Default without redispatch * | 100% | 100% | 481 | 1.19 |
| Default with plain round robin | 96.1% | 99.4% | 1,259 | 1.24 |
| Default with one relay per chunk * | 100% | 100% | 652 | 1.20 |
| Default with blocks of 32 * | 100% | 100% | 440 | 1.20 |

- Pull repair is the layer that matters. Attackers who starve 12% of the team never lose a majority vote, so nothing at the splitter
  helps their victims.
- Adaptive parity without repair is worse than fixed parity, because it sends less. With repair that is the point: a pull fetches
  exactly what is missing.
- Redispatch never fired here. With two slices, the other half has the chunk and repair is over before the receipts are in. It stays
  for teams of one slice, where a withheld chunk exists nowhere else.
- Two relays per chunk take 171 ms off p99 for 0.001 of offload, and are what meets 600 ms.
- Blocks of 32 gain 41 ms for 1.5% more traffic. 48 stays, because traffic without attack is 1.198 against a target of 1.2.
- Monitors do not relay by default. Their upload counts as the broadcaster's, and three at 2.2 copies each would exceed the offload budget alone.

## `sim` against `net`
Without churn: p99 481 and 492 ms, offload 0.9927 and 0.9924, upload 1.243 and 1.242, failover 675 and 619 ms
(the `net` build also had the startup changes below). The 11 ms fits real timers and scheduling. The modes disagreed only when the
machine lacked CPU, which exposed real faults: uplink-pacing.md and splitter-at-scale.md.

## Startup: a miss
The advisory is 1 s at p95 from the first connection to the first clean second. It was 1,578 ms. The guess was that the fetch of the
last keyframe's backlog delayed the live blocks. Fetching the keyframe, then live blocks, then the backlog gave only 1,467 ms. The
rest is probably round trips: TCP, TLS, join, address proof, roster delta, greeting, manifest, chunks are about nine, on links with
100 ms each. With churn it is 1.5 to 2 s: the team is exactly full, so a newcomer also waits 1.4 s for a crashed member to count as
silent. Feeding newcomers from the splitter would cost an estimated 1.7 stream copies while forgers rejoin, more than the offload allows.

## A team that joins at once
500 real viewers launched together skipped up to 423 chunks each. Nobody had a measured uplink, the fallback budget ran out, and
chunks went to nobody, while everyone also asked for 2 s of backlog. Now unmeasured members relay as a reserve, a team that is mostly
new starts at the live edge, and playback starts with a whole block. 500 joins in 1.5 s then gave 99.7% error-free seconds over
the next 20 s.

## Again, with churn
All rows were repeated after the changes of judging-turns.md; docs/performance.md has the table. The order did not change.
Fixed 32+32 parity with repair has the lowest p99, 289 ms, at 2.2 times the stream. Blocks of 16 give 403 ms, but add 2.8 points of
traffic to the 1.185 without attack, and three times the signature checks. Round robin rose from 96.1% to 99.96% of error-free seconds.
