//! Plain UDP: each duplicated datagram is removed, and nothing that the sender itself repeats.

use std::time::{Duration, Instant};

use proofcast_media::{DatagramFramer, PACKET_SIZE};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::fixtures::*;

fn frame_datagrams<'a>(datagrams: impl IntoIterator<Item = &'a [u8]>, interval_ms: u64) -> Vec<u8> {
    let (mut framer, mut now, mut output) = (DatagramFramer::default(), Instant::now(), Vec::new());
    for datagram in datagrams {
        now += Duration::from_millis(interval_ms);
        output.extend_from_slice(&framer.push(datagram, now).unwrap());
    }
    for _ in 0..2 {
        now += Duration::from_millis(100);
        output.extend_from_slice(&framer.handle_timeout(now).unwrap());
    }
    output
}

/// A still picture with filler, padding, duplicate packets, and tables whose counters never advance.
fn generate_repetitive_feed(rng: &mut StdRng) -> Vec<u8> {
    let (mut feed, mut counters) = (Vec::new(), (0..16).cycle());
    let filler = build_packet(VIDEO_PID, false, &[], &[]);
    for frame_index in 0..12 {
        feed.extend(build_video_tables(H264));
        let mut packets = vec![filler.clone(); rng.random_range(1..200)];
        packets[0] = build_timed_packet(VIDEO_PID, frame_index);
        for (mut packet, counter) in packets.into_iter().zip(&mut counters) {
            packet[3] |= counter;
            feed.extend(packet.repeat(1 + usize::from(rng.random_ratio(1, 30))));
        }
        feed.extend(build_packet(0x1fff, false, &[], &[]).repeat(rng.random_range(0..30)));
    }
    feed
}

#[test]
fn duplicates_are_removed_at_any_delay() {
    let feed = get_clip_prefix(1_400);
    for seed in 0..300 {
        let mut rng = StdRng::seed_from_u64(seed);
        let size = [DATAGRAM_SIZE, 1_472][rng.random_range(0..2)];
        let delay = [0, rng.random_range(0..100)][rng.random_range(0..2)];
        let probability = [0.03, 0.3, 1.0][rng.random_range(0..3)];
        let mut arrivals = Vec::from_iter(feed.chunks(size).enumerate());
        // Without new data after it, a lone duplicate looks like the start of a loop.
        let end_index = if probability < 1.0 {
            arrivals.len() - delay - 5
        } else {
            arrivals.len()
        };
        for (index, datagram) in feed.chunks(size).enumerate().take(end_index) {
            arrivals.extend(
                rng.random_bool(probability)
                    .then_some((index + delay, datagram)),
            );
        }
        arrivals.sort_by_key(|&(index, _)| index);
        let output = frame_datagrams(arrivals.into_iter().map(|(_, datagram)| datagram), 2);
        assert!(
            output == feed,
            "seed {seed}: size {size}, delay {delay}, probability {probability}"
        );
    }
}

#[test]
fn repetitive_feed_passes_unchanged() {
    for seed in 0..300 {
        let mut rng = StdRng::seed_from_u64(seed);
        let feed = generate_repetitive_feed(&mut rng);
        let size = [PACKET_SIZE, 4 * PACKET_SIZE, DATAGRAM_SIZE, 1_472][rng.random_range(0..4)];
        let output = frame_datagrams(feed.chunks(size), rng.random_range(0..30));
        assert!(output == feed, "seed {seed}: size {size}");
    }
}

#[test]
fn byte_exact_loop_of_any_period_passes_unchanged() {
    for seed in 0..300 {
        let mut rng = StdRng::seed_from_u64(seed);
        let clip = if rng.random() {
            get_clip_prefix(rng.random_range(30..1_000)).to_vec()
        } else {
            generate_repetitive_feed(&mut rng)
        };
        let size = [PACKET_SIZE, DATAGRAM_SIZE, 1_472][rng.random_range(0..3)];
        let feed = clip.repeat(9);
        let passes = feed.chunks(if rng.random() { clip.len() } else { feed.len() });
        let output = frame_datagrams(
            passes.flat_map(|pass| pass.chunks(size)),
            rng.random_range(1..40),
        );
        assert!(output == feed, "seed {seed}: size {size}");
    }
}

#[test]
fn repetitive_feed_with_headers_across_datagrams_passes_unchanged() {
    for seed in 0..300 {
        let mut rng = StdRng::seed_from_u64(seed);
        let feed = generate_repetitive_feed(&mut rng);
        let size = [1_450, rng.random_range(PACKET_SIZE..1_500)][rng.random_range(0..2)];
        let output = frame_datagrams(feed.chunks(size), rng.random_range(0..30));
        assert!(output == feed, "seed {seed}: size {size}");
    }
}

fn build_long_filler_feed(packets_per_frame: u64) -> Vec<u8> {
    let mut feed = Vec::new();
    for (index, counter) in (0..8_000).zip((0..16).cycle()) {
        let mut packet = match index % packets_per_frame {
            0 => build_timed_packet(VIDEO_PID, index),
            _ => build_packet(VIDEO_PID, false, &[], &[]),
        };
        packet[3] |= counter;
        feed.extend(packet);
    }
    feed
}

#[test]
fn long_filler_with_headers_across_datagrams_passes_unchanged() {
    let feed = build_long_filler_feed(80);
    for size in [190, 501, 1_023, 1_450, 1_471] {
        assert!(frame_datagrams(feed.chunks(size), 2) == feed, "size {size}");
    }
}

#[test]
fn lost_datagram_in_filler_causes_no_further_loss() {
    let feed = build_long_filler_feed(150);
    for lost_index in 100..140 {
        let mut datagrams = Vec::from_iter(feed.chunks(DATAGRAM_SIZE).take(200));
        datagrams.remove(lost_index);
        let expected = datagrams.concat();
        assert!(
            frame_datagrams(datagrams, 2) == expected,
            "lost_index {lost_index}"
        );
    }
}

/// Known issue: MPEG-TS allows a packet to be sent twice in a row, and such a feed must pass unchanged.
#[test]
#[should_panic(expected = "a duplicate datagram was passed")]
fn duplicate_of_a_datagram_with_one_packet_is_removed() {
    let feed = get_clip_prefix(40);
    let mut datagrams = Vec::from_iter(feed.chunks(PACKET_SIZE));
    datagrams.insert(20, datagrams[20]);
    assert!(
        frame_datagrams(datagrams, 1) == feed,
        "a duplicate datagram was passed"
    );
}
