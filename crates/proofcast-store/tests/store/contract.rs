//! The behavior that every backend must have. Each check runs on its own stream of one shared
//! backend, so together they also check that streams are isolated.

use std::collections::BTreeSet;
use std::thread;

use proofcast_store::{
    BanCursor, BanRecord, GroupRecord, Id, MAX_PROOF_SIZE, MemoryStore, Scope, Store, StoreConfig,
    StoreError, Synchronizer, Table, open_store,
};

use crate::{assert_stored, build_ban, build_bans, build_pardon, list_keys, read_all_keys};

type OpenHandle<'a> = &'a (dyn Fn() -> Box<dyn Store> + Sync);

const CHECKS: [fn(OpenHandle); 11] = [
    check_pardons,
    check_epoch_order,
    check_concurrent_writers,
    check_idempotent_insert,
    check_paging,
    check_proof_completion,
    check_late_account,
    check_proof_size_limit,
    check_directory,
    // Twice, because the second run must not see the records of the first.
    check_tables,
    check_tables,
];

pub fn check_contract(open_stream: impl Fn(Id) -> Box<dyn Store> + Sync) {
    for (index, check) in CHECKS.into_iter().enumerate() {
        check(&|| open_stream([index as u8; 32]));
    }
}

/// The streams of one broadcaster share their bans and revocations, and neither epochs nor groups.
pub fn check_stream_scopes(config: &StoreConfig) {
    let mut stores = [0xf0, 0xf1, 0xf2].map(|byte| {
        let scope = Scope {
            broadcaster_id: [0xf0; 32],
            stream_id: [byte; 32],
        };
        open_store(config, scope).unwrap()
    });
    for (index, store) in (0..).zip(&mut stores) {
        assert_eq!(store.reserve_epochs(0, index + 1), Ok(1));
        store.put_group("main", &[index as u8]).unwrap();
        store.insert_bans(&[build_ban(index)]).unwrap();
        store
            .put_record(proofcast_store::Table::Revocations, &index.to_string(), &[])
            .unwrap();
    }
    for (index, store) in (0..).zip(&mut stores) {
        assert_eq!(store.get_epoch_counter(), Ok(index + 1));
        let expected_group = GroupRecord {
            name: "main".to_owned(),
            record: vec![index as u8],
        };
        assert_eq!(store.list_groups(), Ok(vec![expected_group]));
        let groups = store.list_all_groups().unwrap();
        for record in [[0], [1], [2]] {
            assert_eq!(
                groups.iter().filter(|group| group.record == record).count(),
                1
            );
        }
        assert_stored(&mut **store, &build_bans(0..3));
        let revocations = store.list_records(proofcast_store::Table::Revocations, "", 10);
        assert_eq!(revocations.unwrap().len(), 3);
    }
}

/// Restores a backup under a running synchronizer, and grows the log past its cursor.
pub fn check_restore<Backup>(
    store: &mut dyn Store,
    create_backup: impl FnOnce() -> Backup,
    restore_backup: impl FnOnce(Backup),
) {
    store.insert_bans(&build_bans(0..5)).unwrap();
    let backup = create_backup();
    store.insert_bans(&build_bans(5..9)).unwrap();
    store.insert_bans(&[build_pardon(1)]).unwrap();
    let mut synchronizer = Synchronizer::new();
    synchronizer.add_ban(build_ban(9));
    synchronizer.request_epochs(0, 1);
    assert_eq!(synchronizer.run_once(store).reserved_epoch, Some(1));
    let mut cursor = BanCursor::default();
    assert_eq!(store.read_bans(&mut cursor, 100).unwrap().len(), 11);

    restore_backup(backup);
    assert_eq!(store.read_bans(&mut cursor, 100), Err(StoreError::Restored));
    // Ban 9 gets its old log index, so only the checksum tells the two histories apart.
    store
        .insert_bans(&build_bans([10, 11, 12, 13, 14, 9, 15]))
        .unwrap();
    assert_eq!(store.read_bans(&mut cursor, 100), Err(StoreError::Restored));

    synchronizer.request_epochs(0, 1);
    let output = synchronizer.run_once(store);
    assert_eq!((output.error, output.is_restore_detected), (None, true));
    assert_eq!(output.reserved_epoch, Some(2));
    assert_eq!(output.durable_bans, list_keys(&build_bans(10..16)));
    assert_stored(store, &[build_bans(0..16), vec![build_pardon(1)]].concat());
}

