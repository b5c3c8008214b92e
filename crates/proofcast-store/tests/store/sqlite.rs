use std::collections::BTreeSet;
use std::fs;
use std::path::Path;

use proofcast_store::{
    BanCursor, Id, Store, StoreConfig, StoreError, Synchronizer, Table, open_existing_store,
    open_store,
};
use rusqlite::Connection;
use tempfile::tempdir;

use crate::contract::{check_contract, check_restore, check_version_1_content};
use crate::{
    OTHER_STREAM_ID, STREAM_ID, assert_stored, build_ban, build_bans, build_pardon, list_keys,
};

const FILE_NAME: &str = "store.sqlite";
const VERSION_1_FILE: &[u8] = include_bytes!("../fixtures/version-1.sqlite");
const VERSION_1_GROUPS_FILE: &[u8] = include_bytes!("../fixtures/version-1.sqlite.groups");

fn open_sqlite(directory: &Path, stream_id: Id) -> Result<Box<dyn Store>, StoreError> {
    let mut config = StoreConfig::new(format!("sqlite://{FILE_NAME}"));
    config.resolve_paths(directory);
    open_store(&config, stream_id)
}

#[test]
fn sqlite_meets_the_contract() {
    let directory = tempdir().unwrap();
    check_contract(|stream_id| open_sqlite(directory.path(), stream_id).unwrap());
    let url = format!("sqlite://{}/scopes.sqlite", directory.path().display());
    crate::contract::check_stream_scopes(&StoreConfig::new(url));
}

#[test]
fn backup_moved_over_the_file_is_repaired() {
    let directory = tempdir().unwrap();
    let [path, backup_path] = [FILE_NAME, "backup"].map(|name| directory.path().join(name));
    check_restore(
        open_sqlite(directory.path(), STREAM_ID).unwrap().as_mut(),
        || fs::copy(&path, &backup_path).unwrap(),
        |_| fs::rename(&backup_path, &path).unwrap(),
    );
}

#[test]
fn deleted_file_is_rebuilt() {
    let directory = tempdir().unwrap();
    let open_handle = || open_sqlite(directory.path(), STREAM_ID).unwrap();
    let (mut store, mut synchronizer) = (open_handle(), Synchronizer::new());
    synchronizer.add_ban(build_ban(0));
    synchronizer.run_once(store.as_mut());
    fs::remove_file(directory.path().join(FILE_NAME)).unwrap();
    synchronizer.run_once(store.as_mut());
    assert_stored(open_handle().as_mut(), &[build_ban(0)]);
}

#[test]
fn locked_directory_blocks_no_ban() {
    let directory = tempdir().unwrap();
    let mut store = open_sqlite(directory.path(), STREAM_ID).unwrap();
    let paused_writer = Connection::open(directory.path().join("store.sqlite.groups")).unwrap();
    paused_writer.execute_batch("BEGIN EXCLUSIVE").unwrap();
    let mut synchronizer = Synchronizer::new();
    synchronizer.add_ban(build_ban(0));
    let output = synchronizer.run_once(store.as_mut());
    assert!(matches!(output.error, Some(StoreError::Unavailable(_))));
    assert_eq!(output.durable_bans, [build_ban(0).key()]);
}

#[test]
fn command_waits_for_a_slow_commit_of_the_directory() {
    let directory = tempdir().unwrap();
    let path = directory.path().join(FILE_NAME);
    open_sqlite(directory.path(), STREAM_ID).unwrap();
    let config = StoreConfig::new(format!("sqlite://{}", path.display()));
    let mut store = open_existing_store(&config, STREAM_ID).unwrap();
    store.list_groups().unwrap();
    let slow_writer = Connection::open(path.with_added_extension("groups")).unwrap();
    slow_writer.execute_batch("BEGIN EXCLUSIVE").unwrap();
    std::thread::spawn(move || {
        std::thread::sleep(std::time::Duration::from_millis(600));
        drop(slow_writer);
    });
    assert!(store.list_groups().unwrap().is_empty());
}

#[test]
fn locked_file_opens_and_is_usable_after_its_release() {
    let directory = tempdir().unwrap();
    let path = directory.path().join(FILE_NAME);
    fs::write(&path, VERSION_1_FILE).unwrap();
    let paused_writer = Connection::open(&path).unwrap();
    paused_writer
        .execute_batch("BEGIN EXCLUSIVE; DELETE FROM bans")
        .unwrap();
    let mut store = open_sqlite(directory.path(), STREAM_ID).unwrap();
    drop(paused_writer);
    assert_stored(store.as_mut(), &build_bans(0..3));
}

