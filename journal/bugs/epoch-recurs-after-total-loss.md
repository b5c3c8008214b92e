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
| Start each epoch's block sequence from the clock | Not built. Epochs could recur, but chunk numbers and URLs would not. See below. |
| A stored lead that decays | Chosen. |

**Fix.** A process whose spool has no epoch merges a lead of 6 to 30 days, spread over the seconds by the golden ratio. The floor is the midpoint of the clock and the lead's end, so it keeps rising and never accumulates. The lead is a state record in the store and the spool, which earlier releases ignore.

**Invariant.** If no lead is running, which includes every site of an earlier release, a host with an empty disk starts above every used epoch, whatever the store has lost.

**Still open.** During a lead, a rebuild collides for about one second in 2,097,152 per pair of an old and a new epoch. Those seconds now lie anywhere in 30 days, where they used to lie in the minutes after a start. A first start from an outdated spool is as unsafe as before for 18 minutes per start.

**Tests.** `epoch_floor::*`. `new_site_that_is_rebuilt_at_any_later_second_repeats_no_epoch` is expected to fail.

**Cost.** One more read in each poll of the store, and epochs no longer resemble the time of their start.

## WRONG-1, second attempt

**A backup from within the same lead** was the likely case: the new lead is below the restored one about half of the time, and the restored counter then repeated with certainty.
A process with an empty disk now skips a quarter to a half, by the second of its start, of the distance between the counter and 49,152 above the floor. So gaps do not add up, and they shrink
for a host that has no volume. `empty_disk_skips_the_ranges_that_followed_a_backup_from_the_same_lead` covers ten starts after the backup.

**Block sequences from the clock** were worked out and not built. Two uses of one epoch are disjoint if the first sequence rises faster than blocks are sealed, over the whole time in which the epoch can be issued.
That time is 36 days with the lead. A 20 Mb/s stream seals about 40 blocks a second, which needs 124 million values, and a sequence has 67 million. Without the lead it fits, but then epochs recur after most early
rebuilds. A viewer that has stayed identifies an epoch's key by its number, and `wrong_1_epoch_recurs_after_total_loss` would fail again. A slower clock would only lower a probability that is already
1 in 2,000,000, and would break every tool that counts an epoch's blocks from 0. A certain fix needs wider numbers, and so a new protocol version.

## HANG-8: a crash loop used up the epochs

Found by reading. Each start took a range of 515, so a restart every second lasted 56 days.

**Invariant.** Beyond a burst of 6 days, a process takes a range only after it has run for as many seconds as the range is long.

**Fix.** Beyond that burst the synchronizer answers a new process with a single epoch, which the process keeps out of its heartbeats. It asks again every 30 s, and adopts any range of its group that was reserved later.
Delaying the reservation instead would have kept a repaired host off the air.

**Tests.** `restart_every_second_leaves_epochs_for_ten_years` was an expected failure that extrapolated from two starts. It now measures the second half of 20,000. `no_epoch_is_used_twice_if_some_requests_get_a_single_epoch`.

**Cost.** One more read for each reservation. After about 1,000 starts, a new process has one takeover without the store for up to 9 minutes per standby.
The holder of a certified, unrevoked splitter key can still announce the last epoch. It can also sign any stream.
