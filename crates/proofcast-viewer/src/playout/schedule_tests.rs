//! Seeded schedules of takeovers, moves and restarts between feeds that lag, lose packets or loop.

use proofcast_media::Packet;
use proofcast_proto::PACKET_SIZE;
use rand::Rng;
use rand::rngs::StdRng;

use super::*;
use crate::test_support::*;

/// The encoder writes one packet per step.
const STEP_MS: u64 = 10;
const BLOCK_STEP_COUNT: u64 = 17;
const PCR_INTERVAL: u64 = 4;
const MAX_LAG_STEP_COUNT: u64 = 800;

/// The step at which the PCR wraps.
const WRAPAROUND_STEP: u64 = (1 << 33) / (STEP_MS * 90);

/// The most unplayed media that a viewer may skip while it compares positions: 1 s.
const MAX_SKIPPED_STEP_COUNT: u64 = 100;

struct Schedule {
    seed: u64,
    random: StdRng,
    playout: Playout,
    fixture: Fixture,
    step: u64,
    loop_length: u64,
    /// The last played packet, counted from the encoder's start.
    played_number: Option<u64>,
}

#[test]
fn output_moves_forward_without_a_freeze_and_counts_every_gap() {
    run_seeds(|seed| {
        let mut schedule = Schedule::new(seed, u64::MAX);
        for epoch in 1..7 {
            let random = &mut schedule.random;
            let lag = random.random_range(0..=MAX_LAG_STEP_COUNT) >> random.random_range(0..4_u32);
            let loss_ratio = [0.0, 0.0, 0.05, 0.5][random.random_range(0..4)];
            let outage_length = random.random_range(0..700_u64) * random.random_range(0..2_u64);
            schedule.run_epoch(epoch, lag, loss_ratio, outage_length);
        }
    });
}

#[test]
fn move_to_a_lagging_feed_loses_and_repeats_nothing() {
    run_seeds(|seed| {
        let is_looped = seed % 2 == 1;
        let mut schedule = Schedule::new(seed, if is_looped { 752 } else { u64::MAX });
        let mut lag = 0;
        for epoch in 1..4 {
            assert_eq!(schedule.run_epoch(epoch, lag, 0.0, 0), 0, "seed {seed}");
            lag += schedule
                .random
                .random_range(70_u64..if is_looped { 170 } else { 400 });
        }
    });
}

#[test]
fn move_to_a_feed_that_lags_by_minutes_repeats_nothing_across_the_wraparound() {
    run_seeds(|seed| {
        let mut schedule = Schedule::new(seed, u64::MAX);
        let lag = schedule.random.random_range(1_100..30_000) >> (seed % 3);
        schedule.step = WRAPAROUND_STEP + schedule.random.random_range(0..lag);
        schedule.run_epoch(1, 0, 0.0, 0);
        // The waiting viewer follows further takeovers, and the feed may lose packets.
        let (loss_ratio, first_number) = ([0.0, 0.05][seed as usize % 2], schedule.played_number);
        for epoch in 2..1_000 {
            schedule.run_epoch(epoch, lag, loss_ratio, 0);
            if schedule.played_number > first_number {
                return;
            }
        }
        panic!("seed {seed}: playback has not resumed");
    });
}

#[test]
fn sealer_that_opens_a_file_after_the_last_played_packet_may_repeat_it() {
    for (opened_step, expected_play) in [(None, false), (Some(900), false), (Some(3_000), true)] {
        let mut schedule = Schedule::new(1, u64::MAX);
        let mut chunk_counts = Vec::new();
        for epoch in [1, 2] {
            schedule.step = u64::from(epoch - 1) * 3_000;
            let position = schedule.enter_epoch(epoch);
            let mut history = SourceHistory::default();
            history.record_packet(0, Packet::new(&create_packet(0)));
            let opened_at = opened_step.map(|step| get_time(step * STEP_MS));
            (schedule.playout).set_history(Epoch(epoch), history, opened_at);
            chunk_counts.push(schedule.deliver_encoder(epoch, position, 0, 0, 80 / epoch));
        }
        assert_eq!(
            chunk_counts[1] > 0,
            expected_play,
            "opened at {opened_step:?}"
        );
    }
}

/// See journal/rewinds-on-lagging-feeds.md.
#[test]
#[should_panic(expected = "rewind from")]
fn move_to_a_feed_that_lags_by_most_of_a_short_loop_repeats_nothing() {
    for seed in 0..10 {
        let mut schedule = Schedule::new(seed, 208);
        schedule.run_epoch(1, 0, 0.0, 0);
        schedule.run_epoch(2, 180, 0.0, 0);
    }
}