#[test]
fn version_1_file_is_readable_and_a_newer_version_is_refused() {
    let directory = tempdir().unwrap();
    let path = directory.path().join(FILE_NAME);
    fs::write(&path, VERSION_1_FILE).unwrap();
    fs::write(path.with_added_extension("groups"), VERSION_1_GROUPS_FILE).unwrap();
    let mut store = open_sqlite(directory.path(), STREAM_ID).unwrap();
    check_version_1_content(store.as_mut());
    let read_version = || {
        Connection::open(&path)?
            .pragma_query_value(None, "user_version", |row| row.get::<_, u32>(0))
    };
    assert_eq!(read_version(), Ok(1));
    let pardon = build_pardon(1);
    store.insert_bans(std::slice::from_ref(&pardon)).unwrap();
    assert_eq!(read_version(), Ok(2));
    assert_eq!(
        store.list_newest_bans(None, 1).unwrap().bans,
        [pardon.key()]
    );

    Connection::open(&path)
        .unwrap()
        .pragma_update(None, "user_version", 3)
        .unwrap();
    let expected_error = Some(StoreError::NewerSchema {
        found: 3,
        supported: 2,
    });
    assert_eq!(store.reserve_epoch(0).err(), expected_error);
    assert_eq!(
        open_sqlite(directory.path(), STREAM_ID).err(),
        expected_error
    );
}

#[test]
fn new_directory_file_of_a_version_1_store_has_version_1() {
    let directory = tempdir().unwrap();
    let path = directory.path().join(FILE_NAME);
    fs::write(&path, VERSION_1_FILE).unwrap();
    let mut store = open_sqlite(directory.path(), STREAM_ID).unwrap();
    store.put_group("east", &[]).unwrap();
    let connection = Connection::open(path.with_added_extension("groups")).unwrap();
    let version = connection.pragma_query_value(None, "user_version", |row| row.get::<_, u32>(0));
    assert_eq!(version, Ok(1));
}

#[test]
fn main_file_alone_has_the_reports_of_the_last_checkpoint() {
    let directory = tempdir().unwrap();
    let [mut store, mut other_stream] =
        [STREAM_ID, OTHER_STREAM_ID].map(|id| open_sqlite(directory.path(), id).unwrap());
    let list_reports = |store: &mut dyn Store| store.list_records(Table::Reports, "", 999).unwrap();
    let mut expected = Vec::from_iter((100..400).map(|number| (number.to_string(), vec![1])));
    for (key, value) in &expected {
        store.put_record(Table::Reports, key, value).unwrap();
    }
    other_stream
        .put_record(Table::Reports, "100", &[1])
        .unwrap();
    store.checkpoint_reports().unwrap();
    store.put_record(Table::Reports, "399", &[2]).unwrap();
    expected[299].1 = vec![2];
    assert_eq!(list_reports(store.as_mut()), expected);

    store.checkpoint_reports().unwrap();
    store.trim_records(Table::Reports, 290).unwrap();
    fs::remove_file(directory.path().join("store.sqlite.reports")).unwrap();
    assert_eq!(list_reports(store.as_mut()), expected[10..]);
    assert_eq!(list_reports(other_stream.as_mut()), expected[..1]);
}

#[test]
fn absent_file_is_no_existing_store() {
    let directory = tempdir().unwrap();
    let path = directory.path().join(FILE_NAME);
    let config = StoreConfig::new(format!("sqlite://{}", path.display()));
    let error = open_existing_store(&config, STREAM_ID).err().unwrap();
    assert!(error.to_string().contains("does not exist") && !path.exists());
    open_store(&config, STREAM_ID).unwrap();
    open_existing_store(&config, STREAM_ID).unwrap();
}

#[test]
fn foreign_file_is_refused_and_unchanged() {
    let directory = tempdir().unwrap();
    let path = directory.path().join(FILE_NAME);
    Connection::open(&path)
        .unwrap()
        .execute_batch("CREATE TABLE other (value)")
        .unwrap();
    for content in [fs::read(&path).unwrap(), b"not a database".repeat(20)] {
        fs::write(&path, &content).unwrap();
        let error = open_sqlite(directory.path(), STREAM_ID).err().unwrap();
        assert!(error.to_string().contains(FILE_NAME), "{error}");
        assert_eq!(fs::read(&path).unwrap(), content);
    }
}

