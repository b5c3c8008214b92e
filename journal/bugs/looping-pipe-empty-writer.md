# An empty first writer ended a looping pipe

Found by a model tester (`looping_pipe_exits_on_empty_writer`). The splitter exited with "the input is empty".

## Cause

An empty stream was an error before the input's first packet, whether or not the pipe looped.

## Fix

A looping pipe waits for the next writer after any empty one.

## Test

`looping_pipe_outlasts_a_first_writer_without_data`.

## Cost

None.
