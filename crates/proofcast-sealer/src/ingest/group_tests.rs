//! The ingests of a group, which exchange reports, blocks and payloads without delay.

use std::ops::Range;

use bytes::Bytes;
use proofcast_proto::wire::{decode_message, encode_message};
use proofcast_proto::{PACKET_SIZE, Time, millis};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::tests::{create_packet, create_timed_packet};
use super::{BlockSealer, FeedState, Ingest, PacketNotes, convert_to_index};

/// Each encoder writes one packet per step.
const STEP_MS: u64 = 10;
const START_POINT_INTERVAL: u64 = 50;
const VIDEO_PID: u16 = 0x100;

/// The first packet number of a second encoder.
const OTHER_ENCODER: u64 = 1_000_000;

struct Group {
    step: u64,
    ingests: [Ingest; 3],
    /// The processes before this index have stopped.
    active_index: usize,
    /// The standbys exchange nothing with the active splitter before this step.
    connected_step: u64,
    /// A standby that exchanges nothing.
    silent_index: Option<usize>,
    report_cursors: [Option<u64>; 3],
    /// Each block's position, media, seal time and notes.
    blocks: Vec<(u64, Bytes, Time, PacketNotes)>,
    /// The count of blocks that each process has.
    block_counts: [usize; 3],
    sealer: BlockSealer,
    /// The numbers of the sealed packets.
    output: Vec<u64>,
}

#[test]
fn packets_that_only_a_standby_has_are_not_inserted_into_a_complete_feed() {
    for (pid, interval) in [(0x200, 1), (0x200, 120), (VIDEO_PID, 120), (VIDEO_PID, 30)] {
        let mut group = Group::new();
        group.run_until(300, |_, step| Some(step));
        for step in (300..900).step_by(interval) {
            // The counter continues that of the video.
            let (now, packet) = (
                group.get_time(),
                create_packet(pid, step, OTHER_ENCODER + step),
            );
            group.ingests[1].handle_media(now, &packet.to_vec().into(), false);
            group.run_until(step + interval as u64, |_, step| Some(step));
        }
        assert_eq!(
            group.list_run_starts(),
            [0],
            "PID {pid}, interval {interval}"
        );
    }
}

#[test]
fn successor_with_a_lagging_feed_continues_after_the_newest_block() {
    for is_lost_by_third_feed in [false, true] {
        let get_number = |index: usize, step: u64| {
            let is_lost = |number: &u64| is_lost_by_third_feed && index == 2 && *number == 470;
            (step.checked_sub([0, 100, 60][index])).filter(|number| !is_lost(number))
        };
        let mut group = Group::new();
        group.run_until(460, get_number);
        group.connected_step = u64::MAX;
        group.run_until(500, get_number);
        group.take_over();
        group.run_until(900, get_number);
        assert_eq!(group.list_run_starts(), [0]);
    }
}

#[test]
fn successor_with_a_separate_encoder_continues_from_the_copy_of_another_standby() {
    let get_number = |index, step| Some(step + if index == 1 { OTHER_ENCODER } else { 0 });
    let mut group = Group::new();
    group.run_until(1_000, get_number);
    assert_eq!(
        group.get_feed_states(),
        [FeedState::Separate, FeedState::Usable]
    );
    group.take_over();
    group.run_until(2_500, get_number);
    assert_eq!(group.list_run_starts(), [0]);
}

#[test]
fn timeline_returns_to_the_own_feed_at_a_start_point_after_each_stall() {
    let mut group = Group::new();
    group.run_until(2_900, |index, step| match index {
        1 => Some(OTHER_ENCODER + step),
        _ => (step < 1_000 || step % 1_000 >= 80).then_some(step),
    });
    let starts = group.list_run_starts();
    let own_starts = starts
        .iter()
        .map(|start| (*start < OTHER_ENCODER).then_some(*start));
    assert_eq!(
        Vec::from_iter(own_starts),
        [Some(0), None, Some(1_150), None, Some(2_150)]
    );
    assert_eq!(
        group.get_feed_states(),
        [FeedState::Separate, FeedState::Usable]
    );
}

