//! What the shards have last reported: their statuses, and the parity that their teams need.

use std::time::Duration;

use proofcast_proto::{Time, millis};

use crate::message::ShardStatus;
use crate::team::ParityDemand;

/// A block waits this long for the shards' plans. A slower shard's previous demands count, so it delays no other.
const PLAN_TIMEOUT: Duration = millis(3);

pub struct ShardReports {
    /// By shard index, like the next two.
    statuses: Vec<ShardStatus>,
    status_received_at: Vec<Time>,
    demands: Vec<Vec<ParityDemand>>,
    /// Of all shards, as of the last tick.
    merged_status: ShardStatus,
    lags: Vec<Duration>,
    /// While a block is due: the count of plans that it waits for, and until when.
    planning: Option<(usize, Time)>,
}

impl ShardReports {
    pub fn new(now: Time, shard_count: usize) -> Self {
        Self {
            statuses: vec![ShardStatus::default(); shard_count],
            status_received_at: vec![now; shard_count],
            demands: vec![Vec::new(); shard_count],
            merged_status: ShardStatus::default(),
            lags: Vec::new(),
            planning: None,
        }
    }

    pub fn status(&self) -> &ShardStatus {
        &self.merged_status
    }

    /// At the last tick, the time for which each shard with teams had not reported.
    pub fn lags(&self) -> &[Duration] {
        &self.lags
    }

    pub fn plan_deadline(&self) -> Option<Time> {
        self.planning.map(|(_, deadline)| deadline)
    }

    pub fn handle_status(&mut self, now: Time, shard_index: usize, status: ShardStatus) {
        (
            self.statuses[shard_index],
            self.status_received_at[shard_index],
        ) = (status, now);
    }

    /// The shards from `used_count` on have no teams, and report nothing.
    pub fn handle_tick(&mut self, now: Time, used_count: usize) {
        self.merged_status = ShardStatus::merge_all(&self.statuses);
        for (status, received_at) in self.statuses.iter().zip(&mut self.status_received_at) {
            if status.teams.is_empty() {
                *received_at = now;
            }
        }
        self.demands[used_count..].iter_mut().for_each(Vec::clear);
        let times = &self.status_received_at[..used_count];
        self.lags = times.iter().map(|time| now - *time).collect();
    }

    pub fn start_planning(&mut self, now: Time, used_count: usize) {
        self.planning = Some((used_count, now + PLAN_TIMEOUT));
    }

    pub fn handle_demands(&mut self, shard_index: usize, demands: Vec<ParityDemand>) {
        self.demands[shard_index] = demands;
        if let Some((pending_count, _)) = &mut self.planning {
            *pending_count = pending_count.saturating_sub(1);
        }
    }

    /// Returns the demands of all teams once, when the due block is to be sealed.
    pub fn poll_demands(&mut self, now: Time) -> Option<Vec<ParityDemand>> {
        (self.planning)
            .take_if(|(pending_count, deadline)| *pending_count == 0 || now >= *deadline)?;
        Some(self.demands.concat())
    }
}
