# Takeovers among other faults

## Problem
After the takeover by offer, `lab faults` passed 989 of 1,000 fresh seeds, from 1,998 of 2,000. Two seeds broke promise 2. The job of the large run, `full_size.toml`, had three expulsions of 37 to 41 s.
Each was traced with a temporary log of every datagram, role and block.

## Causes
| Seeds | Cause | Change |
|---|---|---|
| 700110, 700795 | The lab's forger got a turn of an epoch that was announced but had not started for it, and signed it under the current one. That proves nothing, but counted as the first detection. | It signs under the turn's epoch. The product was right. |
| 820133 | A splitter woke from a pause, read a store that was full, and admitted a forger that the other two had expelled. | After a pause a read suffices only with the other core nodes' snapshots, or after 1.5 s. |
| 700335, 700981 | A standby counted acceptances from before its leader was heard again, and replaced it in a one-way cut. | A quorum against a heard leader counts after 900 ms of following it. |
| 700164, 700411, 700749 | A cut-off sealer lost its feed, and skipped the gap after 1 s. Its viewers left after 1 s too. | They leave after three empty blocks. |
| 700255, 700257, 700981 | A viewer that only requests found the blocks of a superseded epoch one round trip at a time, and waited for requests to its dead splitter. | It derives their count from the next epoch's position, and drops those requests. |
| 700483 | The probes that a pause had held counted as a queue, and the budget refused the backlog. | A pause discards them. |
| 700850 | A viewer had opened an announced stream and left it without an acknowledgement. The splitter repeated that stream, which a viewer never opens again. | A declined announcement is closed. |
| 820150 | The members of a splitter that stepped down were lost on a link that had just healed. | They are sent again whenever the link opens, until the snapshot. |
| `full_size.toml` | Three standbys and the turns left the notices a fortieth of the uplink. Every member had kilobytes of rosters in that queue, and its expulsions behind them. | Deltas are created only while the queue is shorter than 200 ms. Members wait for that in order, and their changes merge. |

With the last change and the standbys' smaller copy together, the slowest expulsion of `full_size.toml` is 1.6 s. The two were not measured apart.
Reading that code also showed that a late or replayed bulletin could give a new subscriber a departed member for good. A subscription now includes the empty slots.

## The margin of promise 2
The 4,961 ms of `hidden_signed_forgery` are not the bulletin's retry. Its attackers send unsigned garbage from 11 s and their one signed forgery from 15 s, and the checker counts from the garbage. The last member drops them 256 ms after the ban.
The retry's own bound had no slack either: 0.6 s for the report, 0.8 s for a durable ban, and 3.5 s. It is now 2.3 s.

| Option | Cost for a full team under a lasting attack, calculated |
|---|---|
| Retry at 2.3 s, and keep pings at 3.2 s | About 130 segments and 130 acknowledgements a second |
| Pings every 2 s while expulsions await acknowledgement (chosen) | 94 pings and pongs a second |

## The uplink in a takeover
Each of 500 members costs 1.4 kB before the first turn: 250 bytes of `Takeover`, 400 of `EpochStart`, 300 of `NextEpoch`, and four pongs. Pongs and notices could each spend a burst of 100 ms after the announcements,
and the next standby's snapshot added 170 kB. An announcement now uses up both bursts, and a standby that has the predecessor's members waits for its snapshot.

| Seed 1: 99th percentile; missed pairs | Before | With these changes and the earlier election, not measured apart |
|---|---|---|
| `limits/two_failures` | 1,345 ms; 95 | 924 ms; 0 |
| `limits/low_bitrate` | 1,945 ms; 14,737 | 1,724 ms; 349 |

At 5 Mb/s the announcements alone take 0.6 s, and all precede the first turn. Only smaller or earlier ones can reach 0.8 s there.

## Wrong guesses and failures
- **Viewers with UDP can leave after three empty blocks, and the others later.** The sealer that they had left then never got its repair, and the viewers without UDP lost the gap (seed 2534). The trial now uses the same rule.
- **That trial also began while the splitter heard a standby with a feed.** A cut-off third process then became active (partition seed 144). Such a splitter now waits the full 1 s.
- **Let new bytes share the segment of a retransmission.** It saves 54 bytes for each member in a takeover, and changed two marginal scenarios for the worse. It was removed.
- **Triple the offer's timeout for 1.5 s after a late heartbeat.** In overload seed 3046 the first stall already causes the takeover, and the two splitters then alternate as before. It was removed.

## An empty group in a cut
Its standby became active after 1 s, because only the store can tell a cut from a failure. It now waits while the group's record in the store keeps changing. Without a store it acts as before.
It asked for no sealer either, whose epoch the heal would end. That cost the viewers that have only a cache: six of them behind the shipped nginx, with the leader paused three times, stalled for up to 2.9 s and skipped packets.

| When the standby of an empty group asks for a sealer | Pause: longest stall of each run | Cut before the first join |
|---|---|---|
| Once the store shows the failure, after 1.1 to 1.8 s | 2.8 and 2.9 s | One epoch |
| After 1.1 s, if it has an origin | 2.3, 2.9 and 3.3 s, each with skipped packets | Three epochs |
| With its offer, if a cache has asked its origin in the last 3 s. **Chosen.** | 1.6, 1.7, 2.1 and 2.2 s, and nothing skipped | One epoch, or three if a cache asks |

Wrong guess: that the wait for the store was the whole cause. An origin answers 503 after 900 ms without a block, and nginx then counts the healthy standby as failed too.
For 10 s it alternates between both backup lines, so every second request waits 1.2 s for the paused origin. A new epoch within 900 ms avoids that answer.
The simulator's cache does not report its requests to an origin, so it still has the first row's rule. The load average of these runs was 130 to 230.

## Left
Seed 700850: the sealer and splitter of three viewers loses power while the other side of their partition has a lower epoch. That side renews its epoch at its own position, and they miss the media in between.

Overload seed 3118: in a cache outage, the replies to viewers without UDP overflow a packet limit with a queue of 100 ms for 0.75 s, before the budget has seen a queue.
Applying the budget to them from the start changed nothing. It counts one packet for a chunk, where a connection takes about two.
