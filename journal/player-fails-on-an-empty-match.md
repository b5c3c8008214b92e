# `watch --play` exits 1 after a match without media

**Found by** a model tester. A viewer that had played nothing exited 1 at `match end`.

**Cause.** mpv exits 2 on an empty stream, and `watch` passes that on although it closed the stream itself.

**Open, without an attempt.** There was no time left to change it.

**Test.** `play_fails_after_match_without_media` is expected to fail.
