# A store outage raised no alert

A lead from a model tester's reading. The only alert needed a pending ban, although during an outage no splitter can restart and no revocation or match command arrives.

**Fix.** Each process exports the time since its last complete read as `proofcast_store_idle_seconds`, and `ProofcastStoreUnreachable` fires at 30 s. A flag for the last error would miss a call that hangs.
A process that has never read the store is not ready, which `ProofcastSplitterUnavailable` covers.

**Test.** The last case of deploy/prometheus/alerts_test.yml. No cost.
