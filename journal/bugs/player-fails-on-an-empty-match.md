# `watch --play` exits 1 after a match without media

**Found by** a model tester. A viewer that had played nothing exited 1 at `match end`.

**Cause.** mpv exits 2 on an empty stream, and `watch` passes that on although it closed the stream itself.

**Fix.** Once the match has ended, the player's exit status is ignored. A count of played chunks would not do, because a few chunks without a keyframe fail in the same way.

**Test.** `failure_of_the_player_is_an_error_only_before_the_end_of_the_match` replaces the script `play_fails_after_match_without_media`, which passed with the fix.