#[test]
fn timeline_does_not_rewind_to_an_own_feed_that_lags_its_substitute() {
    let mut group = Group::new();
    group.run_until(2_500, |index, step| match index {
        0 => (!(1_000..1_080).contains(&step)).then_some(step),
        _ => (step >= 990).then_some(step + 600),
    });
    assert_eq!(group.list_run_starts().len(), 2);
    assert!(group.output.is_sorted());
}

#[test]
fn repair_continues_from_the_other_standby_if_its_source_stops_before_it_replies() {
    for stop_step in 305..320 {
        let get_number = |index, step| (index > 0 || !(300..370).contains(&step)).then_some(step);
        let mut group = Group::new();
        group.run_until(stop_step, get_number);
        group.silent_index = Some(1);
        group.run_until(1_500, get_number);
        assert_eq!(group.list_run_starts(), [0], "stop at step {stop_step}");
    }
}

#[test]
fn standby_feed_that_is_switched_to_another_programme_stops_being_a_copy() {
    for loss_step in [420, 460, 520, 1_400] {
        let mut group = Group::new();
        group.run_until(2_000, |index, step| match index {
            0 => (!(loss_step..loss_step + 26).contains(&step)).then_some(step),
            1 => Some(step + if step < 400 { 0 } else { OTHER_ENCODER + 5 }),
            _ => None,
        });
        assert_eq!(group.list_run_starts(), [0, loss_step + 26]);
        assert_eq!(group.ingests[1].skew(), None);
    }
}

#[test]
fn timeline_returns_from_a_standby_feed_that_was_switched_during_an_outage_of_the_own_feed() {
    let mut group = Group::new();
    group.run_until(2_500, |index, step| match index {
        0 => (!(1_000..1_200).contains(&step)).then_some(step),
        1 => Some(step + if step < 1_100 { 0 } else { OTHER_ENCODER + 5 }),
        _ => None,
    });
    assert_eq!(group.list_run_starts().len(), 3);
    assert!(group.output.last() < Some(&OTHER_ENCODER));
}

#[test]
fn takeover_between_lossy_feeds_never_moves_backward() {
    for seed in 0..12 {
        let mut random = StdRng::seed_from_u64(seed);
        let (lag, loss_ratio) = (
            random.random_range(0..800_u64),
            random.random_range(0.2..0.6),
        );
        let losses = Vec::from_iter((0..6_000).map(|_| random.random_bool(loss_ratio)));
        let get_number = |index: usize, step: u64| {
            let number = step.checked_sub(*[0, lag].get(index)?)?;
            (step < 900 || !losses[step as usize * 2 + index]).then_some(number)
        };
        let mut group = Group::new();
        group.run_until(1_900, get_number);
        group.take_over();
        group.run_until(3_000, get_number);
        let backward_step = group.output.windows(2).find(|pair| pair[0] >= pair[1]);
        assert_eq!(backward_step, None, "seed {seed}, lag {lag}");
        assert!(group.output.last() > Some(&(2_800 - lag)), "seed {seed}");
    }
}

#[test]
fn takeover_loses_no_packet_that_waited_for_the_cross_check() {
    let get_number = |index: usize, step: u64| {
        let number = step.checked_sub(*[0, 150].get(index)?)?;
        (![500..505, 800..805][index].contains(&number)).then_some(number)
    };
    let mut group = Group::new();
    group.run_until(910, get_number);
    group.take_over();
    group.run_until(1_500, get_number);
    assert!(group.output.contains(&502) && group.output.contains(&1_000));
    assert!(group.output.contains(&802), "held packets were lost");
}

