//! The store and the spool that commit 2dee207 left after a ban, its pardon, and a second ban during
//! an outage. Commit 110aa1e writes the same formats, and commit 1a85bcc has no spool.

use std::fs;
use std::path::Path;

use data_encoding::HEXLOWER;
use proofcast_store::{Id, Record, Spool, StoreConfig, Synchronizer, Table, open_store};
use tempfile::tempdir;

use crate::read_all_keys;

const FIXTURE_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures/version-2");
const BROADCASTER_ID: &[u8] = b"f0b0e088dc91c86142544c17d127c0b987e5ee14f1ff1a7dfb55ffd2ce81a1ca";

#[test]
fn version_2_store_and_spool_open_whole_and_fill_the_archive() {
    let directory = tempdir().unwrap();
    copy_directory(Path::new(FIXTURE_DIRECTORY), directory.path());
    let id: Id = HEXLOWER.decode(BROADCASTER_ID).unwrap().try_into().unwrap();
    let mut config = StoreConfig::new("sqlite://store.sqlite");
    config.resolve_paths(directory.path());
    let mut store = open_store(&config, id).unwrap();
    let mut spool = Spool::open(&[directory.path().join("spool")], id);

    let records = spool.take_recovered_records();
    assert!(matches!(
        records[..],
        [Record::Ban(_), Record::Epoch(1_799_496_531)]
    ));
    let mut synchronizer = Synchronizer::new();
    for record in records {
        synchronizer.merge_record(record);
    }
    let archive = spool.open_archive();
    for _ in 0..2 {
        let output = synchronizer.run_once(store.as_mut());
        archive.insert_bans(&output.unarchived_bans).unwrap();
    }
    let bans = archive.list_bans();
    assert_eq!(
        Vec::from_iter(bans.iter().map(|ban| ban.key)),
        read_all_keys(store.as_mut())
    );
    assert_eq!(
        Vec::from_iter(bans.iter().map(|ban| ban.key.is_pardon)),
        [false, true, false]
    );
    assert!((bans.iter()).all(|ban| ban.key.account.is_some() && ban.has_proof));

    let reports = store.list_records(Table::Reports, "", 9).unwrap();
    assert_eq!(reports.len(), 1);
    store.checkpoint_reports().unwrap();
    fs::remove_file(directory.path().join("store.sqlite.reports")).unwrap();
    assert_eq!(store.list_records(Table::Reports, "", 9), Ok(reports));
}

fn copy_directory(source: &Path, destination: &Path) {
    fs::create_dir_all(destination).unwrap();
    for entry in fs::read_dir(source).unwrap().map(Result::unwrap) {
        let path = destination.join(entry.file_name());
        if entry.path().is_dir() {
            copy_directory(&entry.path(), &path);
        } else {
            fs::copy(entry.path(), path).unwrap();
        }
    }
}
