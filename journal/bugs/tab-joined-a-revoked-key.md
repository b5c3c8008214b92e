# A tab sent its ticket to a key that it knew was revoked

Found by a model tester. While the honest splitter restarted, the tab joined the thief's at the link's second address, and stopped for good on its refusal.

## Cause

The native driver enforces `KeyRevoked` in its TLS client. The tab's driver dropped that event, and did not know which key a connection had.

The invariant: a viewer that has a revocation neither opens nor keeps a connection to that key.

## Fix

The gateway appends each connection's key to the batch with its challenge. The tab closes connections to revoked keys before it handles each message, and keeps the keys when it changes gateways.

A new `GatewayMessage` would have made older packages drop whole batches. Letting the gateway collect revocations fails after its restart, when the tab knows more than it does.

## Tests

`connections_to_a_revoked_key_are_closed_at_every_gateway`, `gateway_introduces_a_browser_once_and_names_the_splitter_key`

## Cost

One byte for each batch, and about 33 for each connection. The key is the gateway's word, which suffices: a hostile gateway reads the ticket anyway.
An older gateway names no key, so the fault remains until it is upgraded.
