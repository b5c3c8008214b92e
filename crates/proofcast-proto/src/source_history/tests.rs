use std::ops::Range;

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;
use crate::PACKET_SIZE;
use crate::wire::{decode_message, encode_message};

/// Each packet is one frame of 40 ms.
const TICKS_PER_PACKET: u64 = 3_600;
const PACKETS_PER_SECOND: u64 = 25;
const HOUR: u64 = 3_600 * PACKETS_PER_SECOND;

#[derive(Clone, Copy)]
struct Encoder {
    id: u8,
    /// `None` for a stream without timestamps.
    first_ticks: Option<u64>,
}

impl Encoder {
    fn new(id: u8, first_ticks: u64) -> Self {
        Self {
            id,
            first_ticks: Some(first_ticks),
        }
    }

    fn create_packet(self, number: u64) -> [u8; PACKET_SIZE] {
        let mut packet = [self.id; PACKET_SIZE];
        packet[..4].copy_from_slice(&[0x47, 0x01, 0x00, 0x10 | (number % 16) as u8]);
        if let Some(first_ticks) = self.first_ticks {
            let ticks = (first_ticks + number * TICKS_PER_PACKET) % (1 << 33);
            packet[3] |= 0x20;
            packet[4..6].copy_from_slice(&[7, 0x10]);
            packet[6..12].copy_from_slice(&(ticks << 15).to_be_bytes()[2..]);
        }
        packet[20..28].copy_from_slice(&number.wrapping_mul(0x9e37_79b9_7f4a_7c15).to_be_bytes());
        packet
    }

    fn record_packets(self, history: &mut SourceHistory, numbers: impl IntoIterator<Item = u64>) {
        for number in numbers {
            let packet = self.create_packet(number);
            history.record_packet(history.end_index(), Packet::new(&packet));
        }
    }

    fn create_history(self, numbers: Range<u64>) -> SourceHistory {
        let mut history = SourceHistory::default();
        self.record_packets(&mut history, numbers);
        history
    }
}

/// Orders the last packet of `offered`, with only what a viewer is sent of both histories.
fn order_summaries(played: &SourceHistory, offered: &SourceHistory) -> SourceOrder {
    let [played, offered] = [played, offered].map(|history| {
        let decoded: SourceHistory = decode_message(&encode_message(&history.summarize())).unwrap();
        assert!(decoded.is_well_formed());
        decoded
    });
    let index = offered.end_index() - 1;
    match offered.runs.last().unwrap().clocks.first() {
        Some(clock) => {
            played.order_timestamp(&offered, index, clock.last_timestamp(), Duration::ZERO)
        }
        None => played.order_payload(&offered, index),
    }
}

/// Returns a count of packets whose logarithm is about uniform.
fn select_length(random: &mut StdRng, max_length: u64) -> u64 {
    1 + (random.random_range(0..max_length) >> random.random_range(0..max_length.ilog2()))
}

#[test]
fn lossy_copy_is_earlier_at_any_lag_and_later_at_any_lead_across_the_wraparound() {
    for seed in 0..60 {
        let mut random = StdRng::seed_from_u64(seed);
        let end = HOUR + select_length(&mut random, HOUR);
        let skew = select_length(&mut random, HOUR / 2);
        // The timestamps wrap between the ends of the two copies.
        let encoder = Encoder::new(1, (1 << 33) - (end - skew / 2) * TICKS_PER_PACKET);
        let loss_ratio = [0.0, 0.05, 0.5][seed as usize % 3];
        let mut create_copy = |numbers: Range<u64>| {
            let (mut history, last) = (SourceHistory::default(), numbers.end);
            let numbers = numbers.filter(|_| !random.random_bool(loss_ratio));
            encoder.record_packets(&mut history, numbers.chain([last]));
            history
        };
        let leading = create_copy(end - HOUR..end);
        let lagging = create_copy(end - skew - seed * 100..end - skew);
        let orders = [(&leading, &lagging), (&lagging, &leading)]
            .map(|(played, offered)| order_summaries(played, offered));
        assert_eq!(
            orders,
            [SourceOrder::Earlier, SourceOrder::Later],
            "seed {seed}"
        );
    }
}

#[test]
fn copy_that_precedes_the_whole_history_is_earlier_up_to_the_limit() {
    let encoder = Encoder::new(1, 0);
    let played = encoder.create_history(HOUR..HOUR + 100);
    let max_lag = MAX_UNPROVEN_LAG.as_secs() * PACKETS_PER_SECOND;
    for (lag, expected) in [
        (200, SourceOrder::Earlier),
        (max_lag, SourceOrder::Earlier),
        (max_lag + 1, SourceOrder::NewSource),
    ] {
        let offered = encoder.create_history(0..HOUR + 100 - lag);
        assert_eq!(order_summaries(&played, &offered), expected, "lag {lag}");
    }
}

/// Both encoders have the same settings and ran before the core nodes, whose histories of 20 s share no timestamp.
#[test]
#[should_panic(expected = "known issue: viewers wait for the backup encoder")]
fn backup_encoder_that_is_200_s_behind_is_a_new_source_for_a_young_splitter() {
    let [played, offered] = [(1, 300), (2, 100)].map(|(id, start_s)| {
        let start = start_s * PACKETS_PER_SECOND;
        Encoder::new(id, 0).create_history(start..start + 20 * PACKETS_PER_SECOND)
    });
    assert_eq!(
        order_summaries(&played, &offered),
        SourceOrder::NewSource,
        "known issue: viewers wait for the backup encoder"
    );
}

