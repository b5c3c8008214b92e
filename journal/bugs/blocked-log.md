# A blocked log stopped all video and expulsions

Found by a model tester. With the splitter's stderr full for 8 s, the log line of one proof blocked the coordinator for as long.

## Cause

Every thread wrote its own log lines.

The invariant: no thread that carries video or ends the process waits for stderr or stdout without a limit.

## Fix

`splitter`, `gateway` and `watch` queue their lines through `tracing-appender`. The log thread counts the lines that overflowed or failed, and reports them when it can write again.
The final error and panics take the same path, and an exit waits for the queue for up to 2 s. Other commands still write directly, because their output is their result.

The library's `WorkerGuard` is not used. If the queue is full, its destructor prints to stdout, which would corrupt `--output -` or block behind a paused player.

The same mistake elsewhere: libsrt wrote critical messages to stderr from its receiving thread, and an exit could flush a partial write to a blocked stdout.

## Tests

`blocked_log` in the system tests, and `every_line_for_a_blocked_output_is_written_or_reported`

## Cost

One thread, and about 0.5 MiB for an empty queue. Lines beyond 16,384 in one stall are dropped. So are the queued lines at a SIGKILL, or if stderr stays blocked for 2 s at the exit.
