//! Store faults, none of which may stop the stream, delay an expulsion or lose a ban.

use std::fs::DirEntry;
use std::path::PathBuf;

use anyhow::Result;
use nix::sys::signal::Signal;
use proofcast_local::{LocalBroadcast, wait_until};
use proofcast_store::StoreError;

use crate::etcd_cluster::EtcdCluster;
use crate::harness::{Harness, TEAM_SIZE, create_broadcast, edit_config};

/// A quota that a test can fill with a few writes.
const ETCD_FLAGS: &str = "--quota-backend-bytes=4000000";

fn start_with_etcd(member_count: usize) -> Result<(Harness, EtcdCluster)> {
    let mut harness = Harness::new(2)?;
    let cluster = EtcdCluster::start(member_count, ETCD_FLAGS);
    edit_config(
        &harness,
        "sqlite://store.sqlite",
        &cluster.build_config(0).url,
    )?;
    harness.start_nodes(TEAM_SIZE)?;
    Ok((harness, cluster))
}

pub fn list_spool_files(
    broadcast: &LocalBroadcast,
    extension: &'static str,
) -> impl Iterator<Item = DirEntry> {
    let list_entries = |path: PathBuf| path.read_dir().into_iter().flatten().flatten();
    list_entries(broadcast.get_path("spool"))
        .flat_map(move |stream| list_entries(stream.path()))
        .filter(move |file| file.path().extension() == Some(extension.as_ref()))
}

fn list_spool_file_sizes(harness: &Harness) -> Vec<u64> {
    list_spool_files(harness, "bans1")
        .filter_map(|file| Some(file.metadata().ok()?.len()))
        .collect()
}

/// A ban takes under 200 bytes without its proof, and over 700 with it.
fn has_spooled_proof(harness: &Harness) -> bool {
    list_spool_file_sizes(harness)
        .iter()
        .any(|size| *size > 700)
}

#[test]
fn bans_survive_the_etcd_leader_dying_with_the_splitter_and_an_empty_replacement() -> Result<()> {
    let (mut harness, cluster) = start_with_etcd(3)?;
    let mut forgers = harness.expel_forgers(1, "")?;
    cluster.kill_member(cluster.find_leader());
    harness.signal_splitter(0, Signal::SIGKILL)?;
    harness.assert_takeover(1)?;
    forgers.extend(harness.expel_forgers(1, "")?);

    // Once its bans are committed, a splitter's disk holds only its keys. The replacement gets a new one.
    for file_name in ["splitter.key", "splitter.cert"] {
        std::fs::remove_file(harness.get_path(file_name))?;
    }
    harness.run_command(
        "certify-splitter --root-key root.key --key splitter.key --output splitter.cert",
    )?;
    harness.start_splitter(0)?;
    harness.splitters[1].wait_for_standbys(1)?;
    harness.assert_identical_output(2)?;
    harness.signal_splitter(1, Signal::SIGKILL)?;
    harness.assert_takeover(0)?;
    harness.assert_banned(&forgers)?;
    harness.assert_identical_output(2)
}

#[test]
fn expulsion_and_failover_work_while_etcd_is_down() -> Result<()> {
    let (mut harness, cluster) = start_with_etcd(1)?;
    cluster.kill_member(0);
    let forgers = harness.expel_forgers(1, "")?;
    harness.signal_splitter(0, Signal::SIGKILL)?;
    harness.assert_takeover(1)?;
    harness.assert_refused(
        &format!("--identity {}", forgers[0].identity_file_name),
        "banned",
    )?;
    assert_eq!(
        harness.splitters[1].get_status()?.group.pending_ban_count,
        1
    );
    cluster.start_members();
    harness.assert_banned(&forgers)?;
    harness.assert_identical_output(1)
}

#[test]
fn ban_becomes_durable_when_a_locked_sqlite_store_is_released() -> Result<()> {
    let mut harness = Harness::start(1)?;
    let lock = harness.lock_store()?;
    let forgers = harness.expel_forgers(1, "")?;
    harness.assert_identical_output(2)?;
    assert_eq!(
        harness.splitters[0].get_status()?.group.pending_ban_count,
        1
    );
    drop(lock);
    harness.assert_banned(&forgers)?;
    harness.assert_identical_output(1)
}

/// The lock stands for a process that is paused inside a transaction.
#[test]
fn takeover_and_restart_lose_no_ban_while_the_sqlite_store_is_locked() -> Result<()> {
    let mut harness = Harness::new(2)?;
    harness.start_nodes(2)?;
    let lock = harness.lock_store()?;
    let forgers = harness.expel_forgers(1, "")?;
    harness.signal_splitter(0, Signal::SIGKILL)?;
    harness.assert_takeover(1)?;

    harness.spawn_splitter(0)?;
    harness.splitters[0].wait_for_status("the restarted splitter holds the ban", |status| {
        status.group.pending_ban_count == 1
    })?;
    assert!(!harness.splitters[0].get_status()?.is_ready);
    drop(lock);
    harness.splitters[1].wait_for_standbys(1)?;
    harness.assert_banned(&forgers)?;
    harness.assert_identical_output(1)
}

