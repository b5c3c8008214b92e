//! Sparse samples of everything that a source has written, by which two streams are ordered at any lag.
//!
//! The samples depend only on the content, so two copies of a stream select the same packets, and two
//! encoders select different packets at the same timestamps. See journal/forward-only-output.md.

mod clock_samples;
mod payload_samples;
mod settings;
#[cfg(test)]
mod tests;

use std::time::Duration;

use proofcast_media::{Packet, Timestamp};
use serde::{Deserialize, Serialize};

use self::clock_samples::{ClockSamples, convert_to_ticks};
use self::payload_samples::PayloadSamples;
use self::settings::Settings;

/// Timestamps wrap, so those of an unrelated encoder are as often behind as ahead. A stream that is
/// further behind than this, and precedes everything that the history covers, is another source.
pub const MAX_UNPROVEN_LAG: Duration = Duration::from_secs(15 * 60);

/// An encoder whose start has arrived up to this long before a stream's last packet counts as started after it.
const RESTART_TOLERANCE: Duration = Duration::from_millis(500);

/// A recorded history has samples at intervals of at most 1/32 of their distance to the nearer end.
const RECORDED_DENSITY: i64 = 64;

/// The same for a summary, which then has about 50 samples of a clock that has run for two hours.
const SUMMARY_DENSITY: i64 = 4;

const MAX_RUN_COUNT: usize = 4;
const SUMMARY_RUN_COUNT: usize = 2;

/// A PCR, video, audio, and one more.
const MAX_CLOCK_COUNT: usize = 4;

/// Bounds the search for a packet's continuity counter.
const MAX_PID_COUNT: usize = 32;

/// Exceeds the packets between two timestamps of an ordinary stream, so that has no payload samples.
const MIN_UNTIMED_PACKET_COUNT: u32 = 2_048;

/// A muxer writes at least a PAT and a PMT before its first timestamp.
const MIN_TABLE_COUNT: u8 = 2;

/// Keeps the sums of a decoded history's values within `i64`.
const MAX_MAGNITUDE: u64 = 1 << 57;

/// Packets are identified by their index in the stream, which is their position divided by their size.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SourceHistory {
    /// Oldest first.
    runs: Vec<Run>,
    payloads: PayloadSamples,
    end_index: i64,
    #[serde(skip)]
    recorder: Recorder,
}

/// Where a packet of another stream lies relative to the end of a [`SourceHistory`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum SourceOrder {
    /// It may be a lagging copy.
    Earlier,
    /// It continues the timestamps.
    Later,
    /// It is proven to come from another encoder, or to follow a restart of the timestamps.
    NewSource,
    /// The history lacks its clock, or shares no payload with its stream.
    Unknown,
}

/// A part of a stream in which the timestamps advance.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
struct Run {
    start_index: i64,
    /// Whether it begins as a muxer does, so that no copy has an earlier timestamp.
    has_encoder_start: bool,
    /// Whether one feed had the previous run and then this one. A change of feed proves no restart.
    is_restart: bool,
    settings: Settings,
    clocks: Vec<ClockSamples>,
}

#[derive(Clone, Debug, Default, PartialEq)]
struct Recorder {
    /// The last continuity counter of each PID.
    counters: Vec<(u16, u8)>,
    untimed_packet_count: u32,
    /// Whether indices were skipped since the last timestamp.
    has_skipped_indices: bool,
    /// The tables so far, while every packet has been the first of its PID.
    initial_table_count: Option<u8>,
}

impl SourceHistory {
    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    /// The index after the last recorded packet.
    pub fn end_index(&self) -> u64 {
        self.end_index as u64
    }

    /// Returns the index at which the timestamps last restarted.
    pub fn find_restart_index(&self) -> Option<u64> {
        Some(self.runs.get(1..)?.last()?.start_index as u64)
    }

    /// Returns the count of packets that the history spans.
    pub fn count_packets(&self) -> u64 {
        (self.runs.first()).map_or(0, |run| self.end_index.abs_diff(run.start_index))
    }

