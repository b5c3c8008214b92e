# A ban was announced before any disk had it

Found by a model tester. With the store down and a 3 s fsync, a forger was told that it was banned. A power loss then erased the ban.

## Cause

The expulsion followed a 200 ms timeout, and the spool never reported its syncs.

Invariant: no refusal says `banned` before the spool or the store has synced the ban.

## Fix

The spool thread sends `BansSpooled`. `ExpulsionTimer` expels after 200 ms if that has arrived, and otherwise after 800 ms. Until a sync, the key and its account are refused as `not_active`.

## Other options and limits

Delaying the expulsion itself until the sync breaks the 5 s of promise 2 on a slow disk. So a forger can be removed before a copy is durable. If the host then loses power, with no standby, no store and no reporter left, no copy exists.

The tester's script still failed after this fix, and so did its control. It reads completed syncs from strace, which split each line because the etcd client
started a thread for every request. The client now starts none for an IP address.

## Tests

`slow_spool_delays_the_announcement_without_a_limit_and_the_expulsion_within_one`.

## Cost

Up to 600 ms more for an expulsion while both the store and the disk are slow.

**A regression of this fix.** A model tester found that a forger whose ban no disk had was removed like a member that leaves, so its neighbors with a peer limit got no notice of the expulsion.
The shard now counts that removal as one (`bounded_neighbors_are_told_of_an_expulsion_that_no_disk_has`). That was not the whole cause: `failed_spool_hides_expulsion` still failed on real processes.
Polling the viewers' status showed them dropping the forger 300 ms before the expulsion. A roster update named it, and a viewer takes a proven forger out of every roster.
The notice then found no peer to remove, and counted none. The viewer now remembers whom it dropped (`reporter_counts_the_expulsion_of_a_forger_that_it_has_already_dropped`).

`slow_store_delays_the_confirmation_but_not_the_expulsion` had gained a `BansSpooled` input with this fix, and so no longer showed an expulsion without any input. It now runs both ways, with exact times.
