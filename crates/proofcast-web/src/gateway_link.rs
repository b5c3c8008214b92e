//! The viewer's end of its WebSocket: the connections on it, and whether the gateway still answers.

use std::collections::{BTreeMap, BTreeSet};
use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use proofcast_proto::wire::{BrowserMessage, ConnectionKeys, GatewayMessage, encode_message};
use proofcast_proto::{ConnectionId, PublicKey, Time, millis};

/// A splitter answers most messages, so the gateway is probed only after this long without a reply.
const PROBE_DELAY: Duration = millis(250);

/// Without a reply to the probe for this long, the viewer also tries the next gateway.
const PROBE_TIMEOUT: Duration = millis(400);

/// A gateway that passes on nothing for this long may be cut off from the splitters. It exceeds a takeover.
const SPLITTER_TIMEOUT: Duration = millis(3_000);

#[derive(Default)]
pub struct GatewayLink {
    is_open: bool,
    /// With the splitter's key, once the gateway has named it.
    connections: BTreeMap<ConnectionId, Option<PublicKey>>,
    /// Outlives the WebSocket.
    revoked_keys: BTreeSet<PublicKey>,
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

    /// Notes that the splitters do not accept this gateway, or that it has delivered an invalid welcome.
    pub fn record_refusal(&mut self) {
        self.is_refused = true;
    }

    /// Starts over on another WebSocket or on none, and returns the connections that are lost.
    pub fn reset_socket(&mut self, is_open: bool) -> Vec<ConnectionId> {
        let previous = std::mem::take(self);
        (self.is_open, self.revoked_keys) = (is_open, previous.revoked_keys);
        previous.connections.into_keys().collect()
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
        self.connections.insert(id, None);
        self.push_message(BrowserMessage::Connect(id, address));
    }

    pub fn has_connection(&self, id: ConnectionId) -> bool {
        self.connections.contains_key(&id)
    }

    pub fn remove_connection(&mut self, id: ConnectionId) {
        self.connections.remove(&id);
    }

    pub fn close_connection(&mut self, id: ConnectionId) {
        self.remove_connection(id);
        self.push_message(BrowserMessage::Disconnect(id));
    }

    pub fn record_keys(&mut self, keys: ConnectionKeys) {
        for (id, key) in keys {
            (self.connections.entry(id)).and_modify(|entry| *entry = Some(key));
        }
    }

    pub fn revoke_key(&mut self, key: PublicKey) {
        self.revoked_keys.insert(key);
    }

    /// Closes and returns one connection to the holder of a revoked key, if there is any.
    pub fn close_revoked_connection(&mut self) -> Option<ConnectionId> {
        let (&id, _) = (self.connections.iter())
            .find(|(_, key)| key.is_some_and(|key| self.revoked_keys.contains(&key)))?;
        self.close_connection(id);
        Some(id)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn connections_to_a_revoked_key_are_closed_at_every_gateway() {
        let (mut link, keys) = (
            GatewayLink::default(),
            [1, 2].map(|byte| PublicKey([byte; 32])),
        );
        let ids = [1, 2].map(ConnectionId);
        for is_first_gateway in [true, false] {
            link.reset_socket(true);
            for id in ids {
                link.open_connection(id, ([192, 0, 2, 1], 1).into());
            }
            link.record_keys(ids.into_iter().zip(keys).collect());
            if is_first_gateway {
                assert_eq!(link.close_revoked_connection(), None);
                link.revoke_key(keys[1]);
            }
            assert_eq!(link.close_revoked_connection(), Some(ids[1]));
            assert_eq!(
                link.outbox.last(),
                Some(&BrowserMessage::Disconnect(ids[1]))
            );
            assert_eq!(ids.map(|id| link.has_connection(id)), [true, false]);
        }
    }
}
