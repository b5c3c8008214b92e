# A full disk lost a ban in a store outage

Found by a model tester, with the spool on a full tmpfs.

**Cause.** Each batch needed a new file, and a failure was only logged.

**Invariant.** Writing a ban needs no resource that another program can use up.

| Option | Verdict |
|---|---|
| Delete a filler file when a write fails | The program that filled the disk can take the space first. |
| Many preallocated files that are renamed | A rename can need a new directory block. |
| One preallocated, locked file per process, overwritten in place | Chosen. |

**Fix.** `ReserveFile`. Its bans move to ordinary files when space returns. A full disk also stops the archive, so committed bans give up the reserve once half of it is used.

**Tests.** `reserve::*`. They prevent the creation of files through the length of the path, which needs no privileges.

**Cost and limits.** 4 MiB per process, for 650 to 1,400 uncommitted bans. A copy-on-write file system may refuse the overwrite. State records are empty files and need only an inode. Quarantined records are not covered; their sender has them in its own spool.
