# Random fault schedules

## Problem
The fixed scenarios fail one thing at a time, and they passed. Faults that overlap each
other, or a step of an expulsion, were untested.

## Design
`lab faults` draws an ordinary scenario from each seed, so a failure replays with `lab run`. The
team has 16 members at 500 kb/s: the first 60 schedules took 32 CPU-seconds. The generator tracks
when each host can take over again, and never fails the last one.

## What the schedules found
These runs had no churn; [simulator.md](simulator.md) says why.

The first 60 schedules all passed the five promises, and were still wrong: the worst missed 455
(viewer, chunk) pairs, and one expulsion took 4.4 s. Reading the worst passing seeds found more than
the verdicts did. So the summary prints the five worst seeds per metric, and no missed chunk is now
a required criterion.

| Seed | Symptom | Cause | Fix |
|---|---|---|---|
| 162 | 548 chunks played twice | A standby that could not align began a new timeline. Viewers reached it more than 2 s later and played it from its first block | On a new timeline a viewer searches for the bytes it played last, as it already did between groups. This alone made the seed pass |
| 162 | A needless takeover | That standby had heard its leader for 10 ms before a partition, so it had no members to ask, and it outranked a standby that had them | A standby without members defers to a synchronized one |
| 67, 117 | Expulsion took 3,454 and 3,395 ms | The leader paused between commit and expulsion. The standby had dropped the member silently, and viewers learned of it only as they reconnected. At 50,000 viewers the reconnect window is 6.25 s, which breaks promise 2 | A standby announces the last 3 s of expulsions when it takes over: 572 and 603 ms |
| 15, 18 | Expulsion took 4,428 and 3,073 ms | After a partition with the store down, the new leader's stale roster put an expelled forger back until a report arrived | A viewer refuses entries that it holds a proof against or saw expelled. Seed 15 now takes 272 ms |
| 15 | 299 pairs missed | After a 3.5 s partition the standby's anchors were about as old as its 4 s feed buffer, so it resumed at the live edge | It finds in its feed the block of the newest manifest that viewers show: 0 |
| 3 | 2 chunks missed between two failovers | A block counted as delivered after 100 ms, before redispatch or repair could complete it. A team of one lost a whole block the same way | 450 ms closed both gaps. With the three neighbouring fixes, the median failover went from 607 ms (60 seeds) to 627 ms (100 seeds) |
| 38 | 455 pairs missed | The best-ranked standby had a gap in its own feed | A standby that cannot align waits for the others: 0 |

A wrong guess: 3.4 s in seed 67 looked like an artefact, because the checker waited for the paused
host's own expulsion event. Part of it was. The members' rosters showed the real fault behind it.

## Not fixed at first
- **A short gap in the active host's feed** (seeds 3, 52, 59, 63, 198: 0.26 to 0.50 s) reaches viewers,
  although the standby has the bytes. The feed returns before the 500 ms timeout. A shorter timeout
  would hand over, and reconnect every viewer, on ordinary SRT or HTTP jitter. Filling the gap from
  the standby would be right, and is not built. These schedules are exempt from the missed-chunk
  criterion only.
- **A ban that reached neither the store nor a standby** binds the successor only once a viewer
  reports again, which took 160 ms after the takeover in seed 18.
- **A handover in `every_fault.toml`** costs three viewers the first 0.6 s of the new epoch. The
  cause is not known. The random schedules have no symmetric NAT, blocked UDP or viewer faults.

With churn, seeds 1 to 200 broke no criterion. Seed 55 was `partial`, because no forgery came 8 s
before its end, so the shortest runs now last 3.5 s longer.

## Small scenarios
Splitting into three teams, merging, and draining a group missed no chunk on the first run. The
8 Mb/s scenario failed, with 70% error-free seconds. The first guesses, lost manifests and the
splitter's message budget, were wrong. A trace of the reported uplinks showed 50 Mb/s links at 5 to
7 Mb/s for 8 s: a member that relays from its join on never had the idle time to calibrate, and a
250 ms train raised its rate by 6% at most. Doubling the rate until a train queues passed three
seeds. Calibrating while saturated was built at the same time, and is the version that was kept.

## 1,000 schedules
Before the fixes above, 6 of 1,000 failed, three with a banned admission and one with replayed chunks. Two more fixes followed.
- Seed 783: a partitioned splitter expelled a forger and lost power, and the forger rejoined the successor before any reporter had
  resubmitted. A successor now admits no new session for 600 ms. That orders the race; it cannot rule it out.
- Seeds 381 and 572: the active splitter's feed died during a partition. Its empty blocks proved it alive, so the stream was dead until
  the feed or the link returned (2.2 s). Standbys now read the feed's state from the manifests that viewers show: 0.9 s and no missed chunk.

999 pass now. Seed 859 misses chunks: two standbys take over in the same tick, and the one whose feed has a gap holds the higher epoch.

## With hard NATs and viewer faults
The team grew from 12 to 16 honest viewers, to add two behind symmetric NATs and two without UDP. That changes every seed's workload,
and the three attackers are 15% instead of 19%. A third of the seeds gained a viewer fault. A short feed loss is now exempt only
during a partition. 85 of 300 schedules then missed chunks.

