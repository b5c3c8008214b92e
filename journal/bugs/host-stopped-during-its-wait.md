# A start waited for a host that had stopped during its own wait

**Found by** a model tester (`stop_during_wait_is_awaited`): a host with a new disk got SIGTERM while it waited, and the intact host then waited for it without a limit.

**Cause.** It wrote no exit record, so that its next start would still know of the lost disk. Other hosts take that state for a running host.

**Fix.** It writes the exit record, which goes only to the store. Its spool keeps the loss on record. After a wiped store it still writes none, because that state must bind every host.

**Test.** `host_that_stops_during_the_wait_of_a_new_disk_is_not_awaited`. It was not run without the fix.

**Cost.** None.
