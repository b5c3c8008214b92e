# The pages blamed the browser for a damaged stream (PAGE-2)

Found by a model tester. With 3% of the feed's datagrams dropped, both player pages said that the browser cannot play H.264 or AAC.

## Cause

Any decode error before the first picture was reported as a missing codec, although the browser had declared both codecs supported.

## Fix

A codec is named only if the browser rejects its type. Otherwise the notice says that the stream is damaged or has an unsupported encoding. The page cannot tell those apart: a continuity counter also jumps at a loop, and misses corrupt payloads.

## Tests

In `web/test/pages.test.js`: "blames a stream with missing packets, not the browser".

## Cost

None.
