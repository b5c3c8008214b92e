# A ban lapsed while its only holder rebooted

Found by a model tester. A forger was banned while the store and the standby were down. They returned before the active splitter's host, and the standby admitted the forger after 5 s.

## Cause

The [wait at a start](catching-up.md) had one timeout for every silent host, because nothing told a new site from a recovery.

Invariant: a starting process admits nobody while a host that may hold an uncommitted ban is silent.

## Fix

A new state record, `BanHolders`, lists those hosts in the store and in each spool. A host that is cut off cannot record its ban, so hosts are listed in advance:
each running process adds itself, and an active splitter that has caught up removes one that falls silent. A start waits without a limit for the union of the two copies,
and for every host if one copy is missing. So a host that was serving alone restarts in 5 s as before, and so does a new site.
The waiting process has `is_ready` false, and logs the hosts and the operator's step.

## Other options and limits

- Waiting for every host whenever the disk is not empty would stop a match at each restart beside a dead host.
- The directory's record lists the running hosts, but SQLite backups omit it, and the waiting process overwrites it.
- The first version also waited for a host that had served alone from the same spool directory. The season test found that: its bans are already recovered.
- A 503 from `/healthz` would deadlock every deployment that starts hosts in order, so it answers 200 with the reason.

Two cases remain, in which a process has exactly the inputs of a case that must not wait. An empty disk with an empty store is a new site. A disk and a store that both
say "this host alone" are a restart beside a dead host, although the store may have been restored, or the other host may have run while cut off from both.
If every disk with the ban is lost and every reporter leaves, no copy exists.

## Tests

`durable::retention_tests`, and `long_silences_and_restores_lose_no_ban` in the lab. `replaced_host_with_a_wiped_store_waits_for_the_host_that_holds_a_ban` is expected to fail.

`lab faults --kind outage --count 600` passed. Release 2dee207 fails 9 of the 30 long schedules with odd seeds below 60. It admits a banned identity in four of them: 39, 41, 45 and 49.

## Cost

After all hosts of a group stop together, the group serves nobody until all that were running are back, or the operator removes the missing one. Each poll of the store reads one more table.

**Open regressions**, found by a model tester: `clean_stop_blocks_next_start`, `added_standby_blocks_restart` and `new_disk_lists_absent_host` in tests/known_bugs. Each waits for a host that holds no ban.
The fix stays, because the operator can end that wait and cannot undo a forger's admission.
