# Thousands of revocations closed each joining connection

A lead from a model tester's reading. A splitter queues every revocation when a viewer's connection opens, and closes a connection with more than 256 KiB queued, which is about 2,700 of them.

**Invariant.** The bound detects a viewer that does not read. What the splitter sends unasked at the start must not count against it.

**Fix.** Each connection's bound grows by the size of the known revocations.

**Test.** `restarts::viewer_joins_a_splitter_that_has_loaded_6000_revocations`.

**Cost.** None at present counts. Each join still carries every revocation twice.
