# An admitted tab stopped at a handover although its cache worked (cache_without_gateways)

Found by a model tester. With the gateways down, a new tab played and an old one did not. A native viewer that had lost its splitters had the same fault.

## Cause

Only a viewer without a session read the live document.

The invariant: an admission never leaves a viewer with fewer sources than it had before.

## Fix

A member reads the live document once its splitter has been silent for 1.2 s. It follows a later epoch at once, and another lineage after 3 s of documents without a block, so that an outage of its own does not move it. It then searches until a welcome or takeover agrees with what it plays. Dropping the session would have been simpler, but a new join needs a valid ticket and a free slot.

## Tests

`member_with_a_silent_splitter_follows_its_cache_and_then_the_takeover`, `member_takes_another_lineage_from_its_cache_only_if_its_own_stays_silent`

## Cost

Requests for the live document during a splitter outage. It cannot help a stream with tickets, because only a splitter has the next epoch's block keys.

## A member stalled 6.6 s when its group died (partly open)

A model found it in the match schedules: the other group was full, so only the cache could serve the member. It asked for another lineage's document after 3 s, and then waited 3 s more from that first sign of a working link.

A member now asks for it from 1.2 s on. A document within 3 s of the last block rules out a long outage of its own, so the 3 s count from that block, and end at least 1 s after the document.
A first version required a document within 2 s, and missed that: the 1.2 s count from the first unanswered ping.

It now follows the other group after 3.5 s, and plays after 4.9 s. In between, it still asks the neighbors of its dead team, and the cache only near a block's deadline.
No change of that request policy was attempted. `member_of_a_dead_group_follows_its_cache_to_a_full_one_within_4_s` is expected to fail.

Test: `member_of_a_dead_group_follows_its_cache_to_a_full_one_within_5_5_s`. Cost: with several groups, every second poll may show another group, which delays a takeover through the cache by up to 400 ms.
