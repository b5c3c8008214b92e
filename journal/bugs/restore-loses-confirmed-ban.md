# A restore with the splitters stopped lost a confirmed ban

Found by a model tester: backup, ban, stop, restore, start. The forger played, although every disk had survived.

**Cause.** A ban left the spool at its commit, so the store and memory had the only copies. `ban-durability.md` had rejected keeping them because "backups cover that case". A backup never has the newest bans.

**Invariant.** A record that a host has held never leaves its disk, and each host holds every record that it has read from the store.

| Option | Verdict |
|---|---|
| Keep the spool files | A start would parse 2.8 GB of hexadecimal text in up to 1,000,000 files, and other groups' bans would be missing. |
| Append-only segments with an index | It needs its own compaction, locking and repair. |
| A SQLite store in the spool's directory | Chosen. The backend exists, reads keys without proofs, and is shared safely. |

**Fix.** The synchronizer outputs each durable ban and proof that the archive lacks. A third thread writes them, and only then releases the spool's files. So a slow or locked archive delays neither a commit nor a spool write. At start the archived keys are put in force, and are compared with the log like any known ban.

**Wrong guesses.** Remembering which bans were archived is wrong once the file is deleted under a running process, so a file that shrinks is filled again. The first refill ran at 8 proofs a poll, because indices that needed nothing used up the batch.

**Tests.** `archive::random_restarts_disk_losses_and_restores_lose_no_ban_time_or_proof` (500 seeds), and `restore::ban_keeps_its_time_and_proof_when_the_store_is_wiped_while_no_splitter_runs` on real processes.

**Cost.** Each host needs the disk space of a SQLite store, and a start reads the keys twice. With 1,000,000 bans, one run on a busy 32-core machine took 6.9 s to `/healthz` in a dev build, against 3.8 s for the release build without an archive. Peak memory rose from 232 to 271 MiB, and to 375 MiB while the archive was first filled. `bans pardon` takes 1 s longer. A start waits while a paused process locks a shared archive.

**No copy can exist** of a pardon, revocation or match state that was written and then removed by a restore while no splitter read the store, nor of any record once the store and every disk are lost.
