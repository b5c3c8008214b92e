# Replays by a cache or a gateway (SEC-9)

From a model tester's reading.

| Case | Outcome |
|---|---|
| A live document from the future was accepted, so a clock that was behind did not bound a replay. | It counts only once a splitter has answered, and so has named the last ended match. Always refusing it would take the stream from viewers with slow clocks at a full broadcast. Test: `postdated_live_document_needs_the_answer_of_a_splitter`. |
| A viewer heeded `LastEndedMatch` only before its first answer, so a cache could replay a match that ended while it waited. | It heeds it until it plays a match. |
| A gateway replays a welcome. | Already closed by the signed nonce (gateway-injected-a-picture.md). |
| A viewer that reaches no splitter plays a match that ended up to 30 s ago. | Open. Its only input is the cache, and a cacheable document has no nonce, so a delayed stream equals a live one under a clock that is ahead. A lower limit only trades this against such clocks. Expected failure: `cache_cannot_replay_the_last_30_s_to_a_viewer_without_a_splitter`. |
