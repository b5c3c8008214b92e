//! Joins and roster updates.

use std::time::Duration;

use proofcast_proto::wire::*;
use proofcast_proto::*;
use proofcast_server::Splitter;
use proofcast_splitter::{ConnectionEvent, SplitterEvent, StoreEvent};
use proofcast_viewer::lab::ViewerHooks;
use proofcast_viewer::{ViewerEvent, ViewerProtocol};

use crate::network::*;

fn take_first_reply(splitter: &mut Splitter) -> bytes::Bytes {
    let reply = std::iter::from_fn(|| splitter.poll_event()).find_map(|event| match event {
        SplitterEvent::SendControl { message, .. } => Some(message),
        _ => None,
    });
    reply.expect("the splitter must reply")
}

fn has_roster_delta(datagram: &SentDatagram) -> bool {
    datagram
        .notices
        .iter()
        .any(|notice| matches!(notice, Notice::Roster(_)))
}

#[test]
fn lost_roster_deltas_are_repeated_after_the_next_ping() {
    let mut network = Network::start();
    let sent_count = network.datagrams.len();
    network.is_dropped = has_roster_delta;
    network.add_viewers(1);
    network.run_for(150);
    for node in &network.viewers[..TEAM_SIZE] {
        assert_eq!(node.viewer.list_teammates().count(), TEAM_SIZE - 1);
    }
    assert!(
        network
            .datagrams
            .iter()
            .skip(sent_count)
            .filter(|datagram| has_roster_delta(datagram))
            .count()
            >= TEAM_SIZE
    );
    network.is_dropped = |_| false;
    network.run_for(850);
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
    datagrams.retain(has_roster_delta);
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
    assert_version_refusal(&[0, PROTOCOL_VERSION + 1, 0xff]);
}

#[test]
fn join_of_version_3_with_a_waiting_pass_is_refused() {
    assert_version_refusal(&[2, 3, 0xff]);
}

fn assert_version_refusal(join: &[u8]) {
    let mut network = Network::start();
    let (splitter, connection) = (&mut network.splitters[0], ConnectionId(u64::MAX));
    let peer_id = create_identity(TEAM_SIZE).public_key();
    splitter.handle_connection(
        network.now,
        connection,
        ConnectionEvent::Opened {
            address: get_viewer_address(TEAM_SIZE),
            peer_id,
            queue_delay: Duration::ZERO,
        },
    );
    splitter.handle_connection(network.now, connection, ConnectionEvent::Message(join));
    let message = take_first_reply(splitter);
    let expected = SplitterMessage::Refusal(Refusal::IncompatibleVersion(PROTOCOL_VERSION));
    assert_eq!(message, encode_message(&expected));
}

#[test]
fn lagging_splitter_refuses_handshakes_except_those_of_members_and_counts_them() {
    let mut network = Network::start();
    let request_handshake = |network: &mut Network, session, delay_ms| {
        let request = proofcast_splitter::HandshakeRequest {
            address: Some(get_viewer_address(0).ip()),
            session,
            queue_delay: Duration::from_millis(delay_ms),
        };
        network.splitters[0].request_handshake(network.now, request)
    };
    let session = network.viewers[0].viewer.get_session_id();
    let mut refused_count = 0;
    for (session, delay_ms, expected) in [
        (None, 150, false),
        (Some(proofcast_proto::SessionId(1)), 150, false),
        (session, 150, true),
        (session, 1_000, false),
    ] {
        for _ in 0..100 {
            refused_count += u64::from(request_handshake(&mut network, None, delay_ms).is_err());
            network.run_for(10);
        }
        let result = request_handshake(&mut network, session, delay_ms);
        assert_eq!(result.is_ok(), expected, "{session:?} at {delay_ms} ms");
        refused_count += u64::from(result.is_err());
    }
    assert!(!Refusal::Overloaded.is_permanent());
    let status = network.splitters[0].get_status(network.now);
    let expected = [("overloaded".to_owned(), refused_count)].into();
    assert_eq!(status.group.counters.refusal_counts, expected);
}

#[test]
fn successor_expels_forgers_before_their_reporter_reconnects() {
    let mut network = Network::start();
    network.active_index = 1;
    network.drops_connection_attempts = true;
    let number = network.list_blocks()[1].0.get_chunk_number(0);
    for forger in [1, 2] {
        let forgery = network.create_burst(forger, ContentKind::Chunk, number, b"forged");
        network.send_to_viewer(forger, 0, &forgery);
    }
    network.run_for(800);
    assert_eq!(network.list_banned_peers().len(), 2);
    for node in &network.viewers[3..] {
        assert_eq!(node.viewer.list_teammates().count(), TEAM_SIZE - 3);
    }
}

#[test]
fn join_at_a_full_team_waits_for_a_crashed_member_to_be_found() {
    const CAPACITY: usize = 140;
    let limits = proofcast_splitter::Limits {
        team_capacity: CAPACITY as u32,
        max_team_count: 1,
        prefix_join_burst: Some(1_000),
        ..proofcast_splitter::Limits::default()
    };
    let mut network = Network::create(1, 1, 0, &limits);
    network.feed_lags = [None; 2];
    network.is_dropped = |datagram| matches!(datagram.message, Message::Signal(Signal::Hello(_)));
    network.add_viewers(CAPACITY - 1);
    network.run_for(100);
    // This member never pings.
    assert!(
        network
            .try_join(CAPACITY + 1, get_viewer_address(CAPACITY + 1))
            .is_some()
    );
    network.add_viewers(2);
    network.run_for(400);
    let [first_reply, second_reply] = [CAPACITY - 1, CAPACITY].map(|index| {
        (network.viewers[index].events.iter())
            .find(|event| matches!(event, ViewerEvent::Joined { .. } | ViewerEvent::Refused(_)))
    });
    assert!(matches!(first_reply, Some(ViewerEvent::Joined { .. })));
    assert!(matches!(
        second_reply,
        Some(ViewerEvent::Refused(Refusal::AtCapacity))
    ));
}

#[test]
fn standby_learns_a_durable_ban_that_it_missed_without_the_store() {
    let mut network = Network::start();
    network.drops_server_messages = true;
    let number = network.list_blocks()[1].0.get_chunk_number(0);
    network.send_to_viewer(
        1,
        0,
        &network.create_burst(1, ContentKind::Chunk, number, b"forged"),
    );
    network.run_for(500);
    let count_bans = |network: &Network| {
        [0, 1]
            .map(|index| &network.splitters[index])
            .map(|splitter| splitter.get_status(network.now).group.ban_count)
    };
    assert_eq!(count_bans(&network), [1, 0]);
    network.drops_server_messages = false;
    network.run_for(100);
    assert_eq!(count_bans(&network), [1, 1]);
}

#[test]
fn splitter_admits_nobody_after_a_pause_until_it_has_read_the_store() {
    let mut network = Network::start();
    let (address, paused_at) = (get_viewer_address(TEAM_SIZE), network.now);
    network.now = network.now + std::time::Duration::from_millis(300);
    assert!(network.try_join(TEAM_SIZE, address).is_none());
    network.run_for(1_000);
    network.splitters[0].handle_store(network.now, StoreEvent::BansLoaded { read_at: paused_at });
    assert!(network.try_join(TEAM_SIZE, address).is_none());
    network.splitters[0].handle_store(
        network.now,
        StoreEvent::BansLoaded {
            read_at: network.now,
        },
    );
    assert!(network.try_join(TEAM_SIZE, address).is_some());
}
