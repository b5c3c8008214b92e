# A successor with stale positions froze viewers

Found by a model tester. A standby that had been paused or cut off for 20 s took over and sent the live stream. Viewers verified it,
played nothing for 20 s, and counted nothing.

**Cause.** The successor continued at its own last position. A viewer dropped every block below its played position without looking at it.

**Invariant.** Output never waits longer than the new feed's real lag, and every gap is counted.

**Fix.** Only the first 400 ms of an epoch, in which a successor sends blocks again, are dropped unseen. Later blocks are
[ordered by their timestamps](../rewinds-on-lagging-feeds.md). Without timestamps, positions are stale if a block differs from a landmark or
precedes the last 9 s. A better estimate of the predecessor's end was not built: a splitter that was cut off while another served cannot have one.

**Test.** `output_moves_forward_without_a_freeze_and_counts_every_gap`.

**Cost.** Such a takeover skips about 0.5 s more than it must. A viewer that waits for a lagging feed fetches those blocks whole.