#[test]
fn damaged_groups_and_reports_files_are_replaced() {
    let damages: [fn(&mut Vec<u8>); 3] = [
        |bytes| bytes.fill(0x55),
        |bytes| bytes.truncate(5_000),
        |bytes| bytes[4_096..].fill(0x55),
    ];
    for damage in damages {
        let directory = tempdir().unwrap();
        let mut store = open_sqlite(directory.path(), STREAM_ID).unwrap();
        store.put_group("main", b"first").unwrap();
        store.put_record(Table::Reports, "1", b"first").unwrap();
        store.checkpoint_reports().unwrap();
        for extension in ["groups", "reports"] {
            let path = directory.path().join(format!("{FILE_NAME}.{extension}"));
            let mut bytes = fs::read(&path).unwrap();
            damage(&mut bytes);
            fs::write(path, bytes).unwrap();
        }
        assert_eq!(store.list_groups().unwrap(), []);
        store.put_group("main", b"second").unwrap();
        assert_eq!(store.list_groups().unwrap()[0].record, b"second");
        store.put_record(Table::Reports, "2", b"second").unwrap();
        assert_eq!(store.list_records(Table::Reports, "", 9).unwrap().len(), 2);
    }
}

#[test]
fn flipped_bit_in_any_row_of_the_log_yields_the_whole_log_or_an_error() {
    let directory = tempdir().unwrap();
    let path = directory.path().join(FILE_NAME);
    let records = [build_bans(1..4), vec![build_pardon(1)]].concat();
    let expected_keys = list_keys(&records);
    let mut store = open_sqlite(directory.path(), STREAM_ID).unwrap();
    store.insert_bans(&records).unwrap();
    let content = fs::read(&path).unwrap();
    // Each row and index entry, with its header.
    let row_offsets = (0..content.len()).filter(|index| content[*index..].starts_with(&STREAM_ID));
    let offsets = BTreeSet::from_iter(row_offsets.flat_map(|offset| offset - 10..offset + 115));
    assert!(offsets.len() > 800);
    for offset in offsets.into_iter().filter(|offset| *offset < content.len()) {
        let mut damaged_content = content.clone();
        damaged_content[offset] ^= 1 << (offset % 8);
        fs::write(&path, damaged_content).unwrap();
        if let Ok(entries) = store.read_bans(&mut BanCursor::default(), 9) {
            let keys = Vec::from_iter(entries.iter().map(|entry| entry.key));
            assert_eq!(keys, expected_keys, "offset {offset}");
        }
        if let Ok(page) = store.list_newest_bans(None, 2) {
            let is_genuine = page.bans.iter().all(|key| expected_keys.contains(key));
            assert!(is_genuine, "offset {offset}");
        }
    }
}

#[test]
fn damaged_entry_is_neither_applied_nor_archived_and_a_restore_ends_the_outage() {
    let directory = tempdir().unwrap();
    let path = directory.path().join(FILE_NAME);
    let records = [build_bans(0..3), vec![build_pardon(1)]].concat();
    let mut store = open_sqlite(directory.path(), STREAM_ID).unwrap();
    store.insert_bans(&records).unwrap();
    let backup = fs::read(&path).unwrap();
    let statement = "UPDATE bans SET peer_id = randomblob(32) WHERE log_index = 1";
    assert_eq!(
        Connection::open(&path).unwrap().execute(statement, []),
        Ok(1)
    );

    let mut synchronizer = Synchronizer::new();
    let output = synchronizer.run_once(store.as_mut());
    assert_eq!(
        (output.durable_bans, output.unarchived_bans),
        (vec![], vec![])
    );
    assert!(!output.is_loaded);
    assert!(output.error.unwrap().to_string().contains("entry 1 of"));

    fs::write(&path, backup).unwrap();
    let output = synchronizer.run_once(store.as_mut());
    assert!(output.is_loaded);
    assert_eq!(output.durable_bans, list_keys(&records));
    assert_stored(store.as_mut(), &records);
}

/// Known bug: journal/bugs/damaged-store-creates-ban.md. The store has no checksums of proofs.
#[test]
#[should_panic(expected = "the store returned a damaged proof")]
fn damaged_proof_is_not_returned() {
    let directory = tempdir().unwrap();
    let (mut store, ban) = (
        open_sqlite(directory.path(), STREAM_ID).unwrap(),
        build_ban(1),
    );
    store.insert_bans(std::slice::from_ref(&ban)).unwrap();
    let connection = Connection::open(directory.path().join(FILE_NAME)).unwrap();
    connection
        .execute("UPDATE proofs SET proof = randomblob(1400)", [])
        .unwrap();
    let proof = store.get_proof(&ban.peer_id).ok().flatten();
    assert!(
        proof.is_none_or(|proof| proof == ban.proof),
        "the store returned a damaged proof"
    );
}
