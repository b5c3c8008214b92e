# A second ticket moved a ban to another account

Found by a model tester. A key forged under one account and joined again under a second before the report arrived. Only the second account was banned.

## Cause

`find_ban_key` returned the account of the newest session.

Invariant: a ban covers the account of the session that forged.

## Fix

The viewer keeps the [account seal](account-not-banned-after-restart.md) that the sender had when the content arrived, and the seal overrides the member table.
Without a seal, a key whose retained sessions had different accounts is banned without an account.

## Other options and limits

- The first attempt refused a key under a second account for 30 s. It locked out an honest user who changed accounts, and did not survive a restart.
- The second read the seal at the detection. A forgery of an unissued number is detected 300 ms or more after its arrival, which leaves time to join again.

A seal names no session. A hostile reporter that kept an old seal of a key can add that older account when the same key forges later. A restarted splitter that gets a report
without a seal uses the only session that it knows. Both need a key whose holder has presented both tickets and has forged.

A proof names no session either. So a report with an old seal gives the splitter the same inputs as an honest report of a forgery from the earlier session, which must ban that account.
Only a new proof format could tell them apart. A test with a reporter that had missed the second join got no ban at all, and was dropped.

## Tests

`ban_retention::second_ticket_between_the_forgery_and_its_detection_does_not_divert_the_ban`.

## Cost

One more datagram for each accusation on a stream with tickets.
