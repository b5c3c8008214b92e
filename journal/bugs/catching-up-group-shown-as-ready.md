# A group that admitted nobody was shown as serving

**Found by** a model tester (`catching_up_group_shown_as_ready`). While a group waited for the bans of an absent host, its entries in every status said `ready`, and the dashboard had no alert.

**Cause.** `catching_up` was added only to a process's own status, because earlier releases cannot decode that variant in a heartbeat or a directory record.

**Fix.** Both carry it in their extensions, and the reader puts it back. The dashboard names the state, and alerts while an active splitter is in it.

**Test.** `group_that_is_catching_up_is_listed_as_such`.

**Cost.** One byte in each heartbeat and record.