#[test]
fn takeover_keeps_every_packet_that_the_active_splitter_held_back() {
    let seed_count =
        std::env::var("PROOFCAST_SEED_COUNT").map_or(40, |count| count.parse().unwrap());
    for seed in 0..seed_count {
        let mut random = StdRng::seed_from_u64(seed);
        let (lag, stop_step) = (
            random.random_range(30..210_u64),
            random.random_range(650..2_500_u64),
        );
        // The active splitter has received the standby's lost packets before it stops.
        let loss_end = stop_step - random.random_range(20..lag).min(stop_step - 600);
        let losses = [530, loss_end].map(|end| end - random.random_range(1..16)..end);
        let get_number = |index: usize, step: u64| {
            let number = step.checked_sub(*[0, lag].get(index)?)?;
            (!losses[index].contains(&number)).then_some(number)
        };
        let mut group = Group::new();
        group.run_until(stop_step, get_number);
        group.take_over();
        group.run_until(stop_step + 1_500, get_number);
        let gap = group.output.windows(2).find(|pair| pair[0] + 1 != pair[1]);
        assert_eq!(
            gap, None,
            "seed {seed}, lag {lag}, stop at {stop_step}, losses {losses:?}"
        );
        assert!(
            group.output.len() as u64 + lag + 50 > group.step,
            "seed {seed}"
        );
    }
}

#[test]
fn timeline_is_not_delayed_by_the_length_of_a_cut_from_its_only_feed() {
    for cut_step_count in [400, 700, 1_000] {
        let get_number = |index, step| (index == 1 || (index == 0 && step < 300)).then_some(step);
        let mut group = Group::new();
        group.run_until(300, get_number);
        group.connected_step = 300 + cut_step_count;
        group.run_until(group.connected_step + 200, get_number);
        assert!(group.output.is_sorted_by(|a, b| a < b));
        let delay = group.step - group.output.last().unwrap();
        assert!(
            delay <= 250,
            "delay of {delay} steps after a cut of {cut_step_count}"
        );
    }
}

#[test]
fn timeline_follows_the_fastest_copy_without_a_gap() {
    // In percent of the stream rate from step 300 on, with the own feed's constant lag in steps.
    for (rates, lag) in [
        ([10, 100], 0),
        ([30, 100], 0),
        ([70, 100], 0),
        ([95, 100], 0),
        ([100, 100], 170),
        ([100, 100], 500),
        ([100, 100], 1_500),
        ([100, 30], 0),
        ([30, 60], 0),
        ([50, 50], 0),
    ] {
        let mut group = Group::new();
        group.run_paced(4_000, |index, step| {
            let count = step.min(300) + step.saturating_sub(300) * rates.get(index)? / 100;
            Some(0..count.saturating_sub([lag, 0][index]))
        });
        let best_count = 300 + 3_700 * rates[0].max(rates[1]) / 100;
        assert!(
            group
                .output
                .iter()
                .copied()
                .eq(0..group.output.len() as u64),
            "rates {rates:?}, lag {lag}"
        );
        let delay = best_count - group.output.len() as u64;
        assert!(delay <= 125, "rates {rates:?}, lag {lag}: {delay} steps");
    }
}

#[test]
fn timeline_leaves_a_slow_encoder_for_a_separate_one_only_if_that_is_faster() {
    for (rates, expected_run_count) in [
        ([30, 100], 2),
        ([90, 100], 2),
        ([50, 50], 1),
        ([100, 30], 1),
    ] {
        let mut group = Group::new();
        group.run_paced(4_000, |index, step| {
            let count = step.min(300) + step.saturating_sub(300) * rates.get(index)? / 100;
            let first_number = index as u64 * OTHER_ENCODER;
            Some(first_number..first_number + count)
        });
        let gaps = (group.output.windows(2)).filter(|pair| pair[0] + 1 != pair[1]);
        assert_eq!(gaps.count() + 1, expected_run_count, "rates {rates:?}");
        let best_count = 300 + 3_700 * rates[0].max(rates[1]) / 100;
        let last_number = group.output.last().unwrap() % OTHER_ENCODER;
        assert!(last_number + 125 >= best_count, "rates {rates:?}");
    }
}

#[test]
fn timeline_waits_for_a_copy_that_lags_beyond_the_retention() {
    for is_takeover in [false, true] {
        let slow_index = usize::from(is_takeover);
        let get_numbers = |index: usize, step: u64| match index {
            _ if index == slow_index => Some(0..step.min(300) + step.saturating_sub(2_300)),
            2 => None,
            _ => Some(0..step.min(3_500)),
        };
        let mut group = Group::new();
        group.run_paced(3_500, get_numbers);
        if is_takeover {
            assert_eq!(group.get_feed_states()[0], FeedState::Dead);
            group.take_over();
        }
        group.run_paced(6_000, get_numbers);
        assert!(
            group
                .output
                .iter()
                .copied()
                .eq(0..group.output.len() as u64)
        );
        assert!(group.output.len() > 3_900, "is_takeover {is_takeover}");
    }
}

