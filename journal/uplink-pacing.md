# Finding the uplink's rate

## Problem
A burst at line rate overflows a home router, and the schedule needs each member's capacity. Teammates may lie, so they
cannot be the source of feedback.

## Options
| Feedback | Verdict |
|---|---|
| Acknowledgments from recipients | Attackers could talk any rate down. Not built. |
| A packet train to the splitter at join | About 170 kB a join, so 340 MB/s at kickoff. Not built. |
| Padding or real bursts to teammates, then one ping to the splitter | Chosen. Bytes over (duration + the ping's queueing delay) is the rate. |

## The first controller collapsed
It set the rate to `bytes / (duration + queue delay - 15 ms)`. In the simulator and in `net` mode with 500 viewers it was fine:
1,526 queue drops in 16 million datagrams. It failed on the first busy machine. In the scale test the real team got 2% of its
chunks on time (the starved feed in splitter-at-scale.md had a part in that), and 30 viewers on a loaded loopback all fell to the
200 kb/s floor.

The wrong assumption was that all delay above the minimum is our own queue. A busy splitter or viewer adds delay that does not
shrink with the rate, so any lasting excess over 15 ms drives the rate to zero. Slow members then got no turns, so no samples,
and the next calibration was 20 s away. A member that relayed without a pause never calibrated at all.

The fixes went in together, and were not measured singly:
- The mean delay of pings on an idle uplink, up to 60 ms, is subtracted.
- A train's duration is at most its paced duration, so time off the CPU does not count.
- Feedback cannot take the rate below half of the calibrated one. Reaching that floor starts a calibration, also on a saturated
  uplink, and a low result counts only when it repeats.
- Members that are too slow stay in the schedule as a reserve. Before, a chunk with no relay and no fallback budget went to nobody.

An 8 Mb/s team of 20 went from 0.70 to 1.00 error-free seconds. Separately, the drivers stamped datagrams before reading them,
which let one pause poison the minimum delay.
