//! Seeded schedules in virtual time: the output has one sender's packets, each once and in order.

use std::ops::Range;
use std::time::Duration;

use proofcast_media::PACKET_SIZE;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

const FRAME_INTERVAL_MS: u32 = 40;
const FRAME_COUNT: u32 = 150;

/// The arrival time in milliseconds, the source port and the datagram.
type Arrival = (u32, u16, Vec<u8>);

/// Sends each frame as a burst of RTP datagrams with SSRC 0.
#[derive(Clone, Copy)]
struct Encoder {
    program: u8,
    first_sequence_number: u16,
    datagrams_per_frame: u32,
}

impl Encoder {
    fn generate(rng: &mut StdRng) -> Self {
        Self {
            program: 1,
            first_sequence_number: rng.random(),
            datagrams_per_frame: rng.random_range(1..50),
        }
    }

    fn send_frames(self, frame_indices: Range<u32>, port: u16, delay_ms: u32) -> Vec<Arrival> {
        let build_arrival = |(program, index): (u8, u32)| {
            let time_ms = index / self.datagrams_per_frame * FRAME_INTERVAL_MS;
            let sequence_number = self.first_sequence_number.wrapping_add(index as u16);
            let datagram = [
                &[0x80, 33][..],
                &sequence_number.to_be_bytes(),
                &(time_ms * 90).to_be_bytes(),
                &[0; 4],
                &build_packet(program, index),
            ];
            (time_ms + delay_ms, port, datagram.concat())
        };
        self.list_packets(frame_indices)
            .into_iter()
            .map(build_arrival)
            .collect()
    }

    fn list_packets(self, frame_indices: Range<u32>) -> Vec<(u8, u32)> {
        let indices = frame_indices.start * self.datagrams_per_frame
            ..frame_indices.end * self.datagrams_per_frame;
        indices.map(|index| (self.program, index)).collect()
    }
}

fn build_packet(program: u8, index: u32) -> Vec<u8> {
    let header = [0x47, 1, 0, 0x10 | index as u8 & 0x0f];
    [
        &header[..],
        &[program; PACKET_SIZE - 8],
        &index.to_be_bytes(),
    ]
    .concat()
}

/// Returns the program and index of each output packet.
fn receive_packets(mut arrivals: Vec<Arrival>) -> Vec<(u8, u32)> {
    arrivals.sort_by_key(|&(time_ms, ..)| time_ms);
    let end_ms = arrivals.last().unwrap().0 + 1_000;
    let (mut feed, start, mut events) = (UdpFeed::default(), Instant::now(), Vec::new());
    let mut arrivals = arrivals.into_iter().peekable();
    for time_ms in 0..end_ms {
        let now = start + Duration::from_millis(time_ms.into());
        while let Some((_, port, bytes)) = arrivals.next_if(|arrival| arrival.0 == time_ms) {
            let datagram = ReceivedDatagram {
                sender: ([192, 0, 2, 1], port).into(),
                received_at: now,
                bytes,
            };
            events.extend(feed.handle_datagram(Some(datagram), now));
        }
        if time_ms % 50 == 0 {
            events.extend(feed.handle_datagram(None, now));
        }
    }
    let mut output = Vec::new();
    for event in events {
        if let FeedEvent::Framed(packets) = event {
            let parse_packet =
                |packet: &[u8]| (packet[4], u32::from_be_bytes(*packet.last_chunk().unwrap()));
            output.extend(packets.unwrap().chunks(PACKET_SIZE).map(parse_packet));
        }
    }
    output
}

#[test]
fn second_program_with_the_same_ssrc_is_never_passed() {
    for seed in 0..100 {
        let mut rng = StdRng::seed_from_u64(seed);
        let first = Encoder::generate(&mut rng);
        let delay_ms = rng.random_range(1..1_000);
        let max_distance = [3, 40, 4_000][rng.random_range(0..3)];
        let distance = rng.random_range(-max_distance..max_distance)
            + ((delay_ms / FRAME_INTERVAL_MS + 1) * first.datagrams_per_frame) as i16;
        let second = Encoder {
            program: 2,
            first_sequence_number: first.first_sequence_number.wrapping_add_signed(distance),
            ..first
        };
        let lost_frames = 100..rng.random_range(100..106);
        let arrivals = [
            first.send_frames(0..lost_frames.start, 1, 0),
            first.send_frames(lost_frames.end..FRAME_COUNT, 1, 0),
            second.send_frames(0..120, 2, delay_ms),
        ];
        let expected = [0..lost_frames.start, lost_frames.end..FRAME_COUNT]
            .map(|range| first.list_packets(range));
        assert!(
            receive_packets(arrivals.concat()) == expected.concat(),
            "seed {seed}"
        );
    }
}

#[test]
fn redundant_paths_with_burst_losses_keep_the_order() {
    for seed in 0..200 {
        let mut rng = StdRng::seed_from_u64(seed);
        let encoder = Encoder::generate(&mut rng);
        let skew_ms =
            [rng.random_range(0..100), rng.random_range(0..2_000)][rng.random_range(0..2)];
        let mut arrivals = encoder.send_frames(0..FRAME_COUNT, rng.random_range(1..=2), skew_ms);
        // The input may open while both paths are running.
        let first_frame = [0, 50][rng.random_range(0..2)];
        arrivals.retain(|&(time_ms, ..)| time_ms > first_frame * FRAME_INTERVAL_MS);
        let delivered_frames = [
            first_frame..60,
            rng.random_range(61..85)..90,
            rng.random_range(91..140)..FRAME_COUNT,
        ];
        for range in delivered_frames.clone() {
            arrivals.extend(encoder.send_frames(range, 1, 0));
        }
        let output = receive_packets(arrivals);
        assert!(
            output.is_sorted_by(|earlier, later| earlier < later),
            "seed {seed}"
        );
        let mut expected = delivered_frames
            .map(|range| encoder.list_packets(range))
            .concat();
        if skew_ms < 100 {
            expected = encoder.list_packets(first_frame..FRAME_COUNT);
        }
        let missing = expected
            .iter()
            .find(|packet| output.binary_search(packet).is_err());
        assert_eq!(missing, None, "seed {seed}: skew_ms {skew_ms}");
    }
}

