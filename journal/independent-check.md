# The independent check

The lab's checker shares its types and its assumptions with the product. This check was written in
Python by a model that wrote none of the Rust. It read the protocol's source only after the first
fault run, to locate causes. The code is in `tests/independent/`.

## Promises

| Source | Promise | Check |
|---|---|---|
| 1 | Nothing unsigned is played | Every byte of `/stream.ts` equals the source packet of its index, in order and once |
| 2 | Expulsion within 5 s | Counted from the forger's join, which precedes any detection, until it is told |
| 2, store.md | Bans outlive splitters and store outages | Banned identities retry all through the run; each is in `bans list` at the end |
| 3 | No expulsion without a proof | Only forgers are banned, and the second checker accepts each exported proof |
| 4 | 99% within 2 s | For each viewer process, from the encoder's send to the player's read |
| 5 | A standby resumes within 3 s | Until the slowest unfaulted viewer plays a packet sent after the fault |
| 5 | No chunk number is reused | Each observed activation has a higher epoch |
| inputs.md | Output begins at a keyframe | The first packet's index |
| attacks.md | Withholders and accusers keep watching | No unasked exit or panic; SIGTERM gives status 0 |
| Soak | No growth | Median memory, descriptors and latency, last quarter against second |
| Viewer guide | Any home network works | `test_home_networks.py` |

Promise 4 excludes a viewer's first second, its own pauses, the 2 s before it is signalled, and the
time from 2 s before both splitters are killed until 3 s after the servers recover.

Not checked here: tickets, monitors, several teams or groups, partitions, a store member with an empty
disk or a restored backup, demotion, unsigned forgeries, inputs other than UDP, and chunk numbers inside
one epoch, which no output shows.

## The second proof checker

docs/protocol.md was sufficient: the checker agreed with `verify-proof` on its first run, on about 660
proofs. Bit flips only ever exercise the signatures, so the tests also sign proofs of their own: every
manifest rule from both sides, the size limit, small-order points, and a mixed-order key that tells the
cofactorless equation from the cofactored one. The page lacked the fixture's expected verdict, the IPv6
syntax of a link, and the name of a library that enforces its signature rules.

## Fault runs

The source is generated, with an index in each packet, because a looped clip cannot show where a played
packet came from. 12 viewers, 3 attackers, 2 splitters and 3 etcd members share 2 virtual cores at 3 Mb/s.

| Run | Packets missed | Resumption after a fault of the active | Slowest expulsion |
|---|---|---|---|
| 150 s, seed 4101, beside compilers and other tests, load average 13 | 1,204,413 of 3,342,353 | 0.7-5.6 s | 1.10 s |
| 130 s, the same seed and binary, with scheduling priority | 0 of 2,828,231 | 0.33-0.61 s | 0.35 s |
| 130 s, SQLite, seed 4102, a later binary, load average up to 38 | 1,831,529 of 3,288,761 | 0.4-0.7 s | 12.9 s |
| 100 s, the same with priority, load average 21 to 39 | 94,577 of 2,381,764 | 0.4-0.9 s | 1.12 s |
| Soak, seed 8030, the first binary, with priority: its first 724 s | 0 of 14,871,458 | 0.25-0.66 s | 0.37 s |
| The same soak when it was stopped at 1,237 s, load average up to 39 | 551,033 of 25,291,651 | 0.25-2.15 s | 1.39 s |

In that soak's overloaded half, viewers' memory rose from 17.5 to about 19.5 MB and their median latency
from 184 ms to as much as 1.9 s. In no run was a foreign packet played, an honest viewer expelled or a
banned one admitted. One reported lost ban was this check's own race: it listed the bans 0.2 s before the
last one was made. It now waits for every forger to exit.

Findings, as they stood when reported:

1. **A rejoin loop.** From a viewer's second connection to one splitter process, it rejoined every 2.5 s
   without end. The viewer resets its count of roster updates at each `Welcome` and the splitter did
   not. No promise check saw it, because no packet was lost. It was found by reading the logs, and
   `check_rejoins` was added afterwards.
2. **Collapse under CPU starvation.** In the first run all viewers missed packets for 49 s, and some played
   nothing for 22 s. The first guess, that a plan without relays reports no shortfall, is wrong by the
   source. That run sampled no counters. In the third run the uplink estimate stayed at 200 kb/s and 97%
   of repair requests failed. In the fourth, all 14 members were demoted within 6 s of a failover.
3. **A wildcard listener on a host with several addresses.** The first namespace topology had the splitter
   on the central router, and every viewer behind a NAT fell back to TLS. With the splitter on a host of
   one address per family they use UDP. The inferred cause is that replies leave from the route's source
   address instead of the dialled one.
4. When both splitters restart at once, both can be active for under 0.1 s, and the lower epoch can win.
   The epochs differ, so no number is reused.
