# A ticketed viewer discarded its first blocks from the cache

Found by a model tester. 11 of 40 starting viewers took no chunk from a working cache, and counted failed fetches.

The system test `ticketed_stream_is_ciphertext_in_nginx_and_only_members_play_it` had timed out once. The first guess was that the viewer had joined just at a start point, and the test got `--no-peers`. The tester who checked that change showed that this explained 1 of the 11, and that the change hid the bug. It was undone.

## Cause

The welcome starts the fetches, and the keys follow on the control stream. A body that came first counted as a failure of the cache.

## Fix

An encrypted body waits up to 500 ms for the first keys.

## Tests

`encrypted_block_waits_for_the_first_keys_until_the_timeout`, and that system test.

## Cost

On a stream without tickets, a block's header is parsed twice.
