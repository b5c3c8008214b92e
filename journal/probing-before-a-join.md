# Probing before a join

## Problem
The [handshake gate](handshake-gate.md) refuses a newcomer at its ClientHello, which costs seven packets. In the overload campaign a wave of three times the audience brings about 44 newcomers a second
to a link with 390 packets to spare, so the first refusals alone fill it. Members then lose seconds: 6 of the first 19 such seeds failed at commit bdec686.

## Options
| Option | Packets for a refusal | Verdict |
|---|---|---|
| Refuse the SYN | 2 | It needs a filter in the kernel, and carries no time to retry after. |
| A datagram beside the SYN, and a reset if it is refused | 5 | It costs no time, and gains too little. |
| Datagrams only for retries | 7, then 2 | The first refusals are the problem. |
| **A datagram before the first connection** | 2 | Chosen. Every start takes one more round trip. |

A probe's source can be spoofed, and a handshake's cannot. If a probe took a handshake's token, one spoofer could keep everyone out. Probes therefore have a bucket of their own,
and count only while invitations turn into connections. Under spoofing the splitter falls back to what it did before.

## Not merged: the branch `join-probe-cookie`
There the reply carries a cookie for the probe's address, which the first ping returns. That wins the round trip back, except after a redirect.
It also makes the simulator deliver the replies. **Without it every simulated probe times out,** so `sim` overstates startup by about 100 ms and shows no refusal by datagram.
It shifts the time of every join, and two seeded tests then fail for a cause that was not found: `satellite_links_get_a_stream_that_travels_in_stripes`
and `path_between_regions_has_both_transit_delays_and_one_within_a_region_has_none`.

## Results
All in `sim`, on one build of that branch. Startup is the p95 in a team of 100, over five seeds.

| | Without probes | With |
|---|---|---|
| Those 19 seeds that fail | 6 | 4 |
| Startup on `match_night`'s links, ms | 791 to 1,010 | 837 to 1,059 |
| The same behind hard NATs | 931 to 1,255 | 992 to 1,387 |

So probes cut the cost of a refusal, and do not end the failures:

| Seed | Seen |
|---|---|
| 14 | The headroom is 1.53, and members already lose a second to the expulsion before the wave. |
| 128 | The host has 0.012 cores, which the gate's burst of 8 joins takes for a second. |
| 260 | The 15 joins that are granted in the first second build a queue of 160 ms, and the team collapses 4 s later. |
| 200 | Three viewer-seconds are lost. Not traced. |

Behind such a queue probes time out, and their senders connect. A timeout of 400 ms in place of 150 left three of six seeds failing, and would cost every viewer without UDP that time.
The next step is the gate's burst and its cost of a join, which leaves out the newcomer's backlog and its lasting load.

## A wrong measurement
The first runs showed 1 failing seed and 150 ms more startup, and the cookie gained nothing. The simulator passed datagrams to the viewer in two halves, neither of which
knew a probe's reply, so every probe had timed out. The failing seeds change from build to build (4 to 7 without probes), and the 1 was such a draw.
