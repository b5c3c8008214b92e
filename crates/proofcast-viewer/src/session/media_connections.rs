//! The connections on which a viewer without working UDP requests media from the splitter.
//!
//! One lossy TCP connection carries less than the stream, and stalls on every loss. So media uses
//! several, and none of them carries control messages.

use std::net::SocketAddr;
use std::time::Duration;

use proofcast_proto::{Backoff, ConnectionId, Time, millis};
use rand::Rng;

use crate::api::ViewerEvent;

/// The delay after a connection has closed, which limits the handshakes at a splitter that refuses them.
const REOPEN_DELAY: Duration = millis(300);

/// If no connection has delivered since the last welcome, all are replaced after this much silence. The
/// replies that they still hold have missed the default play deadline.
const MAX_SILENCE: Duration = millis(2_000);

#[derive(Default)]
pub(super) struct MediaConnections {
    address: Option<SocketAddr>,
    opening: Vec<ConnectionId>,
    open: Vec<ConnectionId>,
    /// When a connection last delivered a message, or all were replaced.
    active_at: Option<Time>,
    has_delivered: bool,
    welcomed_at: Option<Time>,
    refused_at: Option<Time>,
    reopens_at: Option<Time>,
}

impl MediaConnections {
    pub fn open_ids(&self) -> &[ConnectionId] {
        &self.open
    }

    /// Returns whether `id` is a media connection.
    pub fn handle_opened(&mut self, id: ConnectionId) -> bool {
        self.open
            .extend(self.opening.extract_if(.., |other| *other == id));
        self.open.contains(&id)
    }

    pub fn handle_closed(&mut self, now: Time, id: ConnectionId) {
        for ids in [&mut self.opening, &mut self.open] {
            if ids.extract_if(.., |other| *other == id).count() > 0 {
                self.reopens_at = self.reopens_at.max(Some(now + REOPEN_DELAY));
            }
        }
    }

    /// Call it before [`Self::handle_closed`] for a refused handshake. A wait beyond [`MAX_SILENCE`] would stop playback.
    pub fn delay_reopening(
        &mut self,
        now: Time,
        id: ConnectionId,
        retry_after: Duration,
        random: &mut impl Rng,
    ) {
        if self.opening.contains(&id) {
            let mut backoff = Backoff::new(REOPEN_DELAY, REOPEN_DELAY);
            let delay = backoff.record_refusal(now, retry_after.min(MAX_SILENCE), random);
            self.reopens_at = Some(now + delay);
        }
    }

    pub fn has_delivered(&self) -> bool {
        self.has_delivered
    }

    pub fn record_message(&mut self, now: Time, id: ConnectionId) {
        if self.open.contains(&id) {
            (self.active_at, self.has_delivered) = (Some(now), true);
        }
    }

    /// A splitter without spare uplink drops most of its refusals, so that silence is no fault of the connections.
    pub fn record_refusal(&mut self, now: Time) {
        self.refused_at = Some(now);
    }

    /// Puts the existing connections in doubt. After an outage they wait for a retransmission for up to as long
    /// as it has lasted, and after a change of the viewer's address they never deliver again.
    pub fn record_welcome(&mut self, now: Time) {
        self.welcomed_at = Some(now);
    }

    /// Returns the events that keep `count` connections open to `address`, or none without one.
    pub fn maintain_connections(
        &mut self,
        now: Time,
        address: Option<SocketAddr>,
        count: usize,
        mut allocate_id: impl FnMut() -> ConnectionId,
    ) -> Vec<ViewerEvent> {
        let mut events = Vec::new();
        let is_stale = self.active_at < self.welcomed_at.min(Some(now - MAX_SILENCE))
            && self.refused_at < Some(now - MAX_SILENCE);
        if std::mem::replace(&mut self.address, address) != address || is_stale {
            let ids = self.opening.drain(..).chain(self.open.drain(..));
            events.extend(ids.map(|connection| ViewerEvent::Disconnect { connection }));
            (self.active_at, self.reopens_at) = (Some(now), None);
        }
        while self.opening.len() + self.open.len() > count
            && let Some(connection) = self.opening.pop().or_else(|| self.open.pop())
        {
            events.push(ViewerEvent::Disconnect { connection });
        }
        if let Some(address) = address.filter(|_| self.reopens_at <= Some(now)) {
            for _ in self.opening.len() + self.open.len()..count {
                let connection = allocate_id();
                self.opening.push(connection);
                events.push(ViewerEvent::Connect {
                    connection,
                    address,
                });
            }
        }
        events
    }
}
