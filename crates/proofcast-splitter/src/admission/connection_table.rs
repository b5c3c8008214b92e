//! Viewers' connections, and which member each belongs to.

use crate::record::SessionMap;
use std::collections::{HashMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use proofcast_proto::wire::MAX_MEDIA_CONNECTION_COUNT;
use proofcast_proto::{ConnectionId, PeerId, SessionId, Time, millis};

/// A connection that has neither been admitted nor carried a request for this long is closed.
const JOIN_TIMEOUT: Duration = millis(5_000);

#[derive(Default)]
pub struct ConnectionTable {
    connections: HashMap<ConnectionId, Connection>,
    /// Of the members that are joining, or have no UDP.
    member_connections: SessionMap<ConnectionId>,
    /// The media connections of each member that has any, with their last use, least recent first.
    media_connections: HashMap<PeerId, Vec<(ConnectionId, Time)>>,
    /// Oldest first.
    join_deadlines: VecDeque<(Time, ConnectionId)>,
}

#[derive(Clone, Copy)]
pub struct Connection {
    pub id: ConnectionId,
    pub address: SocketAddr,
    /// `address`, or that of a browser's gateway. It selects the family of the splitters' addresses.
    pub transport_address: SocketAddr,
    pub peer_id: PeerId,
    /// `None` until the viewer is admitted.
    pub session: Option<SessionId>,
}

impl ConnectionTable {
    pub fn get_connection(&self, id: ConnectionId) -> Option<Connection> {
        self.connections.get(&id).copied()
    }

    pub fn find_member_connection(&self, session: SessionId) -> Option<ConnectionId> {
        self.member_connections.get(&session).copied()
    }

    pub fn insert_connection(&mut self, now: Time, connection: Connection) {
        self.connections.insert(connection.id, connection);
        self.join_deadlines
            .push_back((now + JOIN_TIMEOUT, connection.id));
    }

    pub fn set_transport_address(&mut self, id: ConnectionId, address: SocketAddr) {
        (self.connections.entry(id)).and_modify(|entry| entry.transport_address = address);
    }

    /// Keeps `connection` open for requests. The member's least recently used one times out instead.
    pub fn record_media_request(&mut self, now: Time, connection: Connection) {
        let connections = self
            .media_connections
            .entry(connection.peer_id)
            .or_default();
        connections.retain(|(id, _)| *id != connection.id);
        connections.push((connection.id, now));
        if connections.len() > MAX_MEDIA_CONNECTION_COUNT {
            connections.remove(0);
        }
    }

    /// Returns the session that the connection belonged to.
    pub fn remove_connection(&mut self, id: ConnectionId) -> Option<SessionId> {
        let Connection {
            peer_id, session, ..
        } = self.connections.remove(&id)?;
        if let Some(connections) = self.media_connections.get_mut(&peer_id) {
            connections.retain(|(other, _)| *other != id);
            if connections.is_empty() {
                self.media_connections.remove(&peer_id);
            }
        }
        let session = session?;
        self.member_connections.remove(&session);
        Some(session)
    }

    /// The member must have no connection.
    pub fn attach_member(&mut self, connection: Connection, session: SessionId) {
        self.member_connections.insert(session, connection.id);
        self.connections.insert(
            connection.id,
            Connection {
                session: Some(session),
                ..connection
            },
        );
    }

    /// Returns a connection that has not been admitted in time.
    pub fn poll_expired_join(&mut self, now: Time) -> Option<ConnectionId> {
        loop {
            let (_, id) = self
                .join_deadlines
                .pop_front_if(|(deadline, _)| now >= *deadline)?;
            let Some(Connection {
                peer_id,
                session: None,
                ..
            }) = self.connections.get(&id)
            else {
                continue;
            };
            let mut media_connections = self.media_connections.get(peer_id).into_iter().flatten();
            if !media_connections
                .any(|(other, used_at)| *other == id && now - *used_at < JOIN_TIMEOUT)
            {
                return Some(id);
            }
            self.join_deadlines.push_back((now + JOIN_TIMEOUT, id));
        }
    }
}

#[cfg(test)]
mod tests {
    use proofcast_proto::PublicKey;

    use super::*;

    #[test]
    fn only_unadmitted_connections_time_out() {
        let (mut table, session) = (ConnectionTable::default(), SessionId(7));
        for id in [0, 1].map(ConnectionId) {
            table.insert_connection(
                Time::ZERO,
                Connection {
                    id,
                    address: ([192, 0, 2, 1], 1).into(),
                    transport_address: ([192, 0, 2, 1], 1).into(),
                    peer_id: PublicKey([1; 32]),
                    session: None,
                },
            );
        }
        let connection = table.get_connection(ConnectionId(0)).unwrap();
        table.attach_member(connection, session);
        let now = Time::ZERO + JOIN_TIMEOUT * 2;
        assert_eq!(
            [(); 2].map(|()| table.poll_expired_join(now)),
            [Some(ConnectionId(1)), None]
        );
        assert_eq!(table.remove_connection(connection.id), Some(session));
        assert_eq!(table.find_member_connection(session), None);
    }
}
