# A viewer without a session stayed on a drained group

Found by a model tester (`cache_viewer_stays_on_drained_group`). The group had no feed, but its empty blocks counted as a live lineage, and its origin answered the requests for any group's live document.

## Fix

The invariant: while any group can serve it, a viewer plays. A live document now says when its group is drained, or has lacked another group's stream for 9.5 s. The viewer then asks for any group's document, which such an origin no longer serves. It alternates with its own, in case no other exists.

Rejected: not counting empty blocks. Viewers would change groups in every 3 s pause of the encoder, which costs media when feeds are skewed.

Test: `cache_viewer_leaves_a_group_that_is_drained_or_has_no_feed`. Cost: an extension of the live document. No splitter aligns such a move, so it can skip media.
