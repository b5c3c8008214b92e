//! How often a member pings, and what its silence means.

use std::time::Duration;

use proofcast_proto::wire::MIN_PING_INTERVAL;
use proofcast_proto::{Time, millis};

/// Pongs would cost as much as the media, so members of a large team ping less often. There, one
/// crashed relay carries little and receipts demote it within about a second.
const PING_INTERVAL_PER_MEMBER: Duration = Duration::from_micros(6_400);
pub const MAX_PING_INTERVAL: Duration = millis(3_200);

/// A viewer repeats an unanswered ping after 200 ms. One whose ping is later than this gets no
/// turns and does not count toward the team's capacity.
const PING_GRACE_PERIOD: Duration = millis(600);

/// Exceeds a Wi-Fi roam or a short outage, which then need no rejoin. It counts from when a ping was due.
const MEMBER_TIMEOUT: Duration = millis(7_200);

/// A liveness check finds crashed members sooner than their pings would, for a viewer that waits
/// for a slot. It exceeds a burst of loss plus a slow link's round trip.
pub const LIVENESS_CHECK_DURATION: Duration = millis(300);

pub struct Liveness {
    heard_at: Time,
    /// As the last pong stated it.
    ping_interval: Duration,
    /// When a liveness check asked for the ping that has not arrived.
    ping_requested_at: Option<Time>,
}

pub fn compute_ping_interval(member_count: usize) -> Duration {
    (PING_INTERVAL_PER_MEMBER * member_count as u32).clamp(MIN_PING_INTERVAL, MAX_PING_INTERVAL)
}

impl Liveness {
    pub fn new(now: Time) -> Self {
        Self {
            heard_at: now,
            ping_interval: MIN_PING_INTERVAL,
            ping_requested_at: None,
        }
    }

    pub fn record_contact(&mut self, now: Time) {
        (self.heard_at, self.ping_requested_at) = (now, None);
    }

    pub fn set_ping_interval(&mut self, ping_interval: Duration) {
        self.ping_interval = ping_interval;
    }

    pub fn record_ping_request(&mut self, now: Time) {
        self.ping_requested_at.get_or_insert(now);
    }

    pub fn is_ping_requested(&self) -> bool {
        self.ping_requested_at.is_some()
    }

    /// Treats the member as silent until it is heard again.
    pub fn mark_silent(&mut self, now: Time) {
        self.heard_at = self
            .heard_at
            .min(now - self.ping_interval - PING_GRACE_PERIOD);
    }

    /// Leaves `duration` of the member's silence out of the count.
    pub fn discount_silence(&mut self, now: Time, duration: Duration) {
        if !self.is_silent(now - duration) {
            self.heard_at = (self.heard_at + duration).min(now);
        }
    }

    pub fn is_silent(&self, now: Time) -> bool {
        now - self.heard_at > self.ping_interval + PING_GRACE_PERIOD
    }

    /// Returns whether the member is silent or has failed a liveness check.
    pub fn is_absent(&self, now: Time) -> bool {
        self.is_silent(now)
            || (self.ping_requested_at).is_some_and(|time| now - time >= LIVENESS_CHECK_DURATION)
    }

    /// Silence before `resumed_at` does not count, because this process was not listening.
    pub fn has_timed_out(&self, now: Time, resumed_at: Time) -> bool {
        now - self.heard_at.max(resumed_at) > self.ping_interval + MEMBER_TIMEOUT
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn member_becomes_absent_silent_and_timed_out_in_that_order() {
        let mut liveness = Liveness::new(Time::ZERO);
        liveness.set_ping_interval(compute_ping_interval(500));
        liveness.record_ping_request(Time::ZERO);
        for (time_ms, expected) in [
            (299, [false, false, false]),
            (300, [true, false, false]),
            (3_801, [true, true, false]),
            (10_401, [true, true, true]),
        ] {
            let now = Time::ZERO + millis(time_ms);
            let has_timed_out = liveness.has_timed_out(now, Time::ZERO);
            assert_eq!(
                [
                    liveness.is_absent(now),
                    liveness.is_silent(now),
                    has_timed_out
                ],
                expected
            );
            assert!(!liveness.has_timed_out(now, now - millis(10_000)));
        }
    }
}