#[test]
fn new_viewer_plays_a_separate_encoder_within_half_a_second() {
    let mut schedule = Schedule::new(1, u64::MAX);
    let position = schedule.enter_epoch(1);
    let mut history = SourceHistory::default();
    for number in 1_000..2_000 {
        let index = position / PACKET_SIZE as u64 + number - 2_000;
        history.record_packet(index, Packet::new(&create_packet(number)));
    }
    (schedule.playout).set_history(Epoch(1), history.summarize(), None);
    assert!(schedule.deliver_encoder(1, position, 0, 2_000, 3) > 0);
    let position = schedule.enter_epoch(2);
    assert!(schedule.deliver_encoder(2, position, 1, 1_050, 3) > 0);
}

#[test]
fn takeover_inside_a_frame_that_exceeds_a_block_loses_nothing() {
    let mut schedule = Schedule::new(1, u64::MAX);
    let position = schedule.enter_epoch(1);
    let untimed_numbers = (1..).filter(|number| number % PCR_INTERVAL != 0);
    let packets = Vec::from_iter(
        [0].into_iter()
            .chain(untimed_numbers)
            .take(40)
            .map(create_packet),
    );
    let mut played = Vec::new();
    for (epoch, indices) in [(1, 0..20), (2, 10..40)] {
        let Fixture { epochs, .. } = &mut schedule.fixture;
        let now = get_time(schedule.step * STEP_MS);
        if epoch == 2 {
            epochs.push_epoch(now, create_epoch(2), create_boundary(2), now);
        }
        let header = BlockHeader {
            block: BlockId::new(Epoch(epoch), 0),
            position: position + (indices.start * PACKET_SIZE) as u64,
            has_discontinuity: false,
            sealed_at: now,
            age_ms: 0,
        };
        let media = packets[indices].concat();
        let chunk_mask = proofcast_proto::create_mask(media.len().div_ceil(CHUNK_SIZE));
        (schedule.fixture).store_block(&seal_block(header, media), chunk_mask);
        let Fixture { blocks, epochs, .. } = &schedule.fixture;
        let output = (schedule.playout).advance_cursor(now, millis(2_000), blocks, epochs);
        played.extend(output.chunks.into_iter().flat_map(|chunk| chunk.bytes));
    }
    assert!(played == packets.concat());
}

impl Schedule {
    fn new(seed: u64, loop_length: u64) -> Self {
        Self {
            seed,
            random: create_random(seed),
            playout: Playout::default(),
            fixture: Fixture::new(0),
            step: MAX_LAG_STEP_COUNT,
            loop_length,
            played_number: None,
        }
    }

    /// Enters `epoch` by a takeover or a move, and returns its first position, which is arbitrary.
    fn enter_epoch(&mut self, epoch: u32) -> u64 {
        let now = get_time(self.step * STEP_MS);
        let error = (self.random.random_range(-4_000..4_000_i64)
            >> self.random.random_range(0..8_u32))
            * PACKET_SIZE as i64;
        let position = (self.playout.position).unwrap_or(100_000 * PACKET_SIZE as u64);
        let start = create_boundary(epoch);
        if epoch == 1 || self.random.random_bool(0.5) {
            self.fixture.blocks.clear();
            self.fixture.epochs.clear_epochs();
            let keeps_position = self.random.random_bool(0.5);
            self.playout
                .start_at(now, start.first_block, keeps_position);
        }
        (self.fixture.epochs).push_epoch(now, create_epoch(epoch), start, now);
        position.saturating_add_signed(error)
    }

    /// Returns the count of gaps in the output. `lag` and `outage_length` are in steps.
    fn run_epoch(&mut self, epoch: u32, lag: u64, loss_ratio: f64, outage_length: u64) -> usize {
        let (mut position, mut gap_count) = (self.enter_epoch(epoch), 0);
        let block_count = match (epoch, self.loop_length < u64::MAX) {
            // A viewer must have played across a loop's seam to order the packets on both sides of it.
            (1, true) => self.random.random_range(25..90),
            _ => self.random.random_range(8..90_u32) >> self.random.random_range(0..3_u32),
        };
        let outage_start = self.step + self.random.random_range(0..500);
        println!(
            "seed {}, step {}, played {:?}: {block_count} blocks, lag {lag}, loss {loss_ratio}, \
             outage of {outage_length} at {outage_start}",
            self.seed, self.step, self.played_number
        );
        let (mut previous_number, mut unplayed_count) = (self.step - lag, 0);
        for sequence in 0..block_count {
            let steps = self.step + 1..=self.step + BLOCK_STEP_COUNT;
            self.step += BLOCK_STEP_COUNT;
            let numbers = Vec::from_iter(
                steps
                    .filter(|step| !(outage_start..outage_start + outage_length).contains(step))
                    .filter(|_| !self.random.random_bool(loss_ratio))
                    .map(|step| step - lag),
            );
            let last_number = numbers.last().copied().unwrap_or(previous_number);
            let header = BlockHeader {
                block: BlockId::new(Epoch(epoch), sequence),
                position,
                has_discontinuity: last_number - previous_number != numbers.len() as u64,
                sealed_at: get_time(self.step * STEP_MS),
                age_ms: (BLOCK_STEP_COUNT * STEP_MS) as u16,
            };
            previous_number = last_number;
            position += (numbers.len() * PACKET_SIZE) as u64;
            gap_count += self.play_block(header, &numbers);
            unplayed_count += numbers
                .iter()
                .filter(|number| Some(**number) > self.played_number)
                .count() as u64;
            assert!(
                unplayed_count <= MAX_SKIPPED_STEP_COUNT,
                "seed {}: freeze at {:?} while epoch {epoch} has {last_number}",
                self.seed,
                self.played_number
            );
        }
        gap_count
    }

