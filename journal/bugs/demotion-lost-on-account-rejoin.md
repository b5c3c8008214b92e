# A demoted account relayed again after a crash and a new key

**Found by** a model tester (`demotion_lost_on_account_rejoin`).

**Cause.** A penalty was saved when a session was removed. A crashed session stays for 8 s, so the new one found none.

**Invariant.** A new session of an account starts with the worst score of its other sessions, removed or not.

**Fix.** At an admission, the shard of each other session sends a copy of its penalty, and the new member keeps the worst.

**Test.** `further_session_of_a_demoted_account_is_demoted`.

**Cost.** A household's second device starts without turns while its first is demoted.
