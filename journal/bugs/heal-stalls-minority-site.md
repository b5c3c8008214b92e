# The end of a partition stalled the smaller site for 2 s

**Found by** a model tester (`heal_stalls_minority_site`).

**Cause.** The smaller site's splitter stepped down as soon as the other had renewed its epoch. Its viewers were no members there, so they heard no announcement and searched 1 s later.
If their feed had lagged, the new epoch also began after their position.

**Invariant.** A splitter that can still serve its viewers does so until they have moved.

**Fix.** A splitter that took over for a minority keeps serving for 1.7 s, the furthest that a viewer continues behind the live edge. It then redirects its members, and steps down once they have left, or after 1 s.

**Test.** Every fourth schedule of `viewers_move_to_the_splitter_that_has_the_feed`.

**Cost.** After a heal, two splitters are active for up to 2.7 s longer. A lead of over 1.7 s is still skipped.
