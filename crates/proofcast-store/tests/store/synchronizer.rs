use std::collections::BTreeSet;

use proofcast_store::{
    Fault, MAX_PROOF_SIZE, MemoryBackup, MemoryStore, Record, Store, StoreError, Synchronizer,
    Table, read_state_records,
};
use rand::prelude::*;

use crate::{assert_stored, build_ban, build_bans, list_keys};

#[test]
fn work_is_retried_and_confirmed_only_after_success() {
    for (fault, expected_epoch) in [(Fault::Down, 8), (Fault::Full, 8), (Fault::WriteTimeout, 9)] {
        let mut store = MemoryStore::new();
        store.insert_bans(&[build_ban(0)]).unwrap();
        let mut synchronizer = Synchronizer::new();
        synchronizer.request_epochs(7, 1);
        synchronizer.request_epochs(3, 1);
        synchronizer.add_ban(build_ban(1));
        synchronizer.publish_group("east".to_owned(), vec![1]);

        store.set_fault(Some(fault));
        let failed_run = synchronizer.run_once(&mut store);
        assert_eq!(
            (failed_run.error, failed_run.reserved_epoch),
            (Some(fault.into()), None)
        );
        assert_eq!(failed_run.is_loaded, fault != Fault::Down);
        let readable_bans = if fault == Fault::Down {
            vec![]
        } else {
            store.list_all_bans()
        };
        assert_eq!(failed_run.durable_bans, readable_bans);

        store.set_fault(None);
        let run = synchronizer.run_once(&mut store);
        assert_eq!(
            (run.error, run.reserved_epoch),
            (None, Some(expected_epoch))
        );
        let mut durable_bans = [failed_run.durable_bans, run.durable_bans].concat();
        durable_bans.sort();
        assert_eq!(durable_bans, list_keys(&build_bans(0..2)));
        assert_eq!(run.groups[0].record, [1]);
        assert_eq!(synchronizer.run_once(&mut store).reserved_epoch, None);
    }
}

#[test]
fn epoch_of_another_process_is_written_back_to_a_restored_store() {
    for fault in [
        None,
        Some(Fault::Down),
        Some(Fault::Full),
        Some(Fault::WriteTimeout),
    ] {
        let mut store = MemoryStore::new();
        store.reserve_epoch(0).unwrap();
        let backup = store.create_backup();
        let used_epoch = store.reserve_epoch(100).unwrap();
        let mut synchronizer = Synchronizer::new();
        assert!(!synchronizer.run_once(&mut store).is_restore_detected);

        store.restore_backup(&backup);
        store.set_fault(fault);
        assert_eq!(
            synchronizer.run_once(&mut store).is_restore_detected,
            fault.is_none()
        );
        store.set_fault(None);
        synchronizer.run_once(&mut store);
        assert_eq!(store.reserve_epoch(0), Ok(used_epoch + 1), "{fault:?}");
    }
}

#[test]
fn state_records_are_reported_once_and_the_highest_or_verified_are_written_back() {
    let (store, mut synchronizer) = (&mut MemoryStore::new(), Synchronizer::new());
    for (table, key) in [
        (Table::Revocations, "01"),
        (Table::Revocations, "02"),
        (Table::Matches, "0000000009/1"),
    ] {
        store.put_record(table, key, &[]).unwrap();
    }
    let [verified, invalid] = [1, 2].map(|byte| Record::Revocation(vec![byte]));
    let [older, stored, newer] = [(9, false), (9, true), (10, false)]
        .map(|(number, has_ended)| Record::Match { number, has_ended });
    synchronizer.merge_record(older);
    let output = synchronizer.run_once(store);
    assert_eq!(output.state_records, [verified.clone(), invalid, stored]);
    assert!(!output.is_restore_detected);
    assert_eq!(synchronizer.run_once(store).state_records, []);

    let expected = [verified, newer, Record::Epoch(700)];
    for record in expected.clone() {
        synchronizer.merge_record(record);
    }
    synchronizer.run_once(store);
    assert_eq!(store.list_records(Table::Matches, "", 9).unwrap().len(), 1);
    store.restore_backup(&MemoryBackup::default());
    assert!(synchronizer.run_once(store).is_restore_detected);
    assert_eq!(read_state_records(store).unwrap(), expected);
}

#[test]
fn reservation_from_a_wiped_store_exceeds_a_merged_epoch() {
    let mut synchronizer = Synchronizer::new();
    synchronizer.request_epochs(0, 5);
    synchronizer.merge_record(Record::Epoch(700));
    let output = synchronizer.run_once(&mut MemoryStore::new());
    assert_eq!(output.reserved_epoch, Some(701));
    assert_eq!(output.state_records, [Record::Epoch(705)]);
}

#[test]
fn large_log_is_loaded_only_after_its_last_page() {
    let mut store = MemoryStore::new();
    let records =
        Vec::from_iter((0..140_000).map(|number| build_ban(number).key().with_proof(vec![])));
    store.insert_bans(&records).unwrap();
    let backup = store.create_backup();
    let mut synchronizer = Synchronizer::new();
    let new_ban = build_ban(140_000);
    synchronizer.add_ban(new_ban.clone());
    let first_run = synchronizer.run_once(&mut store);
    assert!(first_run.has_more_work && !first_run.is_loaded);

    // The cursor has not reached the confirmed ban, so it stays valid across this restore.
    store.restore_backup(&backup);
    let last_run = synchronizer.run_once(&mut store);
    assert!(last_run.is_loaded && last_run.is_restore_detected && !last_run.has_more_work);
    assert_eq!(
        first_run.durable_bans.len() + last_run.durable_bans.len(),
        140_001
    );
    assert_eq!(store.get_proof(&new_ban.peer_id), Ok(Some(new_ban.proof)));
}

