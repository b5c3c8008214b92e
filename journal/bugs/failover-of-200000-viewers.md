# A few of 200,000 load viewers follow a takeover late

**Found by** a model developer, with the scale test of [docs/performance.md](../../docs/performance.md#scale) and `--load-processes 16 --threads 4`. The commits ran alternately on 32 cores.

| Commit | Cores' wait for the host | Every team resumes | Last viewer follows | Lost sessions |
|---|---|---|---|---|
| 2dee207 | 31.8 s | Not all in 10 s | | 1,014 |
| d202635 | 0.7 s | 1,494 ms | 4,552 ms | 7 |
| 2dee207 | 14.3 s | 1,736 ms | 4,414 ms | 11 |
| d202635 | 5.4 s | 1,650 ms | 4,479 ms | 8 |
| 2dee207 | 3.2 s | 1,591 ms | 4,455 ms | 9 |
| d202635 | 109 s | Not all in 10 s | | 60 |

In the two failed runs the load processes' timers were up to 3.1 s late and 2% of the viewers never joined. The others show no regression.
HANG-4 did not show at 3,000 joins a second: each splitter was activated once in each run, and none logged a stall.

**Likely cause, not traced.** 4.4 s is a full team's ping interval of 3.2 s plus the pong timeout of 1.2 s. A viewer that joined in the last moments
before the kill is unknown to the standby and gets no announcement, and a load viewer notices that only by its pings.
Whether a real viewer, which also watches its media, waits as long is not measured.

**Open.** No fix was attempted, and no test shows it in CI.
