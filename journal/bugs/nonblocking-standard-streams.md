# Non-blocking standard streams ended a process or lost its log

Found by model testers (`nonblocking_pipe_is_fatal`, `nonblocking_stderr_drops_log`). The splitter and `watch` exited with "Resource temporarily unavailable", and a full stderr lost every line.

## Cause

`WouldBlock` counted as a failure. Any process that shares a pipe can set `O_NONBLOCK`.

## Fix

Invariant: a standard stream that is not ready is awaited. `BlockingIo` retries for stdin, stdout, stderr and `--exit-on-stdin-close`. Clearing the flag would break the process that set it.

## Test

`splitter_waits_for_a_nonblocking_stdin`, `late_consumer_of_a_nonblocking_stdout_receives_every_byte` and `full_nonblocking_log_loses_no_line`.

## Cost

Up to 5 ms of delay, only on such a stream.
