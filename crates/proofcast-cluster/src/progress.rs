//! How far a stream has come in media time, and by how much one stream is behind another.
//!
//! The health of a feed, a splitter or a group is its *lag*: the media that another stream has had
//! and it has not. A silent stream's lag grows by a second a second, and a trickling one's more
//! slowly. An encoder that is slow for all causes none. See journal/health-is-progress.md.

use std::collections::{HashMap, VecDeque};
use std::time::Duration;

use proofcast_media::{MediaClock, Packet, split_packets};
use proofcast_proto::{Fingerprint, Time, millis};
use serde::{Deserialize, Serialize};

/// Five minutes of a stream with 100 timestamps a second. A larger lag is measured only as it grows.
const MAX_MARK_COUNT: usize = 30_000;

/// Two encoders can share their audio, so this many consecutive marks must match.
const EDGE_MARK_COUNT: usize = 8;

/// In a stream without timestamps, one packet in this many is a mark.
const UNTIMED_MARK_INTERVAL: u64 = 32;

/// The clocks of two encoders may differ by one part in this many.
const CLOCK_DRIFT_DIVISOR: u32 = 1_000;

/// What a packet contributes to the progress of its stream.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
#[serde(from = "u64", into = "u64")]
pub struct ProgressStep {
    /// The media time since the previous packet.
    pub duration_ms: u32,
    /// Whether the packet is a *mark*: one by which every copy of the stream recognizes this position.
    pub is_mark: bool,
}

/// Derives the [`ProgressStep`]s of one stream's packets.
#[derive(Default)]
pub struct StepClock {
    clock: MediaClock,
    media_time: Duration,
    arrived_at: Option<Time>,
    /// The longest silence since the last timestamp.
    silence: Duration,
}

/// The media time of one stream, and its latest marks.
#[derive(Default)]
pub struct StreamProgress {
    started_at: Option<Time>,
    media_time: Duration,
    marks: VecDeque<Mark>,
    /// The number of each fingerprint's latest mark.
    mark_numbers: HashMap<Fingerprint, usize>,
    first_mark_number: usize,
}

/// The progress of the media in sealed blocks.
#[derive(Default)]
pub struct MediaProgress {
    clock: StepClock,
    progress: StreamProgress,
}

struct Mark {
    fingerprint: Fingerprint,
    arrived_at: Time,
    media_time: Duration,
    /// Whether the stream has had this packet before, as a loop has.
    is_repeat: bool,
}

/// The newest media of a stream, as its process reports it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LiveEdge {
    /// Identifies the origin of `media_time`.
    started_at: Option<Time>,
    media_time: Duration,
    /// Oldest first. It is empty if the stream repeats itself.
    marks: Vec<Fingerprint>,
    /// The media time after the last mark.
    tail_duration: Duration,
}

/// Follows the lag of one stream behind a reference stream.
#[derive(Default)]
pub struct LagMeter {
    baseline: Option<Baseline>,
    lag: Duration,
    is_exact: bool,
}

/// The last instant at which the lag was known.
struct Baseline {
    time: Time,
    lag: Duration,
    origins: [Option<Time>; 2],
    media_time: Duration,
    reference_media_time: Duration,
}

/// Most steps then take one byte of a packet's summary.
impl From<ProgressStep> for u64 {
    fn from(step: ProgressStep) -> Self {
        u64::from(step.duration_ms) << 1 | u64::from(step.is_mark)
    }
}

impl From<u64> for ProgressStep {
    fn from(value: u64) -> Self {
        Self {
            duration_ms: (value >> 1) as u32,
            is_mark: value & 1 == 1,
        }
    }
}

impl StepClock {
    pub fn compute_step(&mut self, now: Time, packet: Packet) -> ProgressStep {
        let interval = now - self.arrived_at.replace(now).unwrap_or(now);
        self.silence = self.silence.max(interval);
        let jump_count = self.clock.jump_count();
        let mut step = self.clock.advance(packet);
        let is_timed = self.clock.has_measured_step();
        if !is_timed {
            step = interval;
        } else if self.clock.jump_count() != jump_count {
            // The stream continues at its live edge, so the outage before the jump is no lag.
            step += self.silence;
        }
        if self.clock.jump_count() != jump_count || self.clock.count_untimed_packets() == 0 {
            self.silence = Duration::ZERO;
        }
        let previous_ms = self.media_time.as_millis();
        self.media_time += step;
        let is_sampled = || {
            !(packet.is_null() || packet.is_unit_start())
                && (Fingerprint::new(packet).as_u64()).is_multiple_of(UNTIMED_MARK_INTERVAL)
        };
        ProgressStep {
            duration_ms: u32::try_from(self.media_time.as_millis() - previous_ms)
                .unwrap_or(u32::MAX),
            is_mark: packet.has_timestamp() || (!is_timed && is_sampled()),
        }
    }
}

