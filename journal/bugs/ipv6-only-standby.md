# Tabs never reached a standby with only IPv6 (ipv6_only_standby)

Found by a model tester. After a failover they never played again.

## Cause

The gateway had one IPv4 socket for each tab, and dropped every IPv6 address if any name had IPv4.

## Fix

The socket has both families, and every address of the link is allowed. For joins, the gateway offers a name's IPv6 addresses only if it has no working IPv4 one. Offering all would split a team by family when neighbors are selected, and would break a `gateway_networks` that lists only IPv4.

## Tests

`datagrams_pass_in_both_address_families`, `ipv6_is_offered_only_while_ipv4_fails`

## Cost

None.