#[test]
fn bans_beyond_the_proof_cache_survive_and_another_process_completes_them() {
    let mut store = MemoryStore::new();
    let records = build_bans(0..250);
    store.insert_bans(&records).unwrap();
    let mut small_cache = Synchronizer::with_proof_cache_size(120 * records[0].proof.len());
    let mut large_cache = Synchronizer::new();
    for _ in 0..3 {
        small_cache.run_once(&mut store);
        large_cache.run_once(&mut store);
    }

    store.restore_backup(&MemoryBackup::default());
    small_cache.run_once(&mut store);
    let mut incomplete_records = records.clone();
    for record in &mut incomplete_records[..130] {
        record.proof.clear();
    }
    assert_stored(&mut store, &incomplete_records);
    large_cache.run_once(&mut store);
    assert_stored(&mut store, &records);
}

#[test]
fn merged_bans_complete_the_store_and_are_reported_committed_only_then() {
    let mut store = MemoryStore::new();
    let records = build_bans(0..4);
    let remove_proof = |index: usize| records[index].key().with_proof(vec![]);
    store
        .insert_bans(&[records[0].clone(), remove_proof(1)])
        .unwrap();
    let backup = store.create_backup();
    let mut synchronizer = Synchronizer::new();
    let mut later_copy = remove_proof(0);
    later_copy.banned_at_unix_ms += 1;
    for record in [
        later_copy,
        records[1].clone(),
        remove_proof(2),
        records[2].clone(),
    ] {
        synchronizer.merge_record(record.into());
    }
    synchronizer.add_ban(records[3].clone());
    for (fault, expected_count) in [
        (Some(Fault::Down), None),
        // The store already has the first.
        (Some(Fault::Full), Some(1)),
        (None, Some(5)),
        (None, None),
    ] {
        store.set_fault(fault);
        assert_eq!(
            synchronizer.run_once(&mut store).committed_ban_count,
            expected_count
        );
    }
    assert_stored(&mut store, &records);
    for backup in [backup, MemoryBackup::default()] {
        store.restore_backup(&backup);
        synchronizer.run_once(&mut store);
        assert_stored(&mut store, &records);
    }
}

#[test]
fn merged_proof_of_a_known_ban_survives_a_restore_that_keeps_the_log() {
    let (mut store, record) = (MemoryStore::new(), build_ban(0));
    store
        .insert_bans(&[record.key().with_proof(vec![])])
        .unwrap();
    let backup = store.create_backup();
    let mut synchronizer = Synchronizer::new();
    synchronizer.run_once(&mut store);
    synchronizer.merge_record(record.clone().into());
    for _ in 0..2 {
        while synchronizer.run_once(&mut store).has_more_work {}
        assert_stored(&mut store, std::slice::from_ref(&record));
        store.restore_backup(&backup);
    }
}

#[test]
fn oversized_proof_blocks_no_ban() {
    let mut store = MemoryStore::new();
    let mut synchronizer = Synchronizer::new();
    let (key, size) = (build_ban(0).key(), MAX_PROOF_SIZE + 1);
    synchronizer.add_ban(key.with_proof(vec![0; size]));
    synchronizer.add_ban(build_ban(1));
    assert_eq!(
        synchronizer.run_once(&mut store).error,
        Some(StoreError::ProofTooLarge { size })
    );
    assert_stored(&mut store, &[key.with_proof(vec![]), build_ban(1)]);
}

#[test]
fn random_faults_and_restores_lose_no_ban_and_no_proof() {
    for seed in 0..1_000 {
        println!("seed {seed}");
        run_fault_schedule(&mut StdRng::seed_from_u64(seed));
    }
}

fn run_fault_schedule(rng: &mut StdRng) {
    let faults = [
        None,
        None,
        None,
        Some(Fault::Down),
        Some(Fault::Full),
        Some(Fault::WriteTimeout),
    ];
    let store = MemoryStore::new();
    let mut backups = vec![MemoryBackup::default()];
    let mut processes = vec![(Synchronizer::new(), BTreeSet::new()); 3];
    // The last process caches no proofs, so it writes bans back without them.
    processes[2].0 = Synchronizer::with_proof_cache_size(0);
    let run_process = |(synchronizer, durable_peers): &mut (Synchronizer, BTreeSet<_>)| {
        for key in synchronizer.run_once(&mut store.clone()).durable_bans {
            assert!(
                store.list_all_bans().contains(&key),
                "confirmed but not stored"
            );
            assert!(durable_peers.insert(key.peer_id), "confirmed twice");
        }
    };
    let mut ban_count = 0;
    for _ in 0..120 {
        match rng.random_range(0..10) {
            0 => store.set_fault(*faults.choose(rng).unwrap()),
            1 => backups.push(store.create_backup()),
            2 => store.restore_backup(backups.choose(rng).unwrap()),
            3 | 4 => {
                processes[rng.random_range(0..2)]
                    .0
                    .add_ban(build_ban(ban_count));
                ban_count += 1;
            }
            _ => run_process(processes.choose_mut(rng).unwrap()),
        }
    }
    store.set_fault(None);
    for _ in 0..2 {
        processes.iter_mut().for_each(run_process);
    }
    assert_stored(&mut store.clone(), &build_bans(0..ban_count));
    for (_, durable_peers) in &processes {
        assert_eq!(durable_peers.len(), ban_count as usize);
    }
}
