use std::net::SocketAddr;

use proofcast_proto::Time;

use super::*;
use crate::plan::{AddressRange, PeerFault};
use crate::scenario::{FaultKind, RateStep};
use crate::time::{convert_to_seconds, convert_to_time};

/// Takes 10 ms on the 1 Mb/s uplink of [`create_uplink`].
const PACKET_SIZE: usize = 1250;

#[test]
fn queue_serializes_packets_and_drops_the_tail() {
    let mut uplink = create_uplink("delay_ms = 20\nqueue_ms = 25", &[]);
    let arrivals = [0.0, 0.0, 0.0, 0.0, 1.0].map(|at_s| send_packet(&mut uplink, at_s));
    assert_eq!(
        arrivals,
        [Some(0.03), Some(0.04), Some(0.05), None, Some(1.03)]
    );
    assert_eq!(uplink.take_drop_counts().queue, 1);
}

#[test]
fn queued_packets_leave_at_the_current_rate_of_a_cycle() {
    let steps = [(1.0, 1.0), (1.0, 0.25)].map(|(duration_s, ratio)| RateStep { duration_s, ratio });
    // The rate falls at 0.5 s, and rises at 1.5 s.
    let mut uplink =
        create_uplink("queue_ms = 50", &[]).with_rate_cycle(RateCycle::new(&steps, 0.25));
    let arrivals =
        [0.485, 0.485, 0.485, 0.5, 1.48, 2.0, 2.5].map(|at_s| send_packet(&mut uplink, at_s));
    let expected = [
        Some(0.495),
        Some(0.52),
        Some(0.56),
        None,
        Some(1.505),
        Some(2.01),
        Some(2.54),
    ];
    assert_eq!(arrivals, expected);
}

#[test]
fn jitter_is_bounded_and_reorders() {
    let mut uplink = create_uplink("jitter_ms = 50", &[]);
    let mut arrivals = Vec::new();
    for at_s in (0..100).map(|index| f64::from(index) * 0.02) {
        let arrival_s = send_packet(&mut uplink, at_s).unwrap();
        assert!((0.0099..0.0601).contains(&(arrival_s - at_s)));
        arrivals.push(arrival_s);
    }
    assert!(!arrivals.is_sorted());
}

#[test]
fn random_and_burst_loss_match_their_ratios() {
    for fields in [
        "loss_ratio = 0.1",
        "burst_loss_interval_s = 0.9\nburst_loss_duration_ms = 100",
    ] {
        let mut uplink = create_uplink(fields, &[]);
        let lost_count = (0..100_000)
            .filter(|index| send_packet(&mut uplink, f64::from(*index) * 0.02).is_none())
            .count();
        assert!(
            (9_000..11_000).contains(&lost_count),
            "{fields}: {lost_count}"
        );
    }
}

#[test]
fn packet_above_the_mtu_is_fragmented_or_dropped() {
    let send_once = |fields| send_packet(&mut create_uplink(fields, &[]), 0.0);
    assert_eq!(
        send_once("mtu_bytes = 1250\ndrops_fragments = true"),
        Some(0.01)
    );
    assert_eq!(send_once("mtu_bytes = 1249\ndrops_fragments = true"), None);
    assert_eq!(send_once("mtu_bytes = 1249"), Some(0.01016));
}

#[test]
fn outage_drops_only_its_direction_and_interval() {
    for (direction, expected) in [
        (Direction::Uplink, [true, false, true]),
        (Direction::Downlink, [true; 3]),
    ] {
        let mut uplink = create_uplink("", &[create_fault(FaultKind::LinkOutage { direction })]);
        assert_eq!(
            [0.9, 1.5, 2.0].map(|at_s| send_packet(&mut uplink, at_s).is_some()),
            expected
        );
    }
}

