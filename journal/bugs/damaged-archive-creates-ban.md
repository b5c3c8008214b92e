# A flipped bit in the archive became a ban

Found by a model tester (`damaged_archive_creates_ban`). The splitter read a damaged peer ID from its archive, found that the store lacked it, and wrote it back.

**Cause.** SQLite has no checksums. Each log entry has one, but it was only ever compared with a cursor, and never computed again. Proofs had none.

**Invariant.** Nothing leaves the archive that was not put there.

**Fix.** A start checks every row against its checksum, and rebuilds the table from the intact ones in one transaction. The chain is tried from the previous row's stored and computed checksums, so one damaged row costs one ban.
The scan has no condition, because a search by key ends silently at a damaged key. Proofs get checksums in a table of their own, which are checked at a write-back. A damaged proof would otherwise have blocked another host's intact one.

Renaming the whole file, as for an unreadable one, was rejected: after a restore it may hold the only copy of every other proof. Verifying the proofs' signatures would not cover accounts, times or pardons.

**Tests.** `archive::flipped_bit_in_any_archived_row_yields_no_false_ban_or_proof` and `damaged_row_costs_only_its_own_ban_and_is_filled_again`.

**Cost.** Two SHA-256 for each ban at a start, and one more transaction for each archived batch. A damaged proof is noticed only when it is needed.
