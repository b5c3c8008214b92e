# A ban that was written back got a new time

Found by a model tester. A standby restarted while the store was wiped, and wrote a ban back with the time of that restart.

## Cause

The state machine's `Ban` had no time, so each driver dated what it received.

Invariant: a ban is dated once, by the process that verifies its proof.

## Fix

`Ban` has a time, which record messages and the quarantine carry as trailing data. The store's times reach the state machine as `BanTimesStored`.

## Other options and limits

A field in `BanKey` would have changed the layout of messages and of the quarantine file. A ban that comes from an older release is still dated on arrival.

## Tests

`ban_retention::pardoned_ban_reaches_a_standby_with_its_proof_and_both_times` and `quarantined_ban_keeps_its_time_and_an_unaccepted_proof_across_a_restart`. The lab's `lost_record_count` now counts a ban whose stored time or account no host gave it, or whose proof is invalid. The simulator has no tickets, so only the protocol tests exercise accounts.

## Cost

7 bytes for each replicated ban.
