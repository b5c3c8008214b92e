# Load viewers

## Problem
One splitter's share is 50,000 viewers. Real ones would exchange 17 million datagrams a second, of which the
splitter sees none. The load test needs viewers that cost the splitter exactly what real ones do.

## Options
| Option | Assessment |
|---|---|
| Real viewers with `--max-upload 0` | Not built. The splitter would give them no turns and fill in from its fallback budget, which is a different workload. |
| A small client written for the test | Not built. It would repeat the retry, resume and takeover logic, and a reconnect storm would then measure the copy. |
| The production `Viewer` and driver inside a wrapper | Chosen. The wrapper strips the roster entries (keeping 4 bytes of revision each, for resumes), keeps media from the viewer, claims an uplink and confirms every burst. It ticks every 200 ms instead of 20. |

The production socket has 47 kB of receive buffers, so load viewers use one that reads into the stack.

With 2,000 viewers the splitter showed 493 to 499 relays in each team of 500, no demotion, no redispatch and
the minimum parity, so it takes them for healthy. The process took 102 MiB and 0.24 cores in a development build.

Hashing fills teams unevenly, and a full team overflows into the next, which could be the real one. So the
generator computes the placement and fills each team to the same count. It keeps the keys that fall into
other teams for later, so an identity costs about one key generation instead of one per team.

## Measuring the resume time
The load process does not know when the splitter was killed. It reports each team's gap from its last turn of
the old epoch to its first of the new. That needs no coordination, and overstates by at most one block interval.

## Runs and wrong guesses
2,000 viewers at 400 joins a second, on 2 cores that other work shared.

| Run | Join p50 / p99, ms | Load lag p90 / max, ms | Turn gap, ms | Real team |
|---|---|---|---|---|
| Scale test | 3,885 / 4,786 | 383 / 1,564 | 659 | 0.80 error-free, `partial` (lag 42 ms at p99) |
| Load alone | 26 / 55 | 2 / 11 | | |
| Scale test, same binary | 28 / 74 | 3 / 776 | 613 | 1.00, `pass` |

- We first suspected a busy loop in the wrapper. The second run and its flat profile ruled that out. In the first
  run the load thread was late although it averaged 0.33 cores, which points to contention; we did not identify its
  source. The load report prints its own lag for this reason.
- Viewers followed the takeover after 1,049 ms at p50, long after the turns resumed, while the load thread
  lagged by up to 776 ms. One thread verifies 2,000 epoch certificates and makes 2,000 handshakes, which real
  viewers do in parallel. So that figure is an upper bound.
- The script first took the log line "standby of epoch" as readiness and reported 169 ms with 1,000,000 bans.
  That line precedes the loading of the bans. By `is_ready` in the status it is 1,536 ms.
- In the first second of the joins the splitter sent 22 to 26 MB, against 3.6 MB a second later, and by the end it had dropped
  43,650 chunks for lack of fallback budget. Teams that open together have no settled relay at first.
