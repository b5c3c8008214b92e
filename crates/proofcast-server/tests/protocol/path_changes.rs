//! A viewer measures again what has changed since its join.

use proofcast_proto::{ConnectionId, millis};
use proofcast_splitter::Limits;
use proofcast_viewer::{PeerTransport, ViewerEvent};

use crate::network::{Network, SentDatagram, TEAM_SIZE, get_splitter_address, get_viewer_address};

#[test]
fn members_play_again_after_the_mtu_falls() {
    for active_index in [0, 1] {
        let mut network = Network::start();
        network.active_index = active_index;
        network.is_dropped = |datagram| datagram.bytes.len() > 1_232;
        assert_recovery(network, 3_000);
    }
}

/// The teammates' full chunks hide that the path from the splitter has shrunk.
#[test]
#[should_panic(expected = "the member has lost its turns")]
fn only_member_whose_mtu_has_fallen_keeps_its_turns() {
    let mut network = Network::start();
    // Only a chunk or its fragment is that large.
    let has_turn = |network: &mut Network| {
        network.datagrams.clear();
        network.run_for(3_000);
        network.datagrams.iter().any(|datagram| {
            is_sent_to_first_member(datagram)
                && datagram.bytes.len() > 600
                && !(network.is_dropped)(datagram)
        })
    };
    assert!(has_turn(&mut network));
    network.is_dropped =
        |datagram| is_sent_to_first_member(datagram) && datagram.bytes.len() > 1_232;
    network.run_for(5_000);
    network.assert_playback(0);
    assert!(has_turn(&mut network), "the member has lost its turns");
}

fn is_sent_to_first_member(datagram: &SentDatagram) -> bool {
    (datagram.source, datagram.destination) == (get_splitter_address(0), get_viewer_address(0))
}

#[test]
fn viewer_without_udp_plays_again_after_its_address_changes() {
    for chunks_per_second in [50, 400] {
        let mut network = Network::create(1, 1, 0, &Limits::default());
        network.chunks_per_second = chunks_per_second;
        network.configure_viewer = |_, config| config.peer_transport = PeerTransport::None;
        network.add_viewers(2);
        network.run_for(4_000);
        // Another viewer gets what is sent to the old address.
        for entry in network.connections.iter_mut().filter(|entry| entry.0 == 0) {
            (entry.0, entry.1) = (1, ConnectionId(u64::MAX));
        }
        let changed_at = network.now;
        network.run_for(200);
        let stall = loop {
            network.viewers[0].events.clear();
            network.run_for(100);
            let (events, stall) = (&network.viewers[0].events, network.now - changed_at);
            if stall > millis(10_000)
                || events
                    .iter()
                    .any(|event| matches!(event, ViewerEvent::Play { .. }))
            {
                break stall;
            }
        };
        assert!(
            stall <= millis(3_000),
            "{stall:?} at {chunks_per_second} chunks/s"
        );
    }
}

#[test]
fn viewer_without_udp_plays_in_the_first_team_of_an_idle_shard() {
    let limits = Limits {
        shard_count: Some(2),
        team_capacity: 4,
        ..Limits::default()
    };
    let mut network = Network::create(1, 1, 0, &limits);
    network.configure_viewer = |_, config| config.peer_transport = PeerTransport::None;
    network.add_viewers(4);
    network.run_for(2_000);
    network.add_viewers(2);
    network.run_for(3_000);
    (0..6).for_each(|index| network.assert_playback(index));
}

/// The viewers begin to tunnel in the outage, and the uplink carries only a few of them.
#[test]
fn members_play_again_within_3_s_of_an_outage_of_udp() {
    for outage_ms in [2_500, 6_000] {
        let limits = Limits {
            prefix_join_burst: Some(100),
            uplink_kbps: 4_200,
            ..Limits::default()
        };
        let mut network = Network::create(1, 1, 0, &limits);
        network.add_viewers(TEAM_SIZE);
        network.run_for(5_000);
        network.is_dropped = |datagram| {
            let ends = [datagram.source, datagram.destination];
            (0..2).any(|index| ends.contains(&get_splitter_address(index)))
        };
        network.run_for(outage_ms);
        network.is_dropped = |_| false;
        (network.viewers.iter_mut()).for_each(|node| node.events.clear());
        network.run_for(3_000);
        for (index, node) in network.viewers.iter().enumerate() {
            let has_played =
                (node.events.iter()).any(|event| matches!(event, ViewerEvent::Play { .. }));
            assert!(has_played, "viewer {index} after outage_ms={outage_ms}");
        }
        assert_recovery(network, 2_000);
    }
}

#[test]
fn blocked_udp_at_the_active_splitter_costs_no_chunk() {
    let cases = [1, 8]
        .into_iter()
        .flat_map(|count| [[0, 0], [40, 0], [0, 40]].map(|lags| (count, lags)));
    for (viewer_count, feed_lags) in cases {
        let mut network = Network::create_without_feed(1, 1, 0, &Limits::default());
        network.feed_lags = feed_lags.map(Some);
        network.run_for(2_000);
        network.add_viewers(viewer_count);
        network.run_for(4_000);
        network.is_dropped =
            |datagram| [datagram.source, datagram.destination].contains(&get_splitter_address(0));
        network.run_for(8_000);
        // Viewers may be ahead of the lagging feed.
        network.feed_lags = [None; 2];
        (0..viewer_count).for_each(|index| network.assert_playback(index));
    }
}

#[test]
fn members_play_again_after_the_clock_of_the_splitter_has_stood_still() {
    let mut network = Network::start();
    network.splitter_clock_lag = millis(3_000);
    network.now = network.now + network.splitter_clock_lag;
    assert_recovery(network, 1_500);
}

fn assert_recovery(mut network: Network, timeout_ms: u64) {
    network.run_for(timeout_ms);
    (network.viewers.iter_mut()).for_each(|node| node.events.clear());
    for duration_ms in [250, 3_000] {
        network.run_for(duration_ms);
        (0..TEAM_SIZE).for_each(|index| network.assert_playback(index));
    }
}
