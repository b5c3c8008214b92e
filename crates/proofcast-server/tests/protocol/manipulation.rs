//! Well-formed messages that must not steer failover, receipts, repair, admission or bans.

use proofcast_proto::ContentSet;
use proofcast_proto::wire::*;
use proofcast_proto::*;
use proofcast_splitter::SplitterEvent;
use proofcast_viewer::lab::ViewerHooks;

use crate::network::*;

#[test]
fn standby_is_followed_although_its_signal_sequence_is_behind() {
    let mut network = Network::start();
    network.run_for(60_000);
    network.active_index = 1;
    network.run_for(1_500);
    (0..TEAM_SIZE).for_each(|index| network.assert_playback(index));
}

#[test]
fn demoted_relay_is_still_demoted_after_a_rejoin() {
    let mut network = Network::start();
    let count_demoted = |network: &Network| {
        let status = network.splitters[0].get_status(network.now);
        status.teams[0].demoted_count
    };
    network.is_dropped = |datagram| datagram.is_burst() && datagram.source == get_viewer_address(0);
    network.run_for(3_000);
    assert_eq!(count_demoted(&network), 1);

    network.is_dropped = |_| false;
    network.restart_viewer(0);
    network.run_for(2_000);
    network.assert_playback(0);
    assert_eq!(count_demoted(&network), 1);
}

#[test]
fn further_session_of_a_demoted_account_is_demoted() {
    let mut network = Network::create_configured(1, 1, |config| {
        config.ticket_verifier = Some(std::sync::Arc::new(|name, _| {
            Ok(proofcast_proto::AccountId::from_name(name))
        }))
    });
    network.feed_lags = [Some(0); 2];
    network.configure_viewer =
        |index, config| config.ticket = Some((index % TEAM_SIZE).to_string());
    network.add_viewers(TEAM_SIZE);
    network.run_for(3_000);
    network.is_dropped = |datagram| datagram.is_burst() && datagram.source == get_viewer_address(0);
    for (added_count, duration_ms, expected) in [(0, 4_000, 1), (2, 1_000, 2)] {
        network.add_viewers(added_count);
        network.run_for(duration_ms);
        let status = network.splitters[0].get_status(network.now);
        assert_eq!(status.teams[0].demoted_count, expected);
    }
}

#[test]
fn minority_that_claims_unsent_chunks_demotes_nobody() {
    let mut network = Network::start();
    for _ in 0..200 {
        // Each liar's last receipt replaces its honest one. The rate stays within its message budget.
        for (block, _) in network.list_blocks().into_iter().skip(1).take(2) {
            let receipt = Receipt {
                block,
                chunk_mask: u64::MAX << 16,
                manifest_mask: u8::MAX << 4,
                held: ContentSet::EMPTY,
                is_incomplete: true,
            };
            for liar in 0..TEAM_SIZE / 3 {
                network.send_to_splitter(
                    liar,
                    0,
                    &Message::Signal(Signal::Receipts(vec![receipt])),
                );
            }
        }
        network.run_for(30);
    }
    let demotions = network
        .splitter_events
        .iter()
        .filter(|event| matches!(event, SplitterEvent::Demoted { .. }));
    assert_eq!(demotions.count(), 0);
}

#[test]
fn extra_manifest_copies_do_not_postpone_repair() {
    let mut network = Network::start();
    for step in 0..400 {
        for (block, manifest) in network.list_blocks().into_iter().take(7) {
            let burst = network.create_burst(
                1,
                ContentKind::Manifest,
                block.get_chunk_number(8 + step % 56),
                &manifest,
            );
            network.send_to_viewer(1, 0, &burst);
        }
        network.run_for(20);
    }
    network.datagrams.clear();
    network.is_dropped =
        |datagram| datagram.is_burst() && datagram.destination == get_viewer_address(0);
    network.run_for(550);
    assert!(
        network
            .datagrams
            .iter()
            .any(|datagram| matches!(datagram.message, Message::Signal(Signal::Block(signal)) if !signal.requested.is_empty()))
    );
}

