# A splitter's spool undid a `match start`

Found by a model tester (`match_start_undone_after_restore`). With the splitters stopped, the store was restored to "match 1 has ended". `match start` printed "match 2 has started", and the spool's "match 2 has ended" then overwrote that. A `match end` could be undone likewise.

## Cause

States merge by their numbers, and the command takes its number from the store. The invariant: the operator's latest command counts.

## Fix

Each command also stores a dated record, whose time exceeds that of every command in the store. Spools keep these. If the latest command has a lower number than the one behind a splitter's state, the splitter applies it to that state.

Rejected: failing the command unless a group confirms it, because a start with stopped splitters is legitimate. Also rejected: inferring a new start from "the store runs a match that I have ended", which is equally true of a backup from the middle of that match.

## Test

`later_command_counts_whatever_match_a_restored_store_has_given_it`

## Cost

A new table and spool file, which earlier builds ignore. The command prints the restored store's number. It does not help if the lost command came from an earlier build.
