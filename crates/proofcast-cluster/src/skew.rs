//! The offset between a feed and the timeline.

use std::time::Duration;

use proofcast_proto::Time;

/// How much later a feed receives a packet than the timeline is due to have it, in microseconds.
/// It is negative for a feed that leads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Skew(pub i64);

impl Skew {
    pub fn between(feed_time: Time, timeline_time: Time) -> Self {
        Self((feed_time.as_micros()).saturating_sub(timeline_time.as_micros()))
    }

    pub fn as_millis(self) -> i64 {
        self.0 / 1_000
    }

    /// Zero for a feed that leads.
    pub fn lag(self) -> Duration {
        Duration::from_micros(self.0.max(0) as u64)
    }

    pub fn to_feed_time(self, timeline_time: Time) -> Time {
        Time::from_micros(timeline_time.as_micros().saturating_add(self.0))
    }

    pub fn to_timeline_time(self, feed_time: Time) -> Time {
        Time::from_micros(feed_time.as_micros().saturating_sub(self.0))
    }
}
