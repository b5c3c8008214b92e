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

## Results
All in `sim`.

| | Without probes | With |
|---|---|---|
| Those 19 seeds that fail | 4 and 7, on two builds shortly before | 1 |
| Startup p95 in a team of 100 with `match_night`'s links, five seeds, ms | 805 to 994 | 967 to 1,197 |

Error-free seconds rank above startup, so probes are on. The seed that is left, 14, has a headroom of 1.53, and its members lose a second to the expulsion before the wave begins.