5. **Repeated output.** In the third run 11 viewers played 2,779 packets twice at one takeover. The guess
   was a standby whose feed lagged and which began a new timeline. Neither a standby paused for 1.5 to 6 s
   nor a feed delayed by 0.7 to 3 s reproduced it, each with one viewer.
6. **Alternating takeovers.** In the third run the starved splitters took over from each other about every
   2 s for 80 s.

## Home networks

One mixed team of 21 takes 40 s, where a team for each network would take minutes. Matching output alone
proves little, because the TLS fallback also delivers it (finding 3). So most tests also assert that their
condition took effect.

The tests use the default play deadline, so they need CPU time. With the dev profile they passed twice at
load averages of 6 to 11. They failed at 39 and did not finish within 90 s at 45.

- Behind a symmetric NAT among port-restricted ones, a viewer reaches nobody and the splitter feeds it.
  One public IPv4 viewer was added so that it subscribes instead.
- A dual-stack viewer is listed under its IPv6 address only, and reached 2 or 3 of 19 teammates.
- Wrong guess: `--max-peers 4` seemed to play nothing. The minimum is 8, and the viewer had said so.
- Wrong guess: `--max-peers 8` would never fill a table of 12 entries. One of two runs had 6 drops with
  intact output. The splitter takes two entries, and a teammate that rebinds leaves its old one. The
  assertion of no drops was replaced by a weaker one, on the reachable peer count. The cause was a
  fault, and the strict assertion is back: see [reachability.md](reachability.md).

## After the fixes
On 32 cores with 30 viewers and etcd, seeds 9127 (170 s) and 5519 (100 s, the final protocol code) passed every check, with 0 of
14.3 million packets missed.

The 30-minute soak (seed 8030, 12 viewers, commit ebea126) ran on 2 cores beside compilers and tests, through 65 activations and
298 expulsions. Promises 1, 2, 3 and 5 held. Two checks failed, and neither is explained:
- One short-lived viewer missed 546 of its 27,790 packets within one second: 1 of 18,535 viewer-seconds.
- Viewer memory by quarter was about 20, 22, 24 and 24 MiB. Descriptors and latency were flat. Allocator high-water marks after
  outages would give such steps, but a leak is not ruled out.

## The second check

Another model, which also wrote none of the Rust, repeated the check after feed repair, roster datagrams and slower
pings were added (99331c0). The figures below precede the fixes that they caused.

### Promises that had no check

| Source | Promise | Check |
|---|---|---|
| README, architecture.md | A failover misses no chunk | `check_failover_continuity`. The 99% of promise 4 hid such gaps. |
| feed-repair.md | The other splitter fills a short feed loss | `check_feed_repair`, on losses of 1 to 120 datagrams |
| architecture.md | A successor continues at the last delivered byte | Takeovers by a standby whose feed lags by 0.4 to 8 s |
| architecture.md, store.md | Faults of a standby or the store cause no takeover | `check_takeovers` |

The feed faults are added between the earlier ones, so an old seed has the same fault order at other times. While a
lagging successor serves, the play deadline grows by the lag, and its initial stall does not count toward an expulsion.
The earlier list of what is not checked still holds, and the backup procedure and drain belong on it.

| Seed, viewers, length | Result |
|---|---|
| 60611, 20, 267 s | All 5 losses of exactly 16 datagrams at the active splitter reached every viewer. The other 28 losses did not. Lags of 0.3 to 5 s repeated and skipped nothing. |
| 60612, 30, 253 s | The same for 3 of 30 losses. A lag of 8 s was clean. |
| 60616, 12, 70 s | At a lag of 8 s, two viewers rewound 14,609 packets. |

Sixteen datagrams leave the continuity counter intact and last 56 ms at 3 Mb/s, under the silence threshold of 80 ms. The
protocol test of that case passed because its datagrams are 20 ms apart. The first lags were a wrong guess: 5 s was meant
to defeat alignment, but 32 anchors cover 5.4 s. The rewind was found by reading: a viewer that has played for less than
the lag recognizes none of the successor's first bytes. It appeared once the run started a viewer 2 s before the fault.

### Scenarios from the format alone

24 scenarios were written one by one, then variants that change one property each, then 266 drawn at random from every
behavior but `select_team` and every fault but `clock_step` and `standby_replacement`. `scenarios/independent/` keeps 21.
None played an invalid chunk, expelled an honest peer, admitted a banned one or reused a number. 9 random ones failed
promise 4, and 10 were partial. Most failures came from a different mix of links, and several needed no attacker.

