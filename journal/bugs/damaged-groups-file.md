# A damaged `PATH.groups` broke `match end`

**Found by** a model tester, as a lead. With a damaged directory file beside a SQLite store, `match end` failed before it stored the end, and no group saw another. The documented restore does not touch that file.

**Cause.** Damage was an error in all three files of a store, although two need no backup. `PATH.reports` had the same fault.

**Invariant.** A file whose content is written again never blocks the store.

**Fix.** A process that finds one of the two damaged renames it, and repeats its transaction on a new file. Groups publish every second, and reports return from the checkpoints and the spools.
`match` takes the stream's epoch counter as proof that the stream exists, and `match end` waits 5 s for a first record in an empty directory. The main file is never replaced (restore-fails-on-damaged-store.md).

**Test.** `sqlite::damaged_groups_and_reports_files_are_replaced`. A model tester also found that `match` refused a restored store, which has no directory (`match_commands_refuse_restored_sqlite`); `backup_of_the_main_sqlite_file_has_the_report_of_an_ended_match` covers that.

**Cost.** Two processes that find the damage at once can also rename the new file, which loses one round of records.
