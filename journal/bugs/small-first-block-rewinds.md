# A group restart on a lagging feed rewound viewers by 3.9 s

**Found by** partition seed 71030, which played 1,100 invalid chunks.

**Cause.** The lab's stream has no timestamps, so a viewer keeps a landmark every 16 packets. The restarted splitter's first block had 14 packets and no landmark.
The viewer took the failed lookup for "not played yet".

**Wrong guess.** Two hosts became active at once, so I suspected a move between them. A trace of the welcomes showed one join for each viewer.

**Invariant.** A lookup counts as failed only over enough packets to contain a landmark.

**Fix.** Blocks of an epoch whose positions jump are skipped until they add up to twice the distance between landmarks.

**The same mistake elsewhere.** A discontinuity put only its own block in doubt. If that block was skipped for another reason, the next one played although it lay in the viewer's gap
(seed 24 of `output_never_moves_backward_across_takeovers_between_partitioned_splitters`). The doubt now lasts until a chunk of the epoch plays.

**Tests.** `small_first_block_of_a_lagging_lineage_without_timestamps_is_not_repeated`, and the seed in `viewers_neither_freeze_nor_rewind_on_other_positions`.

**Cost.** Up to 31 more packets are skipped after a gap, in a stream without timestamps.
