//! Joins and roster updates.

use proofcast_proto::wire::*;
use proofcast_proto::*;

use crate::network::*;

#[test]
fn lost_roster_datagrams_are_repeated_on_the_connection() {
    let mut network = Network::start();
    network.is_dropped = |datagram| matches!(datagram.message, Message::Signal(Signal::Roster(_)));
    network.add_viewers(1);
    network.run_for(1_000);
    for node in &network.viewers {
        assert_eq!(node.viewer.list_teammates().count(), TEAM_SIZE);
    }
}

#[test]
fn replayed_roster_datagrams_do_not_restore_a_departed_member() {
    let mut network = Network::start();
    network.add_viewers(1);
    network.run_for(500);
    network.viewers[TEAM_SIZE].viewer.leave(network.now);
    network.run_for(500);
    let mut datagrams = network.datagrams.clone();
    datagrams.retain(|datagram| matches!(datagram.message, Message::Signal(Signal::Roster(_))));
    assert!(datagrams.len() >= 2 * TEAM_SIZE);
    for datagram in datagrams.iter().rev() {
        network.deliver_datagram(datagram.source, datagram.destination, &datagram.bytes);
    }
    for node in &network.viewers[..TEAM_SIZE] {
        assert_eq!(node.viewer.list_teammates().count(), TEAM_SIZE - 1);
    }
}

#[test]
fn join_of_another_version_is_refused_whatever_its_layout() {
    let mut network = Network::start();
    let (splitter, connection) = (&mut network.splitters[0], ConnectionId(u64::MAX));
    let peer_id = create_identity(TEAM_SIZE).public_key();
    splitter.handle_control_opened(
        network.now,
        connection,
        get_viewer_address(TEAM_SIZE),
        peer_id,
    );
    splitter.handle_control_message(network.now, connection, &[0, PROTOCOL_VERSION + 1, 0xff]);
    let Some(SplitterEvent::SendControl { message, .. }) = splitter.poll_event() else {
        panic!("the splitter must reply")
    };
    let expected = SplitterMessage::Refusal(Refusal::IncompatibleVersion(PROTOCOL_VERSION));
    assert_eq!(message, encode_message(&expected));
}