| Scenario | Worst class on time | Cause, from reading the source |
|---|---|---|
| `symmetric_nat_quarter` | 0.24 | The few reachable members serve at most 3 Mb/s each, and the splitter feeds only viewers that reach nobody. With 150 viewers, a share of 10% gave 1.0 and 15% gave 0.62. |
| `hard_nat_failover` | 0.68 | After one backlog, the repair window holds only redundant requests for the block that is about to be skipped. |
| `only_attackers_reachable`, `isolated_minority` | 0.60, 0.95 | No direct feed while any teammate counts as reachable |
| `uniform_uplinks`, `weak_uplinks` | 0.88, 0.93 | Only attackers are fast relays, so they hold most turns, and redispatch selects them again. |
| `fast_class_outage` | 0.87 | Suspected: demoted members count as capacity |
| `short_queues` | 0.89 | Not located. Without attackers, queues of 10, 20 and 30 ms gave an offload of 0.76, 0.91 and 0.99. |
| `long_paths` | 0.93 | The repair window and timeout are too small for a round trip of 650 ms. |
| `narrow_downlinks` | 0.97 | Suspected: repair congests the viewer's own downlink |
| Two exactly full groups (random) | 0.96 | A monitor is never redirected, and a crashed member keeps its group full for 8 s. |

`household_traffic` and `bitrate_steps` passed with only 0.98 of the seconds error-free. `single_victim_unsolicited` counted
4 missed expulsions. Only forgeries sent between a power loss and the takeover cause them, and their numbers are never issued.

### The changed fault tests

No assertion became weaker between a1fbe2b and 55938f2. The campaign's exemption for short feed losses is narrower. Its team
grew from 12 to 16 viewers, which changes each seed's workload and lowers the attackers' share from 19% to 15%.

Three other changes were reviewed. `extreme_times_from_the_wire_do_not_overflow` keeps its inputs and gains a case. The
`misreport` test now asserts the exact sequence. `missed_expulsion_count` now ignores blocks that were never sealed, which is
the stated limit of promise 2.

### After the first fixes

Seed 60616 and a new one, 60619 (30 viewers, 277 s), passed every check with 0 of 11.8 million packets missed. Of 133 new
random scenarios, one failed: a viewer behind a symmetric NAT lost 5 s after its own outage. The failing
scenarios, or variants of them, passed when they were run again, except these:

| Case | Worst class on time |
|---|---|
| `weak_uplinks` | 0.973 |
| `long_paths` | 0.984 |
| `fast_class_outage` with 20% attackers | 0.980 |
| `isolated_minority` with 450 viewers | 0.973 |
| Half of the team cut off from the other half, with 20% attackers | 0.879 |
| A source stall of 5 s that drains at 10 times the rate | 0.982, from 0.990 |

`household_traffic` stayed at 0.974 of the seconds error-free, and a stream of 8 Mb/s at 0.948.

The fix for 16 lost datagrams caused a regression, found by reading. Its silence threshold fell below the frame interval at
25 Hz, so each frame widened the open gap and invalidated its request. `feed_loss_between_frames` went from 0 to 1,332
missed chunks. The fault run could not show it, because its encoder sends every 20 ms and its hosts share a loopback.

### The repeat and the soak

Seed 60631 (30 viewers, 300 s, cd48367) passed every check with 0 of 12.0 million packets missed.

Two soaks ended after about 4 minutes, each while a `--mode net` run shared the host, whose ephemeral ports overlap the soak's.
In one a splitter logged "Address already in use". In the other an etcd member did not return, presumably for the same reason.

Seed 71933 then ran for 30 minutes with no other socket user (30 viewers, 9b4cad6), through 74 activations, 301 expulsions and 201
feed losses. All five promises held, and 0 of 68.5 million packets were missed. Viewers stayed under 18 MiB, and descriptors and
latency were flat. Two checks failed, and neither has been investigated:
- One splitter's memory by quarter was 22.5, 26.0, 27.8 and 28.1 MiB.
- One new viewer's output did not begin at the PAT before a keyframe.

## The third check

A third model, which wrote none of the Rust, read the changes from 5d76143 to 1b1a4d4 and repeated the runs on 32 cores. The runs of
each batch shared the host. Ports are now locked, so that no run takes the port of another's killed server.

### New checks

Each fault run now ends by restoring a backup that has no bans, with `etcdctl snapshot restore` or SQLite's backup API. After 10 s both
splitters are killed, and every expelled identity retries. No run that reached this step lost a ban. The earlier list of what is not
checked holds otherwise, including an etcd member that returns with an empty disk.

Reading suggested that two recent fixes were incomplete. The random schedule waits for recovery between faults, so it reaches neither
case without starvation. `compound_faults.py` has both. They take 23 and 36 s, so `scripts/test.sh` does not run them.

| Case | 1b1a4d4, 2 of 2 runs | Cause | After the fix |
|---|---|---|---|
| `stale_standby` | A durably banned identity was admitted on 10 of 15 joins | The wait after a pause was 0.6 s, but changing the etcd member takes 2 s | 3 of 3 pass |
| `restart_with_feed_lag` | A new viewer rewound about 7,000 packets | A restarted standby knew only anchors that were ahead of its feed | 3 of 3 pass |