    /// Delivers the packets of `encoder` from `first_number` on, and returns the count of played chunks.
    fn deliver_encoder(
        &mut self,
        epoch: u32,
        mut position: u64,
        encoder: u8,
        first_number: u64,
        block_count: u32,
    ) -> usize {
        let mut chunk_count = 0;
        for sequence in 0..block_count {
            self.step += BLOCK_STEP_COUNT;
            let start = first_number + u64::from(sequence) * BLOCK_STEP_COUNT;
            let media = Vec::from_iter((start..start + BLOCK_STEP_COUNT).flat_map(|number| {
                let mut packet = create_packet(number);
                packet[30] = encoder;
                packet
            }));
            let header = BlockHeader {
                block: BlockId::new(Epoch(epoch), sequence),
                position,
                has_discontinuity: epoch > 1 && sequence == 0,
                sealed_at: get_time(self.step * STEP_MS),
                age_ms: (BLOCK_STEP_COUNT * STEP_MS) as u16,
            };
            position += media.len() as u64;
            chunk_count += self.deliver_block(header, media).chunks.len();
        }
        chunk_count
    }

    fn deliver_block(&mut self, header: BlockHeader, media: Vec<u8>) -> PlayoutOutput {
        let chunk_mask = proofcast_proto::create_mask(media.len().div_ceil(CHUNK_SIZE));
        (self.fixture).store_block(&seal_block(header, media), chunk_mask);
        let Fixture { blocks, epochs, .. } = &mut self.fixture;
        let output = (self.playout).advance_cursor(header.sealed_at, millis(2_000), blocks, epochs);
        blocks.remove_expired(header.sealed_at, self.playout.current_block());
        output
    }

    /// Delivers the packets `numbers`, checks the output, and returns the count of its gaps.
    fn play_block(&mut self, header: BlockHeader, numbers: &[u64]) -> usize {
        let media = Vec::from_iter(
            numbers
                .iter()
                .flat_map(|number| create_packet(number % self.loop_length)),
        );
        let output = self.deliver_block(header, media.clone());
        let played = Vec::from_iter(output.chunks.into_iter().flat_map(|chunk| chunk.bytes));
        let context = format!("seed {}, block {:?}", self.seed, header.block);
        assert!(media.ends_with(&played), "{context}");
        let mut gap_count = 0;
        for &number in &numbers[numbers.len() - played.len() / PACKET_SIZE..] {
            let previous = self.played_number.replace(number).unwrap_or(number - 1);
            assert!(
                number > previous,
                "{context}: rewind from {previous} to {number}"
            );
            gap_count += usize::from(number > previous + 1);
        }
        let is_counted = output.skipped_chunk_count + output.discontinuity_count > 0;
        assert!(gap_count == 0 || is_counted, "{context}: uncounted gap");
        gap_count
    }
}

fn run_seeds(run_schedule: fn(u64)) {
    let seed_count =
        std::env::var("PROOFCAST_SEED_COUNT").map_or(100, |count| count.parse().unwrap());
    let failed_seeds =
        (0..seed_count).filter(|&seed| std::panic::catch_unwind(|| run_schedule(seed)).is_err());
    assert_eq!(Vec::from_iter(failed_seeds), [0_u64; 0]);
}

fn create_packet(number: u64) -> [u8; PACKET_SIZE] {
    let mut packet = [0; PACKET_SIZE];
    packet[..4].copy_from_slice(&[0x47, 0x01, 0x00, 0x10 | (number % 16) as u8]);
    if number.is_multiple_of(PCR_INTERVAL) {
        packet[3] |= 0x20;
        packet[4..6].copy_from_slice(&[7, 0x10]);
        packet[6..12].copy_from_slice(&((number * STEP_MS * 90) << 15).to_be_bytes()[2..]);
    }
    packet[20..28].copy_from_slice(&number.to_be_bytes());
    packet
}
