//! By how much one stream is behind another.
//!
//! The health of a feed or of the sealer is its *lag*: the media that another stream has had and it has
//! not. A silent stream's lag grows by a second a second, and a trickling one's more slowly. An encoder
//! that is slow for all causes none. See journal/health-is-progress.md.

use std::time::Duration;

use proofcast_media::{MediaClock, Packet};
use proofcast_proto::{SourceHistory, Time};

use super::packet_log::PacketLog;
use super::{FEED_TIMEOUT, MAX_LAG, MAX_SKEW};

/// The clocks of two encoders may differ by one part in this many.
const CLOCK_DRIFT_DIVISOR: u32 = 1_000;

/// Derives the media time between one stream's packets.
#[derive(Default)]
pub struct StepClock {
    clock: MediaClock,
    media_time: Duration,
    arrived_at: Option<Time>,
    /// The longest silence since the last timestamp.
    silence: Duration,
}

/// A feed or the timeline.
#[derive(Clone, Copy)]
pub struct Stream<'a> {
    pub packets: &'a PacketLog,
    pub history: &'a SourceHistory,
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

impl StepClock {
    /// Returns the milliseconds of media time since the previous packet.
    pub fn compute_step(&mut self, now: Time, packet: Packet) -> u32 {
        let interval = now - self.arrived_at.replace(now).unwrap_or(now);
        self.silence = self.silence.max(interval);
        let jump_count = self.clock.jump_count();
        let mut step = self.clock.advance(packet);
        if !self.clock.has_measured_step() {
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
        u32::try_from(self.media_time.as_millis() - previous_ms).unwrap_or(u32::MAX)
    }
}

impl Stream<'_> {
    /// Returns whether the stream still delivers, but has lost [`MAX_LAG`] against the wall clock within [`MAX_SKEW`].
    pub fn is_slow(self, now: Time) -> bool {
        let packets = self.packets;
        let Some(end_time) = packets.end_time().filter(|time| now - *time < FEED_TIMEOUT) else {
            return false;
        };
        // The arrival times of two packets bound the window, so that the encoder's write interval causes no lag.
        let Some(first) = packets.get_packet(packets.find_index(end_time - MAX_SKEW)) else {
            return false;
        };
        end_time - first.time > packets.media_time() - packets.get_media_time(first.time) + MAX_LAG
    }

    /// Returns how much media this stream had at `time` beyond the end of `other`, if that is a copy
    /// which does not lead it.
    fn find_lead(self, time: Time, other: Self) -> Option<Duration> {
        let (other_timestamp, other_tail) = other.packets.list_last_timestamps().next()?;
        let (timestamp, tail) = (self.packets.list_last_timestamps())
            .find(|(timestamp, _)| timestamp.has_same_clock(other_timestamp))?;
        let later_media = self.packets.media_time() - self.packets.get_media_time(time);
        (timestamp.count_ticks_since(other_timestamp) >= 0
            && self.history.is_copy_of(other.history))
        .then(|| {
            (timestamp.duration_since(other_timestamp) + tail)
                .saturating_sub(other_tail + later_media)
        })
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

    /// `stream` ends as it did at `time`.
    ///
    /// Timestamps give the lag of a copy. Otherwise only its change is known: the media time by which the
    /// stream has advanced less than both `reference` and the wall clock.
    pub fn measure_lag(&mut self, time: Time, stream: Stream, reference: Stream) {
        let origins = [stream, reference].map(|stream| stream.packets.started_at());
        let media_time = stream.packets.media_time();
        let reference_media_time = reference.packets.get_media_time(time);
        let estimate = (self.baseline.as_ref())
            .filter(|baseline| baseline.origins == origins)
            .map(|baseline| {
                let elapsed = time - baseline.time;
                let expected = reference_media_time.saturating_sub(baseline.reference_media_time);
                let advance = media_time.saturating_sub(baseline.media_time);
                (baseline.lag + expected.min(elapsed))
                    .saturating_sub(advance + elapsed / CLOCK_DRIFT_DIVISOR)
            });
        let known_lag = reference.find_lead(time, stream);
        self.lag = known_lag.or(estimate).unwrap_or_default();
        self.is_exact = known_lag.is_some();
        if self.is_exact || self.lag.is_zero() {
            self.baseline = Some(Baseline {
                time,
                lag: self.lag,
                origins,
                media_time,
                reference_media_time,
            });
        }
    }
}
