# Audio that the browser rejected stopped the video (aac_with_program_config_stops_video, default_mono_mp2_stops_video)

Found by a model tester. With ffmpeg's AAC from a 5.1(side) source, or its default MP2 for a mono source, the page restarted forever and named no codec.

## Cause

The player judged a track only by its stream type. Chromium rejects ADTS channel configuration 0, and the 384 kb/s that the standard forbids in mono layer 2. An audio error fails the whole media element, and every restart included the same audio.

## Fix

After a failure with either kind of frame header, sessions leave the audio out and name it, until the headers change. Any other audio is left out after two failures in a row whose message names the audio. It is tried again after 5 s, and then at doubling intervals, because the cause may be passing damage.

The two formats stay silent: the page would need an audio decoder of its own.

## Tests

In `web/test/player.test.js`, the three tests "plays the video beside" failed without the fix. "plays the audio again when its format becomes decodable" guards the way back, and passes without the fix too.

## Cost

The picture starts up to 2 s later, and each retry restarts it. After passing damage, the sound returns only at the next retry.
