//! Ties viewers' connections to members.

use std::net::SocketAddr;

use bytes::Bytes;
use proofcast_proto::wire::{SplitterMessage, Welcome};
use proofcast_proto::{ConnectionId, SessionId, Time};

use super::Membership;
use crate::admission::AcceptedJoin;
use crate::admission::connection_table::Connection;
use crate::admission::notice_table::NoticeTable;
use crate::event::SplitterEvent;
use crate::group_addresses::AddressVersion;
use crate::message::{MemberInput, WelcomedMember};
use crate::outbox::Outbox;

impl Membership {
    pub fn handle_gateway_address(&mut self, id: ConnectionId, address: SocketAddr) {
        self.connections.set_transport_address(id, address);
    }

    pub fn handle_connection_opened(&mut self, now: Time, connection: Connection) {
        self.connections.insert_connection(now, connection);
    }

    /// Passes on a datagram from a connection that has not joined, if its key is that of a member.
    pub fn handle_media_request(
        &mut self,
        now: Time,
        connection: Connection,
        datagram: Bytes,
        outbox: &mut Outbox,
    ) {
        if let Some(record) = self.members.find_record(connection.peer_id) {
            self.connections.record_media_request(now, connection);
            outbox.update_member(record.session, MemberInput::Tunnel(connection.id, datagram));
        }
    }

    /// The member stays in its team: it continues by UDP, or may resume on a new connection.
    pub fn handle_connection_closed(&mut self, id: ConnectionId, outbox: &mut Outbox) {
        if let Some(session) = self.connections.remove_connection(id) {
            outbox.update_member(session, MemberInput::Disconnected);
        }
    }

    pub fn close_connection(&mut self, id: ConnectionId, outbox: &mut Outbox) {
        self.handle_connection_closed(id, outbox);
        outbox.push_event(SplitterEvent::Disconnect { connection: id });
    }

    pub fn disconnect_members(&mut self, outbox: &mut Outbox) {
        self.notices = NoticeTable::default();
        for session in Vec::from_iter(self.members.list_records().map(|record| record.session)) {
            self.disconnect_member(session, outbox);
        }
    }

    /// Makes the connection of `join` the member's, and sends `welcome`, which lists the standbys of `standby_version`.
    pub fn connect_member(
        &mut self,
        join: AcceptedJoin,
        (welcome, standby_version): (Welcome, AddressVersion),
        outbox: &mut Outbox,
    ) {
        let (connection, session, start_block) =
            (join.connection, welcome.session, welcome.start_block);
        self.disconnect_member(session, outbox);
        self.connections.attach_member(connection, session);
        self.notices
            .insert_member(session, connection.transport_address, Some(standby_version));
        outbox.send_control(connection.id, SplitterMessage::Welcome(Box::new(welcome)));
        // A join that is admitted anew names its earlier session.
        let resume = join.resume.filter(|resume| resume.session == session);
        outbox.update_member(
            session,
            MemberInput::Connected(Box::new(WelcomedMember {
                connection: connection.id,
                is_resumed: resume.is_some(),
                claimed_stream: resume.and_then(|resume| resume.control_stream),
                probed_path: join.probed_path.map(|path| *path),
                start_block,
            })),
        );
    }

    /// Returns whether the member has resumed without a join, and so without what a welcome brings.
    pub fn resume_member(&mut self, session: SessionId) -> bool {
        let address = (self.members.get_record(session))
            .and_then(|record| record.state.address)
            .filter(|_| !self.notices.contains_member(session));
        address
            .inspect(|address| self.notices.insert_member(session, *address, None))
            .is_some()
            || self.notices.open_stream(session)
    }

    fn disconnect_member(&mut self, session: SessionId, outbox: &mut Outbox) {
        if let Some(connection) = self.connections.find_member_connection(session) {
            self.close_connection(connection, outbox);
        }
    }
}
