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

## What was left
A team costs 0.045 to 0.065 core against a target of 0.02. Per second it sends about 700 turns and 625 pongs, receives 800
datagrams and writes about 600 roster deltas; at 8 to 20 us each on loopback, where the sender also pays for waking the receiver,
that is 0.02 to 0.05 core before any protocol work. Reaching the target needs fewer messages: pings every few seconds for members
without turns, and deltas that wait when they only remove. Neither is built.

Three such groups on the machine (50,000 viewers, 2,000 joins/s in all) took 4.9 cores and 1.4 GiB and resumed within 849 ms. The
load then ran out of CPU, with timers up to 1.2 s late, and the real team's 92.8% is `partial`. So 200,000 was not tried. One thread
will not carry 100 teams as it stands; a machine should run three groups.

## Fewer messages
On a host with about 10% steal time, the same test collapsed: join p99 was 21 s and the real team had 62% error-free seconds.
The connection threads took 66% of the CPU, for handshakes and up to 34,000 roster writes a second.

| Per team and second | Before | After | How |
|---|---|---|---|
| Turns | 700 | 700 | |
| Pings, and as many pongs | 625 | 160 | The interval grows with the team to 3.2 s. A stall or a changed report pings early. |
| Roster deltas | 465 TLS writes | 465 datagrams | A ping acknowledges them. Losses and expulsions go by TLS. |
| Receipts | 280 | 300 | judging-turns.md |

Longer intervals hide crashed members, which matters when a team is full. So a refused join triggers a 300 ms liveness check and waits
for it. That also took the worst startup p95 of `match_night.toml` from 2,179 to about 1,700 ms.

| One group of 34 teams, noisy hosts, one run each | Cores at peak | Join p99 | Real team |
|---|---|---|---|
| Before | 3.6, still joining | 21 s | 0.62 |
| Both message changes | 2.05 | 0.46 s | 0.9997 |
| + reading on a 1 ms timer; load threads sleep 1 ms before they wait | 1.33 | 2.2 s | 0.9994 |

Most of the last step is not a gain of the product. 34% of the splitter's samples were in the wakeup of load viewers on loopback, which a
sender does not pay across a network. Its join latency was put down to a 2 ms budget for joins per iteration, now 6 ms.

With the same load threads on both sides, three groups and three alternating runs, a team took 0.0389 to 0.0430 core before and
0.0232 to 0.0253 after. That includes reused batches and preferring one sender thread, which were not measured singly.

**Roofline.** The sender threads' kernel time is half of the profile, for about 1,400 datagrams a second. So the 700 turns alone cost about
0.006 core and all sends 0.012. The target of 0.02 is missed by a fifth. Considered and not built:

| Option | Why not |
|---|---|
| Delay deltas that only remove | The team would send the whole stream to a departed viewer for longer. |
| Visit members every 1.5 s | Saves about 200 sends, but a newcomer pulls for that long. |
| One relay per chunk (`max_burst_size = 500`) | Saves 350 sends, but p99 is 631 ms. |
| Deltas inside pongs | The least messages, but only at 800 ms pings. |

Every run of three groups is `partial`: when all three fail over at once, the host's timers are 30 to 50 ms late at p99. One run of
the old build counted two banned admissions. Three earlier runs, one old and two new, failed a required criterion that was not recorded.
`lab swarm` dated an admission or a resumption when the viewer read the welcome, so a welcome in flight during the ban counted. Six more
runs logged every welcome and ban at the splitters. Four counted one banned admission each, and each of those welcomes had left 24 to
145 ms before its ban. So the count was a false alarm of that mode. Their real teams had 0.9917 to 1 error-free seconds.

An admission is now dated when its join was sent, the latest time that certainly precedes the splitter's decision. The welcome's own
timestamp is on the splitter's monotonic clock, which the checker cannot relate to a ban's wall time. The change exposed two blind spots.
A ban bound these admissions only once a viewer had read its confirmation; now it binds the banning epoch at once. And the welcomes of
an attacker's flood connections were not recorded. A wrong admission of a join that is in flight during the ban is no longer counted,
and shows only in the expulsion latency.

## Heap trimming and the later delivery changes
On a slower host, alternating with 9b4cad6: three groups took 3.12, 3.22 and 3.27 cores at peak against 3.09 and 2.97, so about 5% more.
The host could not carry three takeovers at once. The real team had 0.929 to 0.937 error-free seconds against 0.941 and 0.982, so the
new code may be somewhat worse when viewers lack CPU. With one group it had 1 and 1 against 0.9999.
