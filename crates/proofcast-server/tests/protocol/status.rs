//! The figures of viewers and splitters, compared with what the viewers really played.

use std::collections::HashSet;

use proofcast_proto::wire::{Message, Signal};
use proofcast_proto::*;
use proofcast_server::{FeedEvent, Splitter};
use proofcast_splitter::{
    Command, DeliveryConfig, Limits, Readiness, SplitterConfig, SplitterRole, SplitterStatus,
    StoreEvent,
};
use proofcast_viewer::{ViewerEvent, ViewerProtocol, ViewerState};

use crate::network::*;

const CHUNKS_PER_SECOND: usize = (1_000 / CHUNK_INTERVAL_MS) as usize;
const BLOCK_INTERVAL_MS: u64 = 170;

/// Viewers start at 100 ms, and count from 3 s later.
const FIRST_COUNTED_CHUNK_INDEX: usize = (3_100 / CHUNK_INTERVAL_MS) as usize;

/// Returns the viewer-seconds, and those within `margin_size` bytes of a packet that the viewer did not play.
fn count_true_seconds(network: &Network, margin_size: usize) -> (u64, u64) {
    // The last 250 ms may not be sealed yet.
    let end = network.source.len() - CHUNKS_PER_SECOND / 4 * CHUNK_SIZE;
    let source = &network.source[FIRST_COUNTED_CHUNK_INDEX * CHUNK_SIZE..end];
    let mut counts = (0, 0);
    for node in &network.viewers {
        let played: HashSet<&[u8]> = (node.events.iter())
            .filter_map(|event| match event {
                ViewerEvent::Play { bytes, .. } => Some(bytes.chunks(PACKET_SIZE)),
                _ => None,
            })
            .flatten()
            .collect();
        let second_size = CHUNKS_PER_SECOND * CHUNK_SIZE;
        for start in (0..source.len() / second_size).map(|index| index * second_size) {
            let end = (start + second_size + margin_size).min(source.len());
            let mut packets = source[start.saturating_sub(margin_size)..end].chunks(PACKET_SIZE);
            counts.0 += 1;
            counts.1 += u64::from(packets.any(|packet| !played.contains(packet)));
        }
    }
    counts
}

/// Lets the reports arrive, compares the splitters' sums with the truth, and returns the true
/// errored seconds per viewer.
fn compare_with_truth(network: &mut Network) -> u64 {
    compare_with_wider_gaps(network, 0)
}

/// The same, but the viewers may count `margin_ms` at each edge of a gap.
fn compare_with_wider_gaps(network: &mut Network, margin_ms: u64) -> u64 {
    network.run_for(8_000);
    let (mut second_count, mut errored_count) = (0, 0);
    for index in 0..2 {
        let counters = get_status(network, index).group.counters;
        second_count += counters.viewer_millisecond_count / 1_000;
        errored_count += counters.errored_viewer_second_count;
    }
    let statuses = network.viewers.iter().map(|node| node.viewer.get_status());
    let viewer_sum: u64 = statuses.map(|status| status.errored_second_count).sum();
    assert_eq!(
        errored_count, viewer_sum,
        "the reported seconds differ from the viewers' own"
    );

    let (true_second_count, true_errored_count) = count_true_seconds(network, 0);
    let margin_size = margin_ms.div_ceil(CHUNK_INTERVAL_MS) as usize * CHUNK_SIZE;
    let (_, max_errored_count) = count_true_seconds(network, margin_size);
    println!(
        "errored: {errored_count} of {second_count} s reported, {true_errored_count} of {true_second_count} s true"
    );
    let viewer_count = network.viewers.len() as u64;
    // A viewer's last 2 s are not reported yet, and it knows the edges of a gap only to a block.
    assert!((second_count..=second_count + 2 * viewer_count).contains(&true_second_count));
    assert!(
        (true_errored_count.saturating_sub(viewer_count)
            ..=max_errored_count.max(true_errored_count + viewer_count))
            .contains(&errored_count),
        "the errored seconds differ from the truth"
    );
    true_errored_count / viewer_count
}

fn get_status(network: &Network, index: usize) -> SplitterStatus {
    network.splitters[index].get_status(network.now)
}

/// Selects a third of the pongs, and most chunks of every other run of 12 blocks.
fn is_lost(datagram: &SentDatagram) -> bool {
    match &datagram.message {
        Message::Signal(Signal::Pong(pong)) => pong.ping_id.is_multiple_of(3),
        message => message.content().is_some_and(|content| {
            content.number().block().sequence() % 24 < 12 && content.number().index() > 2
        }),
    }
}

fn is_for_first_splitter(datagram: &SentDatagram) -> bool {
    datagram.destination == get_splitter_address(0)
}

fn assert_states(network: &Network, expected: ViewerState) {
    for node in &network.viewers {
        assert_eq!(node.viewer.get_status().state, expected);
    }
}

