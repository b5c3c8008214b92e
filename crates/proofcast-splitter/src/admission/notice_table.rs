//! The members whose control streams lead to this process, and what each has been told of the splitters.

use crate::record::SessionMap;
use std::net::SocketAddr;

use proofcast_proto::SessionId;
use proofcast_proto::wire::Notice;

use super::directory::Directory;
use crate::group_addresses::{AddressVersion, GroupAddresses};
use crate::outbox::Outbox;
use crate::record::MemberRecord;

/// A member of a predecessor has no entry until it resumes, so it would not learn of a move.
#[derive(Default)]
pub struct NoticeTable(SessionMap<SentNotices>);

pub struct SentNotices {
    /// Selects the address family of the standbys.
    address: SocketAddr,
    standby_version: Option<AddressVersion>,
    directory_version: AddressVersion,
}

impl NoticeTable {
    pub fn contains_member(&self, session: SessionId) -> bool {
        self.0.contains_key(&session)
    }

    pub fn get_member(&mut self, session: SessionId) -> Option<&mut SentNotices> {
        self.0.get_mut(&session)
    }

    /// `standby_version` is that of the member's welcome, if it has had one.
    pub fn insert_member(
        &mut self,
        session: SessionId,
        address: SocketAddr,
        standby_version: Option<AddressVersion>,
    ) {
        let notices = SentNotices {
            address,
            standby_version,
            directory_version: AddressVersion::default(),
        };
        self.0.insert(session, notices);
    }

    pub fn remove_member(&mut self, session: SessionId) {
        self.0.remove(&session);
    }
}

impl SentNotices {
    /// Sends the member `session` to the processes `server_indices` of this group.
    pub fn send_redirect(
        &self,
        session: SessionId,
        server_indices: &[usize],
        addresses: &GroupAddresses,
        outbox: &mut Outbox,
    ) {
        let addresses = Vec::from_iter(
            (server_indices.iter())
                .filter_map(|index| addresses.select_address(*index, Some(self.address))),
        );
        if !addresses.is_empty() {
            outbox.send_notice(session, Notice::Redirect(addresses));
        }
    }

    /// Sends the lists of addresses that have changed since the member was last sent them.
    pub fn send_addresses(
        &mut self,
        record: &MemberRecord,
        addresses: &GroupAddresses,
        directory: &Directory,
        outbox: &mut Outbox,
    ) {
        let version = directory.address_version();
        if std::mem::replace(&mut self.directory_version, version) != version {
            outbox.send_notice(
                record.session,
                Notice::OtherGroups(directory.list_fallback_addresses(record.placement_hash)),
            );
        }
        if self.standby_version.replace(addresses.version()) != Some(addresses.version()) {
            outbox.send_notice(
                record.session,
                Notice::Standbys(addresses.list_standbys(self.address)),
            );
        }
    }
}
