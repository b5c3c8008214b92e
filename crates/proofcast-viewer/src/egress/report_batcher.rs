//! Merges the reports of unreachable neighbors, so that an outage between peers does not flood the splitter.

use std::collections::BTreeSet;
use std::time::Duration;

use proofcast_proto::{Backoff, Slot, Time, millis};
use rand::SeedableRng;
use rand::rngs::StdRng;

const FIRST_REPORT_INTERVAL: Duration = millis(150);

/// The splitter keeps a report for 10 s, so a repeated one is still in time.
const MAX_REPORT_INTERVAL: Duration = millis(1_200);

pub(super) struct ReportBatcher {
    slots: BTreeSet<Slot>,
    backoff: Backoff,
    /// For the jitter of `backoff`.
    random: Box<StdRng>,
}

impl ReportBatcher {
    pub fn new(seed: u64) -> Self {
        Self {
            slots: BTreeSet::new(),
            backoff: Backoff::new(FIRST_REPORT_INTERVAL, MAX_REPORT_INTERVAL),
            random: Box::new(StdRng::seed_from_u64(seed)),
        }
    }

    pub fn add_neighbors(&mut self, slots: Vec<Slot>) {
        self.slots.extend(slots);
    }

    /// Returns the neighbors to report now. The interval grows while one report follows another.
    pub fn poll_report(&mut self, now: Time) -> Option<Vec<Slot>> {
        if self.slots.is_empty() || !self.backoff.is_ready(now) {
            return None;
        }
        if now - self.backoff.retry_at() > MAX_REPORT_INTERVAL {
            self.backoff.reset();
        }
        self.backoff.record_failure(now, &mut self.random);
        Some(Vec::from_iter(std::mem::take(&mut self.slots)))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::get_time;

    #[test]
    fn first_report_leaves_at_once_and_later_ones_are_merged_without_loss() {
        let (mut batcher, mut reports) = (ReportBatcher::new(1), Vec::new());
        for number in 0..500 {
            batcher.add_neighbors(Vec::from_iter((number < 250).then_some(Slot(number))));
            reports.extend(batcher.poll_report(get_time(u64::from(number) * 20)));
        }
        assert_eq!(reports[0], [Slot(0)]);
        assert!(reports.len() <= 8, "{} reports", reports.len());
        assert_eq!(reports.concat(), Vec::from_iter((0..250).map(Slot)));
    }
}