#[test]
fn joining_does_not_draw_a_receipt_sample() {
    let mut network = Network::start();
    network.add_viewers(48);
    network.run_for(500);
    let first_new_index = network.viewers.len();
    network.add_viewers(10);
    let count_samples = |network: &Network| {
        let datagrams = network
            .datagrams
            .iter()
            .filter(|datagram| get_node_index(datagram.destination) >= first_new_index);
        datagrams
            .filter(|datagram| {
                matches!(
                    datagram.message,
                    Message::Signal(Signal::Pong(Pong {
                        is_sampled: true,
                        ..
                    }))
                )
            })
            .count()
    };
    network.run_for(2_500);
    assert_eq!(count_samples(&network), 0);
    network.run_for(2_000);
    assert!(count_samples(&network) > 0);
}

#[test]
fn duplicated_turn_is_relayed_once() {
    let mut network = Network::start();
    let turn = network
        .datagrams
        .iter()
        .rfind(|datagram| matches!(datagram.message, Message::Turn { .. }))
        .unwrap()
        .clone();
    network.deliver_datagram(turn.source, turn.destination, &turn.bytes);
    network.run_for(200);
    let bursts = network.datagrams.iter().filter(|datagram| {
        datagram.is_burst() && datagram.message.content() == turn.message.content()
    });
    assert_eq!(bursts.count(), TEAM_SIZE - 1);
}

#[test]
fn signals_reach_a_member_that_left_the_roster_and_returned() {
    let mut network = Network::start();
    let slot = network.viewers[1].viewer.own_slot().unwrap();

    let viewer = &mut network.viewers[0].viewer;

    // A member keeps its nonce and its links while it is tunneled through TLS.
    let entry = viewer.get_teammate(slot).copied();
    let stop = proofcast_proto::wire::MeshNotice::Stop;
    viewer.handle_notice(network.now, Notice::Mesh(stop));
    for entry in [None, entry] {
        let update = RosterUpdate {
            own_entry: None,
            is_snapshot: false,
            quotas: Vec::new(),
            entries: vec![(slot, entry)],
        };
        viewer.handle_notice(network.now, Notice::Roster(update));
    }
    let challenge = Message::Signal(Signal::PathChallenge([0; 8]));
    assert_eq!(
        network.send_to_viewer(0, 1, &challenge),
        DatagramOutcome::Accepted
    );
}

#[test]
fn rejoining_is_limited_per_identity() {
    let mut network = Network::start();
    let address = get_viewer_address(TEAM_SIZE);
    assert_eq!(
        (0..100)
            .filter_map(|_| network.try_join(TEAM_SIZE, address))
            .count(),
        10
    );
    assert!(network.try_join(TEAM_SIZE + 1, address).is_some());
    network.run_for(6_000);
    assert!(network.try_join(TEAM_SIZE, address).is_some());
}

#[test]
fn backlog_of_false_reports_does_not_delay_a_valid_proof() {
    let mut network = Network::start();
    let mut proof = Proof::from_bytes(include_bytes!(
        "../../../proofcast-proto/tests/fixtures/version_1.proof"
    ))
    .unwrap();
    proof.accused = create_identity(0).public_key();
    network.add_viewers(80);
    network.run_for(100);
    for node in &mut network.viewers[TEAM_SIZE..] {
        assert!((0..4).all(|_| {
            node.viewer
                .send_report(network.now, proof.to_bytes().into())
        }));
    }
    network.run_for(50);
    let number = network.list_blocks()[1].0.get_chunk_number(0);
    network.send_to_viewer(
        1,
        0,
        &network.create_burst(1, ContentKind::Chunk, number, b"forged"),
    );
    network.run_for(20);
    assert_eq!(
        network.list_banned_peers(),
        [create_identity(1).public_key()]
    );
    let counters = network.splitters[0].get_status(network.now).group.counters;
    assert!((80..160).contains(&counters.rejected_report_count));
}
