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
