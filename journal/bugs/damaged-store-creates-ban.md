# A flipped bit in the store became a ban

Found by a model tester (`damaged_store_creates_ban`). A splitter read a damaged peer ID from a SQLite store, banned a pardoned account again, archived the entry, and wrote it back after a restore.

**Cause.** `Store::read_bans` compared only the checksum at its cursor. The [archive's fix](damaged-archive-creates-ban.md) had left the store out.

**Invariant.** A read of the log returns the entries that were written, or an error.

**Fix.** `read_bans` and `list_newest_bans` compute each entry's checksum again, for every backend. Every release wrote the same chain, so no format changes.
A SQLite search ends silently at a damaged primary key. So a short page must end at the end of the log, and a read from the start also counts the rows of the UNIQUE index.

Skipping or deleting the entry was rejected: if no archive has it, that admits a forger or undoes a pardon without a sign.

**Tests.** `sqlite::flipped_bit_in_any_row_of_the_log_yields_the_whole_log_or_an_error` and `damaged_entry_is_neither_applied_nor_archived_and_a_restore_ends_the_outage`.

**Cost.** A damaged entry keeps a starting splitter from serving until the operator restores or wipes the store, also if only its time is damaged. A load takes one SHA-256 for each entry, and one scan of the index.

**Open.** The store has no checksums of proofs, so it returns a damaged one (XF: `damaged_proof_is_not_returned`). That needs a new schema. The export no longer depends on it: a proof's signatures serve as its checksum, so `bans proof` and the admin API verify it first (`damaged_proof_is_not_exported`).
