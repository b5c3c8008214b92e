# Slow, damaged and missing responses of a cache

Found by model testers. The invariant: one bad response costs no media while another source has the block, and a viewer that plays nothing says why.

| Symptom | Cause | Fix | Test |
|---|---|---|---|
| `slow_cache_block_has_no_fallback`: a viewer without UDP skipped each block that the cache delayed | It opened media connections only after two failures in a row. | It also opens them while a block that the cache has failed is due. | `viewer_without_udp_asks_the_splitter_for_a_block_that_the_cache_delays` |
| A stored corrupt body lost its block | Only a malformed body led to a new alias, not one that failed verification. nginx mapped all aliases to one entry. | Both lead to one, as does the repetition of a stalled fetch. nginx keeps a second entry for all aliases. | `viewer_gets_past_a_stored_corrupt_body` |
| `cache_only_failover_gap`: 2.8 to 3 s without media when the splitter is paused | Requests wait 2.4 s in nginx. One for the live document blocked further polls, and six for blocks of the old epoch blocked those of the new. | A stalled viewer keeps up to four polls open, which alone left 2.94 s. The limit on fetches is per epoch. | `unanswered_live_request_delays_no_further_poll`, `unanswered_fetches_of_a_failed_splitter_do_not_delay_those_of_its_successor` |
| `cache_with_only_404_is_not_reported` | Every 404 was ignored. | `problem` names 3 s of them, except between matches. | `every_state_without_media_names_its_cause` |
| nginx marked status 416 `immutable` | It keeps the stored response's headers. | It adds `no-store`, which takes precedence. | `nginx_fetches_each_block_once_and_follows_a_failover` |

Cost: six TLS handshakes for a viewer without UDP whose cache is late, and a second origin fetch of a block that is retried. An entry for each alias was rejected, because any client could then send all its requests to the origin.

## Loss in a takeover without members

After the fixes, one run still lost 27 packets at every viewer. With no member to confirm the failure, the takeover waits up to 2 s for the store, and the successor dropped the part of its backlog that was past the play deadline.

That deadline spares the mesh from relaying blocks that nobody can play. A group without members has no mesh, and a viewer of the cache gets a block whole and plays it at any age.
So such a successor keeps a backlog of two play deadlines. The blocks keep their true age, because viewers use it to avoid a replay from another encoder.

Test: `takeover_without_members_drops_no_media_of_cache_viewers`, formerly an expected failure. Cost: those viewers are up to 2 s further behind until the backlog is sealed.
