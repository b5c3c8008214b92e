//! The viewer's end of its WebSocket: the connections on it, and the messages that wait to be sent.

use std::net::SocketAddr;

use bytes::Bytes;
use litemap::LiteMap;
use proofcast_proto::wire::{BrowserMessage, encode_message};
use proofcast_proto::{ConnectionId, PublicKey, SessionId};

#[derive(Default)]
pub struct GatewayLink {
    is_open: bool,
    /// With the splitter's key, once the gateway has named it.
    connections: LiteMap<ConnectionId, Option<PublicKey>>,
    /// Outlives the WebSocket.
    revoked_keys: LiteMap<PublicKey, ()>,
    outbox: Vec<BrowserMessage>,
}

impl GatewayLink {
    pub fn is_open(&self) -> bool {
        self.is_open
    }

    /// Starts over on another WebSocket or on none, and returns the connections that are lost.
    pub fn reset_socket(&mut self, is_open: bool) -> Vec<ConnectionId> {
        let previous = std::mem::take(self);
        (self.is_open, self.revoked_keys) = (is_open, previous.revoked_keys);
        previous.connections.keys().copied().collect()
    }

    pub fn open_connection(
        &mut self,
        id: ConnectionId,
        address: SocketAddr,
        session: Option<SessionId>,
    ) {
        self.connections.insert(id, None);
        self.push_message(match session {
            Some(session) => BrowserMessage::ConnectAsMember(id, address, session),
            None => BrowserMessage::Connect(id, address),
        });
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

    pub fn record_key(&mut self, id: ConnectionId, key: PublicKey) {
        (self.connections.entry(id)).and_modify(|entry| *entry = Some(key));
    }

    pub fn revoke_key(&mut self, key: PublicKey) {
        self.revoked_keys.insert(key, ());
    }

    /// Closes and returns one connection to the holder of a revoked key, if there is any.
    pub fn close_revoked_connection(&mut self) -> Option<ConnectionId> {
        let (&id, _) = (self.connections.iter())
            .find(|(_, key)| key.is_some_and(|key| self.revoked_keys.contains_key(&key)))?;
        self.close_connection(id);
        Some(id)
    }

    pub fn push_message(&mut self, message: BrowserMessage) {
        self.outbox.extend(self.is_open.then_some(message));
    }

    /// Returns the next WebSocket message.
    pub fn poll_transmit(&mut self) -> Option<Bytes> {
        (!self.outbox.is_empty()).then(|| encode_message(&std::mem::take(&mut self.outbox)))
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
            for (id, key) in ids.into_iter().zip(keys) {
                link.open_connection(id, ([192, 0, 2, 1], 1).into(), None);
                link.record_key(id, key);
            }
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
