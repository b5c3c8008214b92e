# Earlier performance figures

This is [the performance page](../docs/performance.md) as it stood at commit 8fa2d680, before it was measured again for 0.3.0. It mixes many commits, which its sections name.
The alternatives, the soak, the verification schemes, P2PSP and the waiting times were not measured again. [full-size-runs.md](full-size-runs.md) has the runs across machines.

Every figure is measured on virtual AMD EPYC cores unless it says *extrapolated*. [The lab](../docs/lab.md) defines the metrics.
The first table of [Delivery under attack](#delivery-under-attack) is measured with protocol 4. The rest of that section, [Overload](#overload) and [Known weaknesses](#known-weaknesses) are measured with protocol 3.
Figures marked † precede commit d3dd806, which changed the splitter's egress and the request scheduler.
[Failover](#failover) and [Scale](#scale) use protocol 3 too, except for the campaigns and the runs across machines. [Browsers](#browsers) uses protocol 4. The other sections are from earlier versions, unless they say otherwise.

## Delivery under attack

```sh
proofcast lab run scenarios/match_night.toml --mode sim --seed 1 --report report.json
```

Each team has 500 members, 20% attackers, churn, a splitter power loss, and 25 Mb/s of splitter uplink. Each figure is from `sim`,
on seed 1. [The journal](request-window.md#real-sockets) has `net` runs.

| Metric | Target | `match_night` | `match_night_bounded` | `match_night_mixed` |
|---|---|---|---|---|
| Audience | | Full mesh | At most 32 peers each | 79% bounded, 3% without UDP, with a cache |
| Forged chunks played; wrongful expulsions | 0 | 0 | 0 | 0 |
| Error-free seconds, in every link class | 99.9% | 100% | 100% | 100% |
| Worst viewer's chunks on time | 99% | 100% | 100% | 100% |
| Source to output, p50 and p99, ms | 220 and 450; 250 and 650 | 304 and 594 (missed) | 314 (missed) and 610 | 325 and 631 |
| Slowest expulsion, ms | 1,000 | 1,094 (missed) | 1,839 (missed) | 1,174 (missed) |
| Failover, 99% of viewers, ms | 800 | 632 | 642 | 727 |
| Pairs missed in it | 0 | 0 | 0 | 0 |
| Offload | 0.99; 0.99; 0.95 | 0.9928 | 0.9944 | 0.961 |
| Mean download / stream | 1.3 | 1.20 | 1.28 | 1.27 |
| Startup p95, ms | 600 | 1,372 (missed) | 1,276 (missed) | 1,456 (missed) |

On seed 9501 all three have 100% error-free seconds and miss no pair in the failover. `match_night_mixed` keeps the 100% with 256 kb/s of uplink for a tenth of its viewers.
In `cache_outage` the worst class gets 99.96% of its chunks on time and the worst viewer 99.1%, in the worse of seeds 9501 and 9502.

A bounded team is as clean and nearly as fast as a mesh.
Its viewers receive about 360 datagrams and wake 62 times a second.
On seed 1, `vdsl_starve_and_lie` has 99.990% error-free seconds (99.90% in its worst class), an offload of 0.988, an upload of 1.43 and a startup p95 of 3.6 s.

Teams of 32 are faster than a bounded team of 500, and cost the broadcaster more than five times as much. This is `match_night_bounded` on seed 1, with
`team_capacity=32`, `max_team_count=18`, `monitors_per_team=1` and 25 Mb/s for each team:

| | Error-free seconds | p99, ms | Offload | Startup p95, ms | Expulsion, ms | Failover, ms; pairs missed |
|---|---|---|---|---|---|---|
| Teams of 32 | 100% | 422 | 0.956 | 983 | 317 | 825; 0 |

## Overload

`scripts/plot_limits.py target/release/proofcast --jobs 20` runs and plots these three sweeps, with one run of 40 s for each point.

![Error-free seconds, expulsion and failover against the splitter's uplink](images/splitter-uplink.svg)

`match_night` stays error-free down to 8 Mb/s a team, where the slowest expulsion takes 1.5 s and the failover 1.2 s.
**Still give each team 8 streams of splitter uplink**, because harder attacks, partitions and viewers without UDP need the rest.

![Error-free seconds and chunks on time against the downlink of a tenth of the viewers](images/downlink.svg)

Those viewers have 99.85% error-free seconds from 1.5 streams on, 89% at 1.25, and almost none at 1, which cannot carry the headers. The other classes keep at least 99.7%.

![Error-free seconds, latency and offload against the peer limit](images/peer-limit.svg)

`match_night_bounded` has 99.99% error-free seconds with 8 peers, and 100% from 12 on.

When the stream of `saturated_splitter` doubles for 15 s, to more than a fifth of its downlinks carry, about that fifth has errors.
After the overload, 98.7% of the viewers are error-free in the fifth second, and all from the eighth. The target of 5 s is missed.
That is one run with 50 Mb/s of splitter uplink.

## Lower bounds

| Figure | Bound | Measured |
|---|---|---|
| Latency of a block's first chunk | About 390 ms: 170 to seal, 143 for a burst at 20 Mb/s, 75 on slow paths | p99 383 without attack |
| Download / stream | 1.12: 9% headers and 3% manifests, with no parity or keepalive | 1.182 |
| Viewer CPU | The bare forwarder | 1.1 times that in a full team |
| Splitter CPU per team | About 0.006 core in the kernel, to send 700 turns a second on loopback | 0.027 |

## Alternatives

`match_night.toml`, seed 1, with `--set protocol.NAME=VALUE` or `--set authentication.scheme=NAME`:

| Design | Setting | Error-free seconds | p99, ms | Download / stream |
|---|---|---|---|---|
| **Default** | | 100% | 483 | 1.19 |
| Merkle path in each datagram | `merkle_path` | 100% | 511 | 1.32 |
| Signature per chunk | `signature` | 100% | 498 | 1.24 |
| The same, verified in batches | `signature_batch` | 100% | 553 | 1.25 |
| Fixed 32+32 parity | `block_chunk_count=32`, `fixed_parity_count=32` | 100% | 289 | 2.20 |
| The same without repair | and `pull_repair=false`, `redispatch=false` | 94.8% | 283 | 2.18 |
| Blocks of 16; of 32 | `block_chunk_count` | 100% | 403; 425 | 1.22; 1.21 |
| One relay per chunk | `max_burst_size=500` | 100% | 631 | 1.21 |
| Plain round robin | `schedule=round_robin` | 99.96% | 902 | 1.26 |
| No demotion | `demotion=false` | 100% | 555 | 1.26 |
| No pull repair | `pull_repair=false` | 69.8% | infinite | 1.17 |

The three authentication schemes exist only in `sim`, as a layer that still gives each viewer the manifest without traffic.

![Latency against traffic for each design, and viewer heap over three hours](images/designs-and-memory.svg)

## Failover

`proofcast lab faults --first-seed 900001 --count 1000` passes 996 schedules on commit cfd8fa5. Three miss up to 20 chunks in a takeover, and one admits a banned identity. Failover takes 399 ms at the median and 1,228 ms at worst.
From the same seed on, `--kind partition` passes 196 of 200, `feed-partition` 197 of 200, `kickoff` 199 of 200, `site-loss` and `ladder` 100 of 100, and `overload` 52 of 60.

On real processes over loopback, eight takeovers on an 8.2 Mb/s feed of filler lose no frame. The longest stall is 0.8 s after SIGKILL and
0.4 s after SIGTERM. `cargo test --release --test protocol real_encodes` repeats such faults in virtual time, on
seven kinds of ffmpeg output and at skews up to 6 s. With its 12 s of feeds and timeline, a splitter for a dozen viewers at 3 Mb/s takes up to 44 MiB.

On five machines with an MTU of 1,500, three etcd members and 100 viewers, a 10 s server partition caused no takeover, and a power
loss caused one of 637 ms. No chunk and no ban was lost (one run of [`lab swarm`](../docs/lab-network.md#across-machines)).

## Soak

Three 30-minute runs of [`fault_run.py`](../tests/independent/README.md) (`--viewers 30 --duration 1800`, seeds 71933, 90417 and, with SQLite,
90418) cover 219 splitter activations and 906 forgers. One of 106,849 viewer-seconds had an error. Viewers stay under 18 MiB, with flat descriptor counts and latency.

## Scale

```sh
scripts/scale-test.sh --output scale --teams 404 --team-size 496 --join-rate 3000 --load-processes 4 --threads 16 \
    --peak 12 --recovery 10 --scenario scenarios/small/team_of_10.toml
```

One splitter process and one standby on 32 cores over loopback, one run for each column, on commit 881751d. [Load viewers](../docs/lab-network.md#load) relay nothing, and take about as much
CPU as the splitter. So the one real team has 500 members up to 100 teams, and 10 above that. The splitter is killed with SIGKILL at peak.

| Mesh teams, 3,000 joins a second | Target | 10 | 100 | 200 | 404 |
|---|---|---|---|---|---|
| Viewers | 200,000 | 5,000 | 50,000 | 99,000 | 200,000 |
| Cores at peak | | 0.8 | 3.3 | 6.2 | 10.8 |
| Cores per team | 0.012 | 0.083 | 0.033 | 0.031 | 0.027 (missed) |
| Memory, MiB | 1,024 | 74 | 304 | 555 | 1,037 (missed) |
| Join p99, ms | 250 | 12 | 59 | 54 | 419 (missed) |
| Control bytes per join | 25 kB | 38 kB | 41 kB | 42 kB | 43 kB (missed) |
| Every team resumes, ms | 1,000 | 519 | 792 | 808 | 1,605 (missed) |
| Real team's error-free seconds | 99.99% | 100% | 100% | 100% | 98.9% (missed) |
| Its slowest expulsion, ms | 1,500 | 328 | 745 | 63 | 55 |

The real team missed no chunk in any takeover itself. At 404 teams it had one errored second 3 s later, and the successor took 13.5 cores and 1,127 MiB.
A join during a takeover takes up to 2.3 s.

Four runs of 404 mesh teams with the command above, on 32 otherwise idle cores of an AMD EPYC. The first three are on commit 1721ec6, and the last on ea7e092 with `--join-rate 10000 --peak 25`:

| Joins a second | Not joined at the end | Join p99 of the worst load process | Every team resumes | Last viewer follows | Lost sessions | Real team's error-free seconds | Cores; MiB at peak |
|---|---|---|---|---|---|---|---|
| 3,000 | 0 | 256 ms | 1,025 ms | 4.5 s | 12 | 100% | 10.6; 1,208 |
| 3,000 | 0 | 685 ms | 963 ms | 4.4 s | 15 | 100% | 11.2; 1,239 |
| 3,000 | 0 | 235 ms | 1,061 ms | 4.4 s | 13 | 100% | 10.9; 1,193 |
| 10,000, about three times what the shared machine served | 20% | 41 s or more | 1,138 ms in the one process that was read | 10 s or more | 54 | 100% | 14.4; 1,312 |

So a few of the 200,000 load viewers miss the 3 s of promise 5 even on an idle host, which is a [known issue](../docs/known-issues.md). No run had a needless takeover.

| Bounded teams (`--max-peers 32`) | Join p99 | Control bytes per join (target 4 kB) | Every team resumes |
|---|---|---|---|
| 100 teams, 10,000 joins a second | 31 ms | 7.7 kB | 721 ms |
| 404 teams, 6,000 a second, killed in mid-ramp | 2.1 s | 7.7 kB | 1,292 ms |
| 404 teams, 10,000 a second, which overloads the machine | 22 s, and 4% had not joined | 9.7 kB | 1,474 ms |

These runs open all teams in advance. From one open team, moves raise a mesh's control bytes to 104 kB a join.

With protocol 4, 4,000 joins a second up to 200,000 have a p99 of 0.45 s, but 1.5% stay incomplete. At 10,000 a second the p99 is 31 s. Each is one run.

*Extrapolated:* a million viewers need five groups. In one process they would need 50 Gb/s and 55 cores, and a takeover would approach the 3 s of promise 5.

## Browsers

Ten Chromium processes, each behind its own NAT and emulated link, run on one machine with two splitters, two gateways, nginx and the encoder. The stream has 3 Mb/s and a 2 s GOP,
and the servers use CUBIC. Loss is independent in each direction of each link. The window is 30 to 40 s, from 10 s after the last join.
The servers are development builds, with Chromium 156 on 32 virtual AMD EPYC cores that other work at a lower priority kept fully busy.

| Round trip, loss | Runs | Encoder to screen | Freezes over 200 ms, in all ten tabs |
|---|---|---|---|
| 40 ms, 0.5% | 3 | 0.61 to 0.63 s at p50, 0.70 to 0.72 s at p95 | 0 |
| 80 ms, 1% | 1 | 0.74 s at p50, 1.05 s at p95 | 0 |

At 80 ms without loss, eight tabs had their first picture 1.03 to 1.07 s after the page requested the script, so the target of 1 s is missed.

The script, worker and wasm have 377 kB with gzip, and `proofcast-hls.wasm` has 66 kB. With its default settings, hls.js plays 1.2 to 2.8 s behind a tab's newest media.

The comparison with p2p-media-loader, at commit e55f6e0:

```sh
scripts/build-web.sh && scripts/build-web.sh --hostile && cargo build --release -p proofcast
export PROOFCAST_BINARY=$PWD/target/release/proofcast
cd web/benchmark && npm ci && node main.js --tabs 16 --hostile 4 --seconds 30
```

The ranges cover three runs on the same 32 cores over loopback, in headless Chromium without a GPU, with a 3 Mb/s stream of 320x180 and a 2 s GOP. A run has 16 honest and 4 hostile tabs of Proofcast, which withhold and
each forge once. Beside them run 16 tabs of p2p-media-loader 5.1 with hls.js, without attackers, at their default settings on 2 s segments. Other tenants shared the host, so CPU times vary.

| Figure | Target | Proofcast | p2p-media-loader |
|---|---|---|---|
| Encoder to screen, p50; p95 | 2 s at p95, and a quarter of theirs | 0.67 to 0.73 s; 0.84 to 0.99 s | 19.2 to 19.4 s; 20.0 to 20.3 s |
| Page load to first picture, p50; slowest tab | 1 s at p95 | 0.45 to 0.61 s; 0.79 to 0.89 s | 0.39 to 0.51 s; 0.54 to 0.76 s |
| Error-free seconds | 99.9% | 100% of 1,406; no picture froze | Not counted; no picture froze |
| Offload | 90% | 92.1 to 92.2% | 89.3 to 92.1% |
| Cores per tab, all browser processes included | 0.25, and no more than theirs | 0.40 to 0.47, or 1.8 to 1.9 times (missed) | 0.22 to 0.26 |

Each run ended with 4 bans for its 4 forgers, and no honest tab had stopped. An honest tab uploaded 1.55 to 1.56 times the stream on average.
The delay of p2p-media-loader depends on the playlist, here 10 segments. With a shorter one it has been measured at 8 to 10 s.

## Verification

`cargo bench -p proofcast-lab --features variants --bench variants`, microseconds per chunk, medians of two or three runs:

| Scheme | With SHA and AVX | Without |
|---|---|---|
| One Ed25519 signature per chunk | 65 to 68 | 70 |
| Manifest, no loss | 2.3 to 3.2 | 6.5 |
| Manifest, 2 of 48 chunks decoded | 3.2 to 4.3 | 8.7 |

The last column is one run with `sha2`'s `force-soft` feature and `--cfg curve25519_dalek_backend="serial"`. Its last row adds the
separately timed scalar decoder, and at 8 times less than a signature it misses the target of 10.

## Viewer CPU and memory

```sh
cargo build --release --bins --examples
target/release/examples/benchmark cpu --duration 10s --viewers 500
```

Each viewer is a process on loopback that relays an uneven 3 Mb/s stream and serves one player, whose
output is compared with the source. A team of bare UDP forwarders runs at the same time. Figures are
ranges of three runs on 32 cores, alternating with commit 1c229e9. CPU is in cores.

| Team | Viewer CPU | Viewer / forwarder (target 1.5) | Peak memory (target 20 MiB) | Splitter CPU |
|---|---|---|---|---|
| 500 | 0.0095 to 0.0102 | 1.07 to 1.14 | 16.5 MiB | 0.056 to 0.057 |
| 500, 1c229e9 | 0.0096 to 0.0104 | 1.00 to 1.09 | 17.7 MiB | 0.069 to 0.077 |
| 500, as the release archive is built | 0.0087 to 0.0094 | 1.04 to 1.05 | 15.3 MiB | 0.049 to 0.053 |
| 20 | 0.0094 to 0.0096 | 2.7 to 2.9 (missed) | 16.1 MiB | 0.030 to 0.032 |
| 20, `--wake-per-datagram` | 0.0122 to 0.0132 | 3.9 to 4.0 | 16.1 MiB | 0.031 to 0.034 |

The table is of protocol 2 or earlier. On commit e39dfa5, in three runs of 500 viewers, a viewer takes 0.0128 to 0.0140 core, which is 1.11 to 1.41 times a forwarder,
and at most 20.2 MiB, which just misses the target. The splitter takes 0.108 to 0.125 core. The host was busy: the cores waited for it 25 to 159 s in all in each run.
With protocol 4, a mesh viewer takes 0.013 core and a bounded one 0.014, against 0.025 in release 0.2.0. Its peak memory is 26 MiB, which misses the target.

In a team of 20 a forwarder gets a whole block in a few wakeups. Fed evenly (`--forwarder-interval 1ms`) it costs more than a viewer.
On 2 cores the ratio is 4.3 to 4.5.

Beside P2PSP's C++ peers (core 9aa9374), in teams of 20 on 2 cores, three alternating runs:

| System | Viewer CPU | Proofcast / it | Viewer memory | Splitter CPU |
|---|---|---|---|---|
| Proofcast | 0.0124 to 0.0131 | | 17.1 MiB | 0.042 to 0.045 |
| P2PSP STrPe-DS (serves no player) | 0.050 to 0.055 | 0.23 to 0.26 (target 0.33) | 10.4 MiB | 0.062 to 0.068 |
| P2PSP DBS (unsigned) | 0.0100 to 0.0116 | 1.09 to 1.27 | 7.3 MiB | 0.008 to 0.009 |

`target/release/examples/memory scenarios/three_hours.toml report.json` counts each state machine's heap through a three-hour match of
500 viewers with churn, floods and two failovers (42 minutes on 22 cores). A viewer's mean stays at 2.2 to 2.3 MiB, with a peak of 2.9.
Every second is error-free.

## Waiting times

`benchmark startup [--bitrate-kbps 15000]`, 26 cores, three runs of 40 launches with a 2 s GOP, until the
player has a whole keyframe (target: 1 s at p95). It runs on loopback; a home link adds its round trips.

| Stream | p50 | p95 | Maximum |
|---|---|---|---|
| 3 Mb/s | 91 to 94 ms | 124 to 151 ms | 217 ms |
| 15 Mb/s | 92 to 108 ms | 113 to 149 ms | 168 ms |

`benchmark latency --input KIND [--bitrate-kbps 20000]`, one run of each of the UDP, RTP, HTTP and standard inputs to the HTTP, UDP and
standard outputs. SRT adds about 130 ms, its latency setting. A file's first byte takes 87 to 159 ms.

| Stream | Input to player, p50 | p95 | Launch to first byte |
|---|---|---|---|
| 3 Mb/s | 104 to 114 ms | 181 to 190 ms | 87 to 102 ms |
| 20 Mb/s | 42 to 48 ms | 77 to 89 ms | 70 to 89 ms |

`benchmark commands [--bans 10000000]`, 26 cores, three runs, SQLite. All bans but one have no proof.

| Step | 1,000,000 bans | 10,000,000 bans |
|---|---|---|
| Splitter start until `/healthz` is ready | 1.0 to 1.1 s (target 10 s) | 12.9 to 13.6 s |
| Splitter peak memory | 234 MiB | 1,433 MiB |
| `bans list --json` into a pipe | 0.8 to 1.2 s | 9.4 to 12.7 s |
| `bans proof`; `verify-proof` | 4 to 5 ms | 4 to 7 ms |
| `init` | 10 to 16 ms | 10 to 43 ms |
| Dashboard `/`, `/api/status`, `/metrics`, any page of `/api/bans` | under 2 ms | under 5 ms |

## Known weaknesses

Each figure is one `sim` run. These scenarios break promise 4, or did so in their last run:

| Scenario | Condition | Error-free seconds | Worst class |
|---|---|---|---|
| `match_night_hard_nat`, seeds 8101, 8102 and 8104 | UDP is blocked, and there is no cache. A class of one or two viewers on a slow link gets 98.2% to 98.9% of its chunks on time. Seeds 8100 and 8103 keep the promise. | Not recorded | 93.8% or less |
| `flooded_downlink`, seed 1 | Expelled attackers fill 80% of a 12 Mb/s downlink. Seed 2 keeps the promise. | 99.2% | 96.5% of chunks |
| `mostly_phones` | 80% of the viewers have 256 kb/s of uplink, which TCP's acknowledgments nearly fill. The file's seed keeps the promise; other seeds and larger teams may not. | 86% to 98% | 92% to 99% of chunks |
| `few_open_nats`, with 4% open NATs | Nearly all members that a symmetric NAT reaches are hostile | 89% | 90% of chunks |
| `vdsl_starve_and_lie`, seed 2, with `link_classes.4.nat=symmetric` | Attackers starve a slow class behind symmetric NATs. The worst viewer gets 79%. Seed 9501 fails too. | 99.3% | 96.3% of chunks |
| `satellite_stripes`, with 400 ms of link delay | The deadline leaves no time for a redispatch. The class keeps the promise, and its worst viewer may not. | 98.6% | One viewer: 98.4% of chunks |
| `fast_class_outage` | 55% of a mesh go offline at once. Some seeds keep the promise. | 93% to 99% | 98.6% to 99.9% of chunks |
| `long_flushed_stall`† | An 8 s encoder stall is flushed faster than a 12 Mb/s downlink can take it | 94.1% | 85% |

`single_victim_unsolicited` misses expulsions: each of those forgers signs one forgery, of a number that a dying splitter never issues, and then no key is left that could prove it.

- When a bounded team fills in 3 s (`limits/kickoff`), its startup p95 is 1.3 s. `weak_uplinks` has 99.3% error-free seconds, and a team 300 ms of round trip wide has 97.5%.
- Downlinks of 1.5 to 1.8 streams miss the target of 99.9% error-free seconds, mostly after a failover. In `saturated_splitter` with seed 9402 the failover misses 4,123 pairs. Outside it, the worst viewer gets 98.5% of its chunks on time.
- In `partitioned_full_team`, the worst class gets 99.4% to 99.8% of its chunks on time on four seeds, and the worst viewer 96%.
- `isolated_minority_full_team` (98.6% error-free seconds) and `split_team` (97.9% on the worst of four seeds) keep promise 4 for every class, but miss that target. An isolated viewer gets as few as 94% of its chunks on time.
- A newcomer on such a downlink or a satellite link can miss most of a few seconds after its join, so a short stay can have far less than 99% on time.
- The lab counts a missed expulsion for a forger whose own joins have replaced its session. Its datagrams fail authentication, so no viewer reads them.
- In `long_paths` the worst class gets 99.6% to 99.9% of its chunks on time on seeds 9501 to 9503. The worst viewer gets 99.4% or more on two of them, and 57% on the third, where it loses part of one second.
- Attackers that request exactly their quotas raise mean upload to 1.9 times the stream. False fallback claims lower offload to 0.80 (`fallback_drain`, 150 viewers).
- A splitter [notices a link below `limits.uplink_kbps`](../docs/delivery.md#a-narrow-link) only once it has filled it. If the link's queue holds less than 170 ms, viewers can lose media until then.
  In a full team it does not notice a policer that has no queue, and `match_night` on a link of 12 Mb/s has only 94% error-free seconds, because the successor does not recover within the run. Set `uplink_kbps` to a rate that you have measured.
- A splitter that is cut off from the store and every other splitter relies on reporters to carry a ban to its standby. If none can, and the splitter fails, the ban binds the successor only when a viewer reports it again. The successor
  admits nobody new for 600 ms to allow for that. [The store page](../docs/store.md#outages) has the other limits.
- The first loss on a clean feed reaches viewers if it shows only after its block was sealed, as a loss of audio alone can, and no standby
  has reported those packets by then. A loss of only padding and PCR packets can pass without being counted.
- A loss also passes if the other feed has one in the same frame, or in the same run of filler.
