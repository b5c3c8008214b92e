# A SQLite backup after a restore had no report

Found by a model tester (`backup_after_restore_omits_report`). After `match end` and a restore under a running splitter, `proofcast report` worked on the store, but not on its next backup.

**Cause.** Only a write caused a checkpoint from `PATH.reports` to the main file. The comparison with the spool reads both files, so it found no loss.

**Invariant.** While a splitter runs, the main file regains every record of `PATH.reports`.

**Fix.** Every 5 s, `Store::poll_checkpoint_loss` looks up each stream's newest 256 keys in the main file. If one is missing, the next checkpoint compares every record.
An unconditional checkpoint was rejected, because each standby would take the lock that bans need during a match. Row counts stay equal in a table that is trimmed.
The check compares no values, so it misses a restore that undoes only an update of a record after the match's final record.

**Test.** `report::tests::main_sqlite_file_regains_the_records_of_every_stream_after_a_restore`.

**Cost.** Two read transactions every 5 s in each process.
