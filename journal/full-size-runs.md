# The main job on many machines

## Questions
One machine holds about six teams, has no real path between regions, and shares its CPU between servers and audience. So it cannot answer:

1. Do three regions, a core of three and a cache keep 99.9% of error-free seconds through a kickoff and three faults, when the audience is 10,000 and 50,000?
2. Which part of the servers grows faster than the audience? The forgers cause 3.3 bans a second in each team, and every node stores every ban.
3. What does a team cost the lab and its splitter on small machines, and so what do 200,000 need?
4. Do the core, the store and the election carry 90 edges, 3,400 joins and 1,300 bans a second, and do 135 teams move at once? Only a run of 200,000 loads them so.

## Method
`scripts/fleet` ([the manual](../docs/lab-network.md#a-fleet)) ran `scenarios/full_size.toml` in every team: 500 members at 3 Mb/s, 20% attackers, 10% churn a minute, joins within 60 s, 180 s in all.
The regions were 80, 100 and 140 ms of round trip apart. Each had a core node, an etcd member, groups of two edges, and one machine of 8 cores for each team, with its own nginx.
Servers had 2 cores up to 3,000 viewers and 4 above. The sealer stopped at 100 s, one active splitter at 125 s, and the third region's servers at 150 s.
Traffic crossed user-space tunnels on the same cores, with an MTU of 60,000, which spares TCP packets. The lab chose identities so that a team lands in one process,
and its viewers shared the results of identical checks. The faults were SIGSTOP, so the kernels still acknowledged TCP. Each row is one run, on other machines.

The plan was to go up only from a size that passes. None passed, and each next size ran after the largest fault of the last had a fix.

## Runs
| Viewers | Commit | Error-free, faults included | What it showed | Fix, and its own gain |
|---|---|---|---|---|
| 1,500 | 434058d with regions | 21%, 100% and about 81% in its three teams | A team took 4.1 cores. One host lost 30% of its CPU, and its team never recovered. | [A cheaper swarm](swarm-cost.md): 2.7 cores. [Slow viewers](collapse-of-slow-viewers.md) blame nobody. |
| 3,000 | 8b00a7b with cheaper routes | 98.4% | After the move every member requested the gap, 12,000 to 22,000 chunks a team. On one host that fed itself for 18 s. | [Members wait for the bursts](regions.md). The next run's 8 moved teams had 4 errored seconds, from 5,440 in 2. |
| 12,000 | a251e30 with that fix | 98.3% | One host lost 35 to 40% of its CPU, and had 24,293 of the 24,298 errored seconds. Expulsions took up to 7.8 s after the move. | The host repeats recent bans; not enough, see below. |
| 3,000, bounded, three renditions | 5d7dcfb with the change for slow viewers | 99.67%, at 0.99 of the reference bitrate | **120 invalid chunks** in one team. The lab also counted all renditions' numbers as one's. | [A repeated interval](rate-control.md) was found in `sim` and fixed. This run was not repeated, so the cause is inferred. |
| 52,000 | eb00527 | 72.9% | The sealer's host lost 70 to 90% of its CPU, and took the sealing back over 40 epochs in 35 s. 21 swarms then ran out of descriptors and exited. | A core with late links stands last: 6 to 38 epochs became 2 or 3 in the protocol tests. The lab bounds its cache connections. |
| 52,000 | | Void | Its start time passed while the files were copied. | |
| 52,000 | cfd8fa5 | 97.0% | Below. No core lost much CPU, so this run did not test the election's fix. | |

## Where the time goes
The job runs in real time, so the limits are those of each phase. Figures are p50; p90; p99; the last, in seconds.

| | 12,000 | 52,000 | 52,000: the 84 teams with enough CPU | Limit |
|---|---|---|---|---|
| Error-free seconds; outside the fault windows | 98.25%; 98.16% | 97.01%; 97.08% | 99.969%; 99.999% before the site's loss | 100% |
| Join to the first error-free second | 0.63; 1.07; 1.92; never | 1.51; 2.67; 3.05; never | | 0.13: two round trips and a keyframe |
| Source to output | 0.37; 0.50; never | 0.38; 0.55; never | | 0.11: one relay and half a burst |
| Sealer lost, resumed | 0.59; 0.64; 0.73; 1.15 | 0.47; 0.54; 0.95; never | 0.47; 0.53; 0.60; 1.17 | 0.24: two beacons, a probe, one delivery |
| Active splitter lost | 0.40; 0.43; 0.47; 0.62 | 0.44; 0.49; 0.53; 0.64 | | 0.24 |
| Site lost | 0.97; 1.02; 1.06; 1.22 | 1.09; 1.21; 1.91; never | 1.09; 1.19; 1.27; 1.46 | 0.55: 0.4 and a round trip between regions |
| Expulsion | 0.65; 1.25; 2.10; 7.85 | 0.68; 1.27; 4.04; 111 | 0.67; 1.25; 2.87; 10.9 | 0.1: a report and a notice |
| Offload; after the kickoff | 96.2%; 97.1% | 94.7%; 96.5% | | 99.8%: one copy a team |
| Invalid chunks, wrongful expulsions, lost bans, reused numbers | 0 | 0 | 0 | 0 |

| Median host: computing; kernel; stolen; idle, %; packets in and out a second | 12,000 | 52,000 |
|---|---|---|
| Audience, 60 to 99 s | 30; 8; 2; 59 | 31; 9; 4; 55 |
| Active edge, the same time (4 and 7 teams) | 8; 13; 0; 79; 14,000 | 12; 21; 3; 63; 26,000 |
| Active edge, after the site's loss | 13; 23; 1; 62; 40,000 | 24; 39; 4; 29; 93,000 |
| Core, 60 to 99 s | 7; 17; 4; 67; 10,000 | 15; 35; 1; 45; 29,000 |

The disk took at most 5% of any host. Servers mostly wait for packets, and most of their kernel time is the tunnel's.

## Why the last were last
- **Hosts that lost a third of their CPU.** Four of them had 77% of the errored seconds at 52,000. A late viewer still uses more CPU than one in time, and takes from the splitter and the cache at once:
  up to 60 and 97 streams a team. So a team that needs 40 to 55% of a machine fails there for as long as the shortage lasts. Viewers on their own devices do not share a CPU, but the mechanism is the product's.
- **The surviving edges after the site's loss.** They had 1.5 times the teams and 3.6 times the packets, which is the tunnels' limit. One had 550 to 840 bans pending and 18 to 20 teams for 11 teams' viewers.
  Its standby's inbound traffic rose tenfold too, which suggests reporters that resubmit unconfirmed proofs. That was not traced. Newcomers also entered teams of other processes, which puts peer traffic on the tunnels.
- **Expulsions in moved teams break promise 2:** 32 of the 35 had one over 5 s. The bans took under 1.3 s, and single members dropped the forger 8 to 10 s later, also for bans made 2 s after the move.
  Repeating the bans from before the move therefore did not fix it. The members' roster exchange on a saturated host is the next suspect.
- **Joins at 52,000** took twice as long. The first addresses of the link were core nodes, which refused about 540 connection attempts of one team as overloaded.
- **Offload.** A start takes about 2.5 s of the stream from the cache, and the forgers rejoin 3 times a second in each team. The cache so sends 5 to 9 streams a team, and the target allows 5 in all.

## Toward 200,000 (extrapolated)
400 teams at 2.75 cores on average need about 8 each to survive stolen CPU, so 3,200 cores. With two teams on a machine they fit 1,600, but would collapse on every slow host.
The collapse of late viewers therefore comes first. Bans reach 1,300 a second, of which etcd across regions stores [about 700](load-of-the-core.md).
