# A tab took 48 s to find the one working gateway of ten (gateway_retry_backoff)

Found by a model tester. It tried one gateway every 5 s.

## Cause

The delay applied between all attempts. The viewer's own retry delay of up to 5 s came on top.

## Fix

The delay is for each gateway, and at most 1 s. A failure starts the next attempt at once, and silence after 250 ms. A new WebSocket makes the search continue at once.

## Tests

`returning_gateway_is_found_within_a_second_after_any_outage`, `address_change_skips_the_retry_delay_of_a_search`

## Cost

Up to one attempt a second for each tab and gateway in an outage. The script recovered in 3.9 s, not 1 s, most likely because Chromium delays WebSockets after many failures.
