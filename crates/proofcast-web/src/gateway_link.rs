//! The viewer's end of its WebSocket: the connections on it, and whether the gateway still answers.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use proofcast_proto::wire::{BrowserMessage, GatewayMessage, encode_message};
use proofcast_proto::{ConnectionId, Time, millis};

/// A splitter answers most messages, so the gateway is probed only after this long without a reply.
const PROBE_DELAY: Duration = millis(250);

/// Without a reply to the probe for this long, the viewer also tries the next gateway.
const PROBE_TIMEOUT: Duration = millis(400);

/// A gateway that passes on nothing for this long may be cut off from the splitters. It exceeds a takeover.
const SPLITTER_TIMEOUT: Duration = millis(3_000);

#[derive(Default)]
pub struct GatewayLink {
    is_open: bool,
    connections: Vec<ConnectionId>,
    outbox: Vec<BrowserMessage>,
    /// When the first message was sent that nothing has followed from the gateway.
    awaited_since: Option<Time>,
    probed_at: Option<Time>,
    /// When the first message was sent that nothing has followed from a splitter.
    splitter_awaited_since: Option<Time>,
    is_refused: bool,
}

impl GatewayLink {
    pub fn is_open(&self) -> bool {
        self.is_open
    }

    /// Returns whether another gateway may serve the viewer better.
    pub fn is_unusable(&self, now: Time) -> bool {
        let has_expired =
            |since: Option<Time>, timeout| since.is_some_and(|time| now - time >= timeout);
        !self.is_open
            || self.is_refused
            || has_expired(self.probed_at, PROBE_TIMEOUT)
            || has_expired(self.splitter_awaited_since, SPLITTER_TIMEOUT)
    }

    /// Notes that the splitters do not accept this gateway.
    pub fn record_refusal(&mut self) {
        self.is_refused = true;
    }

    /// Starts over on another WebSocket or on none, and returns the connections that are lost.
    pub fn reset_socket(&mut self, is_open: bool) -> Vec<ConnectionId> {
        std::mem::replace(
            self,
            Self {
                is_open,
                ..Self::default()
            },
        )
        .connections
    }

    pub fn record_reply(&mut self, message: &GatewayMessage) {
        (self.awaited_since, self.probed_at) = (None, None);
        if matches!(
            message,
            GatewayMessage::Datagram(..) | GatewayMessage::Control(..)
        ) {
            self.splitter_awaited_since = None;
        }
    }

    pub fn open_connection(&mut self, id: ConnectionId, address: SocketAddr) {
        self.connections.push(id);
        self.push_message(BrowserMessage::Connect(id, address));
    }

    pub fn has_connection(&self, id: ConnectionId) -> bool {
        self.connections.contains(&id)
    }

    pub fn remove_connection(&mut self, id: ConnectionId) {
        self.connections.retain(|other| *other != id);
    }

    pub fn push_message(&mut self, message: BrowserMessage) {
        self.outbox.extend(self.is_open.then_some(message));
    }

    /// Returns the next WebSocket message.
    pub fn poll_transmit(&mut self, now: Time) -> Option<Bytes> {
        if self.probed_at.is_none()
            && self
                .awaited_since
                .is_some_and(|time| now - time >= PROBE_DELAY)
        {
            self.probed_at = Some(now);
            self.push_message(BrowserMessage::Probe);
        }
        if self.outbox.is_empty() {
            return None;
        }
        self.awaited_since.get_or_insert(now);
        if (self.outbox.iter()).any(|message| {
            matches!(
                message,
                BrowserMessage::Datagram(..)
                    | BrowserMessage::Connect(..)
                    | BrowserMessage::Control(..)
            )
        }) {
            self.splitter_awaited_since.get_or_insert(now);
        }
        Some(encode_message(&std::mem::take(&mut self.outbox)))
    }
}