    /// Returns whether the latest packets have timestamps that order them.
    pub fn has_timestamps(&self) -> bool {
        self.recorder.untimed_packet_count < MIN_UNTIMED_PACKET_COUNT
            && (self.runs.iter()).any(|run| run.clocks.iter().any(ClockSamples::has_advanced))
    }

    /// Ignores a packet whose `index` precedes the end.
    pub fn record_packet(&mut self, index: u64, packet: Packet) {
        let index = index.min(MAX_MAGNITUDE) as i64;
        if self.is_empty() {
            self.recorder.initial_table_count = Some(0);
            self.start_run(index);
        } else if index < self.end_index {
            return;
        } else if index > self.end_index {
            self.recorder.has_skipped_indices = true;
            self.record_gap();
        }
        self.end_index = index + 1;
        if !self.recorder.check_continuity(packet) {
            self.record_gap();
        }
        let timestamp = Timestamp::parse(packet);
        if self
            .recorder
            .check_encoder_start(packet, timestamp.is_some())
        {
            self.get_current_run().has_encoder_start = true;
        }
        self.recorder.untimed_packet_count = self.recorder.untimed_packet_count.saturating_add(1);
        if let Some(timestamp) = timestamp {
            self.record_timestamp(index, packet, timestamp);
            self.get_current_run().settings.record_packet(packet);
        } else if !self.has_timestamps() {
            self.payloads.record_packet(index, packet);
        }
    }

    /// Notes that the feed has lost an unknown count of packets before the next one.
    pub fn record_outage(&mut self) {
        self.payloads.record_outage(self.end_index);
    }

    /// Notes that another feed continues at `index`.
    pub fn record_source_change(&mut self, index: u64) {
        if !self.is_empty() {
            self.start_run((index.min(MAX_MAGNITUDE) as i64).max(self.end_index));
        }
    }

    /// Renumbers the packets, so that the next one has `end_index`.
    pub fn move_end_to(&mut self, end_index: u64) {
        let offset = end_index.min(MAX_MAGNITUDE) as i64 - self.end_index;
        self.end_index += offset;
        (self.runs.iter_mut()).for_each(|run| run.start_index += offset);
        self.payloads.shift_indices(offset);
    }

    /// Notes that the packets of `other` before this history's end were skipped, and so precede it too.
    pub fn record_skipped_payloads(&mut self, other: &Self) {
        (self.payloads).extend_samples(&other.payloads, 0..self.end_index);
    }

    /// Continues with the source of `other` at its packet `index`, and keeps the earlier runs.
    pub fn continue_with(&mut self, mut other: Self, index: u64) {
        if !self.is_empty() {
            self.move_end_to(index);
            other.runs.drain(..other.find_run_index(index).unwrap_or(0));
            (other.runs.iter_mut().take(1)).for_each(|run| run.is_restart = false);
            other.runs.splice(..0, self.runs.drain(..));
            (other.runs).drain(..other.runs.len().saturating_sub(MAX_RUN_COUNT));
        }
        *self = other;
    }

    /// Returns the history with only the samples that are worth sending.
    pub fn summarize(&self) -> Self {
        let first_index = self.runs.len().saturating_sub(SUMMARY_RUN_COUNT);
        let runs = self.runs[first_index..].iter().map(|run| Run {
            clocks: run.clocks.iter().map(ClockSamples::summarize).collect(),
            ..*run
        });
        Self {
            runs: runs.collect(),
            payloads: self.payloads.summarize(self.end_index),
            end_index: self.end_index,
            recorder: Recorder::default(),
        }
    }

