# A successor that served nobody deposed the splitter with the audience

**Found by** a model tester, in two forms. A standby that was offline before kickoff returned, and every viewer played nothing for 36 s.
After a 20 s partition of a site with one viewer, the five other viewers froze for 20 s.

**Cause.** The earlier epoch always stepped down. A later epoch shows only that a process took over.

**Invariant.** Of two active splitters, the one that more viewers follow stays.

**Fix.** Shards count followers: members whose current pings name the own epoch. Heartbeats carry the count as trailing data. The splitter
with the earlier epoch steps down once the rival has as many, and otherwise takes a later epoch after 2 s (`EpochConflict`), so viewers
still only move upward. A successor that at most half of the members confirmed stops repeating its announcement after 400 ms, because a
retransmission after the heal would take every member before either splitter could compare.

**Rejected.**
- The member count: a successor holds every session for 8 s.
- Deciding at once: a successor's first heartbeat has no followers yet, and a paused splitter reads old pings.
- Viewers that ignore an old announcement: they know a standby's clock only from pongs up to 8 s old, and a rolling restart changes it.

**Wrong guess.** The 400 ms seemed too short to matter. In `lab faults --kind partition`, seeds 722 and 794 still stalled unaffected viewers for 2.2 s
after cuts of 1.4 s and 2.1 s. A standby that has lost the leader, the feed, the store and half of the members now stays a standby.

**Test.** `partitions::random_partitions_spare_unaffected_viewers_and_end_with_all_playing`.

**Cost.** One more epoch per heal, and the loser's viewers join again. A superseded splitter steps down only when its members have left:
in `lab faults` seed 485 a viewer without UDP now misses 2 chunks, and the 99th percentile of latency is 300 ms higher.

**Left.** If most viewers were behind the partition, their splitter wins, and the others must join it. If it had no feed,
viewers can still freeze or rewind, as in seeds 35 and 27.
