# Another group admitted a forger during a store outage

Found by a model tester. One group banned a forger while etcd was down, and the same key joined the other group.

## Cause

The store was the only path between groups.

Invariant: a ban reaches every splitter that its group can reach.

## Fix

Each process keeps a link to every process of the other groups in its config. A new ban goes there at once with its proof, and the pending and recent bans follow each connection. The receiver spools it, and writes it only to a store that lacks it.

## Other options and limits

Refusing all joins during an outage would make the store a single point of failure. A group that reaches neither the store nor a holder has no copy, and admits the forger until one returns. Such a link never ends the wait at a start. The simulator has no links between groups.

## Tests

`ban_retention::other_group_gets_an_uncommitted_ban_at_once_or_when_its_link_opens`.

## Cost

Two TCP connections for each pair of processes, each with five keepalives a second in both directions. An older splitter rejects the link and logs a warning at each attempt.

## A group that was added during the match

Found by a model tester (`added_group_misses_outage_ban`). The running group's config lacked the new one, so it refused that link and dialed none.
It now accepts a certified splitter of any other group name, and sends its own bans back on that connection. Dialing the addresses in the directory was rejected, because it has no private addresses.
The test is `groups::group_added_during_a_match_exchanges_bans_in_both_directions_without_the_store`. The cost is that a mistyped group name no longer draws the warning about differing `groups`.
