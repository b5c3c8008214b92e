# Duplicated UDP datagrams were relayed twice

Found by a model tester (`udp_duplicate_datagrams`). The video had decoding errors, and nothing was logged.

## Cause

Only RTP had a check for duplicates.

## Fix

Invariant: a feed without continuity errors loses nothing. `DuplicateFilter` holds a datagram that repeats recent bytes until a new one of the same PID arrives,
and drops it if the counters continue as if it had not come. An immediate repeat that breaks the counters is dropped at once. Only repeats for 100 ms are a loop.

## Failed attempts and what remains

The seeds showed three faults of the first versions.

| Rule | Fault |
|---|---|
| Only a datagram of one packet can be a legal duplicate | A repetitive feed lost data. A repeated counter now counts as legal anywhere. |
| A datagram is new if its bytes are | A loop that is divided differently has new datagrams of old packets. Packets now decide. |
| A counter break at the start of a frame is a splice | Duplicates with a delay of 16 datagrams passed. Only filler is now excused. |

A duplicate still passes if it cannot be told from legal data: one packet of each PID twice in a row, padding, a delayed copy inside a loop under 5 s or before a pause, or counters that fit by chance.

## Test

`tests/streams/duplicates.rs`: 300 seeds each for duplicates, repetitive feeds and loops. `duplicate_of_a_datagram_with_one_packet_is_removed` is expected to fail.

## Cost

Filler and the first seam of a short loop wait up to 150 ms. Each packet is hashed twice.

## Regression: lost filler

A model tester found that the filter dropped filler of a lossless feed in datagrams of 1,450 bytes (`duplicate_filter_drops_unaligned_filler`).
A header that spanned two datagrams was counted in neither, so the counters looked broken. The seeds had only sizes divisible by 4.
`ContinuityState` now completes that header from the next datagram. The two tests `*_with_headers_across_datagrams_passes_unchanged` cover it.

The tester also found that a lost datagram made the filter drop the intact filler after it, until the counters fitted again.
Filler now passes if the counters run without an error from it to the next new datagram (`lost_datagram_in_filler_causes_no_further_loss`).
