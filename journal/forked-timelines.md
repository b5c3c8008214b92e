# Forked timelines

## Problem
A viewer trusted that all epochs of a lineage give one packet one position. Two splitters that cannot reach each other do not: each loses
other packets, and a successor without the timeline jumps past every possible position. After needless takeovers on a full uplink, viewers
played 604 chunks again or out of order. Schedule 5491 of `lab faults` had the opposite symptom: after such a jump, viewers skipped by
time and missed 7 or 8 chunks each (119 to 136 pairs).

| Option | Verdict |
|---|---|
| The successor searches its feed for the newest manifest, also where its own timeline is longer | A lagging feed does not have that block yet, and a lossy one never will. Not built. |
| Start a new lineage whenever positions are in doubt | Every viewer would need a TLS join before it plays again. Not built. |
| The viewer looks its landmarks up in the first blocks of each epoch | Chosen. It holds whatever the splitters believed, and needs no message. |

In an ordinary takeover the newest landmark is at its position in the resent blocks, and nothing waits. Otherwise the viewer waits for one
whole block. A landmark that recurs matches nothing, which covers loops, and its neighbours must agree, which covers encoders that share audio.

## What a random test found
It cuts each of two splitters off in turn, mostly with their link down, with lags up to 3 s and feed outages up to 2.4 s.

| Version | Seeds of 100 with backward output |
|---|---|
| Landmarks alone. Schedule 5491 passed from here on. | 19 |
| The jump keeps the feeds' cursors; a cut-off successor always resends media; the viewer skips blocks inside a gap that it has passed | 2 |
| That skip lasts 2 s longer than the gap | 0 |

The jump restarted every lock, so the own feed repeated its last 100 ms within one epoch. And a successor may have what its predecessor
lost, which no landmark can identify. I assumed that the seal times show such a gap's length, but a leading feed closes it in time.

## Left
- Landmarks cover only what the viewer has played. One that joined less than the successor's lag ago can rewind if that successor was also cut off.
- A gap that leaves more than 2 s of unmatched blocks can still be played late. A longer skip would break the 3 s of a takeover to another encoder.
- Such a takeover within 11 s of a gap loses 2 s that it need not.
