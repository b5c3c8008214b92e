//! Asks the splitter to push every block, while the viewer has no supplier but a slow cache.
//!
//! On a long and lossy path, TCP takes most of the play deadline for a block, and a push half a round trip.

use std::time::Duration;

use proofcast_proto::wire::STANDING_REQUEST_LIFETIME;
use proofcast_proto::{Time, millis};

/// The splitter has stopped pushing after this long without a manifest, which outlasts a burst of loss.
const PUSH_TIMEOUT: Duration = millis(600);

/// A cache is slow if a fetch takes this part of the play deadline. One in twenty then takes three times as long.
const SLOW_FETCH_RATIO: f64 = 0.18;

/// A viewer that has had no supplier keeps its request for this long. The first ones that it gets can be hostile,
/// and it would find that out only by missing blocks.
const ISOLATION_DURATION: Duration = millis(20_000);

/// The weight of one fetch in the mean duration.
const GAIN: f64 = 0.25;

/// It outlives the renditions.
#[derive(Clone, Copy, Default)]
pub(super) struct StandingRequest {
    /// The mean time that a fetch has taken, as a part of the play deadline.
    fetch_ratio: f64,
    /// When that was last slow, or pushes replaced the cache. The small blocks of a lower rendition say nothing of the next higher one's.
    slow_at: Option<Time>,
    /// When the viewer last had a supplier, and when it last had lacked one for longer than a join takes.
    supplied_at: Option<Time>,
    isolated_at: Option<Time>,
    sent_at: Option<Time>,
    pushed_at: Option<Time>,
    /// The first and the last seal time of the latest pause, whose blocks the splitter does not push.
    pause: Option<(Time, Time)>,
}

impl StandingRequest {
    /// Records a fetch that has taken `deadline_ratio` of the play deadline.
    pub fn record_fetch(&mut self, now: Time, deadline_ratio: f64) {
        self.slow_at = self
            .slow_at
            .max((self.fetch_ratio > SLOW_FETCH_RATIO).then_some(now));
        // The few fetches beside the pushes are small, and say nothing of whole blocks.
        if !self.is_served(now) {
            self.fetch_ratio += (deadline_ratio - self.fetch_ratio) * GAIN;
        }
    }

    pub fn is_cache_slow(&self, now: Time) -> bool {
        self.fetch_ratio > SLOW_FETCH_RATIO || self.slow_at > Some(now - ISOLATION_DURATION)
    }

    pub fn fetch_ratio(&self) -> f64 {
        self.fetch_ratio
    }

    /// Pushes that wait in the downlink's queue have not stopped.
    pub fn extend_timeout(&mut self, now: Time) {
        if self.pushed_at > Some(now - PUSH_TIMEOUT) {
            self.pushed_at = self.pushed_at.max(Some(now - PUSH_TIMEOUT / 2));
        }
    }

    pub fn is_isolated(&self, now: Time) -> bool {
        self.isolated_at > Some(now - ISOLATION_DURATION)
    }

    pub fn record_refusal(&mut self, now: Time) {
        self.pushed_at = None;
        self.pause.take_if(|(_, end)| *end < now);
    }

    /// Records a manifest that the splitter has sent unasked.
    pub fn record_push(&mut self, now: Time) {
        if self.sent_at > Some(now - STANDING_REQUEST_LIFETIME) {
            (self.pushed_at, self.slow_at) = (Some(now), Some(now));
        }
    }

    pub fn is_served(&self, now: Time) -> bool {
        self.pushed_at.max(self.pause.map(|(_, end)| end)) > Some(now - PUSH_TIMEOUT)
    }

    /// Returns whether the viewer must request a block that is sealed at `time`.
    pub fn is_pulled(&self, time: Time) -> bool {
        (self.pause).is_some_and(|(start, end)| (start..end).contains(&time))
    }

    /// Pushes and fetches fill the queue of a link that is too slow, and the newest blocks displace the repairs
    /// of the oldest. While `is_paused`, the viewer requests the blocks instead, in order and within its window.
    pub fn set_paused(&mut self, now: Time, is_paused: bool, round_trip: Duration) {
        self.pause = match (self.pause, is_paused) {
            (Some((_, Time::MAX)), true) => return,
            (Some((start, Time::MAX)), false) => Some((start, now + round_trip)),
            (_, true) if self.is_served(now) => Some((now + round_trip, Time::MAX)),
            (_, true) => Some((Time::MIN, Time::MAX)),
            (_, false) => return,
        };
        self.schedule_renewal(now);
    }

    /// Makes the request due, because another shard may have the viewer now. Pushes are expected to continue.
    pub fn schedule_renewal(&mut self, now: Time) {
        self.pushed_at = (self.pushed_at > Some(now - PUSH_TIMEOUT)).then_some(now);
        self.sent_at = self
            .sent_at
            .map(|time| time.min(now - STANDING_REQUEST_LIFETIME / 4));
    }

    /// Returns whether to send the request now.
    pub fn poll_renewal(&mut self, now: Time, has_neighbors: bool) -> bool {
        let supplied_at = self.supplied_at.get_or_insert(now);
        if has_neighbors {
            *supplied_at = now;
        } else if now - *supplied_at > STANDING_REQUEST_LIFETIME {
            self.isolated_at = Some(now);
        }
        let is_due = self.is_cache_slow(now)
            && (!has_neighbors || self.is_isolated(now))
            && self.sent_at <= Some(now - STANDING_REQUEST_LIFETIME / 4);
        if is_due {
            self.sent_at = Some(now);
        }
        is_due
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::get_time;

    const ROUND_TRIP: Duration = millis(100);

    /// Returns a request whose last push has arrived at 1,000 ms.
    fn create_served_request() -> StandingRequest {
        let mut request = StandingRequest::default();
        request.record_fetch(get_time(800), 1.0);
        assert!(request.poll_renewal(get_time(900), false));
        request.record_push(get_time(1_000));
        request
    }

    #[test]
    fn pause_is_sent_at_once_and_covers_the_blocks_that_are_not_pushed() {
        let mut request = create_served_request();
        for (time_ms, is_paused) in [(1_100, true), (3_000, false)] {
            assert!(request.is_served(get_time(time_ms)));
            request.set_paused(get_time(time_ms), is_paused, ROUND_TRIP);
            assert!(request.poll_renewal(get_time(time_ms), false));
        }
        let results = [1_190, 1_200, 3_090, 3_100].map(|ms| request.is_pulled(get_time(ms)));
        assert_eq!(results, [false, true, true, false]);
        assert!(!request.is_served(get_time(3_100) + PUSH_TIMEOUT));
    }

    #[test]
    fn refusal_ends_the_pushes_at_once_and_a_queue_postpones_their_timeout() {
        let mut request = create_served_request();
        (1_000..3_000).for_each(|time_ms| request.extend_timeout(get_time(time_ms)));
        assert!(request.is_served(get_time(3_000)));
        request.record_refusal(get_time(3_000));
        request.extend_timeout(get_time(3_000));
        assert!(!request.is_served(get_time(3_000)));
    }
}
