//! Sends a few members to the silent processes of the group while the active splitter has no feed.
//!
//! Its pongs keep its viewers from searching, and a process that is cut off from it can tell neither
//! it nor a viewer without UDP that it has the feed. A member that such a process admits under a later
//! epoch shows that epoch to this splitter, which then steps down.

use std::time::Duration;

use proofcast_proto::{Time, millis};

/// Each attempt doubles the interval until the next, because the encoder may have stopped for all.
const MIN_INTERVAL: Duration = millis(1_000);
const MAX_INTERVAL: Duration = millis(8_000);

/// With 20% hostile members, one attempt in 600 selects only those.
pub const REDIRECTED_MEMBER_COUNT: usize = 4;

pub struct FeedOutageTimer {
    next_attempt_at: Time,
    interval: Duration,
}

impl FeedOutageTimer {
    /// Before the feed has run, nothing shows that the encoder has started, so attempts are rare.
    pub fn new(now: Time) -> Self {
        Self {
            next_attempt_at: now + MAX_INTERVAL,
            interval: MAX_INTERVAL,
        }
    }

    pub fn record_feed(&mut self, now: Time) {
        (self.next_attempt_at, self.interval) = (now, MIN_INTERVAL);
    }

    /// Returns whether to redirect members now.
    pub fn poll_attempt(&mut self, now: Time) -> bool {
        let is_due = now >= self.next_attempt_at;
        if is_due {
            self.next_attempt_at = now + self.interval;
            self.interval = (self.interval * 2).min(MAX_INTERVAL);
        }
        is_due
    }
}
