//! Free keys cannot fill the ban store, and one forger cannot block a carrier NAT.

use std::time::Duration;

use super::group::{ATTACKER_PREFIX_COUNT, Group, get_attacker_address, get_carrier_address};

const HOUR: Duration = Duration::from_secs(3_600);
const REPORTER_ADDRESS: [u8; 4] = [10, 0, 0, 1];

/// Each prefix tries 400 forgers an hour, and changes its address after 17 of them.
#[test]
fn forgers_with_new_keys_earn_one_ban_per_prefix_and_hour_across_failovers() {
    let [unprotected_counts, counts] = [false, true].map(|prefix_fairness| {
        let mut group = Group::new(prefix_fairness);
        [0, 1, 2].map(|hour| {
            let reporter = group.join_viewer(REPORTER_ADDRESS.into()).unwrap();
            let previous_count = group.count_bans();
            for index in 0..400 * ATTACKER_PREFIX_COUNT {
                let address_index = hour * 24 + index / ATTACKER_PREFIX_COUNT / 17;
                if let Some(forger) = group.join_relay(get_attacker_address(index, address_index)) {
                    assert!(group.report_forger(reporter, forger));
                    assert_eq!(group.find_team(forger), None);
                }
            }
            let ban_count = group.count_bans() - previous_count;
            group.fail_over();
            group.advance_time(HOUR);
            ban_count
        })
    });
    println!("bans in each hour: {unprotected_counts:?} off, {counts:?} on");
    assert_eq!(
        (unprotected_counts, counts),
        ([6_400; 3], [16 * 257, 16, 16])
    );
}

/// From each address in turn, one prefix collects identities for 9 minutes and then reports them all.
#[test]
fn prefix_can_report_a_large_collection_of_identities_once() {
    let [unprotected_counts, counts] =
        [(false, 2), (true, 18)].map(|(prefix_fairness, round_count)| {
            let mut group = Group::new(prefix_fairness);
            let reporter = group.join_viewer(get_attacker_address(0, 255)).unwrap();
            Vec::from_iter((0..round_count).map(|address_index| {
                let (address, mut forgers) = (get_attacker_address(0, address_index), Vec::new());
                // The burst is spent last, so that the most identities have only just left.
                for join_count in [200; 53].into_iter().chain([2_000]) {
                    group.advance_time(Duration::from_secs(10));
                    for _ in 0..join_count {
                        let Some(forger) = group.join_relay(address) else {
                            break;
                        };
                        group.remove_viewer(forger);
                        forgers.push(forger);
                    }
                }
                forgers
                    .into_iter()
                    .filter(|forger| group.report_forger(reporter, *forger))
                    .count()
            }))
        });
    println!("bans in each round: {unprotected_counts:?} off, {counts:?} on");
    assert!(unprotected_counts.iter().all(|count| *count >= 20 * 540));
    assert!(counts.iter().sum::<usize>() < 4_000 && counts.ends_with(&[0, 0]));
}

#[test]
fn reports_of_never_admitted_identities_are_limited_by_the_reporters_prefix() {
    let [unprotected_count, count] = [false, true].map(|prefix_fairness| {
        let mut group = Group::new(prefix_fairness);
        for index in 0..3 * 360 {
            let reporter = group
                .join_viewer(get_attacker_address(index, index))
                .unwrap();
            for _ in 0..10 {
                let forger = group.create_identity();
                group.report_forger(reporter, forger);
            }
            group.remove_viewer(reporter);
            group.advance_time(Duration::from_secs(10));
        }
        let count = group.count_bans();
        let (reporter, forger) = (
            group.join_viewer(REPORTER_ADDRESS.into()),
            group.create_identity(),
        );
        assert!(group.report_forger(reporter.unwrap(), forger));
        count
    });
    println!("bans of never-admitted identities in 3 hours: {unprotected_count} off, {count} on");
    assert!(unprotected_count == 10_800 && count <= 16 * (257 + 3));
}

#[test]
fn forger_behind_a_carrier_nat_keeps_only_its_own_address_from_relaying_and_nobody_from_watching() {
    for (crowd_count, expected_ban_count) in [(0, 17), (1_000, 1_017)] {
        let mut group = Group::new(true);
        let reporter = group.join_viewer(REPORTER_ADDRESS.into()).unwrap();
        assert!(
            (0..crowd_count).all(|index| group.join_viewer(get_carrier_address(index)).is_some())
        );
        while let Some(forger) = group.join_relay(get_carrier_address(255)) {
            assert!(group.report_forger(reporter, forger));
        }
        assert_eq!(group.count_bans(), expected_ban_count);
        assert_eq!(group.members().member_count(), crowd_count + 1);
        let newcomer = group.join_viewer(get_carrier_address(255)).unwrap();
        assert!(
            group
                .members()
                .find_record(newcomer)
                .unwrap()
                .is_receive_only
        );
        assert!(
            (0..3_200)
                .all(|index| { group.join_relay(get_carrier_address(index % 255)).is_some() })
        );
    }
}

#[test]
fn every_admitted_forger_of_a_blocked_address_is_banned_even_after_it_leaves() {
    let mut group = Group::new(true);
    let reporter = group.join_viewer(REPORTER_ADDRESS.into()).unwrap();
    let forgers =
        Vec::from_iter((0..4_000).map(|_| group.join_viewer(get_carrier_address(255)).unwrap()));
    forgers[2_000..]
        .iter()
        .for_each(|forger| group.remove_viewer(*forger));
    group.advance_time(Duration::from_secs(30));
    assert!(
        forgers
            .iter()
            .all(|forger| group.report_forger(reporter, *forger))
    );
    assert_eq!(group.members().member_count(), 1);
    assert!(
        (0..3_200).all(|index| { group.join_relay(get_carrier_address(index % 255)).is_some() })
    );
}

#[test]
fn member_cannot_transfer_its_ban_to_a_blocked_address() {
    let mut group = Group::new(true);
    let reporter = group.join_viewer(REPORTER_ADDRESS.into()).unwrap();
    let blocked_address = get_attacker_address(0, 0);
    while let Some(forger) = group.join_relay(blocked_address) {
        assert!(group.report_forger(reporter, forger));
    }
    let address = get_attacker_address(2, 0);
    let peer_id = group.join_viewer(address).unwrap();
    let source = group.members().find_record(peer_id).unwrap().source;
    assert!(group.join_identity(peer_id, blocked_address));
    assert_eq!(group.members().find_record(peer_id).unwrap().source, source);
}

/// See journal/bugs/records-after-total-loss.md.
#[test]
#[should_panic(expected = "LOSS-14: a restart has cleared the debt")]
fn blocked_address_stays_blocked_after_a_restart_of_the_whole_group() {
    let (mut group, address) = (Group::new(true), get_attacker_address(0, 0));
    let reporter = group.join_viewer(REPORTER_ADDRESS.into()).unwrap();
    while let Some(forger) = group.join_relay(address) {
        assert!(group.report_forger(reporter, forger));
    }
    // No durable record holds an address.
    let relay = Group::new(true).join_relay(address);
    assert_eq!(relay, None, "LOSS-14: a restart has cleared the debt");
}
