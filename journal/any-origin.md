# Any origin serves any block

**Problem.** Only a group's active splitter had that group's blocks, so nginx asked the origins one by one. With 40 origins at 70 ms, cache viewers played a third of the stream.

**Decision.** Every node has the block log, so standbys and edges publish too, and the sealer signs a live document whether or not its own process is an origin.
`is_evacuating` is gone from the live document, because a cache viewer no longer follows a group.

| What still made nginx search | Options | Choice |
|---|---|---|
| Another stream's origin | Limit the tries to 2; limit the time | The time, to the play deadline. The released docs let one nginx list the origins of several streams. |
| The blocks after a dead sealer's last, which every viewer has requested in advance | 404, and a search that holds the viewer's requests for 2 s; a final answer | 410, once the origin has a block of a later epoch |
| An origin that has lost the stream | Wait for it; try the next | Its live document expires after 1 s, and nginx also moves on after 503. |

**Tests.** The mocks of the reproduction `cache_scans_origins_in_sequence` answer 404 as the old standbys did, so it cannot pass. Its replacement is
`cache_viewers_lose_nothing_with_40_distant_origins_and_a_lost_sealer`: 40 forwarders at 70 ms in front of a standby and two edges, and three viewers whose output must be byte-identical, where the old test asked for 99%.
`cache_viewer_leaves_a_group_that_is_drained_or_has_no_feed` allowed a move within 3 to 13 s. `cache_viewer_plays_on_when_a_group_is_drained_or_has_no_feed` allows no gap in the same three cases.
