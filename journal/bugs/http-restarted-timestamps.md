# An HTTP origin with restarted timestamps repeated frames (WRONG-9, partly open)

Known from [the design of the HTTP input](../http-input.md#recognizing-the-overlap).

## Cause

An anchor was identified by its content together with its timestamps.

## Fix

If the first anchor is unknown, the filter lists the backward shifts under which the history has its content, and keeps those that also explain the next anchors.
The overlap is dropped if exactly one shift reaches the end of the history.

## Failed attempts and what remains

One shift for a whole overlap failed the test, because an overlap can span several earlier responses. The search now starts again where its shifts end.

In a still picture or in padding, an overlap and its absence give the same bytes. A replay of over 10 s in real time is a byte-exact loop, which must pass.

## Test

`origin_that_restarts_its_timestamps_repeats_no_frame`. `still_picture_with_restarted_timestamps_repeats_no_frame` is expected to fail.

## Cost

200 KiB of history.

## Regression: a restarted loop

A model tester found that a restarted encoder with a looping clip was held for up to 10 s, then dropped as an overlap (`http_restart_of_looping_clip_stalls`).
Only the arrival rate tells the two apart: a buffer gains on real time, and live output does not.

A response with restarted timestamps is now released after a second in which it ran at under 1.1 times real time, if its mean is under 1.5.
An untested earlier attempt had the mean alone, which repeats the overlap of an origin on a link of 1.25 streams. The interval alone would do so after a stall in the overlap.
A model tester showed that both together still did after an early stall (`http_stall_in_overlap_repeats_media`), so a gap of over 0.5 s now restarts the interval.

Test: `restarted_timestamps_are_live_output_only_at_the_rate_of_real_time`. Cost: such a restart pauses for 1 s, or 2 s with an initial burst of 0.5 s.
A restart in the clip's first pass repeats the timestamps too. It equals an origin that replays its buffer slowly, and is dropped as documented.

## Open: an origin that multiplexes each response anew

Its audio PES packets begin at other frames. The first such packet ends the comparison, so the whole overlap is repeated (`origin_that_regroups_its_audio_repeats_no_video_frame`, expected to fail).

An attempt kept the latest bytes of each audio stream, let the video decide, and cut the audio by its timestamps. It passed synthetic tests, and was reverted after a model tester ran it against ffmpeg.
After two reconnects it compared timestamps of different responses and muted the audio, which was worse than a repeat. It also missed silent audio, and anchors whose size a moved PCR changes.

The tester's `http_remuxed_overlap_with_moved_pcr_repeats` and `http_remuxed_overlap_drops_silent_audio` show faults that the attempt did not cause, as expected failures. Hashing a fixed prefix of an anchor should fix the first.

## An unfinished attempt

A later attempt located the overlap by video frames, found the audio in its recorded bytes, and continued each stream at its first new byte. It passed the regrouped-audio test and 358 seeded overlaps.
The next seed broke an audio continuity counter for an unknown reason. It never ran on real processes, and is not in the product.
