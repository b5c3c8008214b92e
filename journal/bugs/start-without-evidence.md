# Outputs that start too early or too late (WRONG-8, WRONG-19, open)

Known from the designs of [start points](../media-framing-and-start-points.md#an-output-that-began-in-mid-gop) and [keyframes](../keyframes-and-parameter-sets.md#wrong-guesses).

## WRONG-8

A viewer that misses every PAT for 3 s began in mid-GOP. With a startup header that no longer happens, which `startup_header_prevents_a_start_in_mid_gop_when_every_pat_is_lost` shows.
A viewer that joined before the feed has no tables in its header. We first concluded that its input equals a stream without tables, and that only a change of the protocol could help.
But a viewer misses a PAT only with the packets around it, and their continuity counters show that. The 3 s now count from the last such loss, up to 12 s (`viewer_without_a_startup_header_awaits_a_keyframe_while_losses_hide_the_tables`).
The cost: a stream that has losses and no tables starts after up to 12 s.

If no counter shows a loss in those 3 s, the input does equal that of `stream_without_tables_is_released_whole_after_3_seconds`. `viewer_without_a_startup_header_awaits_a_keyframe_when_every_pat_is_lost` is expected to fail.

A stream without tables is not valid MPEG-TS, and loses its start to the same wait. A GOP over 4 MiB makes a late player wait for the next keyframe. Neither outputs a wrong byte.

## WRONG-19

x265's intra refresh has one keyframe and no recovery points. Until the keyframe timeout it equals a long GOP with repeated parameter sets, in which an earlier start would show a damaged picture.
So a viewer that joins in the first 30 s waits 12 s. Exact frames would need rewritten slices. `early_viewer_awaits_no_keyframe_in_video_that_has_only_one` is expected to fail.
