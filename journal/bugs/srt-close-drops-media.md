# An SRT disconnect dropped the buffered media

Found by a model tester (`srt_close_drops_received_media`). With 2 s of latency, the last 1.5 s were lost without a log line.

## Cause

After a close, libsrt reports a lost connection whenever no message is due, but still delivers each one on time (`CUDT::receiveMessage` in 1.5.1). The input stopped at the first error.
That function also shows that a blocking receive which a close wakes reads one message and then fails. A waiting caller could replace a connection with buffered media too.

## Fix

Invariant: a connection ends only when its buffer is empty, or with a warning. The input receives without blocking, and drains by `SRTO_RCVDATA`. Gaps in the sequence numbers are logged.

## Failed attempts and what remains

libsrt does not deliver or count the packets behind a gap that was still open at the close.

## Test

`packets_that_are_buffered_at_a_close_precede_those_of_the_next_caller`.

## Cost

Up to 500 wakeups a second and 2 ms of delay.

## Regression: a caller froze after an encoder restart

A model tester measured 2.6 s without media at a latency of 2 s, and 0.7 s on commit 2dee207. The caller reconnected only after the drain, and the new connection then held its media for the latency again.
It now connects while a thread drains the old connection, and forwards the new one afterwards. The test is `caller_reconnects_while_it_drains_the_previous_connection`.
