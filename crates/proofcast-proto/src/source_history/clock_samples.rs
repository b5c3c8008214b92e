//! The samples of one clock: the packets whose timestamp intervals contain a round number of ticks.
//! The rounder the number, the higher the sample's *level*, and the longer it is kept.

use std::time::Duration;

use proofcast_media::{Packet, Timestamp};
use serde::{Deserialize, Serialize};

use super::{MAX_MAGNITUDE, RECORDED_DENSITY, SUMMARY_DENSITY, is_bounded, is_retained};
use crate::Fingerprint;

const TICKS_PER_SECOND: u32 = 90_000;

/// One sample per 182 ms, which is about one for each block.
const MIN_LEVEL: u8 = 14;

/// The wraparound of a timestamp.
const MAX_LEVEL: u8 = 33;

/// Frames without a DTS are reordered by up to 16 frames at 24 frames/s. A longer step back is a restart.
const MAX_REORDER_TICKS: i64 = 63_000;

/// Two timestamps that are over a minute apart show no clock.
const MAX_FIRST_STEP_TICKS: i64 = 60 * TICKS_PER_SECOND as i64;

/// Times are in ticks since the clock's first timestamp, so they do not wrap.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct ClockSamples {
    last_timestamp: Timestamp,
    last_time: i64,
    /// Oldest first.
    samples: Vec<Sample>,
    /// Of the only packet with `last_timestamp`.
    #[serde(skip)]
    last_fingerprint: Option<Fingerprint>,
    /// The step to `last_timestamp`, unless packets may be missing since its start.
    #[serde(skip)]
    last_step: Option<i64>,
    #[serde(skip)]
    has_gap: bool,
}

/// The encoder's only packet on this clock from `time` until before `time + length`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Sample {
    time: i64,
    /// It is 0 if packets may be missing before the next timestamp.
    length: u32,
    level: u8,
    fingerprint: Fingerprint,
}

impl ClockSamples {
    pub fn new(packet: Packet, timestamp: Timestamp) -> Self {
        Self {
            last_timestamp: timestamp,
            last_time: 0,
            samples: Vec::new(),
            last_fingerprint: Some(Fingerprint::new(packet)),
            last_step: None,
            has_gap: false,
        }
    }

    pub fn last_timestamp(&self) -> Timestamp {
        self.last_timestamp
    }

    pub fn has_advanced(&self) -> bool {
        self.last_time > 0
    }

    pub fn is_clock_of(&self, timestamp: Timestamp) -> bool {
        self.last_timestamp.has_same_clock(timestamp)
    }

    pub fn get_duration(&self) -> Duration {
        Duration::from_secs(self.last_time.unsigned_abs()) / TICKS_PER_SECOND
    }

    /// Returns the ticks from the last timestamp to `timestamp`.
    pub fn measure_advance(&self, timestamp: Timestamp) -> i64 {
        timestamp.count_ticks_since(self.last_timestamp)
    }

    /// Returns the ticks from the first timestamp to `timestamp`.
    pub fn measure_offset(&self, timestamp: Timestamp) -> i64 {
        self.last_time + self.measure_advance(timestamp)
    }

    pub fn covers(&self, timestamp: Timestamp) -> bool {
        (0..=self.last_time).contains(&self.measure_offset(timestamp))
    }

    pub fn is_restarted_by(&self, timestamp: Timestamp) -> bool {
        self.measure_advance(timestamp) < -MAX_REORDER_TICKS
    }

    pub fn starts_before(&self, other: &Self) -> bool {
        other.measure_offset(self.last_timestamp) < self.last_time
    }

    pub fn record_gap(&mut self) {
        self.has_gap = true;
    }

    pub fn record_packet(&mut self, packet: Packet, timestamp: Timestamp) {
        let step = self.measure_advance(timestamp);
        if step <= 0 {
            self.last_fingerprint.take_if(|_| step == 0);
            return self.record_gap();
        }
        if !self.has_advanced() && step > MAX_FIRST_STEP_TICKS {
            *self = Self::new(packet, timestamp);
            return;
        }
        let start = self.last_timestamp.ticks();
        // The highest bit that changes is the level of the roundest number in `start + 1..=start + step`.
        let level = ((start ^ (start + step as u64)).ilog2() as u8).min(MAX_LEVEL);
        let has_gap = std::mem::take(&mut self.has_gap);
        // No continuity counter shows the loss of a packet that has only a PCR.
        let is_regular = !has_gap && self.last_step.is_some_and(|last| step <= last * 3 / 2);
        let fingerprint = self.last_fingerprint.replace(Fingerprint::new(packet));
        if let Some(fingerprint) = fingerprint.filter(|_| level >= MIN_LEVEL) {
            self.samples.push(Sample {
                time: self.last_time,
                length: u32::try_from(step).ok().filter(|_| is_regular).unwrap_or(0),
                level,
                fingerprint,
            });
            self.remove_samples(RECORDED_DENSITY);
        }
        self.last_time = (self.last_time + step).min(MAX_MAGNITUDE as i64);
        (self.last_timestamp, self.last_step) = (timestamp, (!has_gap).then_some(step));
    }

    pub fn summarize(&self) -> Self {
        let mut summary = Self {
            last_fingerprint: None,
            last_step: None,
            has_gap: false,
            ..self.clone()
        };
        summary.remove_samples(SUMMARY_DENSITY);
        summary
    }

    pub fn is_well_formed(&self) -> bool {
        let is_well_formed = |sample: &Sample| is_bounded(sample.time) && sample.level <= MAX_LEVEL;
        is_bounded(self.last_time) && self.samples.iter().all(is_well_formed)
    }

    /// Returns whether the newest two samples that have the same time are the same packet.
    pub fn compare_with(&self, other: &Self) -> Option<bool> {
        let offset = self.measure_offset(other.last_timestamp) - other.last_time;
        other.samples.iter().rev().find_map(|sample| {
            let sample = Sample {
                time: sample.time + offset,
                ..*sample
            };
            let index = self.samples.partition_point(|own| own.time <= sample.time);
            (self.samples.iter().skip(index.saturating_sub(1)).take(2))
                .find_map(|own| own.compare_with(&sample))
        })
    }

    /// A restarted encoder repeats the first timestamps, so the start is sampled as densely as the end.
    fn remove_samples(&mut self, density: i64) {
        let last_time = self.last_time;
        self.samples.retain(|sample| {
            let distance = sample.time.min(last_time - sample.time);
            is_retained(sample.level, distance, density)
        });
    }
}

impl Sample {
    fn get_end(&self) -> i64 {
        self.time + i64::from(self.length)
    }

    fn compare_with(&self, other: &Self) -> Option<bool> {
        if self.time == other.time {
            return Some(self.fingerprint == other.fingerprint);
        }
        // Two copies, of which one has lost a packet unnoticed, still agree on the next timestamp.
        let overlaps = self.time.max(other.time) < self.get_end().min(other.get_end());
        (overlaps && self.get_end() != other.get_end()).then_some(false)
    }
}

pub(super) fn convert_to_ticks(duration: Duration) -> i64 {
    let ticks = duration.as_micros() * u128::from(TICKS_PER_SECOND) / 1_000_000;
    ticks.min(u128::from(MAX_MAGNITUDE)) as i64
}
