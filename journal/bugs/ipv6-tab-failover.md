# A failover took 3.3 s for an IPv6 tab (ipv6_tab_failover)

Found by a model tester. An IPv4 tab took 0.6 s.

## Cause

The splitter selected the standbys' addresses in the family of the tab, although only the gateway contacts them.

## Fix

It selects standbys and redirects in the family of the gateway's connection. A gateway with both families would not have been enough, because its host may lack a route for one. The script now shows 0.5 to 0.7 s.

## Tests

`standbys_have_the_address_family_of_the_gateway`

## Cost

None.
