# An HTTP origin with restarted timestamps repeated frames (WRONG-9, partly open)

Known from [the design of the HTTP input](http-input.md#recognizing-the-overlap).

## Cause

An anchor was identified by its content together with its timestamps.

## Fix

If the first anchor is unknown, the filter lists the backward shifts under which the history has its content, and keeps those that also explain the next anchors.
The overlap is dropped if exactly one shift reaches the end of the history.

## Failed attempts and what remains

One shift for a whole overlap failed the test, because an overlap can span several earlier responses. The search now starts again where its shifts end.

In a still picture or in padding, an overlap and its absence give the same bytes. A replay of over 10 s in real time is a byte-exact loop, which must pass.
An origin that also regroups its audio frames has no common anchors; that would need a comparison of elementary streams, which was not built.

## Test

`origin_that_restarts_its_timestamps_repeats_no_frame`. `still_picture_with_restarted_timestamps_repeats_no_frame` is expected to fail.

## Cost

200 KiB of history.

## Regression: a restarted loop (open)

A model tester found that a restarted encoder with a looping clip is held for up to 10 s, then dropped as an overlap (`http_restart_of_looping_clip_stalls`, an expected failure).
Only the arrival rate tells the two apart, and the filter does not measure it. The search stays, because without it an origin that restarts its timestamps repeats frames at every reconnect.
