# One splitter under a kickoff

`scripts/scale-test.sh` on 32 virtual cores, with 1,000,000 bans. The machine allowed 20,000 open files a process, so one
splitter held 34 teams (17,000 viewers), not the 100 that were planned. Load viewers skip the peer-to-peer relay; team 0 is real.

| Version | Join p99 | Real team, error-free seconds | Cause |
|---|---|---|---|
| First (three groups, 667 joins/s each) | 2.3 s | 0.2% | Blamed on the uplink estimator alone (uplink-pacing.md) |
| New estimator (one group, 2,000 joins/s) | 7.5 s | 5% | Median latency was 11.7 s in every link class, so it was not the viewers. The event loop read one feed datagram per iteration, and iterations took milliseconds. |
| Feed drained on every iteration | 28 s | 30% | With the whole stream to send, the state machine's thread was at 100%, 63% of it in the kernel. Joins outlived their 3 s timeout in the queue, were admitted anyway, and retried. |
| Two sender threads; joins that queued 300 ms are refused | 0.12 s | 100% | The two changes were not measured singly; only 41 joins were refused. |

No simulator run could have shown any of this: virtual time has no CPU.

## What is left
A team costs 0.045 to 0.065 core against a target of 0.02. Per second it sends about 700 turns and 625 pongs, receives 800
datagrams and writes about 600 roster deltas; at 8 to 20 us each on loopback, where the sender also pays for waking the receiver,
that is 0.02 to 0.05 core before any protocol work. Reaching the target needs fewer messages: pings every few seconds for members
without turns, and deltas that wait when they only remove. Neither is built.

Three such groups on the machine (50,000 viewers, 2,000 joins/s in all) took 4.9 cores and 1.4 GiB and resumed within 849 ms. The
load then ran out of CPU, with timers up to 1.2 s late, and the real team's 92.8% is `partial`. So 200,000 was not tried. One thread
will not carry 100 teams as it stands; a machine should run three groups.
