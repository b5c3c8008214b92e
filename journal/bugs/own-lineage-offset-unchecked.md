# Viewers that returned from a partition's other side froze for over 10 s

**Found by** partition seed 90.

**Cause.** A standby that takes over without a sign of its leader estimates the position. The other splitter answered every join of its own lineage
with an offset of 0, without a lookup. The viewers had played for only 4 s and the stream has no timestamps, so they waited for positions that were too high.

**Invariant.** A welcome's offset rests on a packet that both sides have, if there is one.

**Fix.** The splitter looks the landmarks up in every join. It prefers the newest one that is at its own position or a higher one, which keeps loops unambiguous. The viewer treats another offset like a move between groups.

**A regression.** Seeds 37 and 156 of 200 in `output_never_moves_backward_across_takeovers_between_partitioned_splitters` rewind a viewer of a stream without timestamps, 37 by 0.9 s.
Its old splitter had skipped a feed loss, and the new epoch has a block boundary exactly at its position, so it apparently compares no played packet. Preferring the newest landmark, in place of any at its own position, did not help.
A trace showed that the viewer saw the continuity counter break there, and used that only for streams with timestamps. It now searches for the end of its gap in both cases, which can skip up to 2 s.
The first version did so after a jump of the positions too, and 8 of 120 feed-partition seeds failed where 2 had. A jump explains the break by itself.
Also fetching the repeated block that has the newest landmark changed neither seed, and was left out. One such gap in 16 leaves the counter intact, and can still rewind. `takeover_right_after_a_gap_repeats_nothing` has both seeds, and both failed before.

**Left.** With `PROOFCAST_SEED_COUNT=300`, seeds 228, 265 and 297 rewind. They were not examined.

**Rejected.** A timeout in the viewer for blocks below its position. With a short history it cannot tell them from a lagging copy, and would rewind.

**Test.** The seed in `viewers_neither_freeze_nor_rewind_on_other_positions`.

**Cost.** Usually one lookup by index for each join.
