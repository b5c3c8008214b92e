//! What has last been heard from each other process of the group.

use std::collections::{BTreeMap, BTreeSet};

use crate::server_message::{ActiveState, Heartbeat, TakeoverRank};
use crate::status::Readiness;
use proofcast_cluster::HEARTBEAT_TIMEOUT;
use proofcast_proto::Time;

/// A standby that can become active. The one that sorts first is the best.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Successor {
    pub rank: TakeoverRank,
    pub server_index: usize,
}

#[derive(Default)]
pub struct ServerTable {
    /// By server index, each with its arrival time.
    heartbeats: BTreeMap<usize, (Heartbeat, Time)>,
    /// The processes whose hosts have refused a connection since their last heartbeat.
    refused_indices: BTreeSet<usize>,
}

impl ServerTable {
    pub fn record_heartbeat(&mut self, now: Time, server_index: usize, heartbeat: Heartbeat) {
        self.refused_indices.remove(&server_index);
        self.heartbeats.insert(server_index, (heartbeat, now));
    }

    pub fn record_refusal(&mut self, server_index: usize) {
        self.refused_indices.insert(server_index);
        self.heartbeats.remove(&server_index);
    }

    pub fn has_refused(&self, server_index: usize) -> bool {
        self.refused_indices.contains(&server_index)
    }

    /// Returns the last heartbeat, unless it is overdue.
    pub fn get_heartbeat(&self, now: Time, server_index: usize) -> Option<&Heartbeat> {
        let (heartbeat, heard_at) = self.heartbeats.get(&server_index)?;
        (now - *heard_at < HEARTBEAT_TIMEOUT).then_some(heartbeat)
    }

    pub fn list_heartbeats(&self, now: Time) -> impl Iterator<Item = (usize, &Heartbeat)> {
        (self.heartbeats.keys())
            .filter_map(move |index| Some((*index, self.get_heartbeat(now, *index)?)))
    }

    pub fn list_successors(&self, now: Time) -> impl Iterator<Item = Successor> {
        (self.list_heartbeats(now)).filter_map(|(server_index, heartbeat)| {
            Some(Successor {
                rank: heartbeat.standby?.takeover_rank?,
                server_index,
            })
        })
    }

    pub fn list_active_splitters(
        &self,
        now: Time,
    ) -> impl Iterator<Item = (usize, &Heartbeat, &ActiveState)> {
        (self.list_heartbeats(now))
            .filter_map(|(index, heartbeat)| Some((index, heartbeat, heartbeat.active.as_ref()?)))
    }

    /// Of several, it returns the one that serves the most viewers.
    pub fn find_active_index(&self, now: Time) -> Option<usize> {
        (self.list_active_splitters(now))
            .max_by_key(|(.., state)| state.audience_count)
            .map(|(index, ..)| index)
    }

    /// A running process that is not ready may become so during a shutdown.
    pub fn has_running_server(&self, now: Time) -> bool {
        (self.list_heartbeats(now))
            .any(|(_, heartbeat)| heartbeat.state.readiness != Readiness::ShuttingDown)
    }
}
