# A looped audio file played slow (WRONG-20)

Known from [the design of the pacer](../pacing-without-a-pcr.md#wrong-guess): 0.96 to 0.98 of real time.

## Cause

The step across the seam was taken to equal the previous one, but the last audio PES packet of a file is shorter.

## Fix

For audio with steps over 100 ms, the step across a discontinuity is at most the duration of the packets since the last sample.

## Failed attempts and what remains

The 0.99 for video without a PCR does not reproduce: in `repeated_clip_without_a_pcr_stays_in_real_time`, ten loops of the demo clip take 80 s within 0.1 s. A file does not state the duration of its last frame, so a seam stays an estimate.

## Test

`short_last_audio_packet_does_not_slow_a_loop`.

## Cost

None.
