use super::*;
use crate::test_support::*;

/// Ticks through `times_ms`, and returns the time and destination of each hello.
fn collect_hellos(peers: &mut PeerTable, times_ms: std::ops::Range<u64>) -> Vec<(u64, SocketAddr)> {
    let (mut hellos, mut random) = (Vec::new(), create_random(1));
    for time_ms in times_ms.step_by(20) {
        let signals = peers.poll_hellos(get_time(time_ms), &mut random);
        assert!(signals.len() <= MAX_HELLOS_PER_TICK);
        for (recipient, _) in signals {
            hellos.extend(recipient.get_address().map(|address| (time_ms, address)));
        }
    }
    hellos
}

#[test]
fn update_replaces_a_teammate_only_if_its_nonce_changes_and_skips_the_own_slot() {
    let entry = create_entry(0);
    let replacement = vec![
        PeerChange::Removed(entry.peer_id),
        PeerChange::Added(Slot(0), entry.peer_id),
    ];
    for (nonce, expected) in [(entry.nonce, Vec::new()), (99, replacement)] {
        let mut peers = Fixture::new(1).peers;
        let entries = vec![
            (
                Slot(0),
                Some(RosterEntry {
                    nonce,
                    revision: 2,
                    ..entry
                }),
            ),
            (Slot(1), Some(create_entry(1))),
        ];
        let update = RosterUpdate {
            is_snapshot: false,
            entries,
            ..create_snapshot(1)
        };
        assert_eq!(peers.apply_update(Time::ZERO, update), expected);
        assert_eq!(
            (
                peers.peer_count(),
                peers.get_peer(Slot(0)).map(|peer| peer.entry().revision)
            ),
            (1, Some(2))
        );
        assert_eq!(peers.reachable_slots().is_empty(), nonce == 99);
    }
}

#[test]
fn unanswered_hellos_back_off_exponentially() {
    let hellos = collect_hellos(&mut create_peer_table(&create_config(), 1), 0..7_000);
    let times_ms: Vec<_> = hellos.iter().map(|(time_ms, _)| *time_ms).collect();
    assert_eq!(times_ms, [0, 400, 1_200, 2_800, 6_000]);
}

#[test]
fn only_a_neighbor_that_ignores_two_hellos_is_reported() {
    let (mut peers, mut random) = (create_peer_table(&create_config(), 2), create_random(1));
    peers.handle_hello(Time::ZERO, Slot(0), get_address(0), HELLO);
    let reports = [0, 400, 1_200].map(|time_ms| {
        let mut signals = peers
            .poll_hellos(get_time(time_ms), &mut random)
            .into_iter();
        signals.find_map(|(recipient, signal)| (recipient == Recipient::Splitter).then_some(signal))
    });
    assert_eq!(
        reports,
        [None, None, Some(Signal::Unreachable(vec![Slot(1)]))]
    );
}

#[test]
fn new_address_is_used_only_after_its_challenge_is_answered_from_there() {
    let (mut peers, now, slot) = (Fixture::new(1).peers, Time::ZERO, Slot(0));
    let (address, other_address) = (get_address(500), get_address(501));
    let outcome = peers.handle_hello(now, slot, address, HELLO);
    let Some(Signal::PathChallenge(cookie)) = outcome else {
        panic!("{outcome:?}, expected a challenge")
    };
    assert!(!peers.record_contact(now, slot, address));
    for source in [other_address, address] {
        peers.handle_path_response(now, slot, source, cookie);
        assert_eq!(peers.record_contact(now, slot, source), source == address);
    }
}

#[test]
fn silent_teammates_become_unreachable_and_the_viewer_leaves_the_mesh() {
    let mut peers = Fixture::new(4).peers;
    assert!(
        !peers.expects_all_bursts(get_time(1_499)) && peers.expects_all_bursts(get_time(1_500))
    );
    peers.record_contact(get_time(30_000), Slot(2), get_address(2));
    collect_hellos(&mut peers, 30_000..40_000);
    assert_eq!(peers.reachable_slots(), [Slot(2)]);
    assert_eq!(peers.get_mesh_role(get_time(40_000)), MeshRole::Partial);
}

#[test]
fn address_change_restarts_hellos_and_settling() {
    let mut peers = Fixture::new(4).peers;
    assert_eq!(collect_hellos(&mut peers, 0..5_000), []);
    peers.reset_reachability(get_time(5_000));
    assert!(peers.reachable_slots().is_empty() && !peers.is_settled(get_time(6_000)));
    assert_eq!(collect_hellos(&mut peers, 5_000..5_020).len(), 4);
}

#[test]
fn only_a_hello_that_precedes_the_viewers_own_shows_an_open_nat() {
    let slot = Slot(NAT_TEST_RANKS.start as u16);
    for (arrival_ms, expected) in [(420, NatBehavior::Open), (700, NatBehavior::Unknown)] {
        let mut peers = create_peer_table(&create_config(), 16);
        collect_hellos(&mut peers, 0..arrival_ms);
        let hello = Hello {
            needs_reply: true,
            accepts_bursts: true,
        };
        peers.handle_hello(
            get_time(arrival_ms),
            slot,
            create_entry(slot.0).address,
            hello,
        );
        assert_eq!(peers.get_nat_behavior(), expected);
    }
}
