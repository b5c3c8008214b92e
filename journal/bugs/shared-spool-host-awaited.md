# A start waited for a crashed host that shared its spool

**Found by** a model tester (`shared_spool_host_is_awaited`): two splitters with one spool and etcd crashed, and the one that restarted waited without a limit.

**Cause.** Only a record that a host wrote itself shows that it shares the spool. The active splitter lists a host that it hears again under a higher version, and the host saw no reason to replace a record with the right state.

**Invariant.** The latest record of a running host is its own.

**Fix.** A host also replaces a record of itself that another wrote. A crash before its next read of the store still leaves the wait.

**Test.** `crashed_host_with_the_same_spool_is_not_awaited_after_another_has_listed_it`. It was not run without the fix.

**Cost.** One more write when a host returns.
