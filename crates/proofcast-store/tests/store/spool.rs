use std::fs;
use std::path::{Path, PathBuf};

use data_encoding::HEXLOWER;
use proofcast_store::{BanRecord, Record, Spool};
use tempfile::TempDir;

use crate::{OTHER_STREAM_ID, STREAM_ID, build_ban, build_bans, build_pardon};

#[test]
fn bans_are_recovered_until_they_are_released() {
    let directory = TempDir::new().unwrap();
    let mut spool = open_spool(directory.path());
    write_records(&mut spool, build_bans(0..2));
    write_records(&mut spool, build_bans(2..5));
    spool.release_bans(3);
    assert_eq!(recover_bans(directory.path()), build_bans(2..5));
    let mut other_stream = Spool::open(&[directory.path().to_owned()], OTHER_STREAM_ID);
    assert_eq!(other_stream.take_recovered_records(), []);

    spool.push_record(build_ban(5).into());
    spool.push_record(build_ban(6).into());
    spool.release_bans(6);
    spool.write_records().unwrap();
    assert_eq!(recover_bans(directory.path()), [build_ban(6)]);
}

#[test]
fn process_releases_only_the_bans_that_it_has_read_from_a_shared_directory() {
    let directory = TempDir::new().unwrap();
    let mut first = open_spool(directory.path());
    write_records(&mut first, build_bans(0..1));
    let mut second = open_spool(directory.path());
    write_records(&mut first, build_bans(1..2));
    write_records(&mut second, build_bans(2..3));
    second.release_bans(2);
    assert_eq!(recover_bans(directory.path()), [build_ban(1)]);
    first.release_bans(2);
    assert_eq!(list_files(directory.path()), [] as [PathBuf; 0]);
}

#[test]
fn truncated_or_corrupted_file_loses_only_the_damaged_bans() {
    let directory = TempDir::new().unwrap();
    let bans = Vec::from_iter((0..4).map(|number| build_ban(number).key().with_proof(vec![7])));
    let mut spool = open_spool(directory.path());
    write_records(&mut spool, bans[1..].to_vec());
    let path = list_files(directory.path()).remove(0);
    write_records(&mut spool, bans[..1].to_vec());
    let content = fs::read(&path).unwrap();
    for offset in 0..content.len() {
        let complete_line_count = content[..=offset].split(|byte| *byte == b'\n').count() - 1;
        fs::write(&path, &content[..offset]).unwrap();
        assert_eq!(recover_bans(directory.path()), bans[..=complete_line_count]);

        if content[offset] != b'\n' {
            let (mut corrupted, mut expected_bans) = (content.clone(), bans.clone());
            corrupted[offset] ^= 1;
            expected_bans.remove(complete_line_count + 1);
            fs::write(&path, corrupted).unwrap();
            assert_eq!(recover_bans(directory.path()), expected_bans);
        }
    }
}

#[test]
fn failed_write_is_retried_in_any_usable_directory() {
    let directory = TempDir::new().unwrap();
    let paths = ["first", "second"].map(|name| directory.path().join(name));
    paths.iter().for_each(|path| fs::write(path, "").unwrap());
    let mut spool = Spool::open(&paths, STREAM_ID);
    spool.push_record(build_ban(0).into());
    assert!(spool.check_writable().is_err() && spool.write_records().is_err());

    fs::remove_file(&paths[1]).unwrap();
    spool.write_records().unwrap();
    fs::remove_file(&paths[0]).unwrap();
    assert_eq!(
        Spool::open(&paths, STREAM_ID).take_recovered_records(),
        [build_ban(0).into()]
    );
}

#[test]
fn pardon_is_spooled_in_the_fixture_format_and_recovered() {
    let directory = TempDir::new().unwrap();
    write_records(&mut open_spool(directory.path()), vec![build_pardon(1)]);
    let content = fs::read_to_string(&list_files(directory.path())[0]).unwrap();
    assert_eq!(content, include_str!("../fixtures/pardon.bans1"));
    assert_eq!(recover_bans(directory.path()), [build_pardon(1)]);
}

#[test]
fn state_records_outlast_a_release_and_only_the_highest_keep_their_files() {
    let directory = TempDir::new().unwrap();
    let create_match = |number, has_ended| Record::Match { number, has_ended };
    let expected = [
        create_match(10, true),
        Record::Epoch(1_200),
        Record::Revocation(vec![0xab]),
    ];
    let mut spool = open_spool(directory.path());
    write_records(
        &mut spool,
        vec![create_match(10, false), Record::Epoch(700)],
    );
    write_records(&mut spool, expected.to_vec());
    spool.release_bans(1);
    let mut paths = list_files(directory.path());
    paths.sort();
    let names = Vec::from_iter(paths.iter().map(|path| path.file_name().unwrap()));
    assert_eq!(names, ["10-ended.match1", "1200.epoch1", "ab.revocation1"]);

    write_records(&mut spool, vec![create_match(9, true), Record::Epoch(900)]);
    let recovered = open_spool(directory.path()).take_recovered_records();
    assert_eq!(recovered.len(), expected.len());
    assert!(expected.iter().all(|record| recovered.contains(record)));
}

