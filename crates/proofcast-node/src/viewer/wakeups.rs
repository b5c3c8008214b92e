//! Decides when each datagram wakes the viewer, instead of waiting in the socket for its timer.

use std::time::Duration;

use proofcast_proto::Time;

/// Covers the round trips of a join and the download of the blocks since the last keyframe.
const JOIN_DURATION: Duration = Duration::from_secs(2);

const FLOOD_WINDOW: Duration = Duration::from_millis(20);

/// More than one whole block, and half of what Linux's default buffer limit holds.
const FLOOD_DATAGRAM_COUNT: usize = 90;

/// Outlasts the pauses of a pulsed flood.
const FLOOD_DURATION: Duration = Duration::from_secs(2);

pub struct WakeupPolicy {
    enabled_until: Time,
    window_ends_at: Time,
    window_datagram_count: usize,
}

impl WakeupPolicy {
    pub fn new(is_always_enabled: bool) -> Self {
        Self {
            enabled_until: if is_always_enabled {
                Time::MAX
            } else {
                Time::MIN
            },
            window_ends_at: Time::MIN,
            window_datagram_count: 0,
        }
    }

    pub fn is_enabled(&self, now: Time) -> bool {
        now < self.enabled_until
    }

    pub fn record_join(&mut self, now: Time) {
        self.enabled_until = self.enabled_until.max(now + JOIN_DURATION);
    }

    pub fn record_datagrams(&mut self, now: Time, count: usize) {
        if now >= self.window_ends_at {
            self.window_ends_at = now + FLOOD_WINDOW;
            self.window_datagram_count = 0;
        }
        self.window_datagram_count += count;
        if self.window_datagram_count > FLOOD_DATAGRAM_COUNT {
            self.enabled_until = self.enabled_until.max(now + FLOOD_DURATION);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_flood_enables_wakeups_and_only_for_a_limited_time() {
        let mut policy = WakeupPolicy::new(false);
        let now = Time::ZERO + FLOOD_WINDOW;
        policy.record_datagrams(Time::ZERO, 64);
        policy.record_datagrams(now, 64);
        assert!(!policy.is_enabled(now));
        policy.record_datagrams(now, 64);
        assert!(policy.is_enabled(now));
        assert!(!policy.is_enabled(now + FLOOD_DURATION));
    }
}
