# Judging turns when honest uplinks are slow

## Problem
Everything had been tuned on `match_night.toml`, where 55% of honest links are fast. Scenarios written from the format alone
(independent-check.md) broke promise 4 as soon as attackers were the only fast relays, or fast honest ones vanished.

Error-free seconds, one seed each. Each row adds to the one above, so a difference is that step's gain in this order.

| Step | `uniform_uplinks` | `weak_uplinks` | `household_traffic` | `bitrate_steps` | `fast_class_outage` |
|---|---|---|---|---|---|
| Before (on time in brackets where only that was kept) | (0.88) | (0.93) | 0.978 | 0.977 | (0.87) |
| 1. An uplink counts as at most 5 needs; mass failure demotes at once; redispatch through relays that just delivered | 1 | 0.73 | 0.86 | 0.977 | |
| 2. Periodic receipts; short demotions and bounded parity in a strained team | | 0.71 | 0.970 | 1 | 0.92 |
| 3. Manifests are redispatched; directly fed members stay witnesses | | 0.90 | 0.976 | | 0.77 |
| 4. No bursts to members in a mass outage; a stricter trigger for direct feeds | 0.90 | 0.977 | 0.956 | 1 | 0.995 |
| 5. Witnesses are filtered by the median | 1 | 0.86 | 0.998 | | 0.995 |
| 6. A burst may take half as long again | 1 | 0.88 | 0.995 | 1 | 0.999 |

## Why
- **One receipt per block** had to wait for the slowest burst: 1,030 ms with 8 Mb/s uplinks. Its delay came in pongs, so when it
  changed, whole blocks got 9 receipts instead of 42 and were never redispatched. Sampled members now report all recent blocks every
  160 ms, about as many datagrams as before. Each turn is judged when it is due, so a fast defector is known after 390 ms, and a
  redispatched turn is judged too.
- **Demotion fed on itself.** In the outage, 98 of 100 members ended up demoted. Slow members were never probed, so their
  demotion was permanent. Step 1 made this worse, as the `household_traffic` column shows.
- **Relays burst to silent members**, whom the splitter had already left out of its estimate. Bursts took twice as long as planned.
  Step 2 only looked good there because a bug had stopped all judging.
- **The upper quartile** of receipts was the reference for discarding witnesses. 20% liars plus the monitors that they serve fill a
  quartile, so honest receipts were discarded and attackers judged each other.

## Not solved here
repair-as-the-main-path.md has the cure.

`weak_uplinks` has 1.2 to 1.3 times the needed uplink once the attackers defect. It did best at step 4, probably because the liars also
suppressed the demotion of honest relays that were merely late (220 demotions against 499). On six seeds, step 5 gives 0.72 to 0.88.
Requiring 80% instead of 30% of failures for a mass demotion in a strained team gave 0.72 to 0.88 too, and was dropped. An allowance of
a quarter gave 0.88 to 0.92 on four seeds, and the chosen half 0.86 to 0.91 with more chunks on time (0.975 to 0.996 against 0.972 to 0.984).

The price of these steps is at 80 and 90% attackers, far outside the promise: error-free seconds fell from 0.995 and 0.989 to 0.966
and 0.904. The guess is the cap of 5 needs, which draws on slow honest links; it was not measured alone.