    /// Returns whether a decoded history is within the bounds that the other methods rely on.
    pub fn is_well_formed(&self) -> bool {
        let is_well_formed = |run: &Run| {
            is_bounded(run.start_index)
                && run.clocks.len() <= MAX_CLOCK_COUNT
                && run.clocks.iter().all(ClockSamples::is_well_formed)
        };
        self.runs.len() <= MAX_RUN_COUNT
            && (0..=MAX_MAGNITUDE as i64).contains(&self.end_index)
            && self.runs.iter().all(is_well_formed)
            && self.payloads.is_well_formed()
    }

    /// Orders the packet of `offered` that has `index` and `timestamp`. It arrived `elapsed` after
    /// this history's last packet.
    ///
    /// Each run that the packet may belong to, and each restart that it may follow, is a hypothesis.
    /// Only a loop leaves several, and then the one that needs the smallest skew between the feeds counts.
    pub fn order_timestamp(
        &self,
        offered: &Self,
        index: u64,
        timestamp: Timestamp,
        elapsed: Duration,
    ) -> SourceOrder {
        let empty_run = Run::default();
        let run_index = offered.find_run_index(index);
        let offered_run = run_index.map_or(&empty_run, |run_index| &offered.runs[run_index]);
        let elapsed = convert_to_ticks(elapsed);
        let (mut hypotheses, mut later_ticks, mut restarted_ticks) = (Vec::new(), 0, 0);
        let (mut fallback, mut is_current_copy) = (SourceOrder::NewSource, false);
        for (age, run) in self.runs.iter().rev().enumerate() {
            match (run.compare_with(offered_run), run.find_clock(timestamp)) {
                (Some(false), _) => {}
                (_, None) if age == 0 => fallback = SourceOrder::Unknown,
                (_, None) => {}
                (relation, Some(clock)) => {
                    let advance = clock.measure_advance(timestamp);
                    // A copy would have to lag by the encoder's whole age, and start to deliver just now.
                    let is_restarted = offered_run.has_encoder_start
                        && !run.has_encoder_start
                        && (offered_run.find_clock(timestamp)).is_some_and(|offered| {
                            offered.measure_offset(timestamp)
                                <= elapsed + convert_to_ticks(RESTART_TOLERANCE)
                        });
                    let is_plausible = relation.is_some()
                        || clock.covers(timestamp)
                        || advance > 0
                        || !(is_restarted
                            || run.settings.differs_from(offered_run.settings)
                            || -advance > convert_to_ticks(MAX_UNPROVEN_LAG));
                    // An encoder that was replaced has kept running, and one that restarted has not.
                    let order = match age {
                        _ if advance <= restarted_ticks / 2 => SourceOrder::Earlier,
                        0 => SourceOrder::Later,
                        _ => SourceOrder::NewSource,
                    };
                    let skew = (elapsed + later_ticks - advance).abs();
                    is_current_copy |= age == 0 && relation == Some(true);
                    let is_plausible =
                        is_plausible && !(is_current_copy && order == SourceOrder::NewSource);
                    hypotheses.extend(is_plausible.then_some((skew, order)));
                }
            }
            // Another feed's run may have begun long before this history changed to it.
            let ticks = convert_to_ticks(run.get_duration());
            later_ticks += ticks;
            restarted_ticks += ticks * i64::from(run.is_restart);
        }
        let restart_advance =
            run_index.and_then(|index| self.measure_restart(&offered.runs[..=index], timestamp));
        hypotheses.extend(
            restart_advance.map(|advance| ((elapsed - advance).abs(), SourceOrder::NewSource)),
        );
        (hypotheses.into_iter().min_by_key(|(skew, _)| *skew)).map_or(fallback, |(_, order)| order)
    }

    /// Returns by how much the end of `offered`, which arrived `elapsed` later, precedes this history's,
    /// if it may be a lagging copy.
    pub fn measure_lag(&self, offered: &Self, elapsed: Duration) -> Option<Duration> {
        let (timestamp, clock) = offered.runs.last()?.clocks.iter().find_map(|clock| {
            let timestamp = clock.last_timestamp();
            Some((timestamp, self.runs.last()?.find_clock(timestamp)?))
        })?;
        let order = self.order_timestamp(offered, offered.end_index(), timestamp, elapsed);
        let last = clock.last_timestamp();
        (order == SourceOrder::Earlier && self.has_timestamps())
            .then(|| (last.duration_since(timestamp)).min(timestamp.duration_since(last)))
    }

