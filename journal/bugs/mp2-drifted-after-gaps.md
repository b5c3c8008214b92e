# MP2 audio ran ahead of the picture after gaps (mp2_audio_desynchronizes_after_gap)

Found by a model tester. Two gaps of 1.3 s left it 3 s ahead.

## Cause

Chromium takes MP2 and MP3 without timestamps, and mpegts.js fills gaps only in other codecs.

## Fix

The player adds up the durations of the frames, and inserts silent frames where the timestamps are ahead of the sum. A restart at each gap would have blanked the picture for every skipped block.

A model tester then showed that the first version missed the start of a session (mp2_audio_desynchronizes_after_return): audio that returned 4 s after a keyframe led by 6 to 10 s. The sum now starts at the first video frame.

## Tests

In `web/test/pages.test.js`: "keeps MP2 audio synchronized across gaps". Its first version never played, because Chromium rejects the 384 kb/s that ffmpeg gives mono MP2 by default.

`web/test/silence.test.js` covers the late start. Two browser versions of that case passed without the fix too, and were dropped.

## Cost

A copy of each packet in the page.
