# An interrupted recording restarted from its first byte

Found by a model tester (`http_recording_restarts_from_zero`). After a 1 s restart of the origin, viewers saw the recording from its first frame.

## Cause

The offset lived in the thread of one request, which tried one range request. A stall and an origin without ranges lost it too.

## Fix

Invariant: the offset outlives every request. The downloader gives each new request the offset and the framer of the last one that delivered.
If the origin sends the whole resource, with the same size and first 64 KiB, the input skips to the offset.
The size alone would not do, because some live origins announce a fixed, huge length.

## Test

`recording_keeps_its_offset_across_failed_requests_and_a_stall` and `recording_without_ranges_continues_unless_it_has_changed`.

## Cost

Without ranges, nothing new arrives until the origin has sent the skipped part again.

## Regression: a live origin with a length (open)

A model tester found three faults at its reconnects (`http_live_origin_with_length_stalls`, an expected failure).
The comparison waits for all 64 KiB, an equal first 64 KiB makes the input skip live media up to the offset, and a range refused with 404 or 500 is retried forever.
