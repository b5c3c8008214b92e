# A restored etcd never answered again

Found by a model tester. With authentication on, every call timed out after `snapshot restore`, so newer bans were not written back, and the restart that cured the outage lost them.

**Cause.** A simple token ends in a Raft index. A restored member waits for that index before it rejects the token. The client dropped a token only after a rejection.

**Invariant.** No cached state of the client survives a failed request. The cluster selection already followed that rule.

**Fix.** A timeout or a connection error drops the token too. Retrying within the same call was rejected, because a hanging member would then cost 4 s instead of 2 s.

**Test.** `etcd::token_from_before_a_restore_is_replaced`.

**Cost.** One authentication after each failed request.
