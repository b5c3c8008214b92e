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

## The first series: one team on each machine
| Viewers | Commit | Error-free, faults included | What it showed | Fix, and its own gain |
|---|---|---|---|---|
| 1,500 | 434058d with regions | 21%, 100% and about 81% in its three teams | A team took 4.1 cores. One host lost 30% of its CPU, and its team never recovered. | [A cheaper swarm](swarm-cost.md): 2.7 cores. [Slow viewers](collapse-of-slow-viewers.md) blame nobody. |
| 3,000 | 8b00a7b with cheaper routes | 98.4% | After the move every member requested the gap, 12,000 to 22,000 chunks a team. On one host that fed itself for 18 s. | [Members wait for the bursts](regions.md). The next run's 8 moved teams had 4 errored seconds, from 5,440 in 2. |
| 12,000 | a251e30 with that fix | 98.3% | One host lost 35 to 40% of its CPU, and had 24,293 of the 24,298 errored seconds. Expulsions took up to 7.8 s after the move. | The host repeats recent bans; not enough, see below. |
| 3,000, bounded, three renditions | 5d7dcfb with the change for slow viewers | 99.67%, at 0.99 of the reference bitrate | **120 invalid chunks** in one team. The lab also counted all renditions' numbers as one's. | [A repeated interval](rate-control.md) was found in `sim` and fixed. This run was not repeated, so the cause is inferred. |
| 52,000 | eb00527 | 72.9% | The sealer's host lost 70 to 90% of its CPU, and took the sealing back over 40 epochs in 35 s. 21 swarms then ran out of descriptors and exited. | A core with late links stands last: 6 to 38 epochs became 2 or 3 in the protocol tests. The lab bounds its cache connections. |
| 52,000 | | Void | Its start time passed while the files were copied. | |
| 52,000 | cfd8fa5 | 97.0% | Below. No core lost much CPU, so this run did not test the election's fix. | |

### Where the time went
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

### Why the last were last
- **Hosts that lost a third of their CPU.** Four of them had 77% of the errored seconds at 52,000. A late viewer still uses more CPU than one in time, and takes from the splitter and the cache at once:
  up to 60 and 97 streams a team. So a team that needs 40 to 55% of a machine fails there for as long as the shortage lasts. Viewers on their own devices do not share a CPU, but the mechanism is the product's.
- **The surviving edges after the site's loss.** They had 1.5 times the teams and 3.6 times the packets, which is the tunnels' limit. One had 550 to 840 bans pending and 18 to 20 teams for 11 teams' viewers.
  Its standby's inbound traffic rose tenfold too, which suggests reporters that resubmit unconfirmed proofs. That was not traced. Newcomers also entered teams of other processes, which puts peer traffic on the tunnels.
- **Expulsions in moved teams break promise 2:** 32 of the 35 had one over 5 s. The bans took under 1.3 s, and single members dropped the forger 8 to 10 s later, also for bans made 2 s after the move.
  Repeating the bans from before the move therefore did not fix it. The members' roster exchange on a saturated host is the next suspect.
- **Joins at 52,000** took twice as long. The first addresses of the link were core nodes, which refused about 540 connection attempts of one team as overloaded.
- **Offload.** A start takes about 2.5 s of the stream from the cache, and the forgers rejoin 3 times a second in each team. The cache so sends 5 to 9 streams a team, and the target allows 5 in all.

## The second series: two teams on each machine
A cluster has at most 256 machines of 8 cores. So two teams share an audience machine, and each edge machine runs one group's active splitter and another's standby.
Before each run, a CPU test of 6 s ranked the machines, whose scores differed by up to a factor of 4. Servers got machines without stolen CPU, and the slowest got fewer teams where there were spares.
From the third run on, the standby of the failing group had no second splitter beside it. The smaller size had missed the offload, and an expulsion, each time that the size went up.

