# Filling one splitter's feed from another's

## Problem
Random fault schedules showed that a feed loss under about 0.7 s at the active splitter reached every viewer, although the standby
had the bytes. One lost UDP datagram between encoder and splitter did the same to the whole audience.

| Option | Verdict |
|---|---|
| Hand over sooner | Ordinary SRT or HTTP jitter would reconnect every viewer. |
| Stream both feeds to both hosts and merge them | Needs sequence numbers, which only RTP has, and a permanent delay. |
| Let viewers fetch the gap afterwards | They have played the later bytes by then. |
| Hold sealing at a suspected gap, and ask for the bytes between two anchors | Chosen. It costs nothing while the feed is clean. |

A gap is suspected at a continuity counter error or after a silence. The mechanism ignores roles, so a standby repairs its feed too.
Alone it took 300 schedules from 215 to 224 passes; the rest were hard NATs (random-fault-schedules.md).

## What went wrong
| Version | Fault | Fix |
|---|---|---|
| Silence of 80 ms | 16 lost datagrams leave the 4-bit counter intact and last 56 ms. Real processes lost 5 of 5 such gaps. | The threshold is the time of 12 datagrams. |
| That threshold | At 25 Hz every frame was a gap and invalidated the pending request: 1,332 missed pairs where there had been 0 | A silence like one just checked is skipped, and none widens an open gap. Skipping alone left 724; the second rule with a timeout of 400 instead of 250 ms gave 0. |
| A queue of gaps, insertions only | Two swapped datagrams became a duplicate. | One gap that widens, and a reply replaces the whole range. |
| Any reply replaces | A standby with its own loss could delete good packets. | Only packets that occur earlier in the feed may disappear. |
| Filled bytes dated at the gap's start | They were 1.9 s old when sealed, and were skipped. | Their times are interpolated. |
| Takeover during an open gap | The feed aligned before the gap and looked 2 s late: 1,717 missed pairs (seed 504) | The takeover waits for the answer. |

Left: a multiple of 16 packets lost inside one frame's burst, and a loss in a rare PID that shows only after its block was sealed.

## A successor whose feed lags
With 32 anchors, a lag above 5.4 s began a new timeline, and viewers replayed. The first fix gave viewers a fingerprint of each
played chunk, so that they discard what they recognize. A viewer that had just joined recognized nothing and still rewound. Standbys
now keep 1,024 anchors, so the timeline survives. The fingerprints remain for moves between groups, which share no anchors.

## Two more hidden losses
Real runs with an encoder that writes every 20 ms let 16 lost datagrams through twice more. Once, a single late write had made a
60 ms silence look usual; a silence must now recur three times. Once, the loss took the ends of two writes and only one whole write,
and its 41.6 ms were under the threshold of 12 chunks (42.1 ms). The threshold is now 8 chunks.

## Open: a loss on each feed, and then a takeover
`fault_run.py --viewers 12 --duration 300 --seed 1`, on a development build, failed its two checks on missed packets. All five promises held. The active feed lost 32 datagrams at 31.9 s,
the standby's lost 16 at 32.9 s, and the active splitter got SIGSTOP at 34.0 s. Eleven viewers each missed exactly the standby's 112 packets. Earlier builds passed this seed.
Two guesses, neither checked: the active splitter still followed the standby's feed and sealed its gap, or it was still more than 1 s behind after the first repair, and was stopped with the only copy.