#[test]
fn timeline_waits_for_a_copy_that_precedes_its_first_packet() {
    for (is_takeover, lag) in [
        (false, 500),
        (false, 2_000),
        (true, 500),
        (true, 2_000),
        (true, 9_000),
    ] {
        let get_numbers = |index: usize, step: u64| match index {
            0 => Some(0..lag + step.min(300)),
            1 => Some(0..step),
            _ => None,
        };
        let mut group = Group::new();
        group.run_paced(300, get_numbers);
        if is_takeover {
            group.take_over();
        }
        group.run_paced(lag + 800, get_numbers);
        let context = format!("is_takeover {is_takeover}, lag {lag}");
        assert!(group.output.is_sorted_by(|a, b| a < b), "{context}");
        assert!(group.output.last() > Some(&(lag + 700)), "{context}");
    }
}

#[test]
fn timeline_skips_the_old_packets_that_a_woken_standby_reads_before_the_live_ones() {
    let mut group = Group::new();
    group.run_paced(2_600, |index, step| {
        [Some(0..step.min(2_500)), Some(0..0), None][index].clone()
    });
    group.run_paced(2_601, |index, step| {
        (index == 1).then_some(0..300 + (step - 2_600) * 200)
    });
    group.run_paced(3_000, |index, step| (index == 1).then_some(0..step));
    assert!(group.output.is_sorted_by(|a, b| a < b));
    assert!(group.output.last() > Some(&2_800));
}

/// Known bug (LOSS-12): the stream does not stall for over 2.2 s to repair a single loss.
#[test]
#[should_panic(expected = "the loss was not repaired")]
fn single_loss_is_repaired_from_a_standby_that_lags_by_three_seconds() {
    let mut group = Group::new();
    group.run_until(1_500, |index, step| {
        (step.checked_sub(*[0, 300].get(index)?)).filter(|_| (index, step) != (0, 800))
    });
    assert!(group.output.contains(&1_000));
    assert!(group.output.contains(&800), "the loss was not repaired");
}

/// Known bug (WRONG-6): a first loss that shows in no counter and no silence is sealed before a
/// lagging standby has reported those packets.
#[test]
#[should_panic(expected = "the loss was neither repaired nor marked")]
fn first_loss_without_a_sign_is_repaired_or_marked() {
    let mut group = Group::new();
    group.run_until(1_200, |index, step| match index {
        0 => Some(step + if step < 800 { 0 } else { 16 }),
        1 => step.checked_sub(100),
        _ => None,
    });
    assert!(group.output.contains(&1_000));
    let loss_index = group.ingests[0].timeline().packets().last_loss_index();
    assert!(
        group.output.contains(&800) || loss_index.is_some(),
        "the loss was neither repaired nor marked"
    );
}

impl Group {
    fn new() -> Self {
        let ingests = [(); 3].map(|()| Ingest::new());
        Self {
            step: 0,
            active_index: 0,
            connected_step: 0,
            silent_index: None,
            report_cursors: [None; 3],
            blocks: Vec::new(),
            block_counts: [0; 3],
            sealer: BlockSealer::new(0, Time::ZERO),
            output: Vec::new(),
            ingests,
        }
    }

    fn get_time(&self) -> Time {
        Time::ZERO + millis(self.step * STEP_MS)
    }

    /// `get_number` maps a process's index and a step to the number of the packet that it receives.
    fn run_until(&mut self, end_step: u64, get_number: impl Fn(usize, u64) -> Option<u64>) {
        while self.step < end_step {
            let now = self.get_time();
            for (index, ingest) in self.ingests.iter_mut().enumerate() {
                if let Some(number) = get_number(index, self.step) {
                    let packet = create_packet(VIDEO_PID, number, number).to_vec().into();
                    ingest.handle_media(now, &packet, number % START_POINT_INTERVAL == 0);
                }
            }
            if self.step >= self.connected_step {
                self.exchange_messages(now);
            }
            self.seal_block(now);
            self.step += 1;
        }
    }

