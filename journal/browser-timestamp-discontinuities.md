# Timestamp discontinuities in the browser

## Problem
With the 8 s demo clip looping, the player page froze at 7.92 s until its watchdog restarted it.
mpegts.js 1.8.2 logged "Dropping 1 audio frame" for nearly every frame of the second pass. ffmpeg
decoded the same bytes with only a warning. An encoder restart causes the same jump.

## Options
1. Set `fixAudioTimestampGap: false`. This was a wrong guess: the freeze above happened with it set.
   The library's source shows that it governs only forward gaps.
2. Restart the player at each jump. The watchdog showed that this recovers, but the picture is
   interrupted on every loop.
3. Rewrite timestamps at the splitter. Not built: outputs would no longer equal the source.
4. Rewrite timestamps in the page, in a custom mpegts.js loader.

## Decision
Option 4, with the watchdog kept for other stalls. All tracks share one offset, so audio and video
stay synchronized. The Chromium test plays more than 17 s and 400 frames, which spans two loop
points, without a restart.
