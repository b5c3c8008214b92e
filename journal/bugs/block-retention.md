# A long play deadline outlasted the blocks

From a model tester's reading. `play_deadline_ms` may be 10,000, but splitters and viewers dropped a block after 4.5 s. A viewer asks the splitter in the last 40% of the deadline, so it then asked for blocks that were gone.

The retention is now at least the play deadline. Test: `blocks_are_repaired_throughout_a_long_play_deadline`. Cost: up to 5.5 s more of the stream in memory, and none by default.
