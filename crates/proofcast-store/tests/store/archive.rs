//! A ban or a pardon that one host has archived survives any restore, with its time and proof.

use std::collections::BTreeSet;
use std::fs;
use std::path::{Path, PathBuf};

use data_encoding::HEXLOWER;
use proofcast_store::{
    ArchivedBan, BanArchive, BanKey, BanRecord, Fault, MemoryBackup, MemoryStore, Record, Spool,
    Store, StoreError, Synchronizer, read_state_records,
};
use rand::prelude::*;
use tempfile::tempdir;

use crate::{STREAM_ID, assert_stored, build_ban, build_bans, build_pardon};

/// A process without a proof cache, and its disk.
#[derive(Default)]
struct Host {
    synchronizer: Synchronizer,
    spooled_bans: Vec<BanRecord>,
    /// The bans that `synchronizer` has reported committed.
    released_count: u64,
    archive: MemoryStore,
}

#[test]
fn random_restarts_disk_losses_and_restores_lose_no_ban_time_or_proof() {
    for seed in 0..500 {
        println!("seed {seed}");
        run_fault_schedule(&mut StdRng::seed_from_u64(seed));
    }
}

#[test]
fn archive_file_repairs_a_wiped_store_after_a_restart() {
    let (directory, store) = (tempdir().unwrap(), &mut MemoryStore::new());
    let records = [build_bans(0..1_200), vec![build_pardon(1)]].concat();
    store.insert_bans(&records).unwrap();
    let archive = open_archive(directory.path());
    run_until_idle(&mut start_synchronizer(&archive), store, &archive);

    store.restore_backup(&MemoryBackup::default());
    let written_count = run_until_idle(&mut start_synchronizer(&archive), store, &archive);
    assert_stored(store, &records);
    assert_eq!(written_count, 0);
}

#[test]
fn deleted_or_damaged_archive_file_is_filled_again() {
    let (directory, store) = (tempdir().unwrap(), &mut MemoryStore::new());
    store.insert_bans(&build_bans(0..300)).unwrap();
    let mut archive = open_archive(directory.path());
    let path = get_archive_path(directory.path());
    for is_deleted in [true, false] {
        let mut synchronizer = start_synchronizer(&archive);
        run_until_idle(&mut synchronizer, store, &archive);
        assert!(!archive.poll_loss());
        if is_deleted {
            fs::remove_file(&path).unwrap();
        } else {
            fs::write(&path, vec![7; fs::read(&path).unwrap().len()]).unwrap();
            assert_eq!(archive.list_bans(), []);
        }
        assert!(archive.poll_loss());
        synchronizer.handle_archive_loss();
        run_until_idle(&mut synchronizer, store, &archive);

        store.restore_backup(&MemoryBackup::default());
        run_until_idle(&mut start_synchronizer(&archive), store, &archive);
        assert_stored(store, &build_bans(0..300));
    }
}

#[test]
fn flipped_bit_in_any_archived_row_yields_no_false_ban_or_proof() {
    let directory = tempdir().unwrap();
    let records = [build_bans(0..3), vec![build_pardon(1)]].concat();
    let peer_ids = Vec::from_iter(records[..3].iter().map(|record| record.peer_id));
    let (archive, path) = (
        open_archive(directory.path()),
        get_archive_path(directory.path()),
    );
    archive.insert_bans(&records).unwrap();
    let content = fs::read(&path).unwrap();
    // Each row and index entry of the second ban, with the headers and neighbors around it.
    let peer_offsets =
        (0..content.len()).filter(|offset| content[*offset..].starts_with(&peer_ids[1]));
    let offsets = BTreeSet::from_iter(peer_offsets.flat_map(|offset| offset - 45..offset + 85));
    assert!(offsets.len() > 400);
    for offset in offsets.into_iter().filter(|offset| *offset < content.len()) {
        let mut damaged_content = content.clone();
        damaged_content[offset] ^= 1 << (offset % 8);
        fs::write(&path, damaged_content).unwrap();
        for ban in archive.list_bans() {
            assert!(
                records.iter().any(|record| record.key() == ban.key),
                "offset {offset}"
            );
        }
        for (proof, record) in archive
            .get_proofs(&peer_ids)
            .into_iter()
            .flatten()
            .zip(&records)
        {
            assert!(
                proof.is_none_or(|proof| proof == record.proof),
                "offset {offset}"
            );
        }
    }
}