| Seeds | Cause | Fix |
|---|---|---|
| 2, 4 | A restarted standby had no proven path through a symmetric NAT, and was pinged every 8 s | Such a viewer pings it when the media stalls |
| 1, 9, and `every_fault.toml` | A restarted splitter's new cookie read as a NAT rebinding, which cancelled the direct feed | All splitters derive one cookie key |
| 917, 661 | Closing a spare connection marked a live member silent until its next ping | The splitter asks for a ping |
| 3 | A viewer without UDP was refused just before the takeover | The standby holds its join until the role is decided |
| 10 | A backlog block spanned 1.1 s and was skipped at the deadline of its first byte | A block spans at most 1.5 intervals |
| 10 | A waking splitter read manifests of an unknown epoch as silence, and took over | Viewers answer its probe with the later certificate |
| 10, 395 | A tunneled viewer restarted its UDP timeout, tried the dead splitter first, and waited for chunks that had passed | Three small changes; seed 10 went from 15 missed pairs to 3 to 0 |
| 859 | Not the simultaneous takeover, as first thought: the splitter in between failed before its first block and left no anchor | An epoch starts with one |
| 15 | A viewer that never knew a forger ignored its expulsion, and a stale roster added it | `Expel` names the identity |

A report also waited for its viewer's turn in the reconnect window, which is 6 s at 50,000 viewers. It now ends the wait.

991 of 1,000 pass, and the worst misses 40 pairs. Those that were read are viewers outside the mesh in a double fault, viewers that had
just joined, and chunks lost with a relay more than 450 ms before the splitter. Resending further back would slow every failover.

## A second fault inside a takeover
| Seeds | Cause | Fix |
|---|---|---|
| 228, 609, 778 | A relay failed, and the splitter died before it had judged the turn | The successor resends from 750 ms back if receipts last showed the block short. Doing so only for redispatched blocks fixed none. The median failover stayed at 623 ms. |
| 319, 381, 572, 847 | A host died or was superseded while it held a join, and a viewer had only one join open, for up to 3 s | The next address is tried beside an unanswered join |
| 2355 | A process that had run for 0.6 s took over together with an older standby, had the higher epoch, and lacked the oldest bytes | For its first 1.5 s a process ranks last |
| 2355, again | The leader died 126 ms after a process started, which had its heartbeat but no members. That process did not hear the older standby yet, superseded it after 284 ms, and dropped every member. 1 of 60 seeds of this schedule did so. | Without members, a process waits for unheard standbys until it has run for 1.5 s |

Two concurrent joins can reach one splitter under two addresses, and the second then replaces the first's session. A viewer ignores
`Replaced` on such a connection and joins again.

## A second fault inside a feed loss
Seeds 1 to 6,000 had four failures, each with 68 to 442 missed pairs.

| Seeds | Cause | Fix |
|---|---|---|
| 1020, 4978, 5512 | A terminated splitter waits 3 s for a store that is down, and exited while it supplied its successor's lost feed. After 1 s the successor turned to the other standby. Both feeds had the same packet index, so that fetch inherited the expired timeout, and the second feed was dropped at once. | The timeout belongs to a process and an index, and the requests to a dropped process are cancelled |
| 2534 | A partition ended during a short feed loss, and an old connection delivered heartbeats that were 3 s late. The standbys counted the leader's idle time back from their arrival, so it seemed to have sealed media 320 ms later than it had. It gave up on the repair before they took over. | The idle time counts back from the sending of the heartbeat |

For seed 2534 I first guessed that the feed reports restarted too slowly, and then that the sealer flushed a last partial block. A trace of both ends showed neither.

## A late heartbeat as evidence of starvation
With shards and the later delivery changes, seed 5491 was the one failure of 6,000: 175 missed pairs. A replaced host was partitioned just after it had learned of the new leader.
When the partition ended, the first delayed heartbeat arrived alone. It said that no media had been sealed, which had been true 2 s earlier, and its arrival counted as the leader being alive now.
So the standby concluded that the leader ran without a feed, and took over without any members.

The same fault as seed 2534, in the other half of the comparison: starvation now needs a heartbeat or a block from after the time in question. That the takeover came at 6.211 s on every seed,
with or without attackers, ruled out the first guess, that the forgers' rejoins had counted as votes.

## Open schedules of 0.3.0
Each was replayed and read, and none was traced further.

| Kind and seed | Failure | Likely cause |
|---|---|---|
| Takeover 4200004, 4200011 | 400 to 500 missed pairs | A sealer that is cut off from the other feeds seals across a gap in its own. |
| Takeover 4200013, 4200528 | 8 and 13 missed pairs at one viewer | A third host fault |
| Partition 4200074, 4500099, 4500114 | Stalls of over 4 s long after a site without a feed has been healed; in the first, two viewers play nothing for 11 s | The search for the end of a gap, on a stream without timestamps |
| Partition 4400040, 4500016 | A needless takeover, once with a stall of 1.5 s | A lossy feed during a one-way cut |
| Partition 4500130 | **212 chunks played out of order or twice** | A stream without timestamps, and a sealer whose feed lags by 5.9 s. It is [fixed](rewinds-on-lagging-feeds.md), as is seed 4400003, which had another cause. |
| Feed-partition 4200003, 4200031, 4200103, 4200151 | Viewers without UDP stall for 1.0 to 1.3 s at a heal, against a limit of 1 s | In three, the minority's sealer stops 1.2 s before the majority's blocks reach it. |
