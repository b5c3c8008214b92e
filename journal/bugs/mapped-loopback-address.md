# An admin port on mapped loopback had neither a token nor the Host check

Found by a model tester. With `--admin [::ffff:127.0.0.1]:PORT`, a request with a foreign `Host` got 200.

## Cause

The token rule tested the canonical address, and the Host rule tested the address as written.

The invariant: an IPv4-mapped address passes or fails each test as its IPv4 form does.

## Fix

Addresses become canonical where they enter: listen arguments, and the hosts of input and output URLs. The HTTP server and `CdnUrl` test the canonical form too.

The same mistake elsewhere: the viewer's `--http` also lacked the Host check. An input on mapped loopback was refused, and a mapped wildcard or multicast group was not recognized.
A mapped prefix in `allow`, `gateway_networks` or `--proxy` matched nothing. Those three now share `contains_address`.

## Tests

`mapped_addresses` in the media tests, and `mapped_form_matches_as_ipv4`

## Cost

None.
