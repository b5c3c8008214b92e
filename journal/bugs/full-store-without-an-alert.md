# A full store raised no alert

Found by a model tester (`full_store_raises_no_alert`), with an etcd at its quota. Groups no longer saw each other, and `match end` failed.

**Cause.** [`ProofcastStoreUnreachable`](store-outage-without-an-alert.md) covers only reads, which a full store still answers.

**Fix.** The active splitter writes its group's record once a second and reads it back. That state is now the metric `proofcast_directory_current`, and `ProofcastStoreNotWritable` fires after a minute at 0.
With SQLite the record is in `PATH.groups`, so a main file that alone refuses writes still shows only at the next ban or start.

**Test.** "a store that answers only reads alerts once, at the active splitter" in deploy/prometheus/alerts_test.yml. No cost.
