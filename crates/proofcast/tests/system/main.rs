//! Tests that drive real `proofcast` processes. They need `ffmpeg`, `etcd`, `etcdctl`, `nginx` and `openssl`.
#![cfg(unix)]

mod admission;
mod ban_commit;
mod blocked_log;
mod c_library;
mod cache;
mod command_line;
mod delivery;
mod distant_origin;
mod edge_bans;
mod edges;
#[allow(dead_code, reason = "the store's tests use the rest")]
#[path = "../../../proofcast-store/tests/store/etcd_cluster.rs"]
mod etcd_cluster;
mod failover;
mod feeds;
mod forgery;
mod groups;
mod harness;
mod https_input;
mod ladder;
mod matches;
mod nginx;
mod partitions;
mod proxy;
mod records;
mod regions;
mod released_sites;
mod reports;
mod restarts;
mod restore;
mod rotation;
mod season;
mod store_faults;
mod streams;
mod upgrade;
mod viewer_limits;
mod viewer_problems;
