# Making the simulator see overload

## Problem

With 10,080 real viewers, one group collapsed and stayed collapsed, and every simulated scenario passed. A simulated host had a
10 Gb/s downlink, no limit in packets, a queue of 100 ms, a feed that bypassed its link, and free CPU. So no amount of traffic
*toward* a splitter could delay anything, and a loop in which failed delivery causes requests that cause failed delivery could not close.

## Decisions

| Question | Chosen | Rejected |
|---|---|---|
| Where does the steady load come from? | The run measures it between `warmup_s` and `start_s`, and then applies a headroom. | A constant goes stale as soon as the product sends less, and then eases the test. A calibration run doubles the cost, and makes a printed scenario depend on the build. |
| The load of two groups | The sum, because a survivor must carry both. | The survivor's own load: then "who fits" needs a model of the product. |
| CPU | A fixed cost for each input and output, and a quota for each period | Measured CPU time is not deterministic. |
| A join's CPU | Its own queue, which takes at least half of the quota, like the real connection threads. The splitter sees it as `queue_delay`. | In the event loop: at 0.015 cores one join would stop the splitter for 100 ms, which is an artifact of the small scale. |
| The feed on the link | Each dropped datagram is sent again after 200 ms, and writes are read in order. | Losing it: the feeds of the large run were delayed by up to 30 s and lost nothing. |
| The bound on viewers' traffic | Packets per online viewer, over 2 s, counted where they reach the host's link | The total rate makes every wave of joins a violation. Leaving out a newcomer's datagrams would hide its requests for a backlog. |

The costs are fitted to profiles of commit 8d62bb2, and are good to perhaps a factor of 1.5:

| Process | Measured | Model |
|---|---|---|
| Bounded viewer: 154 wakeups and 657 packets each way a second | 0.024 cores, 19% of it in the runtime | 154 × 30 + 657 × (17 + 9) us = 0.022 |
| Mesh viewer: about 96 wakeups and 352 packets | 0.011 | 0.012 |
| Splitter, one mesh team: 3,470 datagrams in, about 1,200 out | 0.024 | 3,470 × 5 + 1,200 × 6 us = 0.025 |
| A join | 1.0 to 2.3 ms, 0.44 of it public-key work | 0.44 + 1.06 ms |

The model cannot reward a product that handles a late packet more cheaply. It rewards fewer packets and wakeups.

## A wrong guess

At first the forger forged from the warmup on, as part of the steady load. Then 3 of 24 schedules failed *without* their trigger. In two
that were traced, one expulsion filled a queue of 100 ms on a host with 1.5 and 1.7 times its load, and the team did not recover. So an expulsion is itself a trigger.
The forger now starts with the trigger, and the control leaves out both. That also lowers the measured load, and so the capacity.

## The product of commit 8d62bb2

Seeds 1 to 240: 149 fail. Seeds 1 to 144 all pass without their triggers. A seed takes about 6 CPU-seconds in the dev profile.

| Trigger | Meshes that fail, of 20 | Bounded teams that fail, of 20 |
|---|---|---|
| Slow viewers | 10 | 3 |
| Outage between peers | 20 | 11 |
| Wave of joins | 18 | 9 |
| Lost group | 16 | 11 |
| Cache outage | 19 | 20 |
| Takeover | 8 | 4 |

The causes were counted before the forger of a lost group was moved 1 s ahead of the loss, when 151 failed: 115 exceed twice the steady traffic, 94 have errors 5 s after the trigger's end, 85 have errors at viewers that the trigger did not touch,
8 have an expulsion of over 5 s, and 2 a takeover of over 3 s. None plays an invalid chunk, expels wrongly or reuses a number.
In a collapse the hosts take over from each other again and again, because their heartbeats wait in the same queue: six times in seed 6.

## After the first fixes

At commit 0787509, with one load budget at the splitter, request credit at the viewers and the gate for joins, 55 of the same 240 fail. None breaks promise 1, 2, 3 or 5.

| Trigger | Meshes that fail, of 20 | Bounded teams that fail, of 20 | Seen in the traced seeds |
|---|---|---|---|
| Slow viewers | 2 | 0 | |
| Outage between peers | 4 | 2 | |
| Wave of joins | 8 | 3 | Seed 80: the wave builds a queue of 0.5 s, the standby takes over, and the members do not recover. |
| Lost group | 9 | 6 | Seed 15: the first viewer moves after 3 s, and then 3 to 11 are admitted a second. |
| Cache outage | 11 | 3 | Most exceed only the bound on traffic. Seed 76: on a host that is short of CPU, everyone loses one second. |
| Takeover | 6 | 1 | Seed 53: the 2 s after it carry 2.2 times the viewers' steady packets. |

## Open: who fits

The campaign takes a viewer to fit if the hosts can carry it once it plays. It allows no time for the joins themselves, and two kinds of seed may therefore be
impossible for any product that gives each viewer a new TLS connection. They were left as they are, because nobody but the author of the campaign and of the fixes has checked the arithmetic.

| Seeds | Arithmetic |
|---|---|
| A lost group on hosts with a CPU limit, such as 15 | About 50 joins take 75 ms of CPU. The host has 25 ms a second and needs 5 to 9 for its members, so they take about 4 s of the 5 that are allowed, before any time for detection. |
| A wave of three times the audience at the lowest headroom, such as 14 | 44 arrivals a second need about 7 packets each to be refused, and the link has 390 to spare. A shorter wave of that size fills it whatever the splitter does. |
