//! The contents of a [`proofcast_proto::wire::MoveToken`].

use proofcast_proto::Slot;
use serde::{Deserialize, Serialize};

use crate::admission::home_teams::Bucket;
use crate::record::MemberRecord;

/// The hash of a group's name.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct GroupId(pub u64);

/// Names a team among those of all groups.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct TeamId {
    pub group: GroupId,
    pub index: usize,
}

/// A splitter's word on one of its members, for the group that hosts its team after a loss.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MoveClaim {
    pub team: TeamId,
    /// The first of these that lives and has room hosts the team.
    pub hosts: Vec<GroupId>,
    pub team_size: usize,
    /// `None` unless the team is open, and the hash of the member's identity or account selects its team.
    pub bucket: Option<Bucket>,
    pub slot: Slot,
    pub issued_at_unix_s: u64,
    pub record: MemberRecord,
}

impl GroupId {
    pub fn from_name(name: &str) -> Self {
        Self(proofcast_cluster::records::hash_name(name))
    }
}
