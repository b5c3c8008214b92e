# A rebuilt site used an epoch again

Found by a model tester. The store and both disks were lost 8.5 minutes after a start. One block URL then had two signed bodies.

**Cause.** The clock was the only protection after a total loss, and each start runs the counter 515 s ahead of it. So the seconds at which a rebuild collides all followed a start closely, which is when a rebuild is likely.

## No complete fix fits 32 bits
A rebuilt site cannot be told from a new one, so its epochs depend only on the time. For certainty, sites that start at different seconds need disjoint epochs. 2.5 billion values remain, one for each second until 2106. A site uses more than one a second as soon as two groups start together or a standby takes over at once, and neither may wait for the clock. Takeovers without the store make it worse, because their 515 values must be set aside in advance.

| Option | Verdict |
|---|---|
| Use no epoch above the clock | The first takeover would wait 9 minutes. |
| A faster clock | 1,030 values a second last 28 days. |
| A constant lead for a new store | It protects old sites, but a new one collides as before. While the counter is ahead of the clock, a restored counter is reused with certainty. |
| A lead of `(time mod 1,024) * 1,024` | A rebuild after 1,023 s starts one below the old site. |
| Add a lead to the counter for each empty disk | A container without a volume would use up the epochs in 1,600 starts. |
| Single epochs from the store, and ranges only in outages | Not built. It changes heartbeats, and an outage is what precedes a total loss. |
| Start each epoch's block sequence from the clock | Not built. Epochs could recur, but chunk numbers and URLs would not. It is the next thing to try. |
| A stored lead that decays | Chosen. |

**Fix.** A process whose spool has no epoch merges a lead of 6 to 30 days, spread over the seconds by the golden ratio. The floor is the midpoint of the clock and the lead's end, so it keeps rising and never accumulates. The lead is a state record in the store and the spool, which earlier releases ignore.

**Invariant.** If no lead is running, which includes every site of an earlier release, a host with an empty disk starts above every used epoch, whatever the store has lost.

**Still open.** During a lead, a rebuild collides for about one second in 2,097,152 per pair of an old and a new epoch. Those seconds now lie anywhere in 30 days, where they used to lie in the minutes after a start. A backup from within the same lead, with all disks lost, is as unsafe as before for 18 minutes per start, and so is a first start from an outdated spool.

**Tests.** `epoch_floor::*`. `new_site_that_is_rebuilt_at_any_later_second_repeats_no_epoch` is expected to fail.

**Cost.** One more read in each poll of the store, and epochs no longer resemble the time of their start.