#[test]
fn cross_traffic_slows_the_drain_of_the_queue() {
    let fault = create_fault(FaultKind::CrossTraffic {
        uplink_utilization: 0.75,
    });
    let mut uplink = create_uplink("", &[fault]);
    assert_eq!(
        [1.0, 1.02].map(|at_s| send_packet(&mut uplink, at_s)),
        [Some(1.01), Some(1.035)]
    );
}

#[test]
fn corruption_flips_one_bit_and_duplicates() {
    let fault = create_fault(FaultKind::PacketCorruption {
        corruption_ratio: 1.0,
        duplication_ratio: 1.0,
    });
    let mut datagram = [0; 16];
    assert_eq!(
        create_uplink("", &[fault]).corrupt_datagram(convert_to_time(1.5), &mut datagram),
        2
    );
    assert_eq!(u128::from_le_bytes(datagram).count_ones(), 1);
}

#[test]
fn each_nat_kind_filters_and_maps_as_defined() {
    let sources = [
        create_address(1, 1),
        create_address(1, 2),
        create_address(2, 1),
    ];
    for (kind, expected) in [
        (NatKind::None, [true; 3]),
        (NatKind::FullCone, [true; 3]),
        (NatKind::AddressRestricted, [true, true, false]),
        (NatKind::PortRestricted, [true, false, false]),
        (NatKind::Symmetric, [true, false, false]),
    ] {
        let mut nat = create_nat(kind, &[]);
        let public = nat.translate_outbound(Time::ZERO, sources[0]).unwrap();
        let accepted = sources.map(|source| nat.accepts_inbound(Time::ZERO, source, public));
        assert_eq!(accepted, expected, "{kind:?}");
        let is_shared = nat.translate_outbound(Time::ZERO, sources[2]) == Some(public);
        assert_eq!(is_shared, kind != NatKind::Symmetric, "{kind:?}");
    }
    assert_eq!(
        create_nat(NatKind::UdpBlocked, &[]).translate_outbound(Time::ZERO, sources[0]),
        None
    );
}

#[test]
fn mapping_ends_when_idle_or_rebound() {
    let remote = create_address(1, 1);
    for (faults, end_s) in [
        (vec![], 30.0),
        (vec![create_fault(FaultKind::NatRebinding {})], 1.0),
    ] {
        let mut nat = create_nat(NatKind::PortRestricted, &faults);
        let public = nat.translate_outbound(Time::ZERO, remote).unwrap();
        assert!(nat.accepts_inbound(convert_to_time(end_s - 0.1), remote, public));
        assert!(!nat.accepts_inbound(convert_to_time(end_s), remote, public));
        assert_ne!(
            nat.translate_outbound(convert_to_time(end_s), remote)
                .unwrap(),
            public
        );
    }
}

fn create_uplink(fields: &str, faults: &[PeerFault]) -> LinkHalf {
    let text = format!("name = 'test'\nuplink_kbps = 1000\ndownlink_kbps = 9000\n{fields}");
    LinkHalf::new(
        &toml::from_str(&text).unwrap(),
        Direction::Uplink,
        faults,
        create_generator(1, "test", 0),
    )
}

/// Returns the arrival time in seconds.
fn send_packet(half: &mut LinkHalf, at_s: f64) -> Option<f64> {
    half.transmit_packet(convert_to_time(at_s), create_address(1, 1), PACKET_SIZE)
        .map(convert_to_seconds)
}

fn create_nat(kind: NatKind, faults: &[PeerFault]) -> Nat {
    let addresses = AddressRange {
        ip: [10, 0, 0, 1].into(),
        first_port: 1024,
        port_count: 100,
    };
    Nat::new(kind, addresses, faults)
}

/// Returns a fault that lasts from 1 s to 2 s.
fn create_fault(kind: FaultKind) -> PeerFault {
    PeerFault {
        interval: convert_to_time(1.0)..convert_to_time(2.0),
        kind,
        unreachable: [].into(),
    }
}

fn create_address(host: u8, port: u16) -> SocketAddr {
    ([192, 0, 2, host], port).into()
}
