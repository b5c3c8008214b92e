# Open: feed losses that pass although a standby has the bytes

Collected by models from the journal. No fix was built for these.

| Bug | Why it stays | Expected failure |
|---|---|---|
| LOSS-12, a lag over 2.2 s | The bytes exist nowhere before the play deadline. A repair would stall every viewer for longer than promise 5 allows. | `single_loss_is_repaired_from_a_standby_that_lags_by_three_seconds` |
| LOSS-12, a loss that shows late, and WRONG-6 | The block is sealed before any process knows of the loss. A repair needs a permanent delay to the slowest feed, which one-timeline.md rejected. Marking a later block would count it. | `first_loss_without_a_sign_is_repaired_or_marked` |
| LOSS-12, both feeds in one run of filler | No anchor gives the offset, and a guess could sign packets in a wrong order. | None |
| LOSS-13 | Seed 90 of the partition test now shows a stall of one 5 s iteration with intact bytes. The cause is not confirmed, for lack of time. | `cut_at_the_first_seam_of_a_loop_loses_nothing` |
| MISS-11 | A successor cannot send what its feed has not received. | None |