impl StreamProgress {
    /// `fingerprint` is called only for a mark.
    pub fn record_packet(
        &mut self,
        arrived_at: Time,
        step: ProgressStep,
        fingerprint: impl FnOnce() -> Fingerprint,
    ) {
        self.started_at.get_or_insert(arrived_at);
        self.media_time += millis(step.duration_ms.into());
        if !step.is_mark {
            return;
        }
        let (fingerprint, number) = (fingerprint(), self.first_mark_number + self.marks.len());
        self.marks.push_back(Mark {
            fingerprint,
            arrived_at,
            media_time: self.media_time,
            is_repeat: self.mark_numbers.insert(fingerprint, number).is_some(),
        });
        if self.marks.len() > MAX_MARK_COUNT
            && let Some(oldest) = self.marks.pop_front()
        {
            if self.mark_numbers.get(&oldest.fingerprint) == Some(&self.first_mark_number) {
                self.mark_numbers.remove(&oldest.fingerprint);
            }
            self.first_mark_number += 1;
        }
    }

    /// Returns whether the stream has passed the mark `fingerprint`, and will not have it again.
    pub fn has_passed_mark(&self, fingerprint: Fingerprint) -> bool {
        self.mark_numbers.contains_key(&fingerprint) && !self.is_repeating()
    }

    pub fn create_edge(&self) -> LiveEdge {
        let first_index = self.marks.len().saturating_sub(EDGE_MARK_COUNT);
        let marks = (self.marks.range(first_index..)).filter(|_| !self.is_repeating());
        LiveEdge {
            started_at: self.started_at,
            media_time: self.media_time,
            marks: marks.map(|mark| mark.fingerprint).collect(),
            tail_duration: (self.marks.back())
                .map_or(Duration::ZERO, |mark| self.media_time - mark.media_time),
        }
    }

    /// Returns how much media this stream had at `time` beyond `edge`, if it has passed through `edge`.
    pub fn find_lead(&self, time: Time, edge: &LiveEdge) -> Option<Duration> {
        if edge.marks.len() < EDGE_MARK_COUNT || self.is_repeating() {
            return None;
        }
        let marks = edge.marks.iter().map(|fingerprint| {
            let number = self.mark_numbers.get(fingerprint)?;
            Some(number - self.first_mark_number)
        });
        let last_index = *marks.collect::<Option<Vec<_>>>()?.last()?;
        let media_time = self.marks[last_index].media_time + edge.tail_duration;
        Some(self.get_media_time(time).saturating_sub(media_time))
    }

    fn get_media_time(&self, time: Time) -> Duration {
        match self.marks.partition_point(|mark| mark.arrived_at <= time) {
            count if count == self.marks.len() => self.media_time,
            0 => Duration::ZERO,
            count => self.marks[count - 1].media_time,
        }
    }

    /// In a loop, every stream is both ahead of and behind every other.
    fn is_repeating(&self) -> bool {
        (self.marks.iter().rev().take(EDGE_MARK_COUNT)).any(|mark| mark.is_repeat)
    }
}

impl MediaProgress {
    pub fn progress(&self) -> &StreamProgress {
        &self.progress
    }

    pub fn record_media(&mut self, now: Time, media: &[u8]) {
        for packet in split_packets(media) {
            let step = self.clock.compute_step(now, packet);
            (self.progress).record_packet(now, step, || Fingerprint::new(packet));
        }
    }
}

impl LiveEdge {
    /// Returns when the media time was zero, had the stream run in real time until it had this edge at `time`.
    pub fn find_origin(&self, time: Time) -> Time {
        time - self.media_time
    }
}

impl LagMeter {
    pub fn lag(&self) -> Duration {
        self.lag
    }

    /// If not, the lag assumes that the stream was not ahead of its reference.
    pub fn is_exact(&self) -> bool {
        self.is_exact
    }

    /// Takes the `edge` that the measured stream had at `time`, on the clock of `reference`.
    ///
    /// Marks give the lag of a copy. Otherwise only its change is known: the media time by which the
    /// stream has advanced less than both `reference` and the wall clock.
    pub fn measure_lag(&mut self, time: Time, edge: &LiveEdge, reference: &StreamProgress) {
        let origins = [edge.started_at, reference.started_at];
        let reference_media_time = reference.get_media_time(time);
        let estimate = (self.baseline.as_ref())
            .filter(|baseline| baseline.origins == origins)
            .map(|baseline| {
                let elapsed = time - baseline.time;
                let expected = reference_media_time.saturating_sub(baseline.reference_media_time);
                let advance = edge.media_time.saturating_sub(baseline.media_time);
                (baseline.lag + expected.min(elapsed))
                    .saturating_sub(advance + elapsed / CLOCK_DRIFT_DIVISOR)
            });
        let known_lag = reference.find_lead(time, edge);
        self.lag = known_lag.or(estimate).unwrap_or_default();
        self.is_exact = known_lag.is_some();
        if self.is_exact || self.lag.is_zero() {
            self.baseline = Some(Baseline {
                time,
                lag: self.lag,
                origins,
                media_time: edge.media_time,
                reference_media_time,
            });
        }
    }
}
