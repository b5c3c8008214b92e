//! Maps another process's monotonic clock onto the local one.

use std::time::Duration;

use crate::Time;

/// How fast the offset may rise: 500 ppm exceeds the drift between any two working clocks.
const DRIFT_DIVISOR: i64 = 2_000;

/// A process takes one timestamp for a batch of datagrams, so it can precede an arrival by this much.
const TIMESTAMP_TOLERANCE: Duration = Duration::from_millis(50);

/// The smallest observed difference between arrival and departure timestamps, which is the clock
/// offset plus the one-way delay of an empty path.
#[derive(Clone, Copy, Debug, Default)]
pub struct ClockOffset {
    /// The offset in microseconds, and the arrival time of the last sample.
    estimate: Option<(i64, Time)>,
}

impl ClockOffset {
    /// Adds a sample and returns its queueing delay.
    pub fn add_sample(&mut self, sent_at: Time, received_at: Time) -> Duration {
        let sample = received_at.as_micros().saturating_sub(sent_at.as_micros());
        let offset = self.estimate.map_or(sample, |(offset, updated_at)| {
            let drift = (received_at - updated_at).as_micros() as i64 / DRIFT_DIVISOR;
            offset.saturating_add(drift).min(sample)
        });
        self.estimate = Some((offset, received_at));
        Duration::from_micros(sample.abs_diff(offset))
    }

    /// Discards the estimate if it puts `remote_time` before `earliest_at`, when the request left that
    /// `remote_time` answers. The other clock has then stood still, as in a suspended machine.
    pub fn detect_step(&mut self, remote_time: Time, earliest_at: Time) {
        if self.convert_time(remote_time) + TIMESTAMP_TOLERANCE < earliest_at {
            self.estimate = None;
        }
    }

    /// Returns when a message that left at `sent_at` would arrive over an empty path.
    pub fn convert_time(&self, sent_at: Time) -> Time {
        let offset = self.estimate.map_or(0, |(offset, _)| offset);
        Time::from_micros(sent_at.as_micros().saturating_add(offset))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn offset_follows_drift_and_ignores_queueing() {
        let mut clock = ClockOffset::default();
        for second in 0..10_000 {
            // The receiver's clock gains 200 ppm.
            let received_at = Time::from_micros(second * 1_000_200 + 7);
            clock.add_sample(Time::from_micros(second * 1_000_000), received_at);
        }
        let sent_at = Time::from_micros(9_999_000_000);
        let expected = Time::from_micros(9_999 * 1_000_200 + 7);
        assert_eq!(clock.convert_time(sent_at), expected);
        let delay = clock.add_sample(sent_at, expected + Duration::from_millis(300));
        assert_eq!(delay.as_millis(), 299);
    }
}
