//! What this process's own sealer has reported, as far as it decides the role.

use std::collections::VecDeque;

use proofcast_cluster::{
    ARRIVAL_JITTER, CandidateStatus, FEED_TIMEOUT, FeedStatus, MAX_REPAIR_LAG, RETENTION,
};
use proofcast_proto::Time;

#[derive(Default)]
pub struct SealerMonitor {
    status: CandidateStatus,
    /// The feed's last arrival in each tick that had one, oldest first.
    arrivals: VecDeque<Time>,
}

impl SealerMonitor {
    pub fn status(&self) -> &CandidateStatus {
        &self.status
    }

    pub fn feed(&self) -> &FeedStatus {
        &self.status.feed
    }

    pub fn handle_status(&mut self, status: CandidateStatus) {
        self.status = status;
        if let Some(time) =
            (status.feed.arrived_at).filter(|time| Some(time) > self.arrivals.back())
        {
            self.arrivals.push_back(time);
            while time - self.arrivals[0] > RETENTION {
                self.arrivals.pop_front();
            }
        }
    }

    /// Returns since when the own feed, if it is live, could have continued a stream that stopped at `stopped_at`.
    pub fn find_continuation_time(&self, stopped_at: Time) -> Option<Time> {
        let (feed, skew) = (self.feed(), self.feed().skew.unwrap_or_default());
        let earliest_at = skew.to_feed_time(stopped_at) + ARRIVAL_JITTER;
        let index = self.arrivals.partition_point(|time| *time < earliest_at);
        let mut arrived_at = *self.arrivals.get(index)?;
        // This feed would leave a gap, so the leader gets the time to wait for a lagging one.
        if feed.started_at > skew.to_feed_time(stopped_at) {
            arrived_at = arrived_at
                .max(feed.started_at)
                .max(stopped_at + MAX_REPAIR_LAG - FEED_TIMEOUT);
        }
        (feed.is_live).then(|| arrived_at.max(skew.to_timeline_time(arrived_at)))
    }
}
