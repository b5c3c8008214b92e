# A livelock in one candidate hung `lab search` (HANG-11)

**Found by** a model, in [the first search on 32 cores](../searching-for-attacks.md#the-first-search-on-32-cores): a viewer's loop stopped virtual time, and the search waited for good.

**Fix.** Each simulation runs on a thread of its own. After 5 minutes without a finished window it is abandoned, and its scenario becomes a finding with the violation `simulator_hang`.
That thread cannot be stopped, and the finding's children would hang too. So the search then creates no more candidates, and shrinks nothing.

A limit on the steps at one instant would be deterministic, but it misses a loop inside one call of a state machine. A limit on the whole run would depend on the scenario's size.

**Test.** `job_is_abandoned_only_without_progress` covers the watchdog. No scenario is known to hang, so the early end of the search has no test.
