//! What has last been heard from each other sealer of the group.

use std::collections::BTreeMap;

use proofcast_cluster::HEARTBEAT_TIMEOUT;
use proofcast_proto::Time;

use crate::message::{Heartbeat, RoleReport};

#[derive(Default)]
pub struct CandidateTable {
    /// By server index, each with its arrival time.
    heartbeats: BTreeMap<usize, (Heartbeat, Time)>,
}

impl CandidateTable {
    /// Returns whether the sender had been silent.
    pub fn record_heartbeat(
        &mut self,
        now: Time,
        server_index: usize,
        heartbeat: Heartbeat,
    ) -> bool {
        (self.heartbeats.insert(server_index, (heartbeat, now)))
            .is_none_or(|(_, heard_at)| now - heard_at >= HEARTBEAT_TIMEOUT)
    }

    pub fn remove_candidate(&mut self, server_index: usize) {
        self.heartbeats.remove(&server_index);
    }

    /// Yields the heartbeats that are not overdue, each after its server index.
    pub fn list_heartbeats(&self, now: Time) -> impl Iterator<Item = (usize, &Heartbeat)> {
        (self.heartbeats.iter())
            .filter(move |(_, (_, heard_at))| now - *heard_at < HEARTBEAT_TIMEOUT)
            .map(|(index, (heartbeat, _))| (*index, heartbeat))
    }

    /// A superseded sealer may still lead, so the highest epoch counts.
    pub fn find_leader_index(&self, now: Time) -> Option<usize> {
        (self.list_heartbeats(now))
            .filter(|(_, heartbeat)| matches!(heartbeat.role, RoleReport::Leader { .. }))
            .max_by_key(|(_, heartbeat)| heartbeat.epoch)
            .map(|(index, _)| index)
    }
}
