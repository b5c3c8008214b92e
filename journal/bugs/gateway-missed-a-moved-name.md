# A handover to a replaced standby blacked out tabs (replaced_standby_name)

Found by a model tester. They played nothing for 7 s.

## Cause

The gateway looked names up only every 10 s, and sent a tab its addresses only once.

## Fix

An unknown address or a search requests a lookup, and a searching tab gets the changed addresses. A tab keeps access to an address that a name has left, as a native viewer keeps its session.

## Tests

`moved_name_is_followed_on_demand_and_its_old_address_stays_usable`

## Cost

Up to one lookup a second for each name and gateway.
