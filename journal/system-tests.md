# System tests with real processes

The demo and the system tests share one launcher. It starts each node through the public command line
and compares every packet of each viewer's `/stream.ts` with the source, so every fault test also
checks for a gap, a repeat or a foreign packet.

A crash between report and commit lasts milliseconds, so the tests hold that state open: they lock the
SQLite file, and for the first step pause the splitter until a viewer has rejected a forgery. They use
no standby, kill the forger too, and check that the store is empty. The ban can then come only from a
viewer's resubmitted report.

All figures are from the `dev` profile on 2 virtual cores that were shared with other work.

## First run

34 of 35 tests passed, in 202 s, at a load average of about 4 to 11.

| Event | Time |
|---|---|
| Takeover after SIGKILL or SIGSTOP (9 samples) | 445-508 ms |
| Handover on SIGTERM (2) | 127-139 ms |
| Handover after the feed stops (1) | 748 ms |
| From a forger's join to its expulsion | 79-165 ms |
| The same with the store locked, full, down or without a leader | 274-329 ms |

## The failure: uplink estimates collapse under CPU contention

With 30 viewers that joined within 2.2 s, the first viewer skipped 297 chunks. It estimated its
loopback uplink at 535 kb/s, and counted 1,914 failures for 1,761 repair requests. A viewer below
4,000 kb/s does not offer repair, so a team of such viewers loses its relays and its repair together.
Sampling all 30 at a load average of 18 showed the median at 411 kb/s in the first sample, then at the
floor of 200, with 26 demoted. The estimator reads any delay of a ping as a router's queue, including
the time that either process waits for a core.

**A real bug that was not the cause.** Both drivers read the clock before they read the socket. A
process that is preempted in between gives a datagram a timestamp from before its arrival. The clock
offset is a minimum that rises by 500 ppm, so a 50 ms error adds false delay to every ping for 100 s.
Each datagram is now timestamped after it is read. We expected that to end the collapse, and it did not:

| Build, run alternately | Chunks that 30 viewers skipped |
|---|---|
| Timestamp before the read | 6,001; 483; 0 |
| Timestamp after the read | 21,332; 5,883; 16,686 |

The load average was 27 to 39 and the runs differed in length, so this is a poor comparison, but the
new build was worse in all three pairs. It stays because the old timestamps were wrong. With it the
30-viewer test passed once, and the 24-viewer forgery test failed with an estimate of 315 kb/s.

**The estimator.** Commit ebea126 changed the estimator itself. With both changes (1c229e9) the two
tests passed at a load average of 21 to 27. That is one run, so their failure rate is not known.

## The crash before a report is read
The test paused the viewers while the forger joined, and later failed in its set-up: no viewer rejected a forgery. The first guess,
that the forger had no chunks yet, did not fix it. The likely cause is that a waking viewer reads the forgeries before the roster
entry that authenticates them. The forger now joins during a feed stall and is itself paused. The assertions are unchanged.

## One unexplained failure
`ban_survives_a_crash_before_the_report_is_read` failed once: after the encoder's SIGCONT, the splitter's status showed no feed for 30 s, while its shards still answered pings.
Either ffmpeg did not resume or the coordinator hung, and the logs cannot tell which. 96 further runs, 12 at a time on 32 cores, passed.
