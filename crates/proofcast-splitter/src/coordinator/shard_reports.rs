//! The shards' last statuses.

use std::time::Duration;

use proofcast_proto::Time;

use crate::message::ShardStatus;
use crate::uplink_loans::compute_loans;

pub struct ShardReports {
    /// By shard index, like the next.
    statuses: Vec<ShardStatus>,
    status_received_at: Vec<Time>,
    /// Of all shards, as of the last tick.
    merged_status: ShardStatus,
    lags: Vec<Duration>,
    uplink_loans: Vec<i32>,
}

impl ShardReports {
    pub fn new(now: Time, shard_count: usize) -> Self {
        Self {
            statuses: vec![ShardStatus::default(); shard_count],
            status_received_at: vec![now; shard_count],
            merged_status: ShardStatus::default(),
            lags: Vec::new(),
            uplink_loans: vec![0; shard_count],
        }
    }

    pub fn status(&self) -> &ShardStatus {
        &self.merged_status
    }

    /// At the last tick, the time for which each shard with teams had not reported.
    pub fn lags(&self) -> &[Duration] {
        &self.lags
    }

    pub fn handle_status(&mut self, now: Time, shard_index: usize, status: ShardStatus) {
        (
            self.statuses[shard_index],
            self.status_received_at[shard_index],
        ) = (status, now);
    }

    /// Returns the loans between the shards if they have changed.
    pub fn poll_uplink_loans(&mut self) -> Option<Vec<i32>> {
        let surpluses = self
            .statuses
            .iter()
            .map(|status| status.uplink_surplus_kbps);
        let loans = compute_loans(&Vec::from_iter(surpluses));
        (std::mem::replace(&mut self.uplink_loans, loans.clone()) != loans).then_some(loans)
    }

    /// The shards from `used_count` on have no teams, and report nothing.
    pub fn handle_tick(&mut self, now: Time, used_count: usize) {
        self.merged_status = ShardStatus::merge_all(&self.statuses);
        for (status, received_at) in self.statuses.iter().zip(&mut self.status_received_at) {
            if status.teams.is_empty() {
                *received_at = now;
            }
        }
        let times = &self.status_received_at[..used_count];
        self.lags = times.iter().map(|time| now - *time).collect();
    }
}
