# Viewer CPU and memory

The targets for one `proofcast watch` process at 3 Mb/s, relaying and serving a player: a third of
P2PSP STrPe-DS, 1.5 times a bare UDP forwarder, and 20 MiB. The first and the last are met. The second
is met in a team of 500 and missed in a team of 20.

All figures are from virtual AMD EPYC machines, on loopback, at commits 970eaff to c1f8ee3 unless
stated. CPU is the scheduler's run time in cores, over 12 s. The tool is
`crates/proofcast/examples/benchmark`; it compares every player's output with the source.

## Roofline

From the costs of single operations in a hot loop:

| Work per second | Count | Each, us | Core |
|---|---|---|---|
| Send and receive a datagram | 325 | 8 | 0.0026 |
| Hash a chunk | 310 | 1.1 | 0.0003 |
| Verify a manifest | 6 | 55 | 0.0003 |
| Sign a relay turn (team of 20) | 15 | 35 | 0.0005 |
| Total, without wakeups, MACs, decoding or a player | | | 0.0037 |

The forwarder in a team of 20 measures 0.003, close to the first row. A viewer measures 0.009 to 0.013.

## Beside P2PSP

P2PSP/core 9aa9374 with the war-games console, `-O3 -DNDEBUG`, 1,316 B chunks, ported to current Boost
and OpenSSL 3. Teams of 20 on 2 cores, run alternately.

| Run | STrPe-DS peer | Unsigned DBS peer | Proofcast viewer | Forwarder | Viewer / STrPe-DS |
|---|---|---|---|---|---|
| 1 | 0.0504 | 0.0117 | 0.0116 | 0.0028 | 0.23 |
| 2 | all peers exited; cause not examined | 0.0124 | 0.0118 | 0.0029 | |
| 3 | 0.0582 | 0.0126 | 0.0134 | 0.0032 | 0.23 |
| 4 | 0.0553 | not run | 0.0132 | 0.0029 | 0.24 |

The STrPe-DS peer serves no player, which favours it. The splitters took 0.062 to 0.070 (STrPe-DS),
0.008 to 0.009 (DBS) and 0.029 to 0.036 (Proofcast). P2PSP needs less memory: 10.4 and 7.3 MiB against 17.

Three earlier STrPe-DS runs shared the machine with compilers and gave 0.025, 0.027 and 0.037. The
first two received only 169 and 196 of 285 chunks a second. A CPU figure needs the datagram rate beside it.

## Profile

Before the changes below: kernel 43% (`sendmmsg` 18, `epoll_wait` 13, `recvmmsg` 6, the player's
`writev` 4), Tokio 12%, Ed25519 10%, protocol logic 8%, allocator 6%, other libc 5%, SHA-256 4%,
erasure decoding 3%, MACs 2%. No user-space function exceeds 4%.

## Each change by itself

Teams of 20 on 32 cores, all variants at the same time, three runs. Each team has its own random
source, so its datagram rate varies by about 5%, which is as much as most of these gains.

| Variant | Runs 1, 2, 3 | Wakeups/s | Mean change | Decision |
|---|---|---|---|---|
| Before (b12abd4) | 0.0093, 0.0102, 0.0105 | 71 | | |
| A: a player waits for packets first and for its timer second | 0.0089, 0.0100, 0.0105 | 67 | -2% | kept |
| B: one push per wakeup, no status timer while media flows | 0.0092, 0.0100, 0.0103 | 68 | -2% | kept |
| A and B, the reference for the rows below | 0.0091, 0.0096, 0.0099 | 64 | -4% | default |
| `--wake-per-datagram` | 0.0121, 0.0132, 0.0138 | 108 | +37% | a switch, off |
| `recvfrom` and `sendto` on the same timer (`portable_calls.rs`) | 0.0090, 0.0096, 0.0100 | 62 | 0% | used off Linux |
| The viewer as a spawned task instead of in `block_on` | 0.0095, 0.0100, 0.0103 | 62 | +4% | dropped |
| `lto = true`, `codegen-units = 1` | 0.0085, 0.0091, 0.0098 | 63 | -4%, -0.9 MiB | off: slows every release build |
| `TICK_INTERVAL` of 40 ms instead of 20 | 0.0077, 0.0084, 0.0088 | 40 | -13% | dropped: up to 20 ms more a hop |

Wrong guesses:

- That `recvmmsg` and `sendmmsg` matter. The whole gain of batching comes from the timer.
- That Tokio's 12% was the `select!` per event, or `block_on` waking itself. Removing either changed little.

The 40 ms tick prices a wakeup at about 50 us, so 64 wakeups are a third of a viewer's CPU.

## Second pass: idle ticks and decoding

