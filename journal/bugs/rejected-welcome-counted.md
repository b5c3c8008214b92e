# A tab that rejected its welcome counted as a viewer (rejected_welcome_counts_as_viewer)

Found by a model tester. A tab whose clock was past the certificate's expiry was counted by every group.

## Cause

The splitter had created a session, and the viewer only closed the connection.

The invariant: a viewer leaves every session that it is given and does not use.

## Fix

`decline_admission` sends a leave first, for every kind of dropped welcome, unless the welcome resumes the current session.

## Tests

`tab_that_rejects_a_welcome_is_not_counted`

## Cost

One message.
