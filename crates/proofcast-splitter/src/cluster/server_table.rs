//! What has last been heard from each other process of the group.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::DISCOVERY_TIMEOUT;
use crate::server_message::{Heartbeat, MessageId, TakeoverRank};
use proofcast_cluster::HEARTBEAT_TIMEOUT;
use proofcast_proto::Time;

/// A standby that can become active. The one that sorts first is the best.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Successor {
    pub rank: TakeoverRank,
    /// The feed of a process that has just started lacks the oldest packets to send again.
    has_just_started: bool,
    pub server_index: usize,
}

impl Successor {
    pub fn new(rank: TakeoverRank, uptime: Duration, server_index: usize) -> Self {
        Self {
            rank,
            has_just_started: uptime < DISCOVERY_TIMEOUT,
            server_index,
        }
    }
}

#[derive(Default)]
pub struct ServerTable {
    last_received_ids: BTreeMap<usize, MessageId>,
    /// By server index, each with its arrival time.
    heartbeats: BTreeMap<usize, (Heartbeat, Time)>,
    /// The processes whose hosts have refused a connection.
    refused_indices: BTreeSet<usize>,
}

impl ServerTable {
    /// Returns whether `id` is later than every message that came from its sender.
    pub fn record_message(&mut self, server_index: usize, id: MessageId) -> bool {
        let is_latest = self
            .last_received_ids
            .get(&server_index)
            .is_none_or(|last| {
                last.process_id != id.process_id
                    || id.sequence.wrapping_sub(last.sequence) as i32 > 0
            });
        self.last_received_ids
            .extend(is_latest.then_some((server_index, id)));
        is_latest
    }

    pub fn record_heartbeat(&mut self, now: Time, server_index: usize, heartbeat: Heartbeat) {
        self.heartbeats.insert(server_index, (heartbeat, now));
    }

    /// Returns the last heartbeat of that process, unless it has refused a connection since.
    pub fn record_refusal(&mut self, server_index: usize) -> Option<Heartbeat> {
        self.refused_indices.insert(server_index);
        Some(self.heartbeats.remove(&server_index)?.0)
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
        (self.list_heartbeats(now)).filter_map(|(index, Heartbeat { candidacy, .. })| {
            Some(Successor::new(
                candidacy.takeover_rank?,
                candidacy.uptime,
                index,
            ))
        })
    }

    /// A superseded process may still call itself active, so the highest epoch counts.
    pub fn find_active_index(&self, now: Time) -> Option<usize> {
        (self.list_heartbeats(now))
            .filter_map(|(index, heartbeat)| {
                Some((heartbeat.active.as_ref()?.certificate.epoch, index))
            })
            .max()
            .map(|(_, index)| index)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn overtaken_message_is_rejected_until_its_sender_restarts() {
        let mut table = ServerTable::default();
        let ids = [(1, 1), (1, 3), (1, 2), (2, 1)].map(|(process_id, sequence)| MessageId {
            process_id,
            sequence,
        });
        assert_eq!(
            ids.map(|id| table.record_message(0, id)),
            [true, true, false, true]
        );
    }
}
