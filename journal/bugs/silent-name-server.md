# A silent name server blocked the start of `watch`

**Found by** a model tester (`silent_name_server_delays_start`). For the resolver's 10 s there was no HTTP port, log line or playback from the cache.

**Cause.** `watch` awaited the first lookup without a timeout. Only a lookup that failed was left to the running viewer.

**Fix.** It starts without addresses after 1 s, and the viewer repeats the lookups.

**Test.** `silent_name_server_does_not_block_the_start`.

**Cost.** A lookup that takes over 1 s is sent again, so the join can be 1 s later.
