# Store backends: connections, locks and the etcd gateway

## SQLite: a connection per call

The usual design is one long-lived connection in WAL mode. It was not built, because after an
operator moves a backup over the file, such a connection commits to the unlinked inode and confirms
bans that no other process sees. Each call opens the file instead, with a rollback journal. With
1,000,000 bans, a dashboard page (two calls) takes 0.43 ms and a commit 2.7 ms, so there is little to gain.

With a rollback journal a writer blocks readers. The directory is written every second, which makes
it the lock that a paused process most probably holds, so it has its own file and a 250 ms busy timeout.

### A process paused inside a transaction

A paused writer blocks all access, and a paused reader blocks commits. The effect on each promise, with the
lock held by a test:

| Case | Result |
|---|---|
| Expulsion | In time. The splitter waits 200 ms for the commit and then expels anyway. |
| Takeover | In time, on the reserved epoch. |
| The ban | In force on every process of the group, and confirmed only after the release. |
| A restarted splitter | **Faulty, found by reading:** opening the store counted the bans, and a failure there ended the process. It now starts, receives the pending bans, and becomes ready after the release. |

So the pause is a store outage and costs what one costs. WAL mode was considered again, because a paused
reader would block nobody. A paused writer still would, and with a connection per call each last close takes the
exclusive lock for its checkpoint. Breaking the lock is unsafe, because the paused process resumes its write.

## Writing the epoch counter back

After a restore, only the reserving process's own memory and the Unix time kept an epoch from repeating. A new
process in another group, with a slow clock, had neither. Each process now reads the counter in every run and
raises it when it has fallen.

Doing so only when the ban log shows a restore would save that read, but a backup that lacks epochs need not lack
bans. The write-back is a reservation whose result is discarded, so no backend needed a new write; two processes
that race skip one epoch. A reservation within the 250 ms before the write-back still depends on the clock.

## etcd: polling through the JSON gateway

- Polling every 250 ms fits the 5 s budget for a ban. A watch would add reconnection and recovery
  from compaction, and its revisions repeat after a restore. For the same reason, compare-and-swap
  compares values.
- A write that timed out is sent to the next member. If the first attempt was applied, the comparison
  fails and the caller reads again. A test proxy that withholds the response to each write shows
  epoch 1 skipped and no ban duplicated.
- A test with a client key that does not match its certificate made `ureq` 3.6.1 panic on its first
  connection. The pair is now checked with `rustls` when the store is opened.
- Under the NOSPACE alarm, read-only transactions still succeed on 3.4.23, so bans can be loaded.
- etcd's gateway documentation says that it does not support authentication by TLS Common Name,
  hence the separate user and password.

## A wrong test

One synchronizer test expected `durable_bans` in log order. A process reports its own commit before it
reads the log, and no order is promised, so the test now sorts both bans before it compares them.
