# A viewer's own delayed join ended it as a duplicate

Found by a model tester. An outage of 2.7 s began as the viewer sent its join. It gave that join up and joined again. The kernel then delivered the first, and `watch` exited with "another viewer joined with the same identity".

## Cause

The viewer excused a replacement only by a join whose connection it still held. Closing a connection recalls nothing.

The invariant: while any splitter in its link or directory can serve it, a viewer plays.

## Fix

The viewer remembers every join that got no answer for 15 s, however its connection ended. While it has one, a replacement makes it join again.

## Tests

`join_that_timed_out_or_lost_its_connection_may_still_replace_the_session`

## Cost

Of two real duplicates, the newer one exits in place of the older if the older had an unanswered join in the last 15 s.
