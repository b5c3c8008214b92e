# A new viewer waited for another encoder's timestamps

Found by a model tester (`separate_encoder_freezes_new_viewer`), as a regression of [the rewind fixes](../rewinds-on-lagging-feeds.md).
A viewer that moved just after its join to an encoder with lower timestamps played nothing for up to 10 s.

**Cause.** It had played nothing at those timestamps, so it took them for a lagging copy. No rule in the viewer can tell the two apart: two
ffmpeg processes have the same tables, timestamp grid and counters. A limit of 8 s instead of 10 s would have passed only the script.

**Invariant.** Output never waits longer than the new feed's real lag, however recently the viewer joined.

**Fix.** After each welcome the splitter sends a signed `StreamHistory`: for each clock, one packet's fingerprint and timestamp interval per
500 ms. In the script the other timestamps preceded the first encoder's start, so no sample could cover them. The history therefore also has the
first timestamps, if the timeline begins as a muxer does, with tables and counters of 0.

**Streams without timestamps.** `lab faults --kind partition` seeds 27 and 90253 rewound new viewers for the same lack of history. Such a stream's
history has unique packets instead. After a jump of the positions a viewer looks for them for 320 ms, and also orders blocks by their times.

**Tests.** `new_viewer_does_not_wait_for_a_separate_encoder_with_lower_timestamps` and
`new_viewer_of_a_stream_without_timestamps_skips_what_preceded_its_join`.

**Cost.** Up to 2.6 kB and one signature check per join, and at most one signature per block at the splitter.

**Left.** A cache viewer without a session gets no history, and waits as before: `new_viewer_without_a_history_does_not_wait_for_a_separate_encoder` is expected to fail.
