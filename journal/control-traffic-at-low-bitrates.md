# Control traffic on a narrow uplink

## Problem
`low_bitrate` has 500 bounded viewers of 0.6 Mb/s on 8.3 streams of uplink, where one datagram of 150 bytes to every member costs a second of the stream.
It had 88.0% error-free seconds, and expulsions of 8.8 s. Once the standby's link carried the stream too (2.1 streams with its heartbeats), it had 80.2% and 16.7 s.

## What each step gained
Simulated, seed 1, each on top of the rows above it.

| Step | Error-free seconds | Slowest expulsion, s |
|---|---|---|
| With the standby's subscription, and quota changes of 4 bytes (bulletins.md) | 80.2% | 16.7 |
| A queued segment is not retransmitted, and its member's deltas accumulate behind it. No liveness check while the uplink is busy. | 95.6% | 7.1 |
| Announcements precede the turns. The first probe of the MTU draws no padded pong. | 99.4% | 2.8 |
| Stripes in one copy, pushed between neighbors (not this work) | 98.7% | 4.8 |
| A backlog of manifests counts once toward a small MTU | 99.94%; seeds 2 and 3: 99.90%, 99.92% | 4.2 |
| Expulsions wait behind a takeover's backlog | 99.98%; 99.96%, 99.98% | 2.8 |
| The notices' share leaves out what the standby's link takes | 99.94% | 2.8 |

The last row is for `pings_of_a_fifth_of_the_members_delay_no_other_member`, where 20 joins a second and the standby left the turns under one stream.
With the row before it, promise 2's worst case is a takeover of 3 s plus 1.2 s.

## The causes
| Cause | Cost, in streams |
|---|---|
| A retransmission timer that ran while its segment was queued, and pings that could not acknowledge it yet | Segments took 3.1 for 1.9 of content and headers |
| A padded pong for each join. Many expired in the queue, so their viewers fragmented every chunk and probed again every 15 s. | Up to 1.9 at the kickoff, and 0.7 to 1.1 later |
| Manifests of a takeover's backlog, which arrive ahead of their chunks and so looked like a small MTU | 1.5 for 2 s |
| `Expel` to every member after a takeover, ahead of the epoch | 3.5 for 1 s, beside 3.6 of announcements |

## What failed
- **Taking the pongs' share from the paced rate too.** A fifth of the members that flood pings then delayed the others' pongs by 735 ms.
- **Announcements ahead of pongs,** at first. A pong that the successor had queued as a standby then arrived after its takeover, and the viewer joined again. Reordering on the path could do the same, so the viewer now ignores it.

## What is left
With the later changes to delivery, seed 1 has 99.88% error-free seconds, its worst class 99.77%, and an expulsion of 3.7 s. That is just under the target of 99.9%.

The takeover still loses about 14,000 pairs of viewer and chunk, in the window that the metrics exclude. Its announcements are 550 bytes for each member, and repeat a certificate that `NextEpoch` has sent.
