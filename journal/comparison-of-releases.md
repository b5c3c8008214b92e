# Comparison of the releases

The question was where a user of 0.3.0 waits longest, and what is worse than in 0.2.0 (8d62bb2) and in the first build (1a85bcc).

## Commands, interfaces, CPU and memory

`scripts/time_interfaces.py` ran release builds on an idle virtual 32-core AMD EPYC, on loopback. Each earlier build took turns with 0.3.0, three times, on a machine of its own.
The column of 0.3.0 is commit 537916e4, from the turns with 1a85bcc. A cell is the range of three trials. A trial takes the median of five joins or ten requests, and runs a command once.

Each trial has tickets, SQLite and 24 viewers in one mesh. The *small* one has 3 Mb/s, 100 bans, a report of one group over two hours, and a demo of 12 viewers.
The *large* one has 15 Mb/s, 200,000 bans, a report of 200 groups, and a demo of 40. The reports are synthetic, without renditions or regions.

| Milliseconds | Small: 1a85bcc | 0.2.0 | 0.3.0 | Large: 1a85bcc | 0.2.0 | 0.3.0 |
|---|---|---|---|---|---|---|
| `init` | 6-9 | 8-11 | 9-10 | 7 | 8-11 | 8-9 |
| `certify-splitter` | 4-6 | 5-7 | 5-6 | 4-5 | 4-7 | 5-6 |
| Splitter's launch to `/healthz` | 23-29 | 65-89 | 93-106 | 208-262 | 368-422 | 436-529 |
| `watch` launch to 16 kB of output | 89-100 | 72-104 | 27-29 | 89-92 | 70-89 | 10-13 |
| `demo` launch to its URLs | 483-505 | 627-673 | 1,250-1,268 | 1,209-1,268 | 1,445-1,495 | 1,914-2,101 |
| `bans list --json` | 5-6 | 5-6 | 5-8 | 280-302 | 380-424 | 261-342 |
| `bans proof` | 4 | 3-5 | 6 | 5 | 4-6 | 6-7 |
| `verify-proof` | 3-5 | 3-4 | 4-5 | 3-4 | 3-5 | 4-5 |
| `bans pardon` | | 1,009 | 1,010-1,011 | | 1,161-1,242 | 1,143-1,168 |
| `match end` | | 5,031-5,276 | 4,775-5,276 | | 4,774-5,023 | 5,276-5,531 |
| `match start` | | 11-16 | 13-15 | | 11-15 | 15-24 |
| `report --html` | | 15-20 | 18-19 | | 808-938 | 194-235 |
| `/api/report` | | 13-15 | 8-9 | | 991-1,201 | 182-210 |
| `/api/bans` | 1.0-1.7 | 1.4-1.9 | 1.4-1.7 | 1.1-1.2 | 1.3-1.5 | 1.2-1.4 |
| Dashboard, both `/api/status`, `/metrics` | 0.4-0.6 | 0.4-0.6 | 0.4-0.6 | 0.4-0.6 | 0.4-0.7 | 0.4-0.6 |
| First HLS request to the first whole segment | | | 1,481-1,749 | | | 1,044-1,206 |
| HLS playlist; segment | | | 0.4-0.7; 0.4-0.6 | | | 0.4; 0.6-0.7 |
| C library: start; stop | | | 0.4; 0.6-0.7 | | | 0.4-0.5; 0.6-0.8 |
| C library: start to `watching` | | | 42-45 | | | 26-28 |

| Resources | Small: 1a85bcc | 0.2.0 | 0.3.0 | Large: 1a85bcc | 0.2.0 | 0.3.0 |
|---|---|---|---|---|---|---|
| Viewer, thousandths of a core | 9-10 | 11-13 | 12-13 | 26-27 | 30-32 | 33-36 |
| Viewer, MiB: peak; private | 16; 6 | 19; 7 | 26; 10-11 | 22; 12 | 26; 13 | 37-38; 23 |
| Splitter, thousandths of a core | 34-42 | 77-86 | 88-98 | 55-59 | 127-146 | 165-187 |
| Splitter, MiB: peak; private | 17; 5 | 35; 19 | 58-59; 37-38 | 52-53; 40 | 115-116; 99 | 182-185; 160-164 |

