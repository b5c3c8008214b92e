# A new stream name hid the holder of a ban

Found by a model tester (`new_stream_name_skips_ban_holders`). A host started under another stream name, found no holder records, and admitted a forger whose ban only the other host had.

**Cause.** Bans belong to a root key, but the holder records belonged to a stream and a group name.

**Invariant.** A holder's record has the scope of its bans.

**Fix.** A host has one record for the root key, which also names its stream and group. That covers a renamed group too. A process never marks a host of another stream or group silent, because it cannot hear it.

Such a host may still run, and it sends no snapshot, so this alone would make a new stream wait for a healthy host. The waiting process therefore marks the record `Queried`.
The host writes a new version once it has no uncommitted ban, and the read that shows this ends the wait.

**Tests.** `restarts::host_waits_for_a_crashed_one_under_a_new_stream_name` and `host_that_serves_under_another_name_is_awaited_until_the_store_has_its_bans`.

**Cost.** Two store writes for each such host. As between groups, a start does not wait for hosts that its own list in `[groups]` lacks.
