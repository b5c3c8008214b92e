# A page never played H.264 that started without an IDR frame (open_gop_never_plays_in_page, intra_refresh_never_plays_in_page)

Found by a model tester. A tab that joined x264's open GOPs or intra refresh after the first frame showed nothing, and called the stream damaged.

## Cause

An output may start at any recovery point, but Chromium is stricter than ffmpeg and mpv:

- It takes a recovery point for a keyframe only if its `recovery_frame_cnt` is 0, so it discarded all of an intra refresh stream.
- A decode error is fatal. An open GOP's leading B frames refer to the previous GOP, and with a B pyramid the next P frame also unmarks references that the decoder never had.

The invariant: nothing that the decoder gets may mention a frame from before the start.

## Fix

Until the first IDR frame, `recovery.js` drops the leading frames, gives each recovery point a count of 0, renumbers the frames so that the decoder's references are known, and removes the operations on absent ones.

Two attempts fell short. Dropping the leading frames alone fixed only streams without a B pyramid. The first model of the references failed on intra refresh with B frames, because FFmpeg expires its placeholders for skipped frame numbers.

## Tests

"starts without an IDR frame" in `web/test/player.test.js` plays both in Chromium, and failed without the fix. `web/test/recovery.test.js` decodes seven x264 configurations from two recovery points each, and compares the frames with those of the whole stream.

## Cost

Such a stream is parsed and copied in the page. With intra refresh the picture is incomplete for one period. Field pictures, other encoders and hardware decoders are untested, and HEVC is unchanged.
