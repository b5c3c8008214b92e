# A tab stayed on a gateway that reached only the standby (gateway_reaches_only_standby)

Found by a model tester. It played nothing while the partition lasted.

## Cause

Any message of a splitter counted as service, also a standby's pongs and redirects.

The invariant: a tab stays with a gateway only while an active splitter answers through it.

## Fix

`GatewaySelector`, a state machine in Rust, replaces the policy in JavaScript. It moves on when a search has had no answer of an active splitter for 3 s and six round trips. Without the round trips, a redirected join on a satellite link would be cut off at every gateway. A pending attempt may replace a gateway that has failed before, so a near faulty one cannot win every race.

## Tests

`working_gateway_is_found_among_any_faulty_ones`, `only_an_active_splitter_keeps_the_tab_on_its_gateway`, and "moves on from a gateway that reaches only the standby" in `web/test/browser.test.js`. The first version of that test timed out with its tab as the only viewer, a case in which the standby is meant to take over. It now has two served tabs.

## Cost

Each gateway that is cut off still takes 3 s to detect.
