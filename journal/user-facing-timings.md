# What a user waits for

The question was which wait is worst, at the usual size and far above it. Figures are ranges of three
runs on loopback, on virtual AMD EPYC machines, at commits b12abd4 and 970eaff.

## Launch to first picture

`benchmark startup` on 32 cores: 40 new processes join a team of 20 one after another, at random points
of a 2 s GOP. The clock stops when the player has the whole first keyframe, identical to the source. No
decoder runs. The target is 1 s at p95.

| Stream | p50 | p95 | Maximum |
|---|---|---|---|
| 3 Mb/s | 106 to 107 ms | 167 to 220 ms | 331 ms |
| 15 Mb/s | 107 to 115 ms | 126 to 271 ms | 319 ms |

One run on 2 cores gave a p95 of 231 ms. Loopback has no round-trip time, and the keyframe is the demo
clip's at both bitrates, so these figures are the software's share only.

## Commands and the dashboard

`benchmark commands` on 32 cores, with SQLite in the page cache. One ban comes from a real forger; the
others are random and have no proof. The runs with 1,000,000 bans overlapped a team of 500 viewers.

| Step | 1,000,000 bans | 10,000,000 bans |
|---|---|---|
| Splitter start until `/healthz` is ready | 1.2 to 2.6 s | 13.8 to 15.0 s |
| Splitter peak memory | 283 MiB | 1,783 MiB |
| `bans list --json` into a pipe | 1.1 to 2.1 s | 8.4 to 10.6 s |
| `bans proof` | 5 to 9 ms | 5 ms |
| `verify-proof` | 3 to 5 ms | 3 to 4 ms |
| `init` | 11 to 17 ms | 7 to 10 ms |
| Dashboard `/`, `/api/status`, `/metrics` | under 2 ms | under 1 ms |
| Dashboard `/api/bans`, newest and oldest page | 1 to 37 ms | 1 to 2 ms |

## Inputs and outputs

One splitter and one viewer on 2 cores, with the demo clip padded by `ffmpeg -muxrate`. The first output
is timed from the splitter's launch, and includes 0.1 s (0.3 s with HTTP output) of pauses in the
measurement and ffmpeg's start for UDP, RTP and SRT. CPU is in cores, over 6 s.

| Input | First output, s | Splitter, 3 Mb/s | Splitter, 15 Mb/s |
|---|---|---|---|
| File | 0.31 | 0.035 to 0.046 | 0.055 to 0.069 |
| stdin | 0.28 to 0.30 | 0.034 to 0.045 | 0.057 to 0.068 |
| HTTP | 0.28 | 0.032 to 0.048 | 0.056 to 0.069 |
| UDP | 0.52 to 0.57 | 0.019 to 0.025 | 0.044 to 0.052 |
| RTP | 0.50 to 0.55 | 0.018 to 0.025 | 0.045 to 0.050 |
| SRT | 0.57 to 0.70 | 0.027 to 0.036 | 0.056 to 0.065 |

| Output | Viewer, 3 Mb/s | Viewer, 15 Mb/s |
|---|---|---|
| `/stream.ts` | 0.008 to 0.009 | 0.020 to 0.022 |
| stdout | 0.007 to 0.011 | 0.020 to 0.023 |
| UDP | 0.009 to 0.012 | 0.031 to 0.035 |

Every pair sustained the bitrate. The output was compared with the source for the first three inputs
only, because ffmpeg remultiplexes the others.

## Decision

Nothing was changed. The worst waits are the splitter's start and `bans list`. Both are linear, at 1 to
1.5 us a ban, and with 1,000,000 bans the start takes at most a quarter of its 10 s target. With
10,000,000 bans, memory (175 B a ban) matters before time does. The paced inputs cost about 0.015 core
more than UDP, once per process.