#[test]
fn other_encoder_that_has_run_as_long_as_its_offset_is_a_new_source_at_once() {
    for seed in 0..60 {
        let mut random = StdRng::seed_from_u64(seed);
        let offset = select_length(&mut random, HOUR / 2);
        let played = Encoder::new(1, 0).create_history(0..HOUR);
        let numbers = (HOUR - offset * 2).saturating_sub(50)..HOUR - offset;
        let offered = Encoder::new(2, random.random_range(0..TICKS_PER_PACKET) * (seed % 2))
            .create_history(numbers);
        assert_eq!(
            order_summaries(&played, &offered),
            SourceOrder::NewSource,
            "seed {seed}"
        );
    }
}

#[test]
fn restarted_encoder_is_a_new_source_within_a_second() {
    let played = Encoder::new(1, 126_000).create_history(0..HOUR);
    let offered = Encoder::new(2, 126_000).create_history(0..PACKETS_PER_SECOND);
    assert_eq!(order_summaries(&played, &offered), SourceOrder::NewSource);
}

#[test]
fn restart_counts_only_for_a_viewer_that_has_not_played_it() {
    // The second encoder has the same packets, as a file that is sent again has.
    for restarted in [Encoder::new(2, 0), Encoder::new(1, 0)] {
        let create_history = |first_numbers, second_count| {
            let mut history = Encoder::new(1, 0).create_history(first_numbers);
            restarted.record_packets(&mut history, 0..second_count);
            history
        };
        for (played, offered, expected) in [
            ((8_000..8_990, 0), (0..9_000, 50), SourceOrder::NewSource),
            ((8_000..9_000, 500), (0..9_000, 50), SourceOrder::Earlier),
            ((8_000..9_000, 500), (0..8_500, 0), SourceOrder::Earlier),
            ((8_000..9_000, 500), (0..9_000, 550), SourceOrder::Later),
        ] {
            let context = format!("{played:?}, {offered:?}, encoder {}", restarted.id);
            let [played, offered] =
                [played, offered].map(|(numbers, count)| create_history(numbers, count));
            assert_eq!(order_summaries(&played, &offered), expected, "{context}");
        }
    }
}

#[test]
fn step_back_after_a_change_of_feed_or_skipped_indices_is_no_restart() {
    let encoder = Encoder::new(1, 0);
    for skips_indices in [false, true] {
        let mut offered = encoder.create_history(0..1_000);
        match skips_indices {
            true => offered.record_packet(1_400, Packet::new(&encoder.create_packet(899))),
            false => offered.record_source_change(1_000),
        }
        encoder.record_packets(&mut offered, 900..950);
        assert_eq!(
            order_summaries(&encoder.create_history(0..1_400), &offered),
            SourceOrder::Earlier
        );
    }
}

#[test]
fn return_to_an_earlier_encoder_repeats_none_of_its_packets() {
    let (first, second) = (Encoder::new(1, 900_000), Encoder::new(2, 0));
    let mut played = first.create_history(0..5_000);
    played.continue_with(second.create_history(0..5_500), 5_000);
    for (end, expected) in [
        (4_000, SourceOrder::Earlier),
        (5_500, SourceOrder::NewSource),
        (8_000, SourceOrder::NewSource),
    ] {
        assert_eq!(
            order_summaries(&played, &first.create_history(0..end)),
            expected
        );
    }
}

#[test]
fn copy_without_timestamps_is_ordered_by_a_shared_payload() {
    for seed in 0..20 {
        let encoder = Encoder {
            id: seed,
            first_ticks: None,
        };
        let lag = select_length(&mut StdRng::seed_from_u64(seed.into()), 100_000);
        let leading = encoder.create_history(0..200_000);
        let lagging = encoder.create_history(20_000..200_000 - lag);
        assert_eq!(
            order_summaries(&leading, &lagging),
            SourceOrder::Earlier,
            "seed {seed}"
        );
        let lagging = encoder.create_history(20_000..199_999 - lag);
        assert_eq!(
            order_summaries(&lagging, &leading),
            SourceOrder::Later,
            "seed {seed}"
        );
    }
}

#[test]
fn outage_of_a_copy_without_timestamps_is_no_lag() {
    let encoder = Encoder {
        id: 1,
        first_ticks: None,
    };
    let played = encoder.create_history(0..20_000);
    for (resumed_number, expected) in [
        (15_001, SourceOrder::Earlier),
        (20_001, SourceOrder::Unknown),
    ] {
        let mut offered = encoder.create_history(0..10_000);
        offered.record_outage();
        encoder.record_packets(&mut offered, resumed_number..resumed_number + 1_000);
        assert_eq!(
            played.order_payload(&offered, offered.end_index()),
            expected
        );
    }
}

#[test]
fn summary_of_a_clock_that_has_run_for_two_hours_has_under_1_kb() {
    let history = Encoder::new(1, 0).create_history(0..2 * HOUR);
    assert!(encode_message(&history.summarize()).len() < 1_024);
}