    /// Returns whether both histories end with the packets of one encoder, which plays no loop.
    pub fn is_copy_of(&self, other: &Self) -> bool {
        let is_loop = |history: &Self| match &history.runs[..] {
            [.., previous, last] => last.is_restart && last.compare_with(previous) != Some(false),
            _ => false,
        };
        let runs = self.runs.last().zip(other.runs.last());
        runs.is_some_and(|(run, other)| run.compare_with(other) == Some(true))
            && !(is_loop(self) || is_loop(other))
    }

    /// Returns whether both histories have a sampled payload, even one from before an outage.
    pub fn shares_payload_with(&self, other: &Self) -> bool {
        self.payloads.shares_sample_with(&other.payloads, i64::MIN)
    }

    /// Returns whether `other` has a sampled payload among the last `packet_count` packets.
    pub fn shares_tail_with(&self, other: &Self, packet_count: u64) -> bool {
        let min_index = self.end_index - packet_count.min(MAX_MAGNITUDE) as i64;
        self.payloads.shares_sample_with(&other.payloads, min_index)
    }

    /// Returns the count of packets since the last outage, unless `offered` is known to have passed that.
    pub fn count_packets_since_outage(&self, offered: &Self) -> Option<u64> {
        let index = self.payloads.find_unshared_outage(&offered.payloads)?;
        Some(self.end_index.abs_diff(index))
    }

    /// Orders the packet of `offered` that has `index` by the count of packets since the newest
    /// payload that both histories have.
    pub fn order_payload(&self, offered: &Self, index: u64) -> SourceOrder {
        match self.payloads.find_offset(&offered.payloads) {
            None => SourceOrder::Unknown,
            Some(offset) if (index.min(MAX_MAGNITUDE) as i64) + offset < self.end_index => {
                SourceOrder::Earlier
            }
            Some(_) => SourceOrder::Later,
        }
    }

    /// If `runs` had this history's last run and then restarted, returns the ticks from the end of this
    /// history to `timestamp` of the last of them.
    fn measure_restart(&self, runs: &[Run], timestamp: Timestamp) -> Option<i64> {
        let (current, (offered, earlier)) = (self.runs.last()?, runs.split_last()?);
        let copy_index =
            (earlier.iter()).rposition(|run| current.compare_with(run) == Some(true))?;
        if !runs[copy_index + 1..].iter().all(|run| run.is_restart) {
            return None;
        }
        let copy_end = earlier[copy_index].find_clock(timestamp)?.last_timestamp();
        let skipped: Duration = earlier[copy_index + 1..]
            .iter()
            .map(Run::get_duration)
            .sum();
        Some(
            current
                .find_clock(timestamp)?
                .measure_advance(copy_end)
                .abs()
                + convert_to_ticks(skipped)
                + offered.find_clock(timestamp)?.measure_offset(timestamp),
        )
    }

    fn record_timestamp(&mut self, index: i64, packet: Packet, timestamp: Timestamp) {
        let has_skipped_indices = std::mem::take(&mut self.recorder.has_skipped_indices);
        let clock = self.get_current_run().find_clock(timestamp);
        if clock.is_some_and(|clock| clock.is_restarted_by(timestamp)) {
            self.start_run(index);
            self.get_current_run().is_restart = !has_skipped_indices;
        }
        let clocks = &mut self.get_current_run().clocks;
        let is_full = clocks.len() == MAX_CLOCK_COUNT;
        match clocks.iter_mut().find(|clock| clock.is_clock_of(timestamp)) {
            Some(clock) => clock.record_packet(packet, timestamp),
            None if is_full => {}
            None => clocks.push(ClockSamples::new(packet, timestamp)),
        }
        self.recorder.untimed_packet_count = 0;
    }

