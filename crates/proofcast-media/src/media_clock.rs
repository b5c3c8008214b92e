//! Derives one monotonic media time from the PCRs and PES timestamps of a feed.

use std::time::Duration;

use litemap::LiteMap;

use crate::packet::Packet;
use crate::pes::PesHeader;

const TICKS_PER_SECOND: u32 = 90_000;
const TICK_MASK: u64 = (1 << 33) - 1;

/// A longer step is a discontinuity, unless the clock's previous step was comparable. It is also
/// the most that one packet advances the media time.
const MAX_REGULAR_STEP: Duration = Duration::from_secs(2);

/// The most by which a step over [`MAX_REGULAR_STEP`] may exceed the previous step.
const MAX_STEP_RATIO: u32 = 4;

/// The longest step of a sparse clock: one sample in an HLS segment of 10 s, with a margin. It also
/// bounds how far a clock can be from the media time.
const MAX_SPARSE_STEP: Duration = Duration::from_secs(12);

/// The longest PCR interval that the standard allows. Such a PCR is preferred to PES timestamps,
/// because it spreads a large frame over the time that the muxer allotted to it.
const STANDARD_PCR_INTERVAL: Duration = Duration::from_millis(100);

/// The time by which another clock must advance alone before it becomes the reference. It exceeds
/// the 0.7 s by which ffmpeg lets audio trail the last frame of a file.
const CLOCK_SWITCH_TIMEOUT: Duration = Duration::from_secs(1);

/// The same, while no reference has measured a step yet.
const FIRST_CLOCK_TIMEOUT: Duration = Duration::from_millis(300);

/// Without a DTS, up to 16 reordered frames have a PTS below that of the frame before them.
const MAX_REORDERED_FRAME_COUNT: u32 = 16;

/// [`MAX_REORDERED_FRAME_COUNT`] frames at 24 frames/s.
const MAX_REORDER_DISTANCE: Duration = Duration::from_millis(700);

/// Follows one reference clock, extrapolates between its samples, and continues across its
/// discontinuities.
///
/// Every clock keeps its own offset to the media time, so a period that two clocks both measure is
/// counted once, however often the reference changes.
#[derive(Debug, Default)]
pub struct MediaClock {
    clocks: LiteMap<ClockId, Clock>,
    reference: Option<ClockId>,
    media_time: Duration,
    /// The media time of the reference's latest sample.
    sample_time: Duration,
    /// The media time at which the reference's next sample is expected.
    extrapolation_limit: Duration,
    packet_duration: Duration,
    packet_index: u64,
    /// The index of the latest packet with which the reference measured a step.
    measured_packet_index: u64,
    jump_count: u64,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, serde::Serialize, serde::Deserialize,
)]
pub(crate) enum ClockId {
    Pcr(u16),
    Timestamp(u16),
}

impl MediaClock {
    /// Returns the media time between the previous packet and `packet`.
    pub fn advance(&mut self, packet: Packet<'_>) -> Duration {
        self.packet_index += 1;
        let mut is_sampled = false;
        let header = PesHeader::parse(packet);
        let is_audio = header.is_some_and(|header| !header.is_video());
        if let Some(ticks) = packet.pcr() {
            is_sampled |= self.handle_sample(
                ClockId::Pcr(packet.pid()),
                ticks,
                packet.is_discontinuity(),
                is_audio,
            );
        }
        if let Some(ticks) = header.and_then(PesHeader::get_decoding_time) {
            is_sampled |=
                self.handle_sample(ClockId::Timestamp(packet.pid()), ticks, false, is_audio);
        }
        let target = if is_sampled {
            self.sample_time
        } else {
            (self.media_time + self.packet_duration)
                .clamp(self.sample_time, self.extrapolation_limit)
        };
        let step = target.saturating_sub(self.media_time).min(MAX_REGULAR_STEP);
        self.media_time += step;
        step
    }

    /// The packets since any clock last advanced the media time.
    pub fn count_untimed_packets(&self) -> u64 {
        self.packet_index - self.measured_packet_index
    }

    /// Returns whether the stream has had two consecutive samples of any clock.
    pub fn has_measured_step(&self) -> bool {
        self.measured_packet_index > 0
    }

    /// The discontinuities of the reference clock so far.
    pub fn jump_count(&self) -> u64 {
        self.jump_count
    }