#[test]
fn outage_that_outlasts_the_sessions_is_reported_after_the_rejoin() {
    let mut network = Network::start();
    network.run_for(2_500);
    assert_states(&network, ViewerState::Watching);
    network.is_dropped = |_| true;
    network.drops_connection_attempts = true;
    network.run_for(20_000);
    assert_states(&network, ViewerState::Reconnecting);
    network.is_dropped = |_| false;
    network.drops_connection_attempts = false;
    network.run_for(4_000);
    assert!(compare_with_truth(&mut network) >= 18);
    assert_states(&network, ViewerState::Watching);
}

#[test]
fn heavy_loss_is_reported_once_across_a_failover_that_follows_an_acknowledgement() {
    for delay_ms in [0, 200, 400, 600] {
        check_reports_across_a_failover(delay_ms, BLOCK_INTERVAL_MS, is_lost_content);
    }
}

/// Known bug: a gap of whole seconds counts one more, because a viewer knows its edges only to a block.
#[test]
#[should_panic(expected = "the errored seconds differ from the truth")]
fn four_gaps_are_reported_to_within_one_second() {
    check_reports_across_a_failover(0, 0, is_lost_content);
}

fn is_lost_content(datagram: &SentDatagram) -> bool {
    datagram.message.content().is_some() && is_lost(datagram)
}

/// Known bug: a report whose every acknowledgement is lost counts at both splitters.
#[test]
#[should_panic(expected = "the reported seconds differ")]
fn heavy_loss_of_media_and_pongs_is_reported_once_across_a_failover() {
    check_reports_across_a_failover(0, BLOCK_INTERVAL_MS, |datagram| {
        is_lost(datagram) || matches!(datagram.message, Message::Signal(Signal::Pong(_)))
    });
}

/// A splitter sends a pong one step after the ping, so this runs up to the end of a step without pings.
fn run_until_pings_are_answered(network: &mut Network) {
    let is_ping = |sent: &SentDatagram| matches!(sent.message, Message::Signal(Signal::Ping(_)));
    for _ in 0..20 {
        let first_index = network.datagrams.len();
        network.run_for(STEP_MS);
        if !network.datagrams[first_index..].iter().any(is_ping) {
            return;
        }
    }
    panic!("each of 20 consecutive steps has a ping");
}

/// The last second exceeds the longest delay between two pings that go unanswered.
fn check_reports_across_a_failover(
    failover_delay_ms: u64,
    margin_ms: u64,
    is_lost_in_last_second: fn(&SentDatagram) -> bool,
) {
    let mut network = Network::start();
    network.is_dropped = is_lost;
    // The viewers would escape the loss through their tunnels.
    network.drops_connection_attempts = true;
    network.run_for(7_000);
    network.is_dropped = is_lost_in_last_second;
    network.run_for(1_000 + failover_delay_ms - STEP_MS);
    run_until_pings_are_answered(&mut network);
    network.active_index = 1;
    network.is_dropped = |datagram| is_lost(datagram) || is_for_first_splitter(datagram);
    network.run_for(8_000);
    network.drops_connection_attempts = false;
    network.is_dropped = is_for_first_splitter;
    assert!(compare_with_wider_gaps(&mut network, margin_ms) >= 8);
}

#[test]
fn wait_for_admission_is_reported() {
    let mut network = Network::create(1, 1, 0, &Limits::default());
    network.drops_connection_attempts = true;
    network.add_viewers(2);
    network.run_for(15_000);
    assert_states(&network, ViewerState::Connecting);
    network.drops_connection_attempts = false;
    network.run_for(4_000);
    assert!(compare_with_truth(&mut network) >= 12);
}

#[test]
fn wait_for_the_first_media_is_no_error_but_a_dead_feed_is() {
    let mut network = Network::create_without_feed(1, 1, 0, &Limits::default());
    network.add_viewers(2);
    for (feed_lag, expected_state, expected_counts) in [
        (None, ViewerState::Waiting, 0..=0),
        (Some(0), ViewerState::Watching, 0..=0),
        (None, ViewerState::Waiting, 12..=18),
    ] {
        network.feed_lags = [feed_lag; 2];
        network.run_for(10_000);
        assert_states(&network, expected_state);
        let errored_count = get_status(&network, 0)
            .group
            .counters
            .errored_viewer_second_count;
        assert!(expected_counts.contains(&errored_count), "{errored_count}");
        for index in 0..2 {
            let group = get_status(&network, index).group;
            assert_eq!(group.stream_kbps / 100, feed_lag.map_or(0, |_| 5));
            assert_eq!(group.counters.dropped_feed_byte_count, 0);
        }
    }
    assert!(get_status(&network, 1).group.stream_idle_ms > Some(9_000));
}

#[test]
fn group_lists_a_standby_without_a_feed_and_an_unreachable_splitter() {
    let mut network = Network::start();
    let list_states = |network: &Network, index| {
        let splitters = get_status(network, index).group.splitters;
        assert_eq!(splitters[1].address, get_splitter_address(1).to_string());
        [0, 1].map(|index| {
            splitters[index]
                .state
                .as_ref()
                .map(|state| (state.role, state.readiness))
        })
    };
    let active = Some((SplitterRole::Active, Readiness::Ready));
    for (feed_lag, readiness) in [(None, Readiness::NoFeed), (Some(0), Readiness::Ready)] {
        network.feed_lags[1] = feed_lag;
        network.run_for(3_000);
        assert_eq!(
            list_states(&network, 0),
            [active, Some((SplitterRole::Standby, readiness))]
        );
    }
    network.active_index = 1;
    network.run_for(3_000);
    assert_eq!(list_states(&network, 1), [None, active]);
}