### Fault runs

Each has 300 s of faults and 20 to 30 viewers. The second batch used a build of the fixes that became 1ad13f4. Its first attempt filled
the disk within seconds and was discarded: each etcd run keeps 372 MB. Nothing later than that build was run.

| Batch | Seeds | Result |
|---|---|---|
| First | 83101, 83103 (etcd), 83104-83106 (SQLite) | Pass, 0 of 57.1 million packets missed |
| First | 83102 (etcd) | Findings 1 and 2 |
| Second | 83102, 83201 (etcd) | Pass. Findings 1 and 2 depend on timing, and were not fixed in this build. |
| Second | 83202 (etcd), 83203 (SQLite) | Findings 2 and 3, respectively |
| Second | 83204 (SQLite) | A false alarm: the run's end shortened a wait, so a feed loss came before 3 viewers had reconnected after a group restart. That wait is now never shortened. |

Starved runs pin processes to one core beside busy loops.

| Pinned, busy loops | First batch: seed, packets missed or late | Second batch |
|---|---|---|
| Everything, 12 / 24 / 40 | 83111, 0 / 83112, 0.5% / not run | 40 only: 83212, 99% |
| Every `proofcast`, 25 | Not run | 83211, 6% |
| Every `proofcast`, 40 | 83113, 99.7% | 83113, 98% |
| Every `proofcast`, 80 | 83114, 99%, **rewinds**; timed out before its bans were listed | 83114, 99% |
| Splitters, 60 or 80 | 60: 83116, 11% | 80: 83216, 91%, **rewinds** |
| Splitters, 150 or 100 | 150: 83115, 99%; no standby for 60 s, so no restore | 100: 83215, 97% |

No starved run played an unsigned byte, admitted a banned peer or expelled an honest one. Expulsions took up to 124 s from the join.
Some outputs began in mid-GOP, presumably by the documented fallback for a stream without tables. `check_epochs` failed in 83114 and
83215 of the second batch because two status polls returned out of order. The logged epochs are unique and increasing.

### Findings

1. **A ban lapses if the store is down and then every splitter dies.** The identity was admitted after the restart, and banned again
   40 ms later from a viewer's report. The ban had not been confirmed as durable.
2. **One late write by the encoder hid a loss of 16 datagrams** within the next 0.5 s, because its silence counted as usual. 63c44b9
   addresses it.
3. **A loss of 5, 6 and 5 datagrams from three writes** left a silence of 41.6 ms, under the threshold of 42.1 ms. Every viewer
   missed 112 packets. Open when reported.
4. **Starved viewers still rewind** at a takeover with a lagging feed, by 2,933 to 13,727 packets. The inferred cause: feeds with many
   gaps match no anchor, and a viewer that skipped the successor's first block does not recognize it as old.

From reading only: subscriptions bypassed the late-burst refusal, and a cut-off viewer preferred an attacker that sends greetings but
never answers. 1ad13f4 changes both. A viewer without bursts offers any teammate 60% of its uplink, and extended repair takes the
fallback budget ahead of fill turns. Self-reported uplinks can double a marginal team's slices.

### The changed tests

The protocol and simulator tests only gained cases, and c8a829d changes only ports. The test of admission after a pause became stricter.
8e297ae no longer counts a join that is in flight during its ban, whose order the viewer cannot know, and is stricter for the banning
epoch. 4d8c5ab pins the new 3 s timeout exactly. It drops one assertion with its behavior: a stream without tables that stops within 3 s is
no longer output.

### The final runs

Three soaks of 6bce910 ran at once on 12 cores (30 viewers, 1,800 s), and both cases of `compound_faults.py` passed. Every output began
at a start point, and each run's long-lived splitter grew by 0.3 to 0.6 MiB from the second quarter to the last.

| Seed | Packets missed | Result |
|---|---|---|
| 90417 | 0 of 71.5 million | Every check passed |
| 71933 | 406 of 70.5 million, at a viewer that started during a takeover | `check_expulsion` failed at 6.1 s. That forger joined 0.09 s before both splitters were stopped, and the check counts the time without any splitter. |
| 90418, SQLite | 0 of 71.2 million | `check_growth` failed on one viewer's latency. Each of its four 20 s pauses added about 470 late reads. Between them it matched an unpaused viewer. |

Both checks were left as they are.

Of 500 generated scenarios, 481 passed and 14 were partial. Three of the five failures are in `scenarios/limits/`. In one, a viewer lost
its slot in an exactly full team during its own 10 s outage. In the last, a forger's only forgery was never rejected. Its recipient takes
datagrams as two fragments, so probably one was lost while the lab counted the other as an arrival; that was not confirmed.
