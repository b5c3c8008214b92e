//! Keeps the requests to the splitter below the rate at which it, or a gateway, drops them.

use std::time::Duration;

use proofcast_proto::Time;

/// 80 requests a second, which is two for each block at the highest stream rate. A splitter accepts 100.
const REQUEST_INTERVAL: Duration = Duration::from_micros(12_500);

const BURST_REQUEST_COUNT: u32 = 60;

/// These last requests of the burst each cover all that a block lacks.
pub(super) const RESERVED_REQUEST_COUNT: usize = 40;

pub(super) struct RequestBudget {
    /// When the whole burst is available again.
    refilled_at: Time,
}

impl RequestBudget {
    pub fn new(now: Time) -> Self {
        Self { refilled_at: now }
    }

    /// Returns how many requests may be sent at `now`.
    pub fn count_available(&self, now: Time) -> usize {
        let available =
            (REQUEST_INTERVAL * BURST_REQUEST_COUNT).saturating_sub(self.refilled_at - now);
        (available.as_micros() / REQUEST_INTERVAL.as_micros()) as usize
    }

    pub fn record_request(&mut self, now: Time) {
        self.refilled_at = self.refilled_at.max(now) + REQUEST_INTERVAL;
    }
}