    /// `get_numbers` gives all the packets that a process has received by a step. Each has a PCR.
    fn run_paced(&mut self, end_step: u64, get_numbers: impl Fn(usize, u64) -> Option<Range<u64>>) {
        while self.step < end_step {
            let (now, step) = (self.get_time(), self.step);
            for (index, ingest) in self.ingests.iter_mut().enumerate() {
                let [start, end] = [step, step + 1]
                    .map(|step| get_numbers(index, step).map_or(0, |numbers| numbers.end));
                for number in start..end {
                    let packet = create_timed_packet(number);
                    let is_start_point = number % START_POINT_INTERVAL == 0;
                    ingest.handle_media(now, &packet.to_vec().into(), is_start_point);
                }
            }
            self.run_until(step + 1, |_, _| None);
        }
    }

    /// The successor gets every block.
    fn take_over(&mut self) {
        self.replicate_timeline(self.active_index + 1);
        self.active_index += 1;
        let (now, successor) = (self.get_time(), &mut self.ingests[self.active_index]);
        successor.adopt_held_packets();
        successor.expect_feed(now, 2);
        self.sealer = BlockSealer::new(successor.timeline().packets().end_index(), now);
        (self.connected_step, self.report_cursors) = (self.step + 70, [None; 3]);
    }

    fn replicate_timeline(&mut self, index: usize) {
        for (position, media, sealed_at, notes) in &self.blocks[self.block_counts[index]..] {
            self.ingests[index].handle_block(*position, media, *sealed_at, notes);
        }
        self.block_counts[index] = self.blocks.len();
    }

    fn exchange_messages(&mut self, now: Time) {
        let held_report = (self.ingests[self.active_index].poll_held_report(now))
            .map(|report| encode_message(&report));
        for index in self.active_index + 1..3 {
            if self.silent_index == Some(index) {
                continue;
            }
            self.replicate_timeline(index);
            if let Some(report) = &held_report {
                self.ingests[index].handle_held_report(now, decode_message(report).unwrap());
            }
            let report =
                self.ingests[index].create_feed_report(now, &mut self.report_cursors[index]);
            self.ingests[self.active_index].handle_feed_report(now, index, report);
        }
        for index in self.active_index..3 {
            for request in self.ingests[index].handle_tick(now) {
                if request.server_index.is_some() && request.server_index == self.silent_index {
                    continue;
                }
                let server = &self.ingests[request.server_index.unwrap_or(self.active_index)];
                let reply = server.handle_payload_request(&request.fingerprints);
                self.ingests[index].handle_payload_reply(now, &reply);
            }
        }
    }

    fn seal_block(&mut self, now: Time) {
        let active = &mut self.ingests[self.active_index];
        active.extend_timeline(now);
        let block = (self.sealer).cut_block(
            now,
            Default::default(),
            active.timeline(),
            &Default::default(),
        );
        let numbers = (block.media.chunks(PACKET_SIZE))
            .map(|packet| u64::from_be_bytes(packet[20..28].try_into().unwrap()));
        self.output.extend(numbers);
        let position = block.header.position;
        let indices = convert_to_index(position)..convert_to_index(self.sealer.next_position());
        let notes = PacketNotes::new(now, active.timeline().packets(), indices);
        self.blocks.push((position, block.media.into(), now, notes));
    }

    fn get_feed_states(&self) -> [FeedState; 2] {
        [1, 2].map(|index| self.ingests[index].get_feed_state(self.get_time()))
    }

    /// Returns the first number of each run of consecutive packets. The output must not have stalled.
    fn list_run_starts(&self) -> Vec<u64> {
        assert!(self.output.len() as u64 + 150 > self.step);
        let later_starts =
            (self.output.windows(2)).filter_map(|pair| (pair[0] + 1 != pair[1]).then_some(pair[1]));
        std::iter::once(self.output[0])
            .chain(later_starts)
            .collect()
    }
}
