# A restore soon after a restart dropped a proof

Found by a model tester: with 6,000 later bans and a restore 2 s after a restart, a ban was written back without its proof.

**Cause.** Proofs for the write-back were only in memory. They were fetched at 400 a second after each start, up to 64 MiB.

**Invariant.** A write-back does not depend on how long the process has run, or on how many bans exist.

**Fix.** The write-back reads the archive (`restore-loses-confirmed-ban.md`). A new host fetches all proofs as fast as its disk takes them, and keeps asking for those that the store lacks. The same mistake was in the queue of uncommitted proofs, which evicted beyond 64 MiB and then released the spool. It now evicts nothing.

**Tests.** `archive::archive_file_repairs_a_wiped_store_after_a_restart`, `archive::proof_that_another_process_adds_later_is_archived`.

**Cost.** Each host reads every proof from the store once, also at its first start after the upgrade.
