//! One splitter's feed loses bytes or lags, while the other's is intact.

use std::collections::{BTreeSet, HashMap};
use std::sync::atomic::{AtomicUsize, Ordering};

use proofcast_cluster::Channel;
use proofcast_proto::wire::Notice;
use proofcast_proto::{DatagramOutcome, PACKET_SIZE, millis};
use proofcast_splitter::Limits;
use proofcast_viewer::ViewerEvent;
use proofcast_viewer::lab::ViewerHooks;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::network::*;

#[test]
fn bytes_that_the_active_feed_lost_come_from_the_standby() {
    // One datagram shows only in the continuity counter, and 16 of them only as a silence.
    for lost_chunk_count in [1, 16] {
        let mut network = Network::start();
        network.feed_lags[0] = None;
        network.run_for(lost_chunk_count * CHUNK_INTERVAL_MS);
        network.feed_lags[0] = Some(0);
        network.run_for(1_500);
        (0..TEAM_SIZE).for_each(|index| network.assert_playback(index));
        let [active, standby] = [0, 1]
            .map(|index| &network.splitters[index])
            .map(|splitter| splitter.get_status(network.now).group.counters);
        assert_eq!(active.repaired_feed_byte_count, lost_chunk_count * 1_316);
        assert_eq!(standby.takeover_count, 0);
    }
}

#[test]
fn jitter_of_the_feeds_during_a_cut_between_the_splitters_causes_no_takeover() {
    for (cut_duration_ms, silence_ms) in [(200, 100), (500, 200), (1_500, 100), (3_000, 200)] {
        let mut network = Network::start();
        network.cut_link(0, 1);
        network.run_for(cut_duration_ms);
        network.feed_rates = [0; 2];
        network.run_for(silence_ms);
        network.feed_rates = [100; 2];
        network.run_for(3_000);
        let counters = network.splitters[1].get_status(network.now).group.counters;
        assert_eq!(
            counters.takeover_count, 0,
            "cut_duration_ms={cut_duration_ms}"
        );
        (0..TEAM_SIZE).for_each(|index| network.assert_playback(index));
    }
}

#[test]
fn standby_is_sent_the_media_only_while_its_own_feed_lacks_it() {
    static BYTE_COUNT: AtomicUsize = AtomicUsize::new(0);
    let mut network = Network::start();
    network.is_envelope_dropped = |envelope| {
        if let Some((Channel::Subscription, _)) = Channel::split_envelope(envelope) {
            BYTE_COUNT.fetch_add(envelope.len(), Ordering::Relaxed);
        }
        false
    };
    let mut measure_bytes = |standby_lag, settling_ms| {
        network.feed_lags[1] = standby_lag;
        network.run_for(settling_ms);
        let source_size = network.source.len();
        BYTE_COUNT.store(0, Ordering::Relaxed);
        network.run_for(2_000);
        let [sealer, standby] =
            [0, 1].map(|index| network.splitters[index].get_status(network.now));
        assert!(sealer.is_sealer && !standby.is_sealer);
        (
            BYTE_COUNT.load(Ordering::Relaxed),
            network.source.len() - source_size,
        )
    };
    let (copy_size, media_size) = measure_bytes(Some(0), 2_000);
    for standby_lag in [None, Some(10)] {
        let (size, _) = measure_bytes(standby_lag, 500);
        assert!(
            size >= copy_size + media_size * 9 / 10,
            "{size}, {copy_size}, {media_size}"
        );
    }
    let (size, _) = measure_bytes(Some(0), 15_000);
    assert!(size <= copy_size + media_size / 10, "{size}, {copy_size}");
    network.active_index = 1;
    network.run_for(2_000);
    (0..TEAM_SIZE).for_each(|index| network.assert_playback(index));
}

#[test]
fn slow_feed_is_replaced_by_another_copy_or_after_a_cut_by_a_takeover() {
    for (rates, is_cut, expected_takeover_count) in [
        ([10, 100], false, 0),
        ([70, 100], false, 0),
        ([100, 30], false, 0),
        ([30, 30], false, 0),
        ([30, 30], true, 0),
        ([100, 30], true, 0),
        ([30, 100], true, 1),
        ([80, 100], true, 1),
    ] {
        for has_timestamps in [true, false] {
            if has_timestamps || expected_takeover_count == 0 {
                run_slow_feeds(rates, is_cut, has_timestamps, expected_takeover_count);
            }
        }
    }
}

/// Known issue: across a cut, only timestamps show that a feed is slow.
#[test]
#[should_panic(expected = "rates [30, 100], is_cut true")]
fn slow_feed_without_timestamps_is_replaced_after_a_cut() {
    run_slow_feeds([30, 100], true, false, 1);
}