#[test]
fn damaged_row_costs_only_its_own_ban_and_is_filled_again() {
    for change in [
        "peer_id = randomblob(32)",
        "banned_at_unix_ms = 77",
        "checksum = randomblob(8)",
    ] {
        let (directory, store) = (tempdir().unwrap(), &mut MemoryStore::new());
        let (archive, records) = (open_archive(directory.path()), build_bans(0..5));
        archive.insert_bans(&records).unwrap();
        let connection = rusqlite::Connection::open(get_archive_path(directory.path())).unwrap();
        let statement = format!("UPDATE bans SET {change} WHERE log_index = 0");
        assert_eq!(connection.execute(&statement, []), Ok(1));
        run_until_idle(&mut start_synchronizer(&archive), store, &archive);
        assert_stored(store, &records[1..]);

        store.insert_bans(&records).unwrap();
        run_until_idle(&mut start_synchronizer(&archive), store, &archive);
        store.restore_backup(&MemoryBackup::default());
        run_until_idle(&mut start_synchronizer(&archive), store, &archive);
        assert_stored(store, &records);
    }
}

#[test]
fn merged_proof_without_an_account_completes_the_stored_ban_and_adds_no_entry() {
    let ban = build_ban(1);
    for stored_proof in [ban.proof.clone(), Vec::new()] {
        let (store, mut synchronizer) = (&mut MemoryStore::new(), Synchronizer::new());
        store
            .insert_bans(&[ban.key().with_proof(stored_proof)])
            .unwrap();
        synchronizer.merge_record(Record::Ban(BanRecord {
            account: None,
            ..ban.clone()
        }));
        while synchronizer.run_once(store).has_more_work {}
        assert_eq!(store.list_all_bans(), [ban.key()]);
        assert_eq!(store.get_proof(&ban.peer_id), Ok(Some(ban.proof.clone())));
    }
}

#[test]
fn exit_record_is_written_only_after_every_ban() {
    let (store, mut synchronizer) = (&mut MemoryStore::new(), Synchronizer::new());
    let record = Record::BanHolder {
        group_hash: 1,
        host_hash: 2,
        value: [3, 2, 1],
    };
    for ban in build_bans(0..1_500) {
        synchronizer.merge_record(ban.into());
    }
    synchronizer.queue_exit_record(record.clone());
    while !synchronizer.run_once(store).is_finished {
        assert_eq!(read_state_records(store), Ok(Vec::new()));
    }
    assert_eq!(store.count_bans(), Ok(1_500));
    assert_eq!(read_state_records(store), Ok(vec![record]));
}

#[test]
fn proofs_are_fetched_for_the_archive_only_without_a_backlog() {
    let (directory, store) = (tempdir().unwrap(), &mut MemoryStore::new());
    store.insert_bans(&build_bans(0..500)).unwrap();
    let archive = open_archive(directory.path());
    let mut synchronizer = start_synchronizer(&archive);
    // The first batch is for the cache.
    for (has_backlog, expected_count) in [(true, 100), (false, 500)] {
        synchronizer.set_archive_backlog(has_backlog);
        run_until_idle(&mut synchronizer, store, &archive);
        let bans = archive.list_bans();
        assert_eq!(
            bans.iter().filter(|ban| ban.has_proof).count(),
            expected_count
        );
    }
}

#[test]
fn proof_that_another_process_adds_later_is_archived() {
    let (store, mut synchronizer, ban) =
        (&mut MemoryStore::new(), Synchronizer::new(), build_ban(0));
    for record in [ban.key().with_proof(Vec::new()), ban] {
        store.insert_bans(std::slice::from_ref(&record)).unwrap();
        assert_eq!(synchronizer.run_once(store).unarchived_bans, [record]);
    }
}

