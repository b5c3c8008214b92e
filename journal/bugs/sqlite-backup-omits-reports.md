# The documented SQLite backup had no reports

Found by a model tester. `report --match 1` failed after a restore.

**Cause.** Reports were only in `PATH.reports`, so that a process paused in one of their writes could not block bans.

**Invariant.** `PATH` alone is a complete store.

**Fix.** The recorder copies changed records to `PATH`: at its start (all streams, which migrates older files), every 10 s of a match, and after every write once the match has ended or the process stops. Readers merge both files. Writing only to `PATH` was rejected, because it would take the bans' lock ten times as often. Documenting a second command would not repair existing backup jobs.

**Tests.** `sqlite::main_file_alone_has_the_reports_of_the_last_checkpoint`, `restore::backup_of_the_main_sqlite_file_has_the_report_of_an_ended_match`.

**Cost.** One transaction on `PATH` per group every 10 s, and up to 40 MB more per stream. A backup during a match lacks its last 10 s.
