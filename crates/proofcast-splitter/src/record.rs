//! What the coordinator, its shard and the standbys tell each other about a member.

use std::net::{IpAddr, SocketAddr};

use proofcast_proto::wire::{AccountEvidence, AccountSeal, MeshRole, NatBehavior};
use proofcast_proto::{
    AccountId, MatchNumber, PeerId, RegionName, RenditionIndex, SessionId, Slot,
};
use serde::{Deserialize, Serialize};

use crate::admission::{SourceAddress, TeamPool};

/// A splitter draws the sessions at random, so no viewer can make their hashes collide.
pub type SessionMap<Value> = foldhash::HashMap<SessionId, Value>;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Location {
    pub team_index: usize,
    pub slot: Slot,
}

/// Admission decides every field but `state`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MemberRecord {
    pub match_number: MatchNumber,
    pub session: SessionId,
    pub session_key: [u8; 32],
    pub peer_id: PeerId,
    /// After a move from another group it may be an edge's word, so no ban rests on it.
    pub account: Option<AccountId>,
    pub account_link: Option<AccountLink>,
    /// Selects the group, and the team unless the member has an `ordinal`.
    pub placement_hash: u64,
    /// Where the member was admitted from. `None` if the limits on prefixes do not apply to it.
    pub source: Option<SourceAddress>,
    /// `None` without a `source`, and while its prefix is the majority of the group.
    pub ordinal: Option<PrefixOrdinal>,
    pub is_monitor: bool,
    /// See [`proofcast_proto::wire::RosterEntry::is_receive_only`].
    pub is_receive_only: bool,
    /// Whether it has entered its team with that team's move from a lost group. No hash then moves it.
    pub is_hosted: bool,
    pub max_peer_count: Option<u16>,
    /// That of its whole team.
    pub rendition: RenditionIndex,
    /// That of the address from which it was admitted.
    pub region: Option<RegionName>,
    /// That of its whole team. It differs from `region` for a monitor, and while the group has no team for that.
    pub team_region: Option<RegionName>,
    /// Drawn at each entry into a team.
    pub nonce: u32,
    pub state: MemberState,
}

/// The sender of a join to a standby, as far as it cannot multiply itself.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Joiner {
    Member(SessionId),
    /// Any new viewer of a prefix to which the limits on prefixes apply.
    Prefix(IpAddr),
    Other {
        placement_hash: u64,
    },
}

/// The evidence of a member's account, from its admission.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct AccountLink {
    pub seal: AccountSeal,
    /// What an edge submits in place of `seal`.
    pub evidence: Option<Box<AccountEvidence>>,
    /// Whether it has come in a move token, which the holder of a revoked key can still make.
    pub is_from_token: bool,
}

/// A member's number among the members of its address prefix.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PrefixOrdinal {
    pub value: u32,
    /// The secret hash of the prefix and `value`.
    pub team_hash: u64,
}

/// What a team has learned about a member. Everyone else holds copies.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MemberState {
    /// Of the roster entry.
    pub revision: u32,
    /// The proven address in the roster. `None` before the proof, and where UDP is blocked.
    pub address: Option<SocketAddr>,
    pub needs_small_datagrams: bool,
    pub mesh_role: MeshRole,
    pub nat: NatBehavior,
    pub is_offline: bool,
    /// The member's own claim. Only receipts earn it turns.
    pub uplink_kbps: Option<u32>,
    pub relay_state: RelayState,
    pub demotion_level: u8,
    /// Whether it is in the queue of its team's mesh.
    pub waits_for_mesh: bool,
}

/// What receipts have shown of a member's bursts.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum RelayState {
    #[default]
    Unproven,
    Proven,
    Demoted,
}

impl AccountLink {
    pub fn get_evidence(&self) -> AccountEvidence {
        (self.evidence.as_deref().cloned()).unwrap_or(AccountEvidence::Seal(self.seal))
    }
}

impl MemberRecord {
    pub fn get_prefix(&self) -> Option<IpAddr> {
        self.source.map(SourceAddress::prefix)
    }

    pub fn get_pool(&self) -> TeamPool {
        TeamPool {
            rendition: self.rendition,
            region: self.team_region,
        }
    }

    pub fn set_pool(&mut self, pool: TeamPool) {
        (self.rendition, self.team_region) = (pool.rendition, pool.region);
    }

    /// Returns the hash that selects the member's team.
    pub fn get_team_hash(&self) -> u64 {
        (self.ordinal).map_or(self.placement_hash, |ordinal| ordinal.team_hash)
    }
}

#[cfg(test)]
impl MemberRecord {
    /// Returns a record whose session, identity and placement hash follow from `number`.
    pub fn create_numbered(number: u16) -> Self {
        let bytes = std::array::from_fn(|index| number.to_be_bytes()[index % 2]);
        Self {
            match_number: MatchNumber::default(),
            session: SessionId(number.into()),
            session_key: bytes,
            peer_id: proofcast_proto::SecretKey::from_bytes(&bytes).public_key(),
            account: None,
            account_link: None,
            placement_hash: u64::from(number).wrapping_mul(0x9e37_79b9_7f4a_7c15),
            source: None,
            ordinal: None,
            is_monitor: false,
            is_receive_only: false,
            is_hosted: false,
            max_peer_count: None,
            rendition: RenditionIndex::LOWEST,
            region: None,
            team_region: None,
            nonce: 0,
            state: MemberState::default(),
        }
    }
}
