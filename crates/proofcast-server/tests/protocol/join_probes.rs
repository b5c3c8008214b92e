//! What the probe before a join saves: a handshake at the wrong splitter, and the pings before the first media.

use std::collections::BTreeSet;

use proofcast_proto::ConnectionId;
use proofcast_proto::wire::{
    AddressProof, Join, Message, ProbedPath, ViewerMessage, encode_message,
};
use proofcast_splitter::ConnectionEvent;
use proofcast_viewer::ViewerEvent;

use crate::network::*;

#[test]
fn newcomer_connects_only_to_the_active_splitter_of_its_group() {
    let mut network = Network::create_site(&[("core", 2, true), ("a", 1, false), ("b", 1, false)]);
    network.configure_viewer = |index, config| {
        config.probes_before_join = true;
        config.splitters.rotate_left(index % 4);
    };
    network.run_for(2_000);
    network.add_viewers(16);
    network.run_for(2_000);
    assert_eq!(network.connections.len(), 16);
    let splitter_indices = BTreeSet::from_iter(network.connections.iter().map(|entry| entry.2));
    assert_eq!(splitter_indices, BTreeSet::from([0, 2, 3]));
    (0..16).for_each(|index| network.assert_playback(index));
}

#[test]
fn newcomer_gets_neighbors_and_its_start_block_without_any_ping() {
    let mut network = Network::start();
    let index = network.viewers.len();
    network.configure_viewer = |_, config| config.probes_before_join = true;
    network.is_dropped = |datagram| {
        matches!(
            datagram.message,
            Message::Signal(proofcast_proto::wire::Signal::Ping(_))
        )
    };
    network.add_viewers(1);
    network.run_for(100);
    let events = &network.viewers[index].events;
    assert!((events.iter()).any(|event| matches!(event, ViewerEvent::PeerAdded { .. })));
    assert!((events.iter()).any(|event| matches!(event, ViewerEvent::Play { .. })));
}

#[test]
fn join_with_a_false_cookie_draws_no_datagram_to_its_address() {
    let mut network = Network::start();
    let (victim, connection) = (get_viewer_address(100), ConnectionId(u64::MAX));
    let join = ViewerMessage::Join(Join {
        probed_path: Some(Box::new(ProbedPath {
            proof: AddressProof {
                address: victim,
                cookie: [7; 8],
            },
            has_symmetric_nat: false,
        })),
        ..Join::default()
    });
    let opened = ConnectionEvent::Opened {
        address: victim,
        peer_id: create_identity(100).public_key(),
        queue_delay: Default::default(),
    };
    for event in [opened, ConnectionEvent::Message(&encode_message(&join))] {
        network.splitters[0].handle_connection(network.now, connection, event);
    }
    network.run_for(1_000);
    let status = network.splitters[0].get_status(network.now);
    assert_eq!(
        status.group.counters.admission_count as usize,
        network.viewers.len() + 1
    );
    assert!((network.datagrams.iter()).all(|datagram| datagram.destination != victim));
}
