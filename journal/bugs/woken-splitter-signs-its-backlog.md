# A splitter that woke from a long pause signed its input's backlog as live media

**Found by** a model that ran `tests/independent/compound_faults.py stale_standby`, which CI did not run. A standby is paused for 18 s, and the active splitter is killed 4 s before it resumes.
In 6 of 6 runs at commit d202635, every viewer played 8 to 13 s again.

**Cause.** A packet's time is when the process reads it. The input socket holds the first seconds of the pause, so the successor sealed media that was up to 18 s old.
Viewers used to drop every block below their position. Since [that froze them](stale-positions.md), they order packets by their timestamps, and take one that is over 10 s behind for a restarted encoder.

**Invariant.** A process of a group seals no packet that it has left unread for longer than viewers can order.

**Fix.** After a pause of more than 8 s, less the feed's lag but at least 2 s, `BacklogFilter` drops the input until 200 ms of it arrive at under twice the stream rate. It works for every kind of input.
A splitter without a standby keeps its backlog, which nobody else has served.

**Options that were not built.** Kernel receive times are exact, but only for UDP. A viewer cannot tell such a backlog from a file that starts again, and waiting for both would bring the freeze back.

**Wrong guess.** The script's stream has the same timestamp in every keyframe, which was the first suspect. A real encode rewinds too.
The simulator does not show the bug with `splitter_pause`. Its input buffer has no limit, so the backlog always ends at the live edge.

**Tests.** `standby_that_wakes_with_a_full_input_buffer_and_takes_over_repeats_nothing` fails without the fix. With it, no viewer rewound in 18 runs of the script.

**Cost.** Such a process ignores its feed for 0.2 to 2 s. If a whole group was paused for over 8 s, viewers get a counted gap where they got the backlog late.

## Open: starvation (WRONG-5)

A process that lacks CPU time falls behind its input without one long pause. With 80 busy loops on the core of every `proofcast` process, 6 viewers played 8.8 s again, once in [five starved runs](../unconfirmed-leads.md).
The successor's main thread had stalled for 3.9, 1.2 and 5.9 s within 11 s. Its feed was then like one that lags by over 10 s, which `successor_whose_feed_lags_by_15_s_repeats_nothing` shows as an expected failure.
The fix above does not cover it. The age of such a backlog is unknown unless every input supplies arrival times, and that was not attempted. Viewers had missed 99.9% of that run's packets.
