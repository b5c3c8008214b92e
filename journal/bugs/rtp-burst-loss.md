# A burst loss on one RTP path reordered the stream

Found by a model tester (`rtp_redundant_path_burst_loss`). Frames that were 500 ms late were signed between current ones.

## Cause

A gap over 32 datagrams counted as a restart, and only 32 of its numbers were remembered as lost. The slower path then restarted the sequence backward.
The same happened when the input opened while both paths were running.

## Fix

Invariant: the sequence never returns to a number that it has passed. A forward jump under 3,000 is a gap, whose numbers are all remembered.
It is awaited for 100 ms if duplicates have shown a second path. A datagram whose number and timestamp both precede the first of the sequence is late.

## Test

`redundant_paths_with_burst_losses_keep_the_order`, with the paths on one address or on two.

## Cost

A burst loss on a redundant feed delays it by 100 ms. A path that lags more than that still cannot fill the gap; the loss is now logged.
