//! Epochs after the store has been wiped or restored and every disk has been lost.

use std::collections::HashSet;
use std::ops::Range;

use proofcast_store::{MemoryBackup, MemoryStore, Record, Synchronizer, create_epoch_lead};

const START_UNIX_S: u64 = 1_800_000_000;
const DAY_S: u64 = 86_400;

/// The range of a group of two.
const RANGE_LENGTH: u32 = 515;

/// A spool from an earlier run.
const USED_SPOOL: &[Record] = &[Record::Epoch(1)];

#[test]
fn site_without_a_new_disk_for_61_days_is_rebuilt_above_all_its_epochs() {
    for created_at_s in START_UNIX_S..START_UNIX_S + 20 {
        let store = &mut MemoryStore::new();
        start_process(store, &[], created_at_s);
        let (backup, lost_at_s) = (store.create_backup(), created_at_s + 61 * DAY_S);
        assert_eq!(
            u64::from(start_process(store, USED_SPOOL, lost_at_s).start),
            lost_at_s + 1
        );
        let ranges = (0..1_000).map(|_| start_process(store, USED_SPOOL, lost_at_s));
        let end_epoch = ranges.map(|range| range.end).max().unwrap();
        for backup in [backup, MemoryBackup::default()] {
            store.restore_backup(&backup);
            assert!(start_process(store, &[], lost_at_s).start >= end_epoch);
        }
    }
}

#[test]
fn new_site_that_is_rebuilt_within_an_hour_repeats_no_epoch_of_its_first_takeover() {
    let used_epochs = run_new_site(START_UNIX_S);
    for delay_s in 1..3_600 {
        let epochs = run_new_site(START_UNIX_S + delay_s);
        assert!(used_epochs.is_disjoint(&epochs), "delay_s {delay_s}");
    }
}

#[test]
fn floor_rises_during_a_lead_so_a_restored_counter_is_not_reused() {
    let store = &mut MemoryStore::new();
    start_process(store, &[], START_UNIX_S);
    let backup = store.create_backup();
    let used_range = start_process(store, USED_SPOOL, START_UNIX_S + DAY_S);
    for spool in [USED_SPOOL, &[]] {
        store.restore_backup(&backup);
        let range = start_process(store, spool, START_UNIX_S + DAY_S + 1_100);
        assert!(range.start >= used_range.end);
    }
}

#[test]
fn leads_of_a_host_without_a_disk_do_not_add_up() {
    let store = &mut MemoryStore::new();
    for unix_s in (START_UNIX_S..).step_by(3_600).take(5_000) {
        assert!(u64::from(start_process(store, &[], unix_s).end) < unix_s + 31 * DAY_S);
    }
}

/// Known issue: 32 bits cannot give every second of a first start its own two epochs.
#[test]
#[should_panic(expected = "WRONG-1: an epoch recurs")]
fn new_site_that_is_rebuilt_at_any_later_second_repeats_no_epoch() {
    let used_epochs = run_new_site(START_UNIX_S);
    for unix_s in START_UNIX_S + 1..START_UNIX_S + 31 * DAY_S {
        let Some(Record::EpochLead { end_unix_s }) = create_epoch_lead(&[], unix_s) else {
            unreachable!("an empty spool gives a lead");
        };
        let floor = end_unix_s.midpoint(unix_s as u32);
        if (used_epochs.iter()).any(|epoch| epoch.abs_diff(floor) <= 2 * RANGE_LENGTH) {
            let is_disjoint = used_epochs.is_disjoint(&run_new_site(unix_s));
            assert!(is_disjoint, "WRONG-1: an epoch recurs at unix_s {unix_s}");
        }
    }
}

#[test]
fn restart_every_second_leaves_epochs_for_ten_years() {
    let store = &mut MemoryStore::new();
    let first_epochs = Vec::from_iter(
        (0..20_000).map(|delay_s| start_process(store, USED_SPOOL, START_UNIX_S + delay_s).start),
    );
    assert!(first_epochs.is_sorted_by(|first, second| first < second));
    let (middle, last) = (first_epochs[9_999], first_epochs[19_999]);
    let lifetime_s = u64::from(u32::MAX - last) * 10_000 / u64::from(last - middle);
    assert!(
        lifetime_s > 3_650 * DAY_S,
        "a crash loop uses up the epochs in {lifetime_s} s"
    );
}

#[test]
fn process_that_outlasts_its_range_gets_one_however_far_the_counter_is_ahead() {
    let (store, mut synchronizer) = (&mut MemoryStore::new(), Synchronizer::new());
    for (uptime_s, expected_single) in [(0, true), (514, true), (515, false)] {
        synchronizer.request_epochs_at(3_000_000_000, RANGE_LENGTH, START_UNIX_S + uptime_s);
        assert_eq!(
            synchronizer.run_once(store).is_single_epoch,
            expected_single
        );
    }
}

#[test]
fn empty_disk_skips_the_ranges_that_followed_a_backup_from_the_same_lead() {
    for created_at_s in START_UNIX_S..START_UNIX_S + 100 {
        let store = &mut MemoryStore::new();
        for _ in 0..2 {
            start_process(store, &[], created_at_s);
        }
        let backup = store.create_backup();
        let ranges = (0..10).map(|_| start_process(store, USED_SPOOL, created_at_s + 10));
        let end_epoch = ranges.map(|range| range.end).max().unwrap();
        store.restore_backup(&backup);
        assert!(start_process(store, &[], created_at_s + 20).start >= end_epoch);
    }
}

/// Returns the epochs of a new group's first process, and of its standby after a takeover.
fn run_new_site(unix_s: u64) -> HashSet<u32> {
    let store = &mut MemoryStore::new();
    HashSet::from([0, 1].map(|server_index| start_process(store, &[], unix_s).start + server_index))
}

/// Returns the range that the process reserves.
fn start_process(store: &mut MemoryStore, spool: &[Record], unix_s: u64) -> Range<u32> {
    let mut synchronizer = Synchronizer::new();
    let lead = Vec::from_iter(create_epoch_lead(spool, unix_s));
    synchronizer.merge_recovered_records([spool, &lead].concat());
    synchronizer.request_epochs_at(0, RANGE_LENGTH, unix_s);
    let output = synchronizer.run_once(store);
    assert!(!output.is_restore_detected);
    let first_epoch = output.reserved_epoch.unwrap();
    first_epoch
        ..first_epoch
            + if output.is_single_epoch {
                1
            } else {
                RANGE_LENGTH
            }
}
