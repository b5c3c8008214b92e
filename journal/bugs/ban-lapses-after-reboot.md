# A ban lapsed while its only holder rebooted

Found by a model tester. A forger was banned while the store and the standby were down. They returned before the active splitter's host, and the standby admitted the forger after 5 s.

## Cause

The [wait at a start](../catching-up.md) had one timeout for every silent host, because nothing told a new site from a recovery.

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

`durable::holder_tests`, and `long_silences_and_restores_lose_no_ban` in the lab. `replaced_host_with_a_wiped_store_waits_for_the_host_that_holds_a_ban` is expected to fail.

`lab faults --kind outage --count 600` passed. Release 2dee207 fails 9 of the 30 long schedules with odd seeds below 60. It admits a banned identity in four of them: 39, 41, 45 and 49.

## Cost

After all hosts of a group stop together, the group serves nobody until all that were running are back, or the operator removes the missing one. Each poll of the store reads one more table.

## Three regressions, and the second design

A model tester found three starts that waited for ever for a host without a ban.

| Script | Cause |
|---|---|
| `clean_stop_blocks_next_start` | A process never removed itself, and a shared spool was recognized only for a list of one. |
| `added_standby_blocks_restart` | The list was a mask of indices, so any other server count meant "all". A reordered config would have awaited the wrong host. |
| `new_disk_lists_absent_host` | A host with an empty disk published its own doubt as the whole group's list. |

All three come from one record for the whole group. Each host now has its own versioned record, under a hash of its name. Invariant: a start waits for every host that may hold a ban, and after only clean stops, config changes and disks that were replaced in service it waits for no absent one.

- A process writes `Stopped` after its event loop has ended, and only when a read has shown all its bans in the store. So no ban can follow that record.
- A host that has lost its disk says so in its own record, which keeps it waiting across restarts and binds nobody else. A wiped store binds all.
- A spool's copy says whether the host itself wrote it, which identifies a shared spool. A copied directory would look the same, so a process writes a new version whenever it hears a new host.
- The first design's records are ignored, as at an upgrade from a release without any.

An empty disk beside an intact store still waits for every host, also for one that stopped cleanly. That store may be a backup from a night when all were stopped.

**WRONG-14.** `/healthz` stayed 200 during the whole wait. It now answers 503 from 5 s after the process is otherwise ready. The time does not follow `catch_up_timeout_s`: at 0 an ordered start would never see a 200, and at a day the group would look healthy for a day.

**Tests.** `durable::holder_tests`, two of them over seeded histories, and the system tests in `restarts`. `full_disks_and_clean_stops_lose_no_ban` runs the outage schedules with the new fault `host_disk_full` and with SIGTERM (TEST-7).

**Cost.** An exit takes one more store write, or 2 s if the store hangs. A restore of a backup in which a host had stopped hides that host's later bans from a host that has been down since.
Its inputs are those of a start after a clean stop, which must not wait. `host_that_ran_after_a_restored_backup_is_awaited` is expected to fail.

## Why the expected failure has no fix

A replaced host with a wiped store has a config, an empty disk, an empty store, a listed host that does not answer, and a viewer that asks to join. The first start of a new site has exactly those inputs, for as long as the other host stays silent.
So either both admit, or a new site with a listed but absent standby hangs. Only the operator knows which it is, and says so with a high `catch_up_timeout_s`.
