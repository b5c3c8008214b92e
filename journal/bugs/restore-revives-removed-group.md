# A restore brought back a group that had been removed

**Found by** a model tester (`restore_revives_removed_group`). After an etcd restore, a drained and stopped group counted as live for 3.5 s, got redirects, and then raised a critical alert for good.

**Cause.** Any other publication time counted as a sign of life, also an earlier one. The list of dead groups took the drain from the restored record.

**Fix.** For a group that has been silent, only a later time counts. A group whose latest command is a drain is not listed as dead, and splitters write commands back after a restore.

**Test.** `restored_directory_does_not_revive_a_removed_group`.

**Cost.** Each process has its own clock, so the others may see a restarted group 1 s later.
