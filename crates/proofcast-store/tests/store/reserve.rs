//! A spool that can overwrite its files but create none, as on a full disk.
//!
//! Mounting a small file system needs privileges. These tests use a directory whose path leaves room
//! for the name of a reserve file, but not for the longer name of a batch.
#![cfg(target_os = "linux")]

use std::fs;
use std::path::{Path, PathBuf};

use proofcast_store::{BanRecord, Record, Spool};
use tempfile::tempdir;

use crate::{STREAM_ID, build_bans};

/// With `/`, the broadcaster's ID and `/0.reserve1`, it is one byte below Linux's `PATH_MAX`.
const FULL_DIRECTORY_PATH_LENGTH: usize = 4_095 - 1 - 64 - 11;

#[test]
fn bans_of_processes_that_share_a_full_disk_survive_restarts_until_they_are_released() {
    let parent = tempdir().unwrap();
    let directory = create_full_directory(parent.path());
    let mut spools = [(); 2].map(|()| open_spool(&directory));
    for (index, numbers) in [(0, 0..2), (1, 2..3), (0, 3..4)] {
        write_bans(&mut spools[index], build_bans(numbers));
    }
    drop(spools);
    write_bans(&mut open_spool(&directory), build_bans(4..5));
    assert_recovered(&directory, build_bans(0..5));

    let usable_directory = parent.path().join("usable");
    fs::rename(&directory, &usable_directory).unwrap();
    let mut spools = [(); 2].map(|()| open_spool(&usable_directory));
    write_bans(&mut spools[0], Vec::new());
    spools[1].release_bans(5);
    write_bans(&mut spools[1], Vec::new());
    assert_recovered(&usable_directory, build_bans(0..5));
    spools[0].release_bans(5);
    assert_recovered(&usable_directory, Vec::new());
}

#[test]
fn committed_bans_yield_the_reserved_space_only_when_half_of_it_is_used() {
    let parent = tempdir().unwrap();
    let directory = create_full_directory(parent.path());
    let mut spool = open_spool(&directory);
    for (committed_count, numbers, expected_numbers) in [
        (0, 0..10, 0..10),
        (10, 10..800, 0..800),
        (799, 800..801, 0..801),
        (801, 801..802, 801..802),
    ] {
        spool.mark_committed(committed_count);
        write_bans(&mut spool, build_bans(numbers));
        assert_recovered(&directory, build_bans(expected_numbers));
    }
}

fn create_full_directory(parent: &Path) -> PathBuf {
    let mut path = parent.to_owned();
    while FULL_DIRECTORY_PATH_LENGTH - path.as_os_str().len() > 200 {
        path.push("d".repeat(100));
    }
    path.push("d".repeat(FULL_DIRECTORY_PATH_LENGTH - path.as_os_str().len() - 1));
    fs::create_dir_all(&path).unwrap();
    assert!(
        Spool::open(std::slice::from_ref(&path), STREAM_ID)
            .check_writable()
            .is_err()
    );
    path
}

fn open_spool(directory: &Path) -> Spool {
    let mut spool = Spool::open(&[directory.to_owned()], STREAM_ID);
    spool.reserve_space().unwrap();
    spool
}

fn write_bans(spool: &mut Spool, bans: Vec<BanRecord>) {
    for ban in bans {
        spool.push_record(ban.into());
    }
    spool.write_records().unwrap();
    assert!(spool.are_bans_durable());
}

#[track_caller]
fn assert_recovered(directory: &Path, expected_bans: Vec<BanRecord>) {
    let records = Spool::open(&[directory.to_owned()], STREAM_ID).take_recovered_records();
    assert_eq!(records.len(), expected_bans.len());
    assert!((expected_bans.into_iter()).all(|ban| records.contains(&Record::Ban(ban))));
}
