//! Drops the media that an input has buffered during a long pause of the process.
//!
//! The time of a packet is when it is read, so that backlog would pass for live media. Viewers order
//! packets only within [`MAX_SKEW`] and the play deadline, and would play an older one again.

use std::time::Duration;

use super::MAX_SKEW;
use proofcast_proto::{Time, millis};

/// However much the feed lags, the backlog of a shorter pause stays within what viewers order.
const MIN_PAUSE: Duration = millis(2_000);

/// Exceeds the round trip after which the sender of a TCP input resumes.
const RATE_WINDOW: Duration = millis(200);

/// An input that delivers at most this multiple of the stream rate has flushed its backlog.
const LIVE_RATE_FACTOR: f64 = 2.0;

/// Bounds the loss if the stream rate has risen during the pause.
const MAX_FLUSH_DURATION: Duration = millis(2_000);

#[derive(Default)]
pub struct BacklogFilter {
    flush: Option<Flush>,
}

struct Flush {
    deadline: Time,
    window_started_at: Time,
    window_byte_count: usize,
}

impl BacklogFilter {
    /// Notes that the process resumes at `now` from a pause of `duration`, with a feed that had `lag`.
    pub fn handle_pause(&mut self, now: Time, duration: Duration, lag: Duration) {
        if duration > MAX_SKEW.saturating_sub(lag).max(MIN_PAUSE) {
            self.flush = Some(Flush {
                deadline: now + MAX_FLUSH_DURATION,
                window_started_at: now,
                window_byte_count: 0,
            });
        }
    }

    /// Returns whether the `byte_count` bytes that are read at `now` may be part of a backlog.
    pub fn check_backlog(&mut self, now: Time, byte_count: usize, stream_kbps: f64) -> bool {
        let Some(flush) = &mut self.flush else {
            return false;
        };
        let elapsed = now - flush.window_started_at;
        if elapsed >= RATE_WINDOW {
            let window_kbps = flush.window_byte_count as f64 / 125.0 / elapsed.as_secs_f64();
            if window_kbps <= stream_kbps * LIVE_RATE_FACTOR || now >= flush.deadline {
                self.flush = None;
                return false;
            }
            (flush.window_started_at, flush.window_byte_count) = (now, 0);
        }
        flush.window_byte_count += byte_count;
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_flush_after_a_pause_beyond_the_skew_is_dropped() {
        // The pause, the feed's lag, the duration of a flush at ten times the stream rate, and the first kept read.
        for (pause_ms, lag_ms, flush_ms, expected_ms) in [
            (8_000, 0, 800, 0),
            (9_000, 0, 900, 1_200),
            (9_000, 0, 0, 200),
            (5_000, 4_000, 400, 600),
            (2_000, 8_000, 200, 0),
            (9_000, 0, 60_000, 2_000),
        ] {
            let mut filter = BacklogFilter::default();
            filter.handle_pause(Time::ZERO, millis(pause_ms), millis(lag_ms));
            let first_kept_ms = (0..).step_by(10).find(|&at_ms| {
                let byte_count = if at_ms < flush_ms { 12_500 } else { 1_250 };
                !filter.check_backlog(Time::ZERO + millis(at_ms), byte_count, 1_000.0)
            });
            assert_eq!(first_kept_ms, Some(expected_ms), "pause_ms {pause_ms}");
        }
    }
}
