# The simulator

## Problem
A full team moves about 175,000 datagrams a second, and two cores hold roughly 100 real viewers.
Tuning delivery and searching for failover faults need more viewers and more runs than that, and a
failure is useful only if it repeats.

This entry was written afterwards from the code. It gives the design and what each choice costs.
No figures for the alternatives were recorded.

## Design
| Choice | What it gives | What it costs |
|---|---|---|
| The production state machines, with real bytes, MACs and signatures | Forgeries and proofs are real, and the checker verifies each ban's proof | Cryptography and copying for every datagram |
| Conservative parallel simulation: threads meet once per window, whose length is the shortest path delay | No rollback. Packets are ordered by arrival, sender and sequence, so the history is identical on 1, 2 and 3 threads (tested) | A descheduled thread stalls all others at the barrier. A path gets at least 0.5 ms |
| A link is two halves that share no state | Each half belongs to one thread, and `--mode net` uses the same code in separate processes | No shared bottleneck between households |
| TCP as segments on the same links, with RFC 6298 timers and TLS round trips | A roster competes with media, and a host without power closes nothing | Nothing is encrypted, and the window follows the delivery rate, which is kinder under random loss than CUBIC |
| One random stream per domain and node | A protocol change leaves joins, faults and loss bursts at the same times | |
| Each process's clock starts at 0 | Code that compares two nodes' clocks fails | |
| Each source packet is a function of its index, and ends with it | The checker identifies output without trusting chunk numbers or manifests | The stream does not decode |
| A host's step has two halves, inputs and outputs | A crash can fall between accepting a proof and sending the ban | |

## Speed
`lab run` should keep up with real time on two cores, and 120 s of `match_night.toml` took 270 s. That target is still missed.
The profile of a full team in steady state is flat:

| Share | Where |
|---|---|
| 25% | glibc's allocator. A 1,316-byte payload is above its thread cache's limit |
| 18% | Ed25519 and X25519. During the joins, which set up 250,000 link keys, it is the largest part |
| 16% | The simulator: packet heaps, NAT tables and the recorder |
| 14% | Protocol logic |
| 6%, 6%, 3% | Reed-Solomon (a third of it is matrix inversion), SHA-256, MACs |

Even a free simulator would gain a sixth, where the target needs more than half. The options were timed on the first 20 s, on
one core of a loaded machine, once each. Two baselines of nearly the same code took 62 and 70 CPU-seconds, so only large
differences mean anything.

| Option | CPU-seconds | Decision |
|---|---|---|
| One stored copy of each chunk per thread; every viewer still hashes its own datagram | 64, against 62 | Kept for memory, which fell from 1,303 to 427 MiB with an identical report. The expected gain from fewer cache misses did not show |
| glibc with huge pages | 65, against 70 | Needs an environment variable at process start |
| mimalloc with huge pages, preloaded | 54, against 70 | The best gain, but the allocator is per binary, and its effect on a viewer's resident memory is unmeasured |
| mimalloc without them, on a team of 100 for 70 s | 38, against 41 | The same |

For many cores, a thread that has finished its own peers takes those of another, and waits by yielding for 0.5 ms before it
sleeps. A window holds under 1 ms of work per thread on 32 cores, so fixed partitions would wait for the unluckiest one. This
was reasoned, not timed against the earlier scheduler.

## What it cannot show
CPU time is free, the store is in memory, and the drivers are a second implementation of the real
ones. Faults in tokio, TLS, etcd or the kernel need `--mode net` and the system tests.

## Checking the checker
Each checker test takes one passing simulated history and alters one thing: a flipped bit, a
repeated chunk, a member that drops the forger 5 s late, a chunk at 2,001 ms, a second manifest for
a block. The matching criterion has to fail with the expected value. A simulated base keeps the
tests honest about what real histories contain.

## A fault in the lab itself
The first test of the churn rate counted 0 departures in ten plans of `match_night.toml`. The
planner applied churn only up to the last population event, so a scenario without events had none,
in both modes, and every figure taken before the fix was measured without churn. No run looked
wrong, because a missing stress only makes results better. Test the inputs of an experiment, not
only its checker.

## A forgery of a chunk that never existed
`missed_expulsion_count` blamed the product for forgers whose only forgery named the next block of a splitter that had just
lost power. That block is never sealed, so nobody lacks its chunks and no manifest can prove the forgery. A forgery now counts
only if its block was sealed. A viewer used to record only each forger's first forgery, which would then have hidden a later
one that counts. It now records until it knows that one of the blocks exists, and a checker test covers that order.