| Viewers | Commit | Error-free, faults included | What it showed | Fix |
|---|---|---|---|---|
| 11,900 | 537916e | 99.993% | With [paused viewers that wait](collapse-of-slow-viewers.md), a host with up to 55% stolen CPU had no error. One expulsion took 6.75 s. | [Members that cannot move](cost-of-a-move.md) search sooner. |
| 53,400 | 9a87c31 | 88.3% | A wrong guess: the fastest machines got three teams, and seven of those eight failed. After the site's loss, newcomers entered other processes' teams, and hosts carried up to 187,000 packets a second. One machine with two active splitters carried 248,000. | At most two teams. [Newcomers follow a moved team](cost-of-a-move.md): 23,000 packets. One banned admission was [probably the check's error](bugs/banned-admission-with-two-active-splitters.md). |
| 53,400 | 8fa2d68 with that fix | 99.32% | One host had 89% of the errored seconds, and nearly all others were in the site's loss. Two expulsions on hosts with enough CPU took 5.4 and 6.7 s. | [New members rejoin sooner](cost-of-a-move.md): 7 of 48 simulated runs over 5 s became none. The last run was too starved to confirm that. |
| 26,600, bounded, three renditions, one team a machine | a25450d | 99.00%, at 0.98 of the reference bitrate | No invalid chunk, where the first ladder had 120. Errors are spread over all teams and the whole run; a tenth of the links fall to 30% every 46 s, but the errors were not attributed. Edges sent 14 streams a team. | None |
| 201,300 | a25450d; the audience ran a profile-guided build of 8e6b4cc, which takes about 6% less CPU | 83.5% | Below. Its servers started only 10 s before the audience, and two histories are incomplete. | None: the budget allowed one such run. |
| 53,400, with 14% more machines | 298d5c4 | 88.1% | These machines lost three times as much CPU: 8.4% on average, and over 10% on 25 of 89. Edge machines lost up to 54%, with takeovers, and teams that they served then took twice their CPU. Hosts without stolen CPU started with the same load as before, and a team took the same CPU on all three builds side by side, so a regression is unlikely, but was not excluded. | None. It was not repeated. |

### Where the time goes
Figures are p50; p90; p99; the last, in seconds. A host *lacked CPU* here if its timers fired over 100 ms late at p99. The limits are those of the first series.

| | 11,900 | 53,400 (third run) | 201,300 | 201,300: the 319 of 405 teams with enough CPU | Limit |
|---|---|---|---|---|---|
| Error-free seconds; outside the fault windows | 99.993%; 99.999% | 99.32%; 99.42% | 83.5%; 84.4% | 95.0%; 99.986% before the first fault | 100% |
| Join to the first error-free second | 0.60; 1.10; 2.00; 4.16 | 0.59; 1.06; 1.98; never | 0.61; 1.25; never | 0.58; 1.06; 2.13; never | 0.13 |
| Source to output | 0.36; 0.48; 0.71; never | 0.37; 0.50; 0.85; never | 0.46; 2.24; never | 0.43; 0.61; 1.79; never | 0.11 |
| Sealer lost, resumed | 0.61; 0.66; 0.72; 1.31 | 0.59; 0.64; 0.75; 1.35 | 0.70; 0.97; 12.3; never | 0.68; 0.75; 0.85; 7.0 | 0.24 |
| Active splitter lost | 0.38; 0.41; 0.47; 0.60 | 0.43; 0.47; 0.50; 1.09 | 0.45; 0.49; 0.57; 1.26 | | 0.24 |
| Site lost | 0.90; 0.95; 1.01; 1.35 | 1.12; 1.22; 1.94; 2.36 | 1.06; 1.23; 1.56; never | 1.05; 1.18; 1.32; 2.04 | 0.55 |
| Expulsion | 0.67; 1.13; 1.46; 6.75 | 0.68; 1.32; 1.70; 14.5 | 0.70; 1.26; 3.11; 107 | 0.66; 0.93; 1.69; 24.4 | 0.1 |
| Offload; after the kickoff | 97.1%; 98.2% | 97.1%; 98.1% | 95.5%; 96.2% | | 99.8% |
| Invalid chunks, wrongful expulsions, lost bans, banned admissions, reused numbers | 0 | 0 | 0, in 188,671 timed expulsions | 0 | 0 |

| Median host: computing; kernel; stolen; idle, %; packets in and out a second | 11,900 | 53,400 (third run) | 201,300 |
|---|---|---|---|
| Audience, 60 to 99 s | 49; 12; 4; 35 | 51; 16; 1; 31 | 52; 17; 1; 28 |
| Edge machine, the same time (4, 9 and 9 teams) | 6; 10; 1; 83; 18,000 | 8; 15; 1; 75; 36,000 | 9; 17; 1; 71; 44,000 |
| Edge machine, after the site's loss | 8; 16; 15; 60; 27,000 | 11; 22; 1; 66; 65,000 | 16; 26; 2; 55; 99,000 |
| Core, 60 to 99 s | 3; 8; 2; 85; 8,000 | 3; 11; 1; 82; 15,000 | 8; 24; 0; 63; 49,000 |

The disk took at most 5% of any host. Servers wait for packets, and the audience computes.

### Why the last were last at 201,300
- **The lab's machines.** 43 of the 204 audience hosts could not carry two teams, and had 76% of the errored seconds. There were no spares. A team takes 2.25 cores, and the aim was 1.5; [what stands in the way](swarm-cost.md) is a flat profile.
  Their teams drew 10 to 25 streams each from the edges, which then reached the tunnels' packet limit when the site was lost. That probably explains the errors of other teams after it.
- **The core's fan-out, which is the product's limit.** The sealer carried 64,000 packets a second before any fault, and up to 96,000 after the first, where a tunnel carries 50,000 to 100,000.
  The two remaining core nodes then made six epochs in 29 s, and three quarters of the viewers had errors for three seconds. At 125, 127, 128 and 152 s every viewer missed media, so it was lost before the edges; the feed was plain UDP into those machines. That was not traced.
  These eight seconds have 80% of the errors of the teams with enough CPU. `election::epoch_changes_at_most_twice_when_the_links_of_every_sealer_are_late` is the expected failure of a likely cause.
  Edges that subscribe at other edges would remove the limit, and were not built.
- **The store kept up, barely.** Pending bans rose from 3,000 to 15,000 after the faults, and were at 1,000 by 170 s.
- **Joins did not slow down.** Their median is the same at every size.
- **Offload.** A team's edge sends 3.2 streams, and its cache 5.5 to 6, where 99% allows about 3.3 in all for the honest viewers of this ramp. The cache serves starts, and the forgers restart three times a second in each team.
  Commit cf605d12 halves the cache's part, to 98.8% in `sim`, and was not landed because it fails three seeded tests.

## Toward 2,000,000 (extrapolated)
Edges scale with the audience: 4,000 teams need about 450 such machines, and 45 Gb/s for edges and 70 for caches under this attack. The core does not.
900 edge processes would draw 4 Gb/s and about 600,000 packets a second from the sealer's machine, so a second tier of subscriptions is needed.
This attack would make 13,000 bans a second, which every node receives, and etcd across regions [stores 1,300 but not 2,600](load-of-the-core.md). Bans would have to be sharded, or limited by tickets.