fn run_fault_schedule(rng: &mut StdRng) {
    let faults = [Fault::Down, Fault::Full, Fault::WriteTimeout];
    let store = &mut MemoryStore::new();
    let mut backups = vec![MemoryBackup::default()];
    let mut hosts = [(); 3].map(|()| Host::default());
    hosts.iter_mut().for_each(Host::restart_process);
    let mut records = Vec::new();
    for number in 0..150 {
        let host = hosts.choose_mut(rng).unwrap();
        match rng.random_range(0..14) {
            0 => store.set_fault(faults.choose(rng).copied()),
            1 => store.set_fault(None),
            2 => backups.push(store.create_backup()),
            3 => store.restore_backup(backups.choose(rng).unwrap()),
            4 => host.restart_process(),
            5 | 6 => {
                let record = [build_ban, build_ban, build_pardon].choose(rng).unwrap()(number);
                host.spooled_bans.push(record.clone());
                host.synchronizer.add_ban(record.clone());
                records.push(record);
            }
            // Once every host has read a healthy store, any one disk suffices.
            7 if rng.random_bool(0.3) => {
                converge_hosts(&mut hosts, store);
                hosts.shuffle(rng);
                hosts[1..].fill_with(Host::default);
                hosts.iter_mut().for_each(Host::restart_process);
                store.restore_backup(backups.choose(rng).unwrap());
            }
            _ => host.synchronize_store(store, rng.random_bool(0.8)),
        }
    }
    converge_hosts(&mut hosts, store);
    assert_stored(store, &records);
}

fn converge_hosts(hosts: &mut [Host], store: &mut MemoryStore) {
    store.set_fault(None);
    for _ in 0..10 {
        for host in &mut *hosts {
            host.synchronize_store(store, true);
        }
    }
}

impl Host {
    fn restart_process(&mut self) {
        let keys = self.archive.list_all_bans().into_iter();
        let bans = Vec::from_iter(keys.map(|key: BanKey| ArchivedBan {
            key,
            has_proof: self.archive.get_proof(&key.peer_id).unwrap().is_some(),
        }));
        (self.synchronizer, self.released_count) = (Synchronizer::with_proof_cache_size(0), 0);
        self.synchronizer.merge_archived_bans(&bans);
        for ban in &self.spooled_bans {
            self.synchronizer.merge_record(ban.clone().into());
        }
    }

    fn synchronize_store(&mut self, store: &mut MemoryStore, is_archive_readable: bool) {
        let output =
            self.synchronizer
                .run_with_archive(store, &mut |peer_ids| match is_archive_readable {
                    true => self.archive.get_proofs(peer_ids),
                    false => Err(StoreError::Unavailable("locked".to_owned())),
                });
        self.archive.insert_bans(&output.unarchived_bans).unwrap();
        if let Some(count) = output.committed_ban_count {
            let released_count = std::mem::replace(&mut self.released_count, count);
            self.spooled_bans.drain(..(count - released_count) as usize);
        }
    }
}

fn open_archive(directory: &Path) -> BanArchive {
    Spool::open(&[directory.to_owned()], STREAM_ID).open_archive()
}

fn get_archive_path(directory: &Path) -> PathBuf {
    (directory.join(HEXLOWER.encode(&STREAM_ID))).join("archive1.sqlite")
}

fn start_synchronizer(archive: &BanArchive) -> Synchronizer {
    let mut synchronizer = Synchronizer::with_proof_cache_size(0);
    synchronizer.merge_archived_bans(&archive.list_bans());
    synchronizer
}

/// Returns the count of records that were written to `archive`.
fn run_until_idle(
    synchronizer: &mut Synchronizer,
    store: &mut MemoryStore,
    archive: &BanArchive,
) -> usize {
    let mut written_count = 0;
    loop {
        let output =
            synchronizer.run_with_archive(store, &mut |peer_ids| archive.get_proofs(peer_ids));
        assert_eq!(output.error, None);
        archive.insert_bans(&output.unarchived_bans).unwrap();
        written_count += output.unarchived_bans.len();
        if !output.has_more_work {
            return written_count;
        }
    }
}