#[test]
fn ban_becomes_durable_when_a_full_etcd_is_compacted() -> Result<()> {
    let (mut harness, cluster) = start_with_etcd(1)?;
    let mut other_stream = cluster.open_stream([0; 32]);
    wait_until("the store is full", || {
        matches!(
            other_stream.put_group("padding", &[0; 200_000]),
            Err(StoreError::Full(_))
        )
    })?;
    let forgers = harness.expel_forgers(1, "")?;
    harness.assert_identical_output(1)?;
    assert_eq!(
        harness.splitters[0].get_status()?.group.pending_ban_count,
        1
    );

    cluster.reclaim_space();
    harness.assert_banned(&forgers)?;
    harness.assert_identical_output(1)
}

#[test]
fn replicated_ban_is_written_to_a_wiped_store_with_its_proof() -> Result<()> {
    let (mut harness, cluster) = start_with_etcd(1)?;
    let forgers = harness.expel_forgers(1, "")?;
    harness.assert_banned(&forgers)?;
    wait_until("the spool is empty", || {
        list_spool_file_sizes(&harness).is_empty()
    })?;
    // Otherwise the reporters could restore the ban.
    harness.viewers.clear();
    cluster.kill_member(0);
    cluster.wipe_member(0);
    harness.spawn_splitter(1)?;
    wait_until("the standby has spooled the proof", || {
        has_spooled_proof(&harness)
    })?;
    harness.splitters[0].process = None;
    cluster.start_members();
    harness.assert_banned(&forgers)
}

#[test]
fn ban_survives_a_restart_of_the_whole_group_during_a_store_outage() -> Result<()> {
    let mut harness = Harness::new(2)?;
    harness.start_nodes(2)?;
    let lock = harness.lock_store()?;
    let forgers = harness.expel_forgers(1, "")?;
    wait_until("the proof is spooled", || has_spooled_proof(&harness))?;
    harness.viewers.clear();
    (0..2).for_each(|index| harness.splitters[index].process = None);
    drop(lock);
    assert_eq!(harness.list_bans()?, []);

    harness.start_splitter(1)?;
    harness.assert_banned(&forgers)?;
    wait_until("the spool is empty", || {
        list_spool_file_sizes(&harness).is_empty()
    })
}

#[test]
fn restoring_an_old_backup_loses_no_ban() -> Result<()> {
    let (mut harness, cluster) = start_with_etcd(1)?;
    cluster.run_etcdctl("snapshot save backup.db");
    let forgers = harness.expel_forgers(1, "")?;
    harness.assert_banned(&forgers)?;
    cluster.restore_snapshot("backup.db");
    harness.assert_banned(&forgers)?;
    harness.signal_splitter(0, Signal::SIGKILL)?;
    harness.assert_takeover(1)?;
    harness.assert_identical_output(2)
}

#[test]
fn successive_takeovers_need_no_store() -> Result<()> {
    let mut harness = Harness::new(2)?;
    harness.start_nodes(2)?;
    let _lock = harness.lock_store()?;
    for index in [0, 1].repeat(3) {
        let old_epoch = harness.splitters[index].get_status()?.epoch;
        harness.signal_splitter(index, Signal::SIGSTOP)?;
        harness.assert_takeover(1 - index)?;
        harness.splitters[1 - index]
            .wait_for_status("a later epoch", |status| status.epoch > old_epoch)?;
        harness.signal_splitter(index, Signal::SIGCONT)?;
        harness.splitters[1 - index].wait_for_standbys(1)?;
        harness.assert_identical_output(0)?;
    }
    harness.assert_identical_output(1)
}

#[test]
fn epochs_rise_although_the_store_is_wiped_while_no_splitter_runs() -> Result<()> {
    let mut broadcast = create_broadcast(2)?;
    let mut epochs = Vec::new();
    for is_wiped in [false, false, true] {
        if is_wiped {
            edit_config(&broadcast, "sqlite://store.sqlite", "sqlite://empty.sqlite")?;
        }
        broadcast.start_splitter(0)?;
        let epoch = broadcast.splitters[0].get_status()?.epoch;
        wait_until("the epoch is on the local disk", || {
            list_spool_files(&broadcast, "epoch1").any(|file| file.file_name() > *epoch.to_string())
        })?;
        epochs.push(epoch);
        broadcast.splitters[0].process = None;
    }
    assert!(epochs.is_sorted_by(|a, b| a < b), "{epochs:?}");
    Ok(())
}