fn run_slow_feeds(
    rates: [usize; 2],
    is_cut: bool,
    has_timestamps: bool,
    expected_takeover_count: u64,
) {
    let limits = Limits {
        prefix_join_burst: Some(100),
        ..Limits::default()
    };
    let mut network = Network::create_without_feed(1, 1, 0, &limits);
    (network.feed_lags, network.has_timestamps) = ([Some(0); 2], has_timestamps);
    network.run_for(100);
    network.add_viewers(TEAM_SIZE);
    network.run_for(3_000);
    (network.feed_rates, network.drops_server_messages) = (rates, is_cut);
    network.run_for(35_000);
    let counters = network.splitters[1].get_status(network.now).group.counters;
    assert_eq!(
        counters.takeover_count, expected_takeover_count,
        "rates {rates:?}, is_cut {is_cut}"
    );
    // `assert_playback` allows a second beyond the lag of the active splitter's feed.
    let best_lag = network.feed_lags.into_iter().min().flatten();
    network.feed_lags = [best_lag.map(|lag| lag + 20); 2];
    (0..TEAM_SIZE).for_each(|index| network.assert_playback(index));
}

#[test]
fn datagrams_that_the_active_feed_swapped_are_played_once_and_in_order() {
    let mut network = Network::start();
    network.feed_lags[0] = None;
    network.run_for(2 * CHUNK_INTERVAL_MS);
    (0..2).for_each(|lag| network.feed_chunk(0, lag));
    network.feed_lags[0] = Some(0);
    network.run_for(1_500);
    (0..TEAM_SIZE).for_each(|index| network.assert_playback(index));
}

#[test]
fn standby_fills_its_own_gap_before_it_takes_over() {
    let mut network = Network::start();
    network.feed_lags[1] = None;
    // The viewers get these bytes only from the successor.
    network.is_dropped = |datagram| datagram.source == get_splitter_address(0);
    network.run_for(100);
    network.feed_lags[1] = Some(0);
    network.run_for(60);
    network.active_index = 1;
    network.run_for(3_000);
    (0..TEAM_SIZE).for_each(|index| network.assert_playback(index));
}

#[test]
fn successor_sends_again_what_was_sealed_while_udp_was_blocked() {
    let mut network = Network::start();
    network.is_dropped =
        |datagram| [datagram.source, datagram.destination].contains(&get_splitter_address(0));
    network.drops_connection_attempts = true;
    network.run_for(5_000);
    (0..TEAM_SIZE).for_each(|index| network.assert_playback(index));
}

#[test]
fn successor_whose_feed_lags_by_seconds_repeats_nothing() {
    let mut network = Network::start();
    network.feed_lags[1] = Some(7_000 / CHUNK_INTERVAL_MS as usize);
    network.run_for(9_000);
    network.active_index = 1;
    network.run_for(9_000);
    (0..TEAM_SIZE).for_each(|index| network.assert_playback(index));
}

#[test]
fn new_viewer_does_not_rewind_when_the_successor_holds_only_a_second_of_a_lagging_feed() {
    for lag_ms in [6_000, 6_900, 7_800] {
        let mut network = Network::start();
        network.feed_lags[1] = None;
        network.run_for(lag_ms - 1_000);
        network.add_viewers(1);
        network.run_for(1_000);
        network.feed_lags[1] = Some((lag_ms / CHUNK_INTERVAL_MS) as usize);
        network.run_for(400);
        network.active_index = 1;
        network.run_for(lag_ms + 1_500);
        network.assert_playback(TEAM_SIZE);
    }
}

#[test]
fn splitter_that_never_heard_its_successor_continues_the_timeline() {
    let mut network = Network::start();
    network.drops_server_messages = true;
    network.is_dropped = |datagram| datagram.source == get_splitter_address(0);
    network.run_for(800);
    network.is_dropped = |datagram| datagram.source == get_splitter_address(1);
    network.run_for(2_500);
    let starts = (network
        .datagrams
        .iter()
        .flat_map(|datagram| &datagram.notices))
    .filter_map(|notice| match notice {
        Notice::EpochStart(start) => Some((
            start.certificate.splitter.subject,
            start.certificate.lineage,
        )),
        _ => None,
    });
    let lineage = network.viewers[0]
        .viewer
        .epoch()
        .unwrap()
        .certificate()
        .lineage;
    let expected = network.splitter_keys.iter().map(|key| (*key, lineage));
    assert_eq!(BTreeSet::from_iter(starts), BTreeSet::from_iter(expected));
    (0..TEAM_SIZE).for_each(|index| network.assert_playback(index));
}

