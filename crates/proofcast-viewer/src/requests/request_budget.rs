//! Limits the requests to the splitter, so that a failure of delivery does not raise its load.
//!
//! A request costs a credit, and an answer with media returns more than that. So a viewer sends as many
//! as the splitter chooses to serve. Without credit it sends one at a time, with backoff. On a connection
//! TCP does the same, so a request there costs credit only while the splitter refuses the viewer, or if
//! the viewer has a cache: all who depend on that turn to the splitter at the same instant.

use std::time::Duration;

use proofcast_proto::{Backoff, Time, millis};
use rand::Rng;

use crate::messages::PathStatus;

/// 80 requests a second, which is two for each block at the highest stream rate. A splitter accepts 100.
const REQUEST_INTERVAL: Duration = Duration::from_micros(12_500);

const BURST_REQUEST_COUNT: u32 = 60;

/// These last requests of the burst each cover all that a block lacks.
pub(super) const RESERVED_REQUEST_COUNT: usize = 40;

/// What a viewer may request before any answer. A whole audience can spend it at the same instant.
const INITIAL_CREDIT: f64 = 3.0;

/// The same after a join or a takeover, for the blocks of its backlog.
const BACKLOG_CREDIT: f64 = 8.0;

/// What a served request returns. It exceeds 1, so that the credit grows to cover a long or lossy path.
const SERVED_CREDIT: f64 = 2.0;

/// The time constant with which credit beyond the initial one expires.
const CREDIT_DECAY_SECONDS: f64 = 2.0;

/// At the longest delay, a refused audience sends fewer requests than it sends pings and receipts.
const FIRST_RETRY_DELAY: Duration = millis(200);
const MAX_RETRY_DELAY: Duration = millis(1_200);

pub(super) struct RequestBudget {
    /// When the whole burst is available again.
    refilled_at: Time,
    credit: f64,
    updated_at: Time,
    /// The requests that have timed out since the last sign of a healthy splitter.
    unanswered_count: u32,
    backoff: Backoff,
}

impl RequestBudget {
    pub fn new(now: Time) -> Self {
        Self {
            refilled_at: now,
            credit: INITIAL_CREDIT,
            updated_at: now,
            unanswered_count: 0,
            backoff: Backoff::new(FIRST_RETRY_DELAY, MAX_RETRY_DELAY),
        }
    }

    /// Call it on every tick.
    pub fn update_credit(&mut self, now: Time, path: PathStatus) {
        let updated_at = std::mem::replace(&mut self.updated_at, now);
        if path.is_refused {
            self.credit = self.credit.min(INITIAL_CREDIT);
        } else if self.credit > INITIAL_CREDIT {
            let decay = (-(now - updated_at).as_secs_f64() / CREDIT_DECAY_SECONDS).exp();
            self.credit = INITIAL_CREDIT + (self.credit - INITIAL_CREDIT) * decay;
        }
        // The splitter has no queue, so it was the viewer's own path that lost those requests.
        if path.unqueued_pong_at > Some(updated_at) {
            self.credit += f64::from(std::mem::take(&mut self.unanswered_count));
        }
        let is_idle = now - self.backoff.retry_at().max(self.refilled_at) > MAX_RETRY_DELAY;
        let is_new_splitter = path.selected_at > Some(updated_at);
        if is_idle || is_new_splitter {
            let credit = if is_new_splitter {
                BACKLOG_CREDIT
            } else {
                INITIAL_CREDIT
            };
            self.credit = self.credit.max(credit);
            self.unanswered_count = 0;
            self.backoff.reset();
        }
    }

    pub fn grant_backlog_credit(&mut self) {
        self.credit = self.credit.max(BACKLOG_CREDIT);
    }

    /// Returns how many requests may be sent at `now`, on all paths together.
    pub fn count_available(&self, now: Time) -> usize {
        let available =
            (REQUEST_INTERVAL * BURST_REQUEST_COUNT).saturating_sub(self.refilled_at - now);
        (available.as_micros() / REQUEST_INTERVAL.as_micros()) as usize
    }

    pub fn has_credit(&self, now: Time) -> bool {
        self.credit >= 1.0 || self.backoff.is_ready(now)
    }

    pub fn record_request(&mut self, now: Time) {
        self.refilled_at = self.refilled_at.max(now) + REQUEST_INTERVAL;
    }

    /// Call it beside [`Self::record_request`].
    pub fn spend_credit(&mut self, now: Time, random: &mut impl Rng) {
        self.credit = (self.credit - 1.0).max(0.0);
        if self.credit < 1.0 {
            self.backoff.record_failure(now, random);
        }
    }

    /// Records the first content of a reply.
    pub fn record_reply(&mut self) {
        self.credit += SERVED_CREDIT;
        self.backoff.reset();
    }

    /// Records that a request was refused only because its contents do not exist yet.
    pub fn refund_credit(&mut self) {
        self.credit += 1.0;
    }

    pub fn record_timeout(&mut self) {
        self.unanswered_count = (self.unanswered_count + 1).min(INITIAL_CREDIT as u32);
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::{create_random, get_time};

    /// Returns the requests in each of 5 s, in which the viewer sends one on every tick that allows it.
    fn count_requests(handle_outcome: fn(&mut RequestBudget), gets_pongs: bool) -> [u32; 5] {
        let (mut budget, mut random) = (RequestBudget::new(Time::ZERO), create_random(1));
        let (mut counts, mut path) = ([0; 5], PathStatus::default());
        for time_ms in (0..5_000).step_by(20) {
            let now = get_time(time_ms);
            if gets_pongs && time_ms % 200 == 0 {
                path.unqueued_pong_at = Some(now);
            }
            budget.update_credit(now, path);
            if budget.has_credit(now) {
                budget.record_request(now);
                budget.spend_credit(now, &mut random);
                handle_outcome(&mut budget);
                counts[time_ms as usize / 1_000] += 1;
            }
        }
        counts
    }

    #[test]
    fn served_requests_are_not_limited() {
        assert_eq!(count_requests(RequestBudget::record_reply, false), [50; 5]);
    }

    #[test]
    fn refusals_and_silence_reduce_the_requests_to_one_a_second() {
        for counts in [
            count_requests(|_| {}, true),
            count_requests(RequestBudget::record_timeout, false),
        ] {
            assert!(
                counts[0] <= 5 && counts[1..].iter().all(|count| *count <= 1),
                "{counts:?}"
            );
        }
    }

    #[test]
    fn requests_that_the_own_path_loses_cause_no_backoff() {
        let counts = count_requests(RequestBudget::record_timeout, true);
        assert!(counts.iter().all(|count| *count >= 15), "{counts:?}");
    }
}
