//! The shutdown of a process, during which the active splitter names its one successor.

use std::time::Duration;

use proofcast_proto::{Time, millis};

use super::server_table::ServerTable;
use crate::server_message::TakeoverRank;
use crate::status::Readiness;

/// A process that shuts down waits this long for a standby to take over, and for its bans to be stored.
const HANDOVER_TIMEOUT: Duration = millis(3_000);

/// A copy of the feed locks within this time, and one that leads gets the packets that it lacks.
const ALIGNMENT_TIMEOUT: Duration = millis(2_250);

/// A standby can be healthy this long before its heartbeat says so here.
const READINESS_DELAY: Duration = millis(300);

pub struct Handover {
    started_at: Time,
    successor_index: Option<usize>,
    has_reported_no_successor: bool,
}

impl Handover {
    pub fn new(now: Time) -> Self {
        Self {
            started_at: now,
            successor_index: None,
            has_reported_no_successor: false,
        }
    }

    pub fn successor_index(&self) -> Option<usize> {
        self.successor_index
    }

    pub fn is_expired(&self, now: Time) -> bool {
        now - self.started_at >= HANDOVER_TIMEOUT
    }

    /// Names the best standby. One that has been named may be taking over, so it stays named while it can.
    pub fn select_successor(&mut self, now: Time, servers: &ServerTable) {
        let accepts_unaligned = now - self.started_at >= ALIGNMENT_TIMEOUT;
        let named = (servers.list_successors(now))
            .find(|other| Some(other.server_index) == self.successor_index);
        let best = servers.list_successors(now).min().filter(|best| {
            best.rank.is_ready() || (best.rank == TakeoverRank::UnalignedFeed && accepts_unaligned)
        });
        self.successor_index = named.or(best).map(|successor| successor.server_index);
    }

    /// Returns `true` once, if no standby is healthy.
    pub fn poll_missing_successor(&mut self, now: Time, servers: &ServerTable) -> bool {
        (now - self.started_at >= READINESS_DELAY || !has_running_server(now, servers))
            && !servers
                .list_successors(now)
                .any(|other| other.rank.is_ready())
            && !std::mem::replace(&mut self.has_reported_no_successor, true)
    }
}

/// A running process that is not ready may become so within the handover timeout.
pub fn has_running_server(now: Time, servers: &ServerTable) -> bool {
    (servers.list_heartbeats(now))
        .any(|(_, heartbeat)| heartbeat.state.readiness != Readiness::ShuttingDown)
}
