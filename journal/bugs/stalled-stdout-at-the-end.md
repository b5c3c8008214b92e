# A stalled reader of stdout kept `watch` running after the match

A lead of a model tester.

## Cause

Only the HTTP outputs had a timeout after the end of the stream.

## Fix

After the end, a write to stdout that blocks for 20 s ends the output with a warning. A slow reader that makes progress still gets every byte.

## Test

`stalled_consumer_does_not_outlast_the_stream`.

## Cost

A player that stays paused for 20 s after the match misses its end, as an HTTP player does.

## Two paused outputs

A model tester found that a paused reader of stdout and a paused HTTP player delayed the exit by 40 s (`paused_outputs_add_exit_timeouts`). The HTTP timeout began after the other had expired.
Both now count from the end. The test is `blocked_stdout_and_a_paused_http_player_share_one_timeout`.
