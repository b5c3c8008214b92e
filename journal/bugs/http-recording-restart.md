# An interrupted recording restarted from its first byte

Found by a model tester (`http_recording_restarts_from_zero`). After a 1 s restart of the origin, viewers saw the recording from its first frame.

## Cause

The offset lived in the thread of one request, which tried one range request. A stall and an origin without ranges lost it too.

## Fix

Invariant: the offset outlives every request. The downloader gives each new request the offset and the framer of the last one that delivered.
If the origin sends the whole resource with the same size and content, the input skips to the offset.
The size alone would not do, because some live origins announce a fixed, huge length.

## Test

`recording_keeps_its_offset_across_failed_requests_and_a_stall` and `recording_without_ranges_continues_unless_it_has_changed`.

## Cost

Without ranges, nothing new arrives until the origin has sent the skipped part again.

## Regression: a live origin with a length

A model tester found three faults at its reconnects (`http_live_origin_with_length_stalls`). The first version read 64 KiB before it compared them,
took an equal 64 KiB for proof and skipped live media up to the offset, and retried forever a range that was refused with 404 or 500.

Invariant: a byte is skipped only if it equals the one that was relayed at its offset. The input keeps a running SHA-256 at checkpoints that are 1/16 of their offset apart, and at most 256 KiB.
A response that differs at one is a new resource. Any failure of a range request is followed by a plain request.

An untested earlier attempt stopped at the first different packet and left out 404 and 500. It still lost media after an equal introduction, and still hung on 503.
Always using the plain response was rejected, because one 503 would make the input read a long recording again. So the range is requested once more after 1 MiB has matched.

Tests: `live_origin_with_a_length_loses_nothing_after_a_repeated_introduction`, `live_origin_that_refuses_ranges_is_requested_without_one`, `long_recording_is_not_read_again_after_one_failed_range_request`.
Cost: a hash of each response with a length, 64 bytes of checkpoints for each MiB, and up to 16 MiB during a comparison.
