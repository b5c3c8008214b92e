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

#[cfg(test)]
mod tests {
    use proofcast_cluster::MediaProgress;

    use super::*;
    use crate::ingest::create_packet;

    /// The feed delivers one packet in each 10 ms step. Returns the first step at which the leader is
    /// behind, if it has sealed `count_sealed(step)` packets by each.
    fn find_behind_step(is_repairing: bool, count_sealed: fn(u64) -> u64) -> Option<u64> {
        let create_timed_packet = |number: u64| {
            let mut packet = create_packet(0x100, number, number);
            packet[3] |= 0x20;
            packet[4..6].copy_from_slice(&[7, 0x10]);
            packet[6..12].copy_from_slice(&((number * 900) << 15).to_be_bytes()[2..]);
            packet
        };
        let (mut ingest, mut sealed, mut lag) = (
            Ingest::new(),
            MediaProgress::default(),
            LeaderLag::default(),
        );
        (0..3_000).find(|&step| {
            let now = Time::ZERO + millis(step * 10);
            ingest.handle_media(now, &create_timed_packet(step).to_vec().into(), false);
            for number in count_sealed(step)..count_sealed(step + 1) {
                sealed.record_media(now, &create_timed_packet(number));
            }
            lag.handle_report(EdgeReport {
                sent_at: now,
                edge: sealed.progress().create_edge(),
                is_repairing: is_repairing && count_sealed(step) == count_sealed(step + 1),
            });
            lag.check_lag(now, &ingest, true)
        })
    }

    #[test]
    fn leader_that_hears_the_feed_is_behind_only_while_it_falls_further_back() {
        let slow_step = find_behind_step(false, |step| step / 2).unwrap();
        assert!((480..520).contains(&slow_step), "step {slow_step}");
        // It waits 4 s for a repair, and then works the delay off.
        let count_repaired = |step: u64| step.min(500) + step.saturating_sub(900) * 9 / 8;
        assert_eq!(find_behind_step(true, count_repaired), None);
        assert!(find_behind_step(false, count_repaired).is_some());
    }
}
