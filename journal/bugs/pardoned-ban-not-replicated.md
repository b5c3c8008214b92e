# A pardoned ban and its proof did not reach a standby

Found by a model tester. After a restart of the standby and a wipe, the store had the pardon, but neither the ban nor its proof.

## Cause

A record counted as new only if it changed who is admitted. A snapshot lists pardons first, so the ban that followed changed nothing.

Invariant: every recent entry of the log is replicated, in any order of arrival.

## Fix

`RecordSet::insert_record` also accepts a pardoned ban that `RecentBans` lacks. The proof is then requested like any other.

## Other options and limits

Sending bans before pardons would expel the pardoned account's viewers at the receiver.

## Tests

`ban_retention::pardoned_ban_reaches_a_standby_with_its_proof_and_both_times`.

## Cost

None.
