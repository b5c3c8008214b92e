//! Whether the leader's stream keeps up with a follower's own feed.

use std::time::Duration;

use proofcast_proto::{Time, millis};

use crate::ingest::{Ingest, MAX_LAG};
use crate::message::EdgeReport;
use proofcast_cluster::{FEED_TIMEOUT, LagMeter, MAX_REPAIR_LAG};

/// A leader follows the best feed by itself. It cannot if it does not hear that feed's
/// process, or if its own link or CPU is what is slow.
#[derive(Default)]
pub struct LeaderLag {
    meter: LagMeter,
    lag: Duration,
    /// The latest report that has not been measured.
    report: Option<EdgeReport>,
    /// While the leader lags without a reason: the earliest origin of its media time.
    best_origin: Option<Time>,
    /// Whether its stream has since run slower than the wall clock.
    is_slow: bool,
}

impl LeaderLag {
    /// `report.sent_at` must be in local time.
    pub fn handle_report(&mut self, report: EdgeReport) {
        self.report = Some(report);
    }

    /// Returns whether the leader lags the own feed by more than any repair takes, and does not catch up.
    pub fn check_lag(&mut self, now: Time, ingest: &Ingest, is_feed_heard: bool) -> bool {
        if let Some(report) = self.report.take() {
            (self.meter).measure_lag(report.sent_at, &report.edge, ingest.own_progress());
            let own_lag_ms = ingest.get_lag_ms(now).filter(|_| !self.meter.is_exact());
            let own_lag = millis(own_lag_ms.map_or(0, |lag_ms| lag_ms.max(0) as u64));
            self.lag = (self.meter.lag().saturating_sub(own_lag))
                .min(ingest.find_lead(now).unwrap_or(Duration::MAX));
            let origin = report.edge.find_origin(report.sent_at);
            let is_excused = report.is_repairing || self.lag <= MAX_LAG + FEED_TIMEOUT;
            let best_origin =
                (self.best_origin.filter(|_| !is_excused)).map_or(origin, |best| best.min(origin));
            (self.best_origin, self.is_slow) =
                (Some(best_origin), origin - best_origin > FEED_TIMEOUT);
        }
        self.lag > MAX_REPAIR_LAG + FEED_TIMEOUT / 2
            && (self.is_slow || !is_feed_heard)
            && ingest.has_steady_feed(now)
    }
}
