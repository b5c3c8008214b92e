//! Durable epochs and bans in SQLite or etcd.