#[test]
fn standby_accepts_each_beacon_of_the_active_splitter_once() {
    let mut network = Network::start();
    let (now, [active, standby]) = (
        network.now + millis(40),
        network.splitters.first_chunk_mut().unwrap(),
    );
    active.handle_timeout(now);
    let mut beacon = Vec::new();
    assert_eq!(
        active.poll_transmit(now, &mut beacon),
        Some(get_splitter_address(1))
    );
    for expected in [DatagramOutcome::Accepted, DatagramOutcome::Ignored] {
        assert_eq!(
            standby.handle_datagram(now, get_splitter_address(0), &beacon),
            expected
        );
    }
}

#[test]
fn output_never_moves_backward_across_takeovers_between_partitioned_splitters() {
    assert_eq!(list_rewinding_seeds(true), [0; 0]);
}

#[test]
fn output_without_timestamps_never_moves_backward_across_those_takeovers() {
    assert_eq!(list_rewinding_seeds(false), [0; 0]);
}

fn list_rewinding_seeds(has_timestamps: bool) -> Vec<u64> {
    let seed_count =
        std::env::var("PROOFCAST_SEED_COUNT").map_or(30, |count| count.parse().unwrap());
    (0..seed_count)
        .filter(|seed| !run_random_takeovers(*seed, has_timestamps).is_sorted_by(|a, b| a < b))
        .collect()
}

#[test]
fn lagging_copy_does_not_pass_for_an_earlier_encoder_after_a_change_of_feed() {
    for seed in [81, 224, 228, 299] {
        assert!(
            run_random_takeovers(seed, true).is_sorted_by(|a, b| a < b),
            "seed {seed}"
        );
    }
}

/// See journal/bugs/own-lineage-offset-unchecked.md.
#[test]
fn takeover_right_after_a_gap_repeats_nothing() {
    for seed in [37, 156] {
        assert!(
            run_random_takeovers(seed, false).is_sorted_by(|a, b| a < b),
            "seed {seed}"
        );
    }
}

/// See journal/forward-only-output.md for the cause that each group of seeds has.
#[test]
fn media_without_timestamps_and_a_known_order_is_skipped() {
    let seeds_by_cause: [(&str, &[u64]); 8] = [
        ("gap without a flag", &[31, 78, 138, 404]),
        ("repeat after the newest landmark", &[143, 193]),
        ("second takeover during a gap search", &[465, 541]),
        ("match before a contradicted landmark", &[299]),
        ("sealer returns to a lagging copy", &[131, 352]),
        ("lagging copy of media that was skipped", &[2021]),
        ("skew from before another feed's outage", &[2382]),
        ("jump of the positions into a played gap", &[2914]),
    ];
    for (cause, seeds) in seeds_by_cause {
        for seed in seeds {
            assert!(
                run_random_takeovers(*seed, false).is_sorted_by(|a, b| a < b),
                "seed {seed}: {cause}"
            );
        }
    }
}

/// See "Streams without timestamps" in journal/forward-only-output.md.
#[test]
fn successor_with_a_lagging_feed_repeats_nothing_after_a_confirmed_position() {
    for seed in [985, 1256] {
        assert!(
            run_random_takeovers(seed, false).is_sorted_by(|a, b| a < b),
            "seed {seed}: the output moved backward"
        );
    }
}

/// Cuts each splitter off in turn while the feeds lag and fail. Returns the played packets' indices.
fn run_random_takeovers(seed: u64, has_timestamps: bool) -> Vec<usize> {
    let mut random = StdRng::seed_from_u64(seed);
    let mut network = Network::create_without_feed(1, seed, 0, &Default::default());
    let lags = [(); 2].map(|()| [0, 0, 10, 40, 150][random.random_range(0..5)]);
    (network.feed_lags, network.has_timestamps) = (lags.map(Some), has_timestamps);
    network.run_for(100);
    network.add_viewers(1);
    network.run_for(4_000);
    for _ in 0..12 {
        network.drops_server_messages = random.random_bool(0.8);
        network.is_dropped = match random.random_range(0..3) {
            0 => |datagram| datagram.source == get_splitter_address(0),
            1 => |datagram| datagram.source == get_splitter_address(1),
            _ => |_| false,
        };
        for _ in 0..2 {
            network.feed_lags = lags.map(|lag| random.random_bool(0.85).then_some(lag));
            network.run_for(random.random_range(200..1_200));
        }
    }
    let indices: HashMap<&[u8], usize> = network.source.chunks(PACKET_SIZE).zip(0..).collect();
    let chunks = network.viewers[0]
        .events
        .iter()
        .filter_map(|event| match event {
            ViewerEvent::Play { bytes, .. } => Some(bytes),
            _ => None,
        });
    let packets = chunks.flat_map(|bytes| bytes.chunks(PACKET_SIZE));
    packets.map(|packet| indices[packet]).collect()
}