/// Reads and extends everything that each backend's version 1 fixture holds.
pub fn check_version_1_content(store: &mut dyn Store) {
    store.insert_bans(&[build_ban(3)]).unwrap();
    assert_stored(store, &build_bans(0..4));
    assert_eq!(store.reserve_epoch(0), Ok(43));
    let expected_group = GroupRecord {
        name: "main".to_owned(),
        record: b"record".to_vec(),
    };
    assert_eq!(store.list_groups(), Ok(vec![expected_group]));
}

#[test]
fn memory_store_meets_the_contract() {
    let stores = CHECKS.map(|_| MemoryStore::new());
    check_contract(|stream_id| Box::new(stores[usize::from(stream_id[0])].clone()));
    let store = MemoryStore::new();
    check_restore(
        &mut store.clone(),
        || store.create_backup(),
        |backup| store.restore_backup(&backup),
    );
}

fn check_epoch_order(open_handle: OpenHandle) {
    let reserve_epoch = |minimum| open_handle().reserve_epoch(minimum);
    assert_eq!(open_handle().get_epoch_counter(), Ok(0));
    assert_eq!(reserve_epoch(0), Ok(1));
    assert_eq!(reserve_epoch(100), Ok(101));
    assert_eq!(reserve_epoch(u32::MAX), Err(StoreError::EpochOverflow));
    assert_eq!(reserve_epoch(5), Ok(102));
    assert_eq!(open_handle().get_epoch_counter(), Ok(102));
}

fn check_concurrent_writers(open_handle: OpenHandle) {
    let run_writer = |writer_index: u32| {
        let mut store = open_handle();
        Vec::from_iter((0..10).map(|step| {
            let shared_and_own_bans = build_bans([step, 10 * writer_index + step]);
            store.insert_bans(&shared_and_own_bans).unwrap();
            store.reserve_epoch(0).unwrap()
        }))
    };
    let epochs: BTreeSet<u32> = thread::scope(|scope| {
        let writers = [1, 2, 3, 4].map(|index| scope.spawn(move || run_writer(index)));
        writers
            .into_iter()
            .flat_map(|writer| writer.join().unwrap())
            .collect()
    });
    assert_eq!(epochs.len(), 40);
    assert_stored(open_handle().as_mut(), &build_bans(0..50));
}

fn check_idempotent_insert(open_handle: OpenHandle) {
    let mut store = open_handle();
    store.insert_bans(&[]).unwrap();
    store.insert_bans(&build_bans([0, 1, 0, 1])).unwrap();
    let later_ban = BanRecord {
        proof: vec![9],
        banned_at_unix_ms: u64::MAX,
        ..build_ban(0)
    };
    store.insert_bans(&[later_ban, build_ban(2)]).unwrap();
    assert_stored(open_handle().as_mut(), &build_bans(0..3));
    assert_eq!(store.get_proof(&build_ban(3).peer_id), Ok(None));
}

fn check_paging(open_handle: OpenHandle) {
    let mut store = open_handle();
    assert_eq!(store.list_newest_bans(None, 10).unwrap().bans, []);
    let mut cursor = BanCursor::default();
    for numbers in [0..0, 0..127, 127..128, 128..128, 128..129, 129..700] {
        let records = build_bans(numbers);
        store.insert_bans(&records).unwrap();
        let entries = store.read_bans(&mut cursor, usize::MAX).unwrap();
        assert_eq!(
            Vec::from_iter(entries.iter().map(|entry| entry.key)),
            list_keys(&records)
        );
    }
    let mut keys = list_keys(&build_bans(0..700));
    assert_eq!(read_all_keys(store.as_mut()), keys);
    assert_eq!(store.read_log(u64::MAX, 10), Ok(vec![]));

    keys.reverse();
    let first_page = store.list_newest_bans(None, 400).unwrap();
    let last_page = store
        .list_newest_bans(first_page.next_before_index, 400)
        .unwrap();
    assert_eq!(
        (last_page.total_count, last_page.next_before_index),
        (700, None)
    );
    assert_eq!([first_page.bans, last_page.bans].concat(), keys);
}