#[test]
fn stream_continues_without_loss_when_a_path_ends() {
    for seed in 0..60 {
        let mut rng = StdRng::seed_from_u64(seed);
        let encoder = Encoder::generate(&mut rng);
        let second_start = [30, 100][rng.random_range(0..2)];
        let arrivals = [
            encoder.send_frames(0..100, 1, 1_000),
            encoder.send_frames(second_start..FRAME_COUNT, 2, rng.random_range(0..2_000)),
        ];
        assert!(
            receive_packets(arrivals.concat()) == encoder.list_packets(0..FRAME_COUNT),
            "seed {seed}"
        );
    }
}

#[test]
fn stream_may_alternate_between_addresses() {
    for seed in 0..20 {
        let mut rng = StdRng::seed_from_u64(seed);
        let encoder = Encoder::generate(&mut rng);
        let mut arrivals = encoder.send_frames(0..FRAME_COUNT, 1, 0);
        arrivals
            .iter_mut()
            .for_each(|(_, port, _)| *port = rng.random_range(1..=2));
        assert!(
            receive_packets(arrivals) == encoder.list_packets(0..FRAME_COUNT),
            "seed {seed}"
        );
    }
}

#[test]
fn restarted_encoder_with_the_same_ssrc_loses_nothing() {
    for seed in 0..60 {
        let mut rng = StdRng::seed_from_u64(seed);
        let first = Encoder::generate(&mut rng);
        let second = Encoder {
            program: 2,
            ..first
        };
        let frame_count = rng.random_range(2..FRAME_COUNT);
        let delay_ms = frame_count * FRAME_INTERVAL_MS + rng.random_range(0..1_000);
        let arrivals = [
            first.send_frames(0..frame_count, 1, 0),
            second.send_frames(0..50, rng.random_range(1..=2), delay_ms),
        ];
        let expected = [
            first.list_packets(0..frame_count),
            second.list_packets(0..50),
        ];
        assert!(
            receive_packets(arrivals.concat()) == expected.concat(),
            "seed {seed}"
        );
    }
}

#[test]
fn sender_change_at_20_mbps_in_small_datagrams_loses_nothing() {
    let arrivals =
        (0..26_000).map(|index| (index / 13, (index / 13_000) as u16, build_packet(1, index)));
    assert!(
        receive_packets(arrivals.collect())
            .into_iter()
            .eq((0..26_000).map(|index| (1, index)))
    );
}

#[test]
fn change_of_address_loses_only_the_datagrams_that_never_arrive() {
    for seed in 0..200 {
        let mut rng = StdRng::seed_from_u64(seed);
        let encoder = Encoder::generate(&mut rng);
        let return_index = rng.random_range(51..65);
        let mut second_part = encoder.send_frames(50..return_index, 2, rng.random_range(0..30));
        let mut expected = encoder.list_packets(0..FRAME_COUNT);
        let first_index = 50 * encoder.datagrams_per_frame as usize;
        let [head_count, tail_count] =
            [(); 2].map(|()| rng.random_range(0..=second_part.len() / 3));
        for range in [
            second_part.len() - tail_count..second_part.len(),
            0..head_count,
        ] {
            expected.drain(first_index + range.start..first_index + range.end);
            second_part.drain(range);
        }
        let arrivals = [
            encoder.send_frames(0..50, 1, 0),
            second_part,
            encoder.send_frames(return_index..FRAME_COUNT, 1, 0),
        ];
        assert!(
            receive_packets(arrivals.concat()) == expected,
            "seed {seed}: return_index {return_index}, head_count {head_count}"
        );
    }
}

/// Returns whether a second sender that starts inside a gap of the feed gets a packet into it.
fn is_gap_filled_by_second_sender(timestamp_offset: u32) -> bool {
    let first = Encoder {
        program: 1,
        first_sequence_number: 0,
        datagrams_per_frame: 5,
    };
    let mut second_arrivals = Encoder {
        program: 2,
        ..first
    }
    .send_frames(50..100, 2, 0);
    for (_, _, datagram) in &mut second_arrivals {
        let timestamp = u32::from_be_bytes(*datagram[4..].first_chunk().unwrap());
        datagram[4..8].copy_from_slice(&timestamp.wrapping_add(timestamp_offset).to_be_bytes());
    }
    let arrivals = [
        first.send_frames(0..50, 1, 0),
        first.send_frames(52..FRAME_COUNT, 1, 0),
        second_arrivals,
    ];
    (receive_packets(arrivals.concat()).iter()).any(|(program, _)| *program == 2)
}

#[test]
fn second_sender_with_other_timestamps_fills_no_gap() {
    for timestamp_offset in [900_000, 1 << 31, 900_000_u32.wrapping_neg()] {
        assert!(!is_gap_filled_by_second_sender(timestamp_offset));
    }
}

/// Known issue: with the SSRC, sequence numbers and timestamps of the gap, it equals a change of address.
#[test]
#[should_panic(expected = "a second sender filled the gap")]
fn second_sender_with_the_same_timestamps_fills_no_gap() {
    assert!(
        !is_gap_filled_by_second_sender(0),
        "a second sender filled the gap"
    );
}
