# A long SRT latency overflowed the receive buffer

Found by a model tester (`srt_receive_buffer_overflows`). 15 Mb/s with 8 s of latency stalled without a warning.

## Cause

libsrt's default buffer has 8,192 packets, and must hold the whole latency.

## Fix

Invariant: the buffer holds the latency, or the log says that it does not. It has 65,536 packets, because an encoder can request a latency after the size is fixed,
and up to 262,144 for a configured latency. The largest size is not the default, because each connection attempt may allocate one.

## Test

`latency_may_span_more_packets_than_the_default_buffer_of_libsrt`.

## Cost

An estimated 2 to 8 MiB for each connection.
