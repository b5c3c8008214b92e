//! The kinds of durable records.

use bytes::Bytes;
use proofcast_proto::wire::AccountSealKey;
use proofcast_proto::{AccountId, Epoch, PeerId, PublicKey, Revocation};
use serde::{Deserialize, Serialize};

use super::command_log::DatedCommand;
use crate::MatchState;

/// A fact that must outlast every process. Records merge by union or by maximum.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum DurableRecord {
    /// A ban or a pardon.
    Ban(Ban),
    Revocation(Revocation),
    Match(MatchState),
    /// Every epoch up to this one has been reserved.
    Epoch(Epoch),
    /// Goes only to the spool and the store.
    BanHolder(BanHolder),
    Command(DatedCommand),
    /// Goes only to the store and the other core nodes.
    SealKey(SealKey),
}

/// Lets every core node open the account seals of one, also after that host is lost.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct SealKey {
    pub splitter_key: PublicKey,
    pub seal_key: AccountSealKey,
}

/// Whether one core host may hold a ban which the store lacks. A host's greatest record counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BanHolder {
    /// Of the host's name.
    pub host_hash: u64,
    pub version: u64,
    pub state: HolderState,
    /// In a spool, whether the host itself wrote the record there.
    pub is_own: bool,
    /// Of the names of its stream and its group.
    pub group_hash: u64,
}

/// From `Running` on, a host may hold a ban. Records store the index in [`Self::ALL`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum HolderState {
    NeverStarted,
    /// An active splitter that had caught up stopped hearing it.
    Silent,
    /// It exited, and the store had all of its bans.
    Stopped,
    Running,
    /// It started with an empty disk, and has not caught up.
    LostDisk,
    /// It found the store empty, and has not caught up.
    LostStore,
    /// A process that has no link to it waits for it to write a new version.
    Queried,
}

impl HolderState {
    pub const ALL: [Self; 7] = [
        Self::NeverStarted,
        Self::Silent,
        Self::Stopped,
        Self::Running,
        Self::LostDisk,
        Self::LostStore,
        Self::Queried,
    ];
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Ban {
    pub key: BanKey,
    /// An encoded [`proofcast_proto::Proof`], or empty if this process lacks it.
    pub proof: Bytes,
    /// `None` if this process lacks it.
    pub banned_at_unix_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BanKey {
    pub peer_id: PeerId,
    pub account: Option<AccountId>,
    /// Cancels the ban of `account` that rests on `peer_id`, which itself stays banned. A pardon is
    /// stored, spooled and replicated like a ban without a proof.
    pub is_pardon: bool,
}

impl From<BanKey> for DurableRecord {
    fn from(key: BanKey) -> Self {
        Self::Ban(key.into())
    }
}

impl From<BanKey> for Ban {
    fn from(key: BanKey) -> Self {
        Self {
            key,
            proof: Bytes::new(),
            banned_at_unix_ms: None,
        }
    }
}