#[test]
fn quarantine_belongs_to_one_stream_and_replaces_the_recovered_one() {
    let directory = TempDir::new().unwrap();
    let scope = proofcast_store::Scope {
        broadcaster_id: STREAM_ID,
        stream_id: [1; 32],
    };
    let mut expected = Vec::new();
    for content in [vec![1], vec![2, 3], vec![]] {
        let mut spool = Spool::open(&[directory.path().to_owned()], scope);
        assert_eq!(spool.take_recovered_quarantines(), expected);
        assert!(
            open_spool(directory.path())
                .take_recovered_quarantines()
                .is_empty()
        );
        spool.replace_quarantine(content.clone());
        spool.write_records().unwrap();
        expected = vec![content];
    }
    assert!(list_files(directory.path()).is_empty());
}

#[test]
fn streams_share_only_their_bans_and_revocations() {
    let scope = proofcast_store::Scope {
        broadcaster_id: STREAM_ID,
        stream_id: [1; 32],
    };
    for (record, is_shared) in [
        (build_ban(0).into(), true),
        (Record::Revocation(vec![7; 96]), true),
        (
            Record::Match {
                number: 2,
                has_ended: false,
            },
            false,
        ),
        (Record::Epoch(9), false),
    ] {
        for (writer, reader) in [(scope, STREAM_ID.into()), (STREAM_ID.into(), scope)] {
            let directory = TempDir::new().unwrap();
            let open_scope = |scope| Spool::open(&[directory.path().to_owned()], scope);
            write_records(&mut open_scope(writer), vec![record.clone()]);
            let has_record = |scope| open_scope(scope).take_recovered_records().contains(&record);
            assert_eq!([writer, reader].map(has_record), [true, is_shared]);
        }
    }
}

fn open_spool(directory: &Path) -> Spool {
    Spool::open(&[directory.to_owned()], STREAM_ID)
}

fn write_records(spool: &mut Spool, records: Vec<impl Into<Record>>) {
    for record in records {
        spool.push_record(record.into());
    }
    spool.write_records().unwrap();
}

fn recover_bans(directory: &Path) -> Vec<BanRecord> {
    let records = open_spool(directory).take_recovered_records();
    let mut bans = Vec::from_iter(records.into_iter().map(|record| match record {
        Record::Ban(ban) => ban,
        other => panic!("expected a ban, got {other:?}"),
    }));
    bans.sort_by_key(|ban| ban.banned_at_unix_ms);
    bans
}

fn list_files(directory: &Path) -> Vec<PathBuf> {
    let entries = fs::read_dir(directory.join(HEXLOWER.encode(&STREAM_ID))).unwrap();
    entries.map(|entry| entry.unwrap().path()).collect()
}

/// Returns whether a revocation and the match state reach a wiped store from a host that had them.
fn are_state_records_written_back(is_disk_lost: bool) -> bool {
    let directory = tempfile::tempdir().unwrap();
    let open_spool = || Spool::open(&[directory.path().to_owned()], STREAM_ID);
    let records = [
        Record::Revocation(vec![7; 96]),
        Record::Match {
            number: 3,
            has_ended: true,
        },
    ];
    let mut spool = open_spool();
    records
        .iter()
        .for_each(|record| spool.push_record(record.clone()));
    spool.write_records().unwrap();
    if is_disk_lost {
        std::fs::remove_dir_all(directory.path()).unwrap();
    }
    let store = &mut proofcast_store::MemoryStore::new();
    let mut synchronizer = proofcast_store::Synchronizer::new();
    synchronizer.merge_recovered_records(open_spool().take_recovered_records());
    synchronizer.run_once(store);
    proofcast_store::read_state_records(store).unwrap() == records
}

#[test]
fn one_surviving_disk_restores_the_revocations_and_the_match() {
    assert!(are_state_records_written_back(false));
}

/// See journal/bugs/records-after-total-loss.md.
#[test]
#[should_panic(expected = "LOSS-8: no copy of the records is left")]
fn revocations_and_the_match_outlast_the_store_and_every_disk() {
    assert!(
        are_state_records_written_back(true),
        "LOSS-8: no copy of the records is left"
    );
}