    /// Returns whether the sample updated the reference.
    fn handle_sample(
        &mut self,
        id: ClockId,
        ticks: u64,
        is_discontinuity: bool,
        is_audio: bool,
    ) -> bool {
        let reference = *self.reference.get_or_insert(id);
        let clock = self.clocks.entry(id).or_insert(Clock {
            ticks,
            media_time: self.media_time,
            packet_index: self.packet_index,
            ..Clock::default()
        });
        if clock.skip_stale_sample(id, ticks) {
            return false;
        }
        let previous_packet_index = std::mem::replace(&mut clock.packet_index, self.packet_index);
        if let Some(step) = clock.measure_step(ticks).filter(|_| !is_discontinuity) {
            clock.interval = step;
            clock.media_time = (clock.media_time + step).clamp(
                self.media_time.saturating_sub(MAX_SPARSE_STEP),
                self.media_time + MAX_SPARSE_STEP,
            );
            clock.time_without_reference = if previous_packet_index > self.measured_packet_index {
                clock.time_without_reference + step
            } else {
                Duration::ZERO
            };
            let timeout = if self.measured_packet_index == 0 {
                FIRST_CLOCK_TIMEOUT
            } else {
                CLOCK_SWITCH_TIMEOUT
            };
            let is_preferred = matches!((id, reference), (ClockId::Pcr(_), ClockId::Timestamp(_)))
                && step <= STANDARD_PCR_INTERVAL;
            if id != reference && !is_preferred && clock.time_without_reference < timeout {
                return false;
            }
            self.reference = Some(id);
            self.measured_packet_index = self.packet_index;
            self.packet_duration = step.div_f64((self.packet_index - previous_packet_index) as f64);
        } else if id == reference {
            self.jump_count += 1;
            // The last audio PES packet of a file has fewer frames than the others.
            let packet_count = (self.packet_index - previous_packet_index) as f64;
            clock.media_time += if is_audio && clock.interval > STANDARD_PCR_INTERVAL {
                clock
                    .interval
                    .min(self.packet_duration.mul_f64(packet_count))
            } else {
                clock.interval
            };
        } else {
            clock.media_time = self.media_time;
            clock.time_without_reference = Duration::ZERO;
            return false;
        }
        self.sample_time = clock.media_time;
        self.extrapolation_limit = clock.media_time + clock.interval;
        true
    }
}

/// The latest sample of one PID's PCR or PES timestamps.
#[derive(Debug, Default)]
struct Clock {
    ticks: u64,
    media_time: Duration,
    packet_index: u64,
    /// The latest step that was no discontinuity.
    interval: Duration,
    /// The latest step, or zero if it exceeded [`MAX_SPARSE_STEP`].
    previous_step: Duration,
    time_without_reference: Duration,
    reordered_sample_count: u32,
}

impl Clock {
    /// Returns whether `ticks` repeats the latest sample or belongs to a reordered frame.
    fn skip_stale_sample(&mut self, id: ClockId, ticks: u64) -> bool {
        let is_reordered = matches!(id, ClockId::Timestamp(_))
            && subtract_ticks(self.ticks, ticks) <= MAX_REORDER_DISTANCE
            && self.reordered_sample_count < MAX_REORDERED_FRAME_COUNT;
        self.reordered_sample_count = if is_reordered {
            self.reordered_sample_count + 1
        } else {
            0
        };
        is_reordered || ticks == self.ticks
    }

    /// Returns the time since the previous sample, or `None` at a discontinuity.
    fn measure_step(&mut self, ticks: u64) -> Option<Duration> {
        let step = subtract_ticks(ticks, std::mem::replace(&mut self.ticks, ticks));
        let max_step =
            (self.previous_step * MAX_STEP_RATIO).clamp(MAX_REGULAR_STEP, MAX_SPARSE_STEP);
        self.previous_step = if step <= MAX_SPARSE_STEP {
            step
        } else {
            Duration::ZERO
        };
        (step <= max_step).then_some(step)
    }
}

/// Modular, so the 26.5-hour wraparound is a short step and a backward step is a long one.
pub(crate) fn subtract_ticks(later: u64, earlier: u64) -> Duration {
    Duration::from_secs(later.wrapping_sub(earlier) & TICK_MASK) / TICKS_PER_SECOND
}
