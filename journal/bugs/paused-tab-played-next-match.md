# A paused tab played by itself at the next match

**Found by** a model tester, as a lead.

**Cause.** The start of a match restarted the player's session, and every new session requests playback.

**Fix.** A paused player only closes its stream, as it does after a long pause. Resuming it opens the new match at the live edge. The page of `watch` has the same player.

**Test.** "plays the next match within 5 s of its start unless it is paused" in `web/test/pages.test.js`. No cost.
