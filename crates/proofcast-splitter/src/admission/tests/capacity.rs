//! A few prefixes cannot keep others out of a group, and honest crowds enter it at once.

use std::net::IpAddr;
use std::time::Duration;

use super::group::{Group, TICKS_PER_SECOND, get_attacker_address, get_carrier_address};
use crate::admission::compute_team_index;
use crate::config::Limits;

#[test]
fn attackers_that_arrive_first_keep_a_fifth_of_the_group() {
    let [unprotected_count, count] = [false, true].map(|prefix_fairness| {
        let mut group = Group::new(prefix_fairness);
        assert!((0..20_000).all(|index| {
            group
                .join_viewer(get_attacker_address(index, index / 16))
                .is_some()
        }));
        group.join_waiting_viewers(20_000)
    });
    println!("honest viewers admitted: {unprotected_count} off, {count} on");
    assert_eq!((unprotected_count, count), (0, 16_000));
}

#[test]
fn carrier_nat_enters_at_once_and_stays_in_a_full_group() {
    let [unprotected_count, count] = [false, true].map(|prefix_fairness| {
        let mut group = Group::new(prefix_fairness);
        group.populate_teams(10_000);
        let crowd = Vec::from_iter(
            (0..3_200).filter_map(|index| group.join_viewer(get_carrier_address(index))),
        );
        assert!((0..400).all(|index| group.join_viewer(get_attacker_address(0, index)).is_some()));
        assert!(group.join_waiting_viewers(8_000) < 8_000);
        crowd
            .into_iter()
            .filter_map(|peer_id| group.find_team(peer_id))
            .count()
    });
    println!("members of 3,200 in one /24: {unprotected_count} off, {count} on");
    assert_eq!((unprotected_count, count), (3_200, 3_200));
}

#[test]
fn large_prefix_evicts_nobody() {
    let mut group = Group::new(true);
    let crowd = Vec::from_iter(
        (0..3_200).filter_map(|index| group.join_viewer(get_carrier_address(index))),
    );
    assert!((0..801).all(|index| group.join_viewer(get_attacker_address(0, index)).is_some()));
    assert_eq!(group.join_honest_viewers(15_999), 15_999);
    for index in 0..100 {
        let peer_id = group.create_identity();
        group.send_join(peer_id, get_attacker_address(0, index));
    }
    group.run_ticks(TICKS_PER_SECOND);
    let members = crowd
        .into_iter()
        .filter_map(|peer_id| group.find_team(peer_id));
    assert_eq!(members.count(), 3_200);
}

#[test]
fn member_without_a_connection_is_not_displaced() {
    let mut group = Group::with_limits(Limits {
        min_team_count: 4,
        max_team_count: 4,
        team_capacity: 50,
        ..Limits::default()
    });
    let peers =
        Vec::from_iter((0..150).filter_map(|index| group.join_viewer([10, 0, index, 1].into())));
    group.run_ticks(10 * TICKS_PER_SECOND);
    group.fail_over();
    let list_teams =
        |group: &Group| Vec::from_iter(peers.iter().map(|peer_id| group.find_team(*peer_id)));
    let expected = list_teams(&group);
    assert!((0..50).all(|index| group.join_viewer(get_carrier_address(index)).is_some()));
    assert_eq!(list_teams(&group), expected);
}

#[test]
fn configured_join_limits_cover_a_growing_prefix() {
    let mut group = Group::with_limits(Limits {
        prefix_joins_per_second: Some(5),
        ..Limits::default()
    });
    for expected in [2_000, 5] {
        let joins = (0..2_100).filter_map(|index| group.join_viewer(get_carrier_address(index)));
        assert_eq!(joins.count(), expected);
        group.advance_time(Duration::from_secs(1));
    }
}

#[test]
fn default_join_limits_cover_the_replacement_of_identities() {
    let (mut group, mut join_count) = (Group::new(true), 0);
    while let Some(peer_id) = group.join_viewer(get_attacker_address(1, join_count)) {
        group.remove_viewer(peer_id);
        join_count += 1;
        assert!(join_count <= 2_000);
    }
    assert_eq!(join_count, 2_000);
}

#[test]
fn audience_in_one_prefix_or_on_loopback_is_placed_by_identity_and_fills_the_group() {
    let get_loopback_address = |index: usize| IpAddr::from([127, 0, index as u8, 1]);
    for get_address in [get_carrier_address, get_loopback_address] {
        let mut group = Group::with_limits(Limits {
            min_team_count: 40,
            max_team_count: 40,
            ..Limits::default()
        });
        let peers =
            Vec::from_iter((0..20_000).map(|index| group.join_viewer(get_address(index)).unwrap()));
        assert_eq!(group.join_viewer(get_address(0)), None);
        group.run_ticks(TICKS_PER_SECOND);
        assert_eq!(group.move_count(), 0);
        for peer_id in &peers[..16_000] {
            let expected = compute_team_index(&[0; 32], *peer_id, None, 40);
            assert_eq!(group.find_team(*peer_id), Some(expected));
        }
    }
}

#[test]
fn honest_viewers_move_rarely_and_the_moves_end() {
    let [unprotected_counts, counts] = [false, true].map(|prefix_fairness| {
        let mut group = Group::new(prefix_fairness);
        let phases: [fn(&mut Group); 4] = [
            |group| group.populate_teams(15_000),
            |group| {
                for index in 0..3_200 {
                    while group.join_viewer(get_carrier_address(index)).is_none() {
                        group.advance_time(Duration::from_secs(1));
                    }
                    group.run_ticks(usize::from(index % 4 == 0));
                }
            },
            replace_viewers,
            |group| {
                group.join_honest_viewers(1_800);
                replace_viewers(group);
            },
        ];
        phases.map(|run_phase| {
            let previous_count = group.move_count();
            run_phase(&mut group);
            let has_settled = (0..30).any(|_| {
                let count = group.move_count();
                group.run_ticks(TICKS_PER_SECOND);
                group.move_count() == count
            });
            assert!(has_settled);
            group.move_count() - previous_count
        })
    });
    println!(
        "moves in a ramp, a crowd's arrival, churn, and churn when full: {unprotected_counts:?} off, {counts:?} on"
    );
    assert!(counts.iter().sum::<usize>() < unprotected_counts.iter().sum::<usize>() * 3 / 2);
}

/// Replaces 2,000 viewers in 10 s.
fn replace_viewers(group: &mut Group) {
    for _ in 0..10 * TICKS_PER_SECOND {
        group.remove_honest_viewers(2);
        group.run_ticks(1);
        group.join_honest_viewers(2);
    }
}
