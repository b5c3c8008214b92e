# Leads that had no script, run again

Model testers, and a reading of the journal, left these leads at commit 2dee207. A model ran each on a dev build of commit d202635, on one 32-core machine.
The runs marked † also had [the backlog filter](bugs/woken-splitter-signs-its-backlog.md). `mixed_attackers_under_faults.py` and `random_fault_run.py` are the testers' scripts, which are not in this repository.

## Not reproducible

| Lead | Run | Result |
|---|---|---|
| Two forgers left 5.2 and 6.7 s after their admission, in a splitter's pause | `mixed_attackers_under_faults.py` with `SEED=1` and `2`, 200 s each, four pauses to one kill, and a poll for the first detection | Of 89 forgers, the last left 11.6 s after its admission, but none over 2.1 s after a viewer had detected it. Promise 2 counts from the detection. |
| Two takeovers lost about 75 packets with intact feeds | `random_fault_run.py --seed 1` to `4` `--duration 220 --faults kill,terminate,pause,power_loss`, with `--capacity 6` and `30` | No gap in 118 activations |
| Two forgers stayed for 15 s | Those runs, and † `random_fault_run.py --seed 1` and `2` `--duration 190` with every fault | All 252 forgers were banned, and none stayed for 15 s |
| A 3.5 s failover for a tab without peers at a round trip of 600 ms | Chromium with `usePeers: false`, behind a proxy that delays the gateway's connection; four SIGKILL and four SIGSTOP of the active splitter | Gaps of 2.73 to 2.88 s. That is just within promise 5, and the tab skipped 1 to 24 chunks (MISS-13). |
| A demoted relay keeps 5% of its turns with stripes | `cargo test -p proofcast-splitter --lib demoted_fifth_of_a_team_gets_no_stripes` | It gets none in teams of 10 to 500. It does get turns when its demotion ends after 8 s, and when over a quarter of a team is demoted. Both are documented. |
| HANG-1: a feed did not resume after its encoder's pause | `cargo test -p proofcast --test system ban_survives_a_crash_before_the_report_is_read`, three at a time | 81 of 81 passed, after 96 earlier ones. The cause of the one failure is still unknown. |
| TEST-9: one viewer missed 546 packets in the soak of seed 8030 | `tests/independent/fault_run.py --viewers 12 --duration 200` with `--seed 8030` and `71933` | Every check passed, and 0 of 7.9 million packets were missed. The soaks had lasted 30 minutes, which was not repeated. |

The other two failures of TEST-9 are false alarms of their checks, which [count time without any splitter, and a viewer's own pauses](independent-check.md#the-final-runs).

## CPU starvation (HANG-3, HANG-5 and WRONG-5)

Each run is `tests/independent/fault_run.py --viewers 12 --duration 200`, with a wrapper as `--binary` that pins processes to one core beside busy loops.

| Pinned | Busy loops | Seed | Packets missed or late | Activations | Slowest expulsion, from the join | Rewinds |
|---|---|---|---|---|---|---|
| Every `proofcast` | 25 | 83211 | 8% | 9 | 1.6 s | None |
| Every `proofcast` | 40 | 83113 | 50% | 12 | 2.9 s | None |
| Every `proofcast` | 80 | 83114 | 99.9% | 42 | 17.5 s | 6 viewers, by 8.8 s |
| Splitters | 60 | 83116 | 17% | 13 | 1.4 s | None |
| Splitters | 80 | 83216 | 78% | 39 | 2.9 s | None |

No run played an unsigned byte, admitted a banned peer or expelled an honest one. `check_epochs`, which orders activations by two independent status polls, failed in 83216; its events were not examined.

- **HANG-3 is a limit of capacity.** A thread that gets 1 to 4% of a core cannot do the work in time, and to the others a splitter that does not run equals a failed one.
- **WRONG-5 reproduces**, and [stays open](bugs/woken-splitter-signs-its-backlog.md#open-starvation-wrong-5).
- **HANG-5: memory rises under overload, and levels off.** † With 10 viewers and both splitters beside 150 busy loops, viewers missed 81%. The splitters grew from 35 to 45 MiB in 100 s, and had 45 and 46 MiB after 180 s.
  When the loops ended they had 76 and 67 MiB, and 63 and 50 MiB 10 s later. The longest-lived splitters of the table stayed below 62 MiB. Growth without a bound was not reproduced, but no run lasted over 5 minutes.

## Reproduced in the simulator

Each has an expected failure in `crates/proofcast-lab/src/sim/fault_tests.rs`.

| Case | Result | Outcome |
|---|---|---|
| A move into a group during its feed outage | The target's feed stops 0.3 s after a drain, and viewers stall for 10.6 s | Open. It is the [wait of a group without a feed](bugs/drain-lost-on-restart.md), whose shorter value moved viewers needlessly. |
| MISS-11: the standby's feed lags by 5 s | A stall of 5.1 s | Impossible to fix: a successor cannot send what it has not received. Delaying every viewer by the lag would only move that wait to the start. |
| MISS-12: a whole group fails | Its viewers skip chunks, and the audience gets 88% of a 15 s run on time | Open, with no attempt. They [move after 3.1 s](moving-between-groups.md), when the first missing chunks are past their deadline. |
| SEC-1: a member sends unsigned garbage | It is not expelled, and nothing of it is played | Impossible to fix: no third party can check who sent unsigned bytes, so an expulsion would break promise 3. |
