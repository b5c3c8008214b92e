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
    /// When the viewer last had a supplier, and when it last had lacked one for longer than a join takes.
    supplied_at: Option<Time>,
    isolated_at: Option<Time>,
    sent_at: Option<Time>,
    pushed_at: Option<Time>,
}

impl StandingRequest {
    /// Records a fetch that has taken `deadline_ratio` of the play deadline.
    pub fn record_fetch(&mut self, now: Time, deadline_ratio: f64) {
        // The few fetches beside the pushes are small, and say nothing of whole blocks.
        if !self.is_served(now) {
            self.fetch_ratio += (deadline_ratio - self.fetch_ratio) * GAIN;
        }
    }

    pub fn is_cache_slow(&self) -> bool {
        self.fetch_ratio > SLOW_FETCH_RATIO
    }

    /// Records a manifest that the splitter has sent unasked.
    pub fn record_push(&mut self, now: Time) {
        if self.sent_at > Some(now - STANDING_REQUEST_LIFETIME) {
            self.pushed_at = Some(now);
        }
    }

    pub fn is_served(&self, now: Time) -> bool {
        self.pushed_at > Some(now - PUSH_TIMEOUT)
    }

    /// Makes the request due, because another shard may have the viewer now. Pushes are expected to continue.
    pub fn schedule_renewal(&mut self, now: Time) {
        self.pushed_at = self.is_served(now).then_some(now);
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
        let is_due = self.is_cache_slow()
            && (!has_neighbors || self.isolated_at > Some(now - ISOLATION_DURATION))
            && self.sent_at <= Some(now - STANDING_REQUEST_LIFETIME / 4);
        if is_due {
            self.sent_at = Some(now);
        }
        is_due
    }
}
