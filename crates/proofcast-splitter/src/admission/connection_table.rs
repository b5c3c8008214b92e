//! Viewers' connections, and which member each belongs to.

use std::collections::{HashMap, VecDeque};
use std::net::SocketAddr;
use std::time::Duration;

use proofcast_proto::wire::MEDIA_CONNECTION_COUNT;
use proofcast_proto::{ConnectionId, PeerId, SessionId, Time, millis};

use crate::group_addresses::AddressVersion;

/// A connection that has neither been admitted nor carried a request for this long is closed.
const JOIN_TIMEOUT: Duration = millis(5_000);

/// Exceeds the longest reconnect window after a takeover.
const RECONNECT_TIMEOUT: Duration = millis(30_000);

#[derive(Default)]
pub struct ConnectionTable {
    connections: HashMap<ConnectionId, Connection>,
    attachments: HashMap<SessionId, Attachment>,
    /// When each member without a connection lost it.
    detached_at: HashMap<SessionId, Time>,
    /// The media connections of each member without UDP, with their last use, least recent first.
    media_connections: HashMap<PeerId, Vec<(ConnectionId, Time)>>,
    /// Oldest first.
    join_deadlines: VecDeque<(Time, ConnectionId)>,
}

#[derive(Clone, Copy)]
pub struct Connection {
    pub id: ConnectionId,
    pub address: SocketAddr,
    pub peer_id: PeerId,
    /// `None` until the viewer is admitted.
    pub session: Option<SessionId>,
}

/// A member's connection, and what the member has been told on it.
#[derive(Clone, Copy)]
pub struct Attachment {
    pub connection: ConnectionId,
    pub address: SocketAddr,
    pub standby_version: AddressVersion,
    pub directory_version: AddressVersion,
    pub is_redirected: bool,
}

impl ConnectionTable {
    pub fn get_connection(&self, id: ConnectionId) -> Option<Connection> {
        self.connections.get(&id).copied()
    }

    pub fn get_attachment(&self, session: SessionId) -> Option<Attachment> {
        self.attachments.get(&session).copied()
    }

    /// Returns whether a member has lacked a connection for too long. A replicated member has lacked
    /// one since `resumed_at`, and no time before that counts.
    pub fn has_timed_out(&self, now: Time, session: SessionId, resumed_at: Time) -> bool {
        let since = self
            .detached_at
            .get(&session)
            .map_or(resumed_at, |time| resumed_at.max(*time));
        now - since > RECONNECT_TIMEOUT && !self.attachments.contains_key(&session)
    }

    /// Returns whether a member has had a connection to this process since `resumed_at`.
    pub fn was_attached(&self, session: SessionId, resumed_at: Time) -> bool {
        self.attachments.contains_key(&session)
            || (self.detached_at.get(&session)).is_some_and(|time| *time > resumed_at)
    }

    pub fn insert_connection(&mut self, now: Time, connection: Connection) {
        self.connections.insert(connection.id, connection);
        self.join_deadlines
            .push_back((now + JOIN_TIMEOUT, connection.id));
    }

    /// Keeps `connection` open for requests. The member's least recently used one times out instead.
    pub fn record_media_request(&mut self, now: Time, connection: Connection) {
        let connections = self
            .media_connections
            .entry(connection.peer_id)
            .or_default();
        connections.retain(|(id, _)| *id != connection.id);
        connections.push((connection.id, now));
        if connections.len() > MEDIA_CONNECTION_COUNT {
            connections.remove(0);
        }
    }

    /// Returns the session that the connection belonged to.
    pub fn remove_connection(&mut self, now: Time, id: ConnectionId) -> Option<SessionId> {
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
        self.attachments.remove(&session);
        self.detached_at.insert(session, now);
        Some(session)
    }

    /// The member must have no connection. Its welcome lists the standbys of `standby_version`.
    pub fn attach_member(
        &mut self,
        connection: Connection,
        session: SessionId,
        standby_version: AddressVersion,
    ) {
        let attachment = Attachment {
            connection: connection.id,
            address: connection.address,
            standby_version,
            directory_version: AddressVersion::default(),
            is_redirected: false,
        };
        self.attachments.insert(session, attachment);
        self.detached_at.remove(&session);
        self.connections.insert(
            connection.id,
            Connection {
                session: Some(session),
                ..connection
            },
        );
    }

    /// The member must have no connection.
    pub fn remove_member(&mut self, session: SessionId) {
        self.detached_at.remove(&session);
    }

    pub fn record_sent_versions(
        &mut self,
        session: SessionId,
        standbys: AddressVersion,
        directory: AddressVersion,
    ) {
        if let Some(attachment) = self.attachments.get_mut(&session) {
            (attachment.standby_version, attachment.directory_version) = (standbys, directory);
        }
    }

    pub fn mark_redirected(&mut self, session: SessionId) {
        if let Some(attachment) = self.attachments.get_mut(&session) {
            attachment.is_redirected = true;
        }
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
    fn only_unadmitted_connections_and_detached_members_time_out() {
        let (mut table, session) = (ConnectionTable::default(), SessionId(7));
        for id in [0, 1].map(ConnectionId) {
            table.insert_connection(
                Time::ZERO,
                Connection {
                    id,
                    address: ([192, 0, 2, 1], 1).into(),
                    peer_id: PublicKey([1; 32]),
                    session: None,
                },
            );
        }
        let connection = table.get_connection(ConnectionId(0)).unwrap();
        table.attach_member(connection, session, AddressVersion::default());
        let now = Time::ZERO + RECONNECT_TIMEOUT * 2;
        assert_eq!(
            [(); 2].map(|()| table.poll_expired_join(now)),
            [Some(ConnectionId(1)), None]
        );
        assert!(!table.has_timed_out(now, session, Time::ZERO));

        assert_eq!(table.remove_connection(now, connection.id), Some(session));
        let later = now + RECONNECT_TIMEOUT + millis(1);
        assert!(table.has_timed_out(later, session, Time::ZERO));
        assert!(!table.has_timed_out(later, session, now + millis(1)));
    }
}
