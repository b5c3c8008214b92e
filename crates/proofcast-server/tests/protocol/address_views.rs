//! Viewer 0 reaches the splitters at other addresses than those that they advertise.

use std::net::{Ipv6Addr, SocketAddr};

use proofcast_splitter::Limits;
use proofcast_viewer::ViewerEvent;

use crate::network::*;

type Translation = fn(SocketAddr) -> SocketAddr;

const NAT64: Translation = |address| {
    (
        Ipv6Addr::new(0x64, 0xff9b, 0, 0, 0, 0, 0xc000, 0x201),
        address.port(),
    )
        .into()
};
const SPLIT_HORIZON: Translation = |address| ([10, 0, 0, 1], address.port()).into();
const IDENTITY: Translation = |address| address;

#[test]
fn viewer_follows_a_takeover_through_nat64_and_split_horizon_dns() {
    // DNS64 answers with the IPv4 address too.
    for views in [&[NAT64][..], &[NAT64, IDENTITY], &[SPLIT_HORIZON]] {
        let mut network = start_network(views, 0);
        network.active_index = 1;
        assert_seamless_playback(&mut network);
    }
}

#[test]
fn viewer_finds_a_standby_that_was_down_at_its_join() {
    for downtime_ms in [0, 10_000] {
        let mut network = create_network(&[NAT64], 0);
        network.is_dropped =
            |datagram| get_node_index(datagram.destination) == 1 && datagram.destination.is_ipv6();
        network.run_for(3_000 + downtime_ms);
        network.is_dropped = |_| false;
        network.active_index = 1;
        assert_seamless_playback(&mut network);
    }
}

#[test]
fn change_of_address_family_costs_no_chunk_and_neither_does_the_next_takeover() {
    for (before, after) in [(IDENTITY, NAT64), (NAT64, IDENTITY)] {
        let mut network = start_network(&[before, after], 30);
        network.translate_address = after;
        network.is_dropped = |datagram| {
            let is_viewer = |address: SocketAddr| address.ip() == get_viewer_address(0).ip();
            let ends = [datagram.source, datagram.destination];
            ends.contains(&get_viewer_address(0)) && ends.into_iter().all(is_viewer)
        };
        assert_seamless_playback(&mut network);
        network.active_index = 1;
        assert_seamless_playback(&mut network);
    }
}

#[test]
fn other_groups_get_no_probes_once_every_process_is_found() {
    for (views, max_count) in [(&[IDENTITY][..], 0), (&[NAT64, IDENTITY], 3)] {
        let mut network = start_network(views, 30);
        network.run_for(30_000);
        let is_probe = |datagram: &&SentDatagram| {
            datagram.destination.ip() == OTHER_GROUP_IPV4
                || datagram.destination.ip() == OTHER_GROUP_IPV6
        };
        assert!(network.datagrams.iter().filter(is_probe).count() <= max_count);
    }
}

const OTHER_GROUP_IPV4: std::net::Ipv4Addr = std::net::Ipv4Addr::new(203, 0, 113, 1);
const OTHER_GROUP_IPV6: Ipv6Addr = Ipv6Addr::new(0x2001, 0xdb8, 0, 0, 0, 0, 0, 1);

/// Each name of viewer 0's link resolves to all `views`, of which the first works. `other_count`
/// processes of other groups follow, on the same ports.
fn create_network(views: &[Translation], other_count: u16) -> Network {
    let limits = Limits {
        prefix_join_burst: Some(100),
        ..Limits::default()
    };
    let mut network = Network::create(1, 1, 0, &limits);
    network.translate_address = views[0];
    network.add_viewers(TEAM_SIZE);
    let mut addresses = Vec::from_iter((0..2).flat_map(|index| {
        views
            .iter()
            .map(move |view| view(get_splitter_address(index)))
    }));
    let config =
        proofcast_viewer::ViewerConfig::new(network.stream, addresses.clone(), create_identity(0));
    let mut viewer = proofcast_viewer::Viewer::new(network.now, config, [1; 32]);
    // They come after the start of its search, because they would not redirect its join.
    for port in (0..other_count).map(|index| index % 2 + 1) {
        addresses.push((OTHER_GROUP_IPV4, port).into());
        addresses.extend((views.len() > 1).then_some(SocketAddr::from((OTHER_GROUP_IPV6, port))));
    }
    viewer.handle_link_resolved(network.now, addresses);
    network.viewers[0].viewer = viewer;
    network
}

fn start_network(views: &[Translation], other_count: u16) -> Network {
    let mut network = create_network(views, other_count);
    network.run_for(3_000);
    network
}

/// The harness lets any address open a connection, so a new join counts as a failure.
fn assert_seamless_playback(network: &mut Network) {
    network.run_for(4_000);
    network.assert_playback(0);
    let joins = (network.viewers[0].events.iter())
        .filter(|event| matches!(event, ViewerEvent::Joined { .. }));
    assert_eq!(joins.count(), 1);
}
