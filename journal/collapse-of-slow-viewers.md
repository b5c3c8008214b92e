# A team that stayed collapsed after a shortage of CPU

## Problem
On a cloud host that lost 30% of its CPU for a while, a team of 500 real viewers failed, and did not recover when the CPU returned.
The simulator shows the same: `match_night` with a cache and 150 members, each with 0.7 times its usual CPU from second 20 to 30, and then with 1.3 times its mean so far.
Each viewer's socket held 700 datagrams, which is 2 s. It took their lateness for losses, so it requested them, reported their relays and probed its neighbors. All of that costs CPU.

## Options
Error-free seconds 7 and 17 s after the shortage, one run each. The two parts of the table have different builds.

| A viewer that lacks CPU | After 7 s | After 17 s |
|---|---|---|
| Acts as before | 38% | 57% |
| Sends no receipts, and no requests while its newest manifest is 0.6 to 4 s old | 90% | 99% |
| The same, and sends no hello | 95% | 100% |
| The same, with a more sensitive detector of pauses | 95% | 99% |
| Sends no receipts, and checks no neighbor | 64% | 78% |
| The same, and no such requests (chosen) | 98% | 100% |

Hellos stay, because a viewer that always lacks CPU would otherwise reach no new neighbor. Without the receipts' part, relays sent twice the stream, which the splitter's redispatches would explain.

## Left after that
A team of 50 on the same budgets reaches only 63% after 17 s, from 26%. That was not traced.
During the shortage itself nearly every second has errors, because 0.7 times the CPU does not carry the stream. About 60 members are demoted in the 2 s before a member of a mesh notices its pauses:
its driver may skip the ticks between two blocks, so only gaps over 230 ms count. The driver knows how late it wakes, and could tell it.

## Second pass: real processes
The runs on many machines [still collapsed](full-size-runs.md#why-the-last-were-last), and the simulator could not show why: it gives each viewer its own CPU, and charges nothing for signatures or routes.
So one team of `full_size.toml` ran as `lab swarm` against a splitter and nginx on one machine. From second 34, a script held the swarm to a quota with SIGSTOP and SIGCONT, in periods of 100 ms.
The quota is a multiple of the swarm's own mean in the 6 s before, which was 2.5 to 3.1 cores. Other work kept the machine at a load of 75 to 240 on 32 cores, and each figure is one run.

At 50a5678, 1.3 times the CPU with stalls of 0.3 s was harmless. With 1.4 times, **one stall of 0.8 s stopped playback for as long as the quota lasted.** Four things fed each other:

| Cause | What grew | Change |
|---|---|---|
| After a stall, the bursts still wait at the relays, so draining the own socket does not help. Every viewer requested them, and its receipts had them dispatched again. | Requests from 1,000 to 25,000 a second, of which 83% failed. Redispatches to twice the stream. Signing from 2% to 11% of the profile. | For one play deadline after a pause, the loss timers add twice the excess of the median push (`PushLagEstimator`), and no receipts are sent while there is one. It replaces the rule of 0.6 to 4 s. |
| A mesh member counted only gaps over 220 ms, because a driver may skip ticks. That is off by default. | Pongs that were read late looked like a full downlink. About 100 viewers declined bursts for 2 minutes. | A driver that skips ticks declares until when. Every gap over 60 ms counts, and a viewer that lacks CPU takes no sample of its links. |
| The pacer allows 10 ms of sending for each wakeup. | A relay that woke every 70 ms had a seventh of its uplink. Upload fell to 0.7 streams. | A late wakeup makes up 30 ms more. |
| The answers to the splitter's probes had late timestamps, which `LinkEstimator` took for a queue on its own link. At the lower rate the team could not afford the mesh's rosters. | The team changed to stripes within 2 s. Those need 1.4 to 1.7 times the CPU, so it never came back. | For 1 s after a pause, an answer has no arrival time. It still counts as a round trip for the load budget. |

| Errored seconds of 400 viewers | 50a5678 | First three changes | All four |
|---|---|---|---|
| 1.4 times, one stall of 0.8 s | 7,545, until the quota ended | 54 with two stalls (its cache was unreachable by mistake) | |
| 1.25 times, one stall of 1.5 s | | 1,202, none from 2.5 s after it | |
| 0.7 times for 8 s, or 6 s in the last column, and then 1.25 | | 8,859, and no recovery | 2,126, 1 of them later than 2 s after the shortage |
| 0.9 times for 8 s, and then 1.2 | | | 18 |
| Bounded team, 1.25 times, one stall of 0.8 s | | | 70 |

I had expected the late viewers' own sockets to be the cause, but the driver already drains them before its timers run. The fourth cause showed only in a log of the splitter's plans.

The median is used because hostile relays hold under half of the turns. Without a pause it is ignored: a team that lacks uplink has late pushes too, and there requests and the cache do help.

### Left
- A team that has too little CPU while it joins runs as stripes, and does not reach the cheaper mesh until it has about 1.7 times the mesh's CPU.
- A collapsed team still draws 20 to 30 streams from its splitter. I built a rule by which a viewer that lacks CPU repairs only from a working cache. Its two runs were void, because the machine starved them before the trigger, so it was not kept.
