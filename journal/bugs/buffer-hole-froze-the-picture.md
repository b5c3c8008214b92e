# A hole in the buffer froze the picture (resolution_change_freezes_picture)

Found by a model tester. A change of resolution with a timestamp jump stopped the picture for over 5 s without a lost packet.

## Cause

At new parameter sets, mpegts.js leaves a hole of 0.1 to 0.3 s in the video's buffer. Chromium waits at a hole, and the player sought only when it was 6 s behind.

## Fix

The player seeks once across each hole that playback reaches.

The first attempt sought only when the position had stopped before a hole, and changed nothing: the audio carries the position 3 s past it while the video waits. The first test had no hole, and passed without any fix.

## Test

"crosses the hole" in `web/test/player.test.js` checks that the hole exists, and when the new picture appears. Without the fix, that was 7 s late.

## Cost

The sound within a hole is skipped.