On 2 cores beside compilers (load average 5 to 20), one build with temporary switches, runs in turn.

| Variant | Team of 20, three runs | Its wakeups/s | Team of 9, one run | Its wakeups/s |
|---|---|---|---|---|
| Reference | 0.0110, 0.0113 | 23, 46 | | |
| C: decode after the batch of datagrams | 0.0110, 0.0106, 0.0103 | 28, 51, 43 | 0.0143 | 61 |
| C and D: no ticks between blocks | 0.0110, 0.0112, 0.0119 | 22, 27, 27 | 0.0122 | 43 |

C: parity overtakes data within a batch, so 6% of chunks were decoded with no loss at all. The gain of about 3% is within
the noise; erasure coding is now 1.5% of the profile.

D: a viewer that has played everything sleeps until a datagram or its next timer (`viewer/idle.rs`), reads again 4 ms later
for the rest of its turns, and then returns to the tick. The estimate was 13%. The team of 9 gained 15%. The team of 20 gained
nothing or lost up to 15%: waiting for a core had already merged its ticks.

Three teams of 9 at once, to give the variants equal noise, got too little CPU: all nine runs failed the output check. One team
with a third of its viewers on each variant gave these, at load averages of 17 to 28. All four failed the output check too.

| Team | Reference | C | C and D |
|---|---|---|---|
| 21 | 0.0125 | 0.0118 | 0.0113 |
| 9 | 0.0139 | 0.0146 | 0.0143 |
| 21 | 0.0121 | 0.0115 | 0.0120 |
| 21 | 0.0080 | 0.0083 | 0.0072 |

D has no clear gain, and each new timer must be added to it, so it is a switch that is off: `--skip-idle-ticks`. It needs a
measurement on an idle machine.

The build before this pass and the one with C, D and the shared ring, in turn in a team of 20, took 0.0116 and 0.0124 against
0.0115 and 0.0114 core, and 18.1 and 17.5 against 16.4 MiB. Link-time optimization was not measured again.

The profile after both, in a team of 20: kernel 45% (`sendmmsg` 24, `recvmmsg` 8, `writev` 5, `epoll_wait` 4), Ed25519 11%,
Tokio 8%, allocator 8%, protocol logic 7%, SHA-256 4%, MACs 2%. The ratio to the forwarder on this machine stayed at 3.6 to 4.3.

**The target of 1.5 is out of reach in a team of 20 while each datagram is sent separately.** The forwarder is a quarter of a
viewer, so 1.5 allows 38% of the present cost. Sending and receiving take 32% and cryptography 17%. Not built: UDP segmentation
offload, which could merge a relay's 2.7 datagrams a block to each teammate and save an estimated 15 to 20%. In a team of 500 a relay
has at most about one turn a block, so it would gain nothing there.

## The forwarder's cost depends on the arrival pattern

| 32 cores | Forwarder | Its wakeups/s | Viewer | Ratio |
|---|---|---|---|---|
| Team of 20, a block at a time | 0.0032 to 0.0035 | 29 | 0.0091 to 0.0099 | 2.8 to 2.9 |
| Team of 20, forwarders fed evenly (`--forwarder-interval 1ms`) | 0.0115 to 0.0136 | 335 | the same | 0.73 to 0.79 |
| Team of 500, a block at a time | 0.0111 to 0.0123 | 185 | 0.0106 to 0.0121 | 0.92 to 1.04 |

In a small team on loopback, a block reaches an unpaced forwarder so fast that it gets 11 datagrams per
wakeup. The benchmark keeps this strictest pattern as its default. On 2 cores the ratio is 4.1 to 4.6.
In the team of 500 the forwarders received 9 to 13% fewer datagrams than the viewers.

## Memory

[viewer-memory.md](viewer-memory.md) has the later work. Peak resident size, shared pages included: 17.0 to 17.4 MiB in a team of 20, and 18.4 to 18.5 MiB in a
team of 500. At 15 Mb/s a viewer takes 29 MiB and 0.030 to 0.033 core (two runs).

## Failures

- **Kickoff with 500 viewers.** Launched within seconds of the splitter's start, viewers skipped chunks in
  all nine runs, and 99% of a sampled viewer's repair requests failed. The first six runs aborted on that.
  The benchmark now prints the skips of the warm-up (means of 423, 22 and 15 chunks per viewer; the host
  was oversubscribed in the first) and checks the outputs after it, where all 500 were identical to the
  source. That separates two measurements and fixes nothing. The untested guess is that no viewer has
  measured its uplink yet, so few relay or serve repair, and `fallback_kbps` covers only about 60 viewers.
- The first two runs with 20 viewers, made together on a heavily loaded machine, failed the output
  check. They took 113 s instead of about 40, and the benchmark did not yet report where or why the output
  differed. No later run with 20 viewers failed it, so the cause is unknown.
