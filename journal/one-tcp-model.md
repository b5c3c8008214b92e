# One TCP model

## Problem
The lab had two. The simulator's window followed the delivery rate, so random loss did not shrink it. `net` mode had a fixed
window of 45 segments and a 200 ms timeout for every loss. Neither had been compared with a kernel. Viewers without UDP get the
whole stream over TCP, and fetching blocks over HTTP will depend on bulk throughput.

## Options
Only the chosen ones were built.

| Question | Option | Assessment |
|---|---|---|
| Algorithm | NewReno | Simplest, but no current host defaults to it |
| | BBR | Close to the old simulator. A broadcaster can enable it, but the product does not, so it would be the optimistic case |
| | CUBIC, RACK and tail loss probes | Chosen: Linux's defaults. Our links reorder, so a threshold of three duplicate ACKs would mistake jitter for loss |
| Payload | Bytes in every segment | A copy per segment, and framing in the simulator |
| | Items with declared sizes | Chosen. A block is one item, and only its last segment holds a reference |
| `net` mode | Model segments end to end in datagrams | The right RTT, but `lab swarm` talks to unmodified splitters, and the kernel would no longer close a killed process's connections |
| | Each node runs both ends across its own link | Chosen. The viewer's loop lacks the splitter's 10 ms of RTT, so by the Mathis formula a lossy 70 ms path is 17% too fast |

The old simulator scanned every outstanding segment on each ACK and each poll. The scoreboard now keeps them ordered by send
time, so an ACK costs a few tree operations. The model's 14 tests simulate about 80 minutes of bulk transfer in 1.3 s in the dev profile.

## Against the kernel
The test machine's kernel has no `netem`. `scripts/measure_kernel_tcp.py` applies the lab's link rules to a TUN device in its own
network namespace instead. These are bulk transfers with a 100 ms queue, beside the mean of two 120 s runs of that script:

| Link, Mb/s | `delay_ms` | `jitter_ms` | `loss_ratio` | Linux, kb/s | Model, kb/s |
|---|---|---|---|---|---|
| 5 | 20 | 0 | 0 | 4,823 | 4,826 |
| 20 | 50 | 0 | 0.002 | 3,159 | 3,330 |
| 20 | 20 | 0 | 0.01 | 2,688 | 3,022 |
| 20 | 20 | 0 | 0.03 | 1,412 | 1,548 |
| 20 | 20 | 0 | 0.1 | 524 | 625 |
| 20 | 25 | 15 | 0.004 | 3,318 | 3,354 |
| 20 | 40 | 30 | 0.01 | 1,338 | 1,257 |

The model is between 6% below and 19% above Linux 7.3, and no constant
was fitted to them. It is most optimistic at high loss; we did not isolate why. Two kernel runs of one point differed by up to 13%.
Against the Mathis formula it gives 1.00, 0.96, 0.88 and 0.86 at 0.1%, 0.4%, 1% and 2% loss.
Only steady throughput was compared with the kernel. Short transfers and timers are tested against computed round trips.

Two first drafts were wrong, and those computed tests found both:

- The receive buffer grew when the application read an item. One item of 600 segments was therefore limited to 128 KiB per round
  trip, and took 890 ms instead of 550. It now grows whenever no complete item is waiting.
- SACKs grew the window in slow start, so two losses left a window of 9 instead of 7. Now they do so only on a path that has reordered.

## Effect by itself
The same product before and after, 57 files on seeds 1 to 5. 51 files are within noise, and no metric has a trend over all files.
The medians over all runs barely move: expulsion 293 to 290 ms, failover 755 to 754 ms, startup 1,332 to 1,263 ms.
Four files that already failed on some seeds vary in either direction. Two files start to fail:

| File | Measure | Old model | New model |
|---|---|---|---|
| `match_night_hard_nat` | Failing seeds | 0 | 5 |
| | Worst viewer on time | 1 | 0.35 to 0.58 |
| | Slowest expulsion, ms | 766 to 1,397 | 4,389 to 5,698 (3 seeds above 5,000) |
| `attacks/fallback_drain` | Failing seeds | 0 | 3 |
| | Worst viewer on time | 1 | 0.91 to 0.96 |

Both are weaknesses of the product that the old model hid, and the files are unchanged. A viewer without UDP gets 3 Mb/s over one
connection. The Mathis formula allows 1.2 Mb/s on fixed wireless (100 ms, 1.5% loss) and 2.9 Mb/s on DSL (70 ms, 0.5% loss).
In a small copy with more such viewers and ample splitter uplink, only those two classes missed chunks, with 0.42 and 0.994 on time.
The slowest expulsions there were banned within 41 ms, and a fixed-wireless viewer without UDP dropped the forger up to 4.8 s later:
its roster updates share the backlogged connection. So the weakness breaks promise 2 as well as promise 4.

Untried remedies are several connections per viewer, BBR on the splitter's sockets, and a control connection that carries no media.
One HTTP connection with CUBIC will have the same ceiling, unless its cache is nearer.

## Cost
`small/home_networks` took 1.58, 1.57 and 1.56 CPU-seconds before, and 1.71, 1.67 and 1.54 after, alternately on a loaded machine.
The full sweeps took 258 and 285 CPU-minutes, on two different virtual machines.

## Left out
The product began to limit its segments to 1,220 bytes while this was measured. The model still uses the link's MTU, so a
loss-limited control connection is about a fifth too fast.