    fn record_gap(&mut self) {
        self.recorder.initial_table_count = None;
        (self.get_current_run().clocks.iter_mut()).for_each(ClockSamples::record_gap);
    }

    fn start_run(&mut self, start_index: i64) {
        self.runs.push(Run {
            start_index,
            ..Run::default()
        });
        (self.runs).drain(..self.runs.len().saturating_sub(MAX_RUN_COUNT));
    }

    fn get_current_run(&mut self) -> &mut Run {
        (self.runs.last_mut()).expect("the first packet has started a run")
    }

    fn find_run_index(&self, index: u64) -> Option<usize> {
        (self.runs.iter()).rposition(|run| run.start_index <= index.min(MAX_MAGNITUDE) as i64)
    }
}

impl Run {
    fn find_clock(&self, timestamp: Timestamp) -> Option<&ClockSamples> {
        (self.clocks.iter()).find(|clock| clock.is_clock_of(timestamp))
    }

    fn get_duration(&self) -> Duration {
        (self.clocks.iter().map(ClockSamples::get_duration).max()).unwrap_or_default()
    }

    /// Returns whether `other` has the packets of the same encoder, or `None` without evidence. Two
    /// encoders can share their audio, so a difference on one clock decides.
    fn compare_with(&self, other: &Self) -> Option<bool> {
        let relations = self.clocks.iter().filter_map(|clock| {
            let other_clock = other.find_clock(clock.last_timestamp())?;
            clock.compare_with(other_clock).or_else(|| {
                let has_impossible_start = (self.has_encoder_start
                    && other_clock.starts_before(clock))
                    || (other.has_encoder_start && clock.starts_before(other_clock));
                (has_impossible_start && clock.last_timestamp().is_pcr()).then_some(false)
            })
        });
        let list_pcrs = |run: &Self| {
            Vec::from_iter(
                (run.clocks.iter().map(ClockSamples::last_timestamp))
                    .filter(|timestamp| timestamp.is_pcr()),
            )
        };
        let (pcrs, other_pcrs) = (list_pcrs(self), list_pcrs(other));
        let has_other_pcr_pid = matches!((&pcrs[..], &other_pcrs[..]), ([pcr], [other_pcr])
            if !pcr.has_same_clock(*other_pcr) && self.get_duration().min(other.get_duration()) > Duration::ZERO);
        relations.chain(has_other_pcr_pid.then_some(false)).min()
    }
}

impl Recorder {
    /// Returns whether `packet` continues the counter of its PID.
    fn check_continuity(&mut self, packet: Packet) -> bool {
        let Some(counter) = packet.continuity_counter().filter(|_| !packet.is_null()) else {
            return true;
        };
        let is_full = self.counters.len() == MAX_PID_COUNT;
        match (self.counters.iter_mut()).find(|(pid, _)| *pid == packet.pid()) {
            Some((_, last)) => (std::mem::replace(last, counter) + 1) % 16 == counter,
            None => {
                (self.counters).extend((!is_full).then_some((packet.pid(), counter)));
                true
            }
        }
    }

    /// Returns whether `packet` completes a muxer's start: tables and a timestamp, all with counter 0.
    fn check_encoder_start(&mut self, packet: Packet, has_timestamp: bool) -> bool {
        let table_count = (self.initial_table_count.take())
            .filter(|_| packet.is_unit_start() && packet.continuity_counter() == Some(0));
        if !has_timestamp {
            self.initial_table_count = table_count.map(|count| count.saturating_add(1));
        }
        has_timestamp && table_count >= Some(MIN_TABLE_COUNT)
    }
}

fn is_bounded(value: i64) -> bool {
    value.unsigned_abs() <= MAX_MAGNITUDE
}

/// Returns whether a sample of `level` is kept at `distance` from the nearer end of a history.
fn is_retained(level: u8, distance: i64, density: i64) -> bool {
    distance <= density << level
}
