//! The connections on which a viewer without working UDP requests media from the splitter.
//!
//! One lossy TCP connection carries less than the stream, and stalls on every loss. So media uses
//! several, and none of them carries control messages.

use std::net::SocketAddr;
use std::time::Duration;

use proofcast_proto::{ConnectionId, Time, millis};

use crate::api::ViewerEvent;

/// The delay after a connection has closed, which limits the handshakes at a splitter that refuses them.
const REOPEN_DELAY: Duration = millis(300);

#[derive(Default)]
pub(super) struct MediaConnections {
    address: Option<SocketAddr>,
    opening: Vec<ConnectionId>,
    open: Vec<ConnectionId>,
    closed_at: Option<Time>,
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
                self.closed_at = Some(now);
            }
        }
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
        if std::mem::replace(&mut self.address, address) != address {
            let ids = self.opening.drain(..).chain(self.open.drain(..));
            events.extend(ids.map(|connection| ViewerEvent::Disconnect { connection }));
            self.closed_at = None;
        }
        while self.opening.len() + self.open.len() > count
            && let Some(connection) = self.opening.pop().or_else(|| self.open.pop())
        {
            events.push(ViewerEvent::Disconnect { connection });
        }
        if let Some(address) = address.filter(|_| self.closed_at <= Some(now - REOPEN_DELAY)) {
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