### What was fixed

| Gap | Cause | Before | After |
|---|---|---|---|
| An app's start | The library starts without addresses. The driver requested the lookup, and then read its result, only at its 250 ms status timer. | 616-791, on a busy machine | 215-278 |
| The same | The first address then waited for the interval between two attempts. | 215-278 | 26-45 |
| The large report, which a dashboard reads every 5 s | Every sample was cloned with its maps at least six times. One sorted list of references replaces the tables. | 808, on a busy machine | 194-235 |

Two first measurements were wrong. The first byte of `watch` can be a table and no media. A playlist seemed to take 2 s, because a viewer [holds an early reload](hls.md) of the same player.

### What remains

- `match end` waits for the play deadline and the final figures, and `bans pardon` for 1 s of replication. An HLS segment is whole only at the next keyframe; low-latency players start on parts.
- The demo starts four splitters, one after another, where it had two.
- **One small ticketed mesh costs more than in 0.2.0:** up to 12% more CPU for a viewer and 10% to 25% for the splitter, and 60% to 100% more private memory.
  Such a stream is now encrypted on every path, and [mimalloc](allocator.md) holds more memory; neither share was measured here. Without tickets, one run on a busy machine gave viewers equal CPU, and 8.4 against 6.5 MiB.
  The splitter's 16 shards took 0.03 core in that run, in both releases, although only one had a team.

## Simulated delivery

Each build ran today's files with `proofcast lab run FILE --mode sim --seed N`, for seeds 1 to 3, and a cell is their range. 0.3.0 has the protocol code of commit b8fd5b1e.
Each build has its own simulator and attackers, and the [TCP model](one-tcp-model.md) changed before 0.2.0, so small differences mean little. Egress is 1 − `offload_ratio`, as a share of the stream times the audience.

| Scenario | Figure | 1a85bcc | 0.2.0 | 0.3.0 |
|---|---|---|---|---|
| `match_night`: 500, attacked | Source to output, p99, ms | Over 1% never arrive | 584-588 | 587-607 |
| | Source to verification, p50, ms | 329-363 | 246-248 | 243 |
| | Error-free seconds | 79-82% | 100% | 100% |
| | Egress | 2.4-2.9% | 0.92-0.93% | 0.72-0.73% |
| | Startup, p95, ms | Over 5% never start | 1,405-1,471 | 1,120-1,300 |
| | Slowest takeover, ms | 913-1,018 | 921-934 | 548-565 |
| | Slowest expulsion, ms | 53,821-70,930 | 617-864 | 1,322-3,672 |
| `attacks/no_attack`: 120 | Source to output, p99, ms | 399-400 | 398-402 | 397-402 |
| | Egress | 0.83-0.84% | 0.98-0.99% | 1.12% |
| | Startup, p95, ms | 506-929 | 559-645 | 474-738 |
| `small/home_networks` | Source to output, p99, ms | 699-725 | 752-1,151 | 798-830 |
| | Egress | 16% | 17-20% | 17% |
| | Startup, p95, ms | 1,464-1,651 | 1,442-1,649 | 1,313-2,184 |
| | Slowest takeover, ms | 655-664 | 640-687 | 355-364 |
| `small/high_bitrate` | Source to output, p99, ms | 645-669 | 1,031-1,300 | 683-693 |
| | Egress | 7.3-7.6% | 15-18% | 7.9-8.3% |
| | Startup, p95, ms | 673-1,972 | 2,234-3,017 | 1,232-1,635 |
| | Slowest takeover, ms | 801-806 | 803-814 | 413-530 |

The last three scenarios have 100% error-free seconds in every run. `match_night` gives the splitter 25 Mb/s of uplink, a quarter of what the file had at 1a85bcc.
Two figures are worse than in 0.2.0: the slowest expulsion in a full team, which stays within its 5 s, and the egress of a team without attackers.
