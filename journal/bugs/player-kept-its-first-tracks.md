# The picture stopped when the tracks changed (missing_audio_stops_video, failover_to_other_pids_freezes_picture)

Found by a model tester. It stopped when the encoder's audio did, and froze after a failover to an encoder with other PIDs.

## Cause

mpegts.js and the media element keep the tracks with which they have started.

## Fix

The player restarts when the PMT selects other tracks, after 2 s of video without audio, and when the audio returns. While the audio is absent, it is removed from the PMT.

## Tests

In `web/test/pages.test.js`: "keeps the picture moving when the encoder changes its PIDs, and when its audio stops and returns".

## Cost

Each such change restarts the picture at the latest keyframe.
