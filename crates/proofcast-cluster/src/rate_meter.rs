//! The rate and the idle time of a byte stream.

use std::collections::VecDeque;
use std::time::Duration;

use proofcast_proto::{Time, millis};

/// Bytes that arrive within this time share one entry, which bounds the memory at any packet rate.
const BUCKET_DURATION: Duration = millis(50);

#[derive(Default)]
pub struct RateMeter {
    /// The start time and the byte count of each bucket, oldest first.
    buckets: VecDeque<(Time, u64)>,
    recorded_at: Option<Time>,
}

impl RateMeter {
    /// A multiple of the usual keyframe intervals, so that a keyframe does not show as a peak.
    pub const WINDOW: Duration = millis(4_000);

    pub fn record_bytes(&mut self, now: Time, byte_count: usize) {
        if byte_count == 0 {
            return;
        }
        self.recorded_at = Some(now);
        match self.buckets.back_mut() {
            Some((start, total)) if now - *start < BUCKET_DURATION => *total += byte_count as u64,
            _ => {
                self.buckets
                    .retain(|(start, _)| now - *start < Self::WINDOW);
                self.buckets.push_back((now, byte_count as u64));
            }
        }
    }

    /// Returns the mean rate of the last [`Self::WINDOW`].
    pub fn get_rate_kbps(&self, now: Time) -> u32 {
        let byte_count: u64 = (self.buckets.iter())
            .filter(|(start, _)| now - *start < Self::WINDOW)
            .map(|(_, byte_count)| byte_count)
            .sum();
        (byte_count * 8 / Self::WINDOW.as_millis() as u64) as u32
    }

    /// Returns the time since the last byte, or `None` before the first.
    pub fn get_idle_ms(&self, now: Time) -> Option<u64> {
        Some((now - self.recorded_at?).as_millis() as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rate_falls_to_zero_while_only_empty_blocks_are_recorded() {
        let mut meter = RateMeter::default();
        let mut now = Time::ZERO;
        for (byte_count, expected) in [
            (0, (0, None)),
            (3_750, (3_000, Some(0))),
            (0, (0, Some(5_000))),
        ] {
            for _ in 0..500 {
                now = now + millis(10);
                meter.record_bytes(now, byte_count);
            }
            assert_eq!((meter.get_rate_kbps(now), meter.get_idle_ms(now)), expected);
        }
    }
}
