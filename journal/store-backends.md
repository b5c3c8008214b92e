# Store backends: connections, locks and the etcd gateway

## SQLite: a connection per call

The usual design is one long-lived connection in WAL mode. It was not built, because after an
operator moves a backup over the file, such a connection commits to the unlinked inode and confirms
bans that no other process sees. Each call opens the file instead, with a rollback journal. With
1,000,000 bans, a dashboard page (two calls) takes 0.43 ms and a commit 2.7 ms, so there is little to gain.

With a rollback journal a writer blocks readers. The directory is written every second, which makes
it the lock that a paused process most probably holds, so it has its own file and a 250 ms busy timeout.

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