#[test]
fn group_that_stops_reporting_stays_listed_and_differs_from_the_loss_of_the_core() {
    let mut network = Network::create_site(&[("main", 1, true), ("b", 1, false), ("c", 1, false)]);
    let read_at = network.now;
    network.splitters[0].handle_store(read_at, StoreEvent::BansLoaded { read_at });
    for (stopped_index, expected) in [
        (None, (2, 0, true)),
        (Some(2), (1, 1, true)),
        (Some(0), (0, 2, false)),
    ] {
        network.stopped_indices.extend(stopped_index);
        network.run_for(5_000);
        let status = get_status(&network, 1);
        assert_eq!(
            (
                status.other_groups.len(),
                status.stale_groups.len(),
                status.is_directory_current
            ),
            expected
        );
    }
}

#[test]
fn feed_above_the_limit_is_flagged_and_its_dropped_bytes_are_counted() {
    for (rate_kbps, is_above_limit) in [(20_000, false), (60_000, true)] {
        let mut network = Network::create_without_feed(1, 1, 0, &Limits::default());
        let mut null_packet = [0xff; PACKET_SIZE];
        null_packet[..4].copy_from_slice(&[0x47, 0x1f, 0xff, 0x10]);
        let packets = null_packet.repeat(rate_kbps * STEP_MS as usize / 8 / PACKET_SIZE);
        for _ in 0..6_000 / STEP_MS {
            network.splitters[0].handle_feed(
                network.now,
                FeedEvent::Media {
                    packets: packets.clone().into(),
                    is_start_point: false,
                },
            );
            network.run_for(STEP_MS);
        }
        let status = get_status(&network, 0);
        assert_eq!(status.is_feed_above_limit(), is_above_limit);
        assert_eq!(
            status.group.counters.dropped_feed_byte_count > 0,
            is_above_limit
        );
    }
}

#[test]
fn splitter_is_not_ready_after_its_certificate_expires() {
    let [root, key] = [1, 2].map(|seed| SecretKey::from_bytes(&[seed; 32]));
    let expiry = std::num::NonZeroU64::new(1_000);
    let config = SplitterConfig {
        stream: StreamId::from_root_key(root.public_key()),
        certificate: Certificate::issue_with_expiry(
            &root,
            Role::Splitter,
            key.public_key(),
            expiry,
        ),
        key,
        placement_secret: [0; 32],
        group_name: "test".to_owned(),
        servers: vec![vec![get_splitter_address(0)]],
        server_index: 0,
        server_names: Vec::new(),
        is_core: true,
        other_nodes: Vec::new(),
        regions: Default::default(),
        ticket_verifier: None,
        first_block_sequence: 0,
        ladder: Default::default(),
        limits: Default::default(),
        delivery: DeliveryConfig::default(),
    };
    let now = Time::ZERO + std::time::Duration::from_millis(100);
    let mut splitter = Splitter::new(Time::ZERO, config, [0; 32]).unwrap();
    splitter.handle_timeout(Time::ZERO);
    splitter.handle_store(now, StoreEvent::BansLoaded { read_at: now });
    splitter.handle_store(now, StoreEvent::EpochsReserved(Epoch(1)));
    // The splitter becomes active, which elects its sealer.
    let now = (1..=5).fold(now, |now, _| {
        splitter.handle_timeout(now);
        now + std::time::Duration::from_millis(10)
    });
    for (unix_time_s, expected) in [
        (1_000, Readiness::Ready),
        (1_001, Readiness::CertificateExpired),
    ] {
        splitter.handle_command(
            now,
            Command::SetUnixTime {
                seconds: unix_time_s,
            },
        );
        let status = splitter.get_status(now);
        assert_eq!(status.readiness, expected);
        assert_eq!(status.is_ready, expected == Readiness::Ready);
    }
}

#[test]
fn direct_feed_and_replies_to_requests_have_separate_counters() {
    let get_counts = |network: &Network| {
        let counters = network.splitters[0].get_status(network.now).group.counters;
        (counters.fallback_chunk_count, counters.repair_chunk_count)
    };
    let mut network = Network::create(1, 1, 0, &Default::default());
    network.add_viewers(2);
    network.run_for(3_000);
    let (fallback_count, repair_count) = get_counts(&network);
    network.run_for(2_000);
    let counts = get_counts(&network);
    assert!(counts.0 >= fallback_count + 180, "{counts:?}");
    assert_eq!(counts.1, repair_count);

    network.is_dropped = |datagram| matches!(datagram.message, Message::Direct { .. });
    network.run_for(500);
    network.is_dropped = |_| false;
    network.run_for(2_000);
    assert!(get_counts(&network).1 > repair_count);
}
