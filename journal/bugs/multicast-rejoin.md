# A multicast input did not survive its interface

Found by a model tester (`multicast_input_not_rejoined`). The feed never resumed after its interface was deleted and created again.

## Cause

The group was joined once, and a membership ends with its interface.

## Fix

Invariant: a silent input is a member of its group, or logs why not. After each silent second a new socket joins the group, and then replaces the previous such socket.
Joining again on the receiving socket would collect stale memberships up to its limit of 20, and replacing that socket could lose a datagram.

## Failed attempts and what remains

An IPv6 `interface` is an index, which a new interface does not keep. That failure is logged.

## Test

`tests/independent/test_multicast_input.py`, which times out with the former binary.

## Cost

One socket a second during a silence.