- One run failed because the benchmark probed a port for TCP and used it for UDP. It now probes both.

## Against the baseline, on 32 idle cores
Three alternating runs of 10 s at ba7d62d. The five teams of 20 of this build ran at the same time, the baseline's alone.

| Build | Team of 20 | MiB | Team of 500 | MiB |
|---|---|---|---|---|
| `baseline` | 0.0089 to 0.0111 | 17.4 | 0.0096 to 0.0104 | 17.7 |
| Now | 0.0094 to 0.0096 | 16.1 | 0.0095 to 0.0102 | 16.5 |
| Link-time optimization, one codegen unit | 0.0087 to 0.0096 | 14.9 | 0.0087 to 0.0094 | 15.3 |
| `--skip-idle-ticks` | 0.0089 to 0.0093 | 16.0 | | |
| `--wake-per-datagram` | 0.0122 to 0.0132 | 16.1 | | |

Viewer CPU has not improved on the baseline, which already had the manifest and timer batching. Link-time optimization saves 5% for
more than twice the build time, so only the release archive uses it. Idle ticks save 6%, too little for a second list of timers to keep right.

## Third pass: libraries

The target was 0.010 core for a bounded viewer, which is 0.42 times that of 8d62bb2.

### Primitives

Microseconds, the best of 30 batches, over several runs on a busy Xeon.

| Operation | Rust crate in use | `ring` | AWS-LC | `graviola` |
|---|---|---|---|---|
| Sign | 17 to 19; version 3 the same | 35 | 14, beside `graviola`'s 14 | 9 to 14 |
| Verify | 52 to 63 | | 61 | |
| Key agreement | 45 to 57 | | | 25 to 36, without converting the key |
| SHA-256 of a chunk | 1.0 | 1.05 | | |
| ChaCha20-Poly1305 of 60; 1,316 bytes | 1.9; 3.2 | 0.26; 1.1 | Not timed alone | |

AWS-LC now signs and encrypts on Linux, and tests compare its bytes with the portable crates'. `graviola` was as fast, but it requires recent CPU features and has no fallback.
In a bounded team's `sim`, signing fell from 22% of 108 CPU-seconds to 17% of 70. One codegen unit did nothing for `curve25519-dalek`. Release builds now use thin link-time optimization,
which was not timed by itself. [The allocator](allocator.md) saves about 5%, and [swarm-cost.md](swarm-cost.md) has the changes of the state machine.

### Result

Teams of 60 `watch` processes on loopback, old and new side by side, three times, on a Xeon with a load of about 70 on 32 cores. Every second was error-free.
Pushes, which came before this pass, are a large part of the bounded gain: with them and the first changes of this pass the ratio was 0.78.

| | 8d62bb2 | cb054c8b | Ratio |
|---|---|---|---|
| Bounded: core; wakeups a second | 0.0240 to 0.0256; 160 to 186 | 0.0143 to 0.0145; 102 to 107 | 0.58 (target 0.42) |
| Mesh | 0.0131 to 0.0138; 114 to 119 | 0.0125 to 0.0131; 112 to 116 | 0.95 |
| Peak resident MiB; private MiB | 19.7; 7.0 | 25.7; 8.5 | |

Most of the added resident memory is pages of the larger executable, which processes share. An alternating comparison on an idle machine was void: two teams ran at once in one
network namespace, and one of each pair played nothing, which showed as 0.004 core. Its valid halves were 0.0228 to 0.0269 for the old bounded viewer, and 0.0131 to 0.0136 for the new mesh viewer.

### What stands in the way

A viewer wakes about 100 times a second and takes 140 us each time, with cold caches. No function has more than 4% except the context switch, with 8%. Sending is 12%, signing 7%, and the allocator 6%.

| Wakeups a second (from a short trace) | Cause | Why it stays |
|---|---|---|
| 47 | The tick | A longer one adds latency to every hop |
| About 25 | The thread that writes to `stdout` | A stalled player must not delay relaying |
| About 15 | Tokio's timer wheel, which wakes at each boundary of 64 ms that a sleep crosses | It needs a timer outside the runtime |

| Not built | Reason |
|---|---|
| More GSO, and GRO | A tick sends about 7 datagrams to 32 neighbors, so few share a destination. Runs of three or more use GSO already. |
| Reusing the headers of `recvmmsg` (2%) | `nix` does not reset their lengths, and they cannot move between threads |
| One signature for all chunks of a block that a relay forwards in one tick | It would remove about two thirds of the signatures (estimated), but needs a new proof format, and a check of it needs the manifest |
| Profile-guided optimization | It suits a flat, cold profile, but `cargo build` cannot do it |
