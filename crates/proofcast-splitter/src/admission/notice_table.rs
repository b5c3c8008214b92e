//! The members whose control streams lead to this process, and what each has been told of the splitters.

use crate::record::SessionMap;
use std::net::SocketAddr;
use std::time::Duration;

use proofcast_proto::wire::{AccountEvidence, MoveTokenKey, Notice, encode_message};
use proofcast_proto::{SessionId, Time, millis};
use rand::Rng;

use super::arrivals::TOKEN_LIFETIME;
use super::directory::{Directory, MAX_HOST_COUNT};
use super::home_teams::Bucket;
use crate::group_addresses::{AddressVersion, GroupAddresses};
use crate::move_claim::{MoveClaim, TeamId};
use crate::outbox::Outbox;
use crate::record::{Location, MemberRecord, MemberState};

/// A member's state changes several times after its join, and those changes then share one token.
const MIN_TOKEN_INTERVAL: Duration = millis(3_000);

/// A member of a predecessor has no entry until it resumes, so it would not learn of a move.
#[derive(Default)]
pub struct NoticeTable(SessionMap<SentNotices>);

pub struct SentNotices {
    /// Selects the address family of the standbys.
    address: SocketAddr,
    standby_version: Option<AddressVersion>,
    token: Option<SentToken>,
    /// False while a hosted member awaits its stream, which would drop a notice.
    has_stream: bool,
}

struct SentToken {
    sent_at: Time,
    directory_version: AddressVersion,
    /// Of the hosts and their addresses. Most changes of a large directory leave them the same.
    host_digest: blake3::Hash,
    location: Location,
    state: MemberState,
}

/// What a member's token holds beside its record.
pub struct MoveContext<'a> {
    pub now: Time,
    pub unix_time_s: u64,
    pub directory: &'a Directory,
    pub key: &'a MoveTokenKey,
    pub location: Location,
    pub team_size: usize,
    /// The indices of the open teams of the member's pool.
    pub open_teams: &'a [usize],
}

impl NoticeTable {
    pub fn contains_member(&self, session: SessionId) -> bool {
        self.0.contains_key(&session)
    }

    pub fn get_member(&mut self, session: SessionId) -> Option<&mut SentNotices> {
        (self.0.get_mut(&session)).filter(|notices| notices.has_stream)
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
            token: None,
            has_stream: true,
        };
        self.0.insert(session, notices);
    }

    /// Adds a hosted member, which gets no notices before [`Self::open_stream`].
    pub fn insert_arrival(&mut self, session: SessionId, address: SocketAddr) {
        self.insert_member(session, address, None);
        (self.0.entry(session)).and_modify(|notices| notices.has_stream = false);
    }

    /// Returns whether the member was such an arrival.
    pub fn open_stream(&mut self, session: SessionId) -> bool {
        (self.0.get_mut(&session))
            .is_some_and(|notices| !std::mem::replace(&mut notices.has_stream, true))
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
            outbox.send_notice(session, Notice::Trial(addresses));
        }
    }

    /// Sends the standbys, if they have changed since the member `session` was last sent them.
    pub fn send_standbys(
        &mut self,
        session: SessionId,
        addresses: &GroupAddresses,
        outbox: &mut Outbox,
    ) {
        if self.standby_version.replace(addresses.version()) != Some(addresses.version()) {
            outbox.send_notice(
                session,
                Notice::Standbys(addresses.list_standbys(self.address)),
            );
        }
    }

    /// Keeps the member's list of its team's hosts and its token current, once there is another group.
    pub fn prepare_move(
        &mut self,
        record: &MemberRecord,
        context: MoveContext,
        random: &mut impl Rng,
        outbox: &mut Outbox,
    ) {
        let MoveContext {
            now,
            directory,
            location,
            ..
        } = context;
        let directory_version = directory.address_version();
        if directory_version == AddressVersion::default() {
            return;
        }
        let list_hosts = || -> (Vec<_>, Vec<_>) {
            (directory.list_fallback_groups(location.team_index, record.team_region))
                .take(MAX_HOST_COUNT)
                .map(|group| (group.id, group.addresses.clone()))
                .unzip()
        };
        let host_digest = match &self.token {
            Some(sent)
                if (sent.directory_version, sent.location) == (directory_version, location) =>
            {
                sent.host_digest
            }
            _ => blake3::hash(&encode_message(&list_hosts())),
        };
        match &mut self.token {
            Some(sent) if (sent.host_digest, sent.location) == (host_digest, location) => {
                sent.directory_version = directory_version;
                let interval = match sent.state == record.state {
                    true => TOKEN_LIFETIME / 3,
                    // The host reaches the member only there.
                    false if sent.state.address != record.state.address => Duration::ZERO,
                    false => MIN_TOKEN_INTERVAL,
                };
                if now - sent.sent_at < interval {
                    return;
                }
            }
            _ => outbox.send_notice(record.session, Notice::OtherGroups(list_hosts().1)),
        }
        self.token = Some(SentToken {
            sent_at: now,
            directory_version,
            host_digest,
            location,
            state: record.state,
        });
        let mut claim = MoveClaim {
            team: TeamId {
                group: directory.own_group(),
                index: location.team_index,
            },
            hosts: list_hosts().0,
            team_size: context.team_size,
            bucket: (context.open_teams.iter())
                .position(|index| *index == location.team_index)
                .filter(|_| record.source.is_none() && !record.is_monitor)
                .map(|index| Bucket {
                    index,
                    count: context.open_teams.len(),
                }),
            slot: location.slot,
            issued_at_unix_s: context.unix_time_s,
            record: record.clone(),
        };
        if let Some(link) = &mut claim.record.account_link {
            // A token must fit one datagram, which only a pass always does.
            (link.evidence).take_if(|evidence| matches!(**evidence, AccountEvidence::Ticket(_)));
        }
        let token = context.key.seal_token(random.random(), &claim);
        outbox.send_notice(record.session, Notice::MoveToken(token));
    }
}