fn check_proof_completion(open_handle: OpenHandle) {
    let mut store = open_handle();
    let incomplete_bans = [build_ban(1).key().with_proof(vec![])];
    store.insert_bans(&incomplete_bans).unwrap();
    assert_eq!(store.get_proof(&build_ban(1).peer_id), Ok(None));
    store.insert_bans(&[build_ban(1)]).unwrap();
    store.insert_bans(&incomplete_bans).unwrap();
    assert_stored(store.as_mut(), &[build_ban(1)]);
}

fn check_late_account(open_handle: OpenHandle) {
    let mut store = open_handle();
    let records = [
        BanRecord {
            account: None,
            ..build_ban(1)
        },
        build_ban(1),
    ];
    store.insert_bans(&records[..1]).unwrap();
    store.insert_bans(&records[1..]).unwrap();
    assert_stored(store.as_mut(), &records);
}

fn check_proof_size_limit(open_handle: OpenHandle) {
    let mut store = open_handle();
    let build_record = |number, size| build_ban(number).key().with_proof(vec![1; size]);
    let records = Vec::from_iter((0..300).map(|number| build_record(number, MAX_PROOF_SIZE)));
    store.insert_bans(&records).unwrap();
    let size = MAX_PROOF_SIZE + 1;
    assert_eq!(
        store.insert_bans(&[build_record(300, size)]),
        Err(StoreError::ProofTooLarge { size })
    );
    assert_stored(store.as_mut(), &records);
}

fn check_directory(open_handle: OpenHandle) {
    let mut store = open_handle();
    assert_eq!(store.list_groups(), Ok(vec![]));
    let unusual_name = "groups/Zürich'; --\"";
    for (name, record) in [("west", "old"), (unusual_name, ""), ("west", "new")] {
        store.put_group(name, record.as_bytes()).unwrap();
    }
    let groups = open_handle().list_groups().unwrap();
    let groups = Vec::from_iter(
        groups
            .iter()
            .map(|group| (&group.name[..], &group.record[..])),
    );
    assert_eq!(groups, [(unusual_name, &b""[..]), ("west", b"new")]);
}

fn check_pardons(open_handle: OpenHandle) {
    let records = [build_ban(1), build_pardon(1), build_pardon(3), build_ban(3)];
    let mut store = open_handle();
    for _ in 0..2 {
        store.insert_bans(&records).unwrap();
        assert_eq!(read_all_keys(store.as_mut()), list_keys(&records));
        assert_stored(store.as_mut(), &records);
    }
}

fn check_tables(open_handle: OpenHandle) {
    let mut store = open_handle();
    store.trim_records(Table::Reports, 1).unwrap();
    assert_eq!(store.list_records(Table::Reports, "", 9).unwrap(), []);
    store.put_record(Table::Matches, "00", &[]).unwrap();
    store.put_record(Table::Reports, "39", b"replaced").unwrap();
    let records = Vec::from_iter((0..40).map(|index| (format!("{index:02}"), vec![index])));
    for (key, value) in records.iter().rev() {
        store.put_record(Table::Reports, key, value).unwrap();
    }
    assert_eq!(
        store.list_records(Table::Reports, "03", 2).unwrap(),
        records[4..6]
    );
    store.trim_records(Table::Reports, 3).unwrap();
    assert_eq!(
        store.list_records(Table::Reports, "", 9).unwrap(),
        records[37..]
    );
    assert_eq!(
        store.list_records(Table::Matches, "", 9).unwrap(),
        [("00".to_owned(), vec![])]
    );
}
