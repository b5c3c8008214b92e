# Wrong and lost figures in match reports

Found by model testers. The invariant: each viewer, second and byte counts once, in its own match.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `report_peak_after_pause`: a peak of 11 for 6 viewers | A resumed splitter credited its members for the whole pause. One that was cut off credited them until they timed out. | The audience is the members whose pings arrive. A pause, and the 4 s in which its queued pings count, has no audience. | `viewers_that_move_during_a_pause_count_once`, `viewers_that_leave_an_unreachable_group_count_in_one_audience` |
| `report_counts_previous_match` | All counts went to the latest known match. | They go to the earlier match while it has members. | `members_that_outlast_the_next_start_count_in_their_own_match` |
| `report_incomplete_after_match_end` | The command returned up to 1 s before the last write. | A group marks its last figures with an empty record, for which the command waits. | `figures_are_final_only_once_the_last_sample_is_stored` |
| LOSS-10: a stop in a store outage, or a restore, lost figures | They were only in memory. | Records are spooled, and written to a store that lacks them. Sampling has its own thread, so a slow store no longer shifts it. | `figures_outlast_a_stop_in_a_store_outage_and_a_restore` |

Rejected: taking the audience from the reported seconds, which arrive in bursts after an outage.

## Cost and limits

One thread, a 2 kB file write each second, and up to 1 s in `match end`, or 5 s with splitters of an earlier build. While two matches have members, their bytes and seconds are not told apart.
A crash still loses the second since the last sample. Avoiding that takes a write before each acknowledgement and datagram. `figures_since_the_last_sample_outlast_a_crash` is expected to fail. The limit of 20,000 records is deliberate.
