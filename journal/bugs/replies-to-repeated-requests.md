# A reply to a repeated request counted only for the first

**Found by** `schedules_with_a_second_fault_miss_no_chunk`: after the overload changes, one viewer missed 2 chunks on seed 5512. The changes had only moved the random draws; the fault was older.

**Trace.** After a takeover, a block was sealed 0.8 s late, and a burst of loss took the reply to the viewer's first request. It asked again after 300 ms, and got 13 of 15 contents 100 ms later.
A reply that stops is taken for lost after one source delay. But each content was credited to the oldest request that awaited it, the expired one, so the repetition showed no progress and
waited for its whole timeout of 500 ms. The last chunk was requested with 378 ms left, and came too late.

Each option below passes seed 5512. The table has the passes of two scaled-down scenarios with congestion, on seeds 1 to 11 and 75678.

| Option | `high_bitrate` | `household_traffic` |
|---|---|---|
| No change | 10 of 12 | 12 of 12 |
| Every datagram that answers an expired request counts for its repetition too | 4 | 10 |
| The same only for the splitter, and only without a known queue | 6 | 11 |
| **The repetition ends early only if the splitter's reply lacks at most two contents** | 9 | 12 |

The first two probably fail because a first reply is often late and not lost: the repetition then expires at the first gap, and a third request joins the queue. The chosen one adds at most one request for two contents.

**Wrong guess:** that the new request credit had held the viewer back; the trace showed credit throughout.

**Test.** `reply_after_an_expiry_counts_for_the_repetition_once_it_is_nearly_complete`, and the seed.
