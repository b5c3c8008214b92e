//! What nodes tell each other about their records.

use std::time::Duration;

use bytes::Bytes;
use proofcast_proto::wire::AccountEvidence;
use proofcast_proto::{PeerId, PublicKey};
use serde::{Deserialize, Serialize};

use super::record::{Ban, BanKey, DurableRecord};

/// The messages from one node to another are numbered from the start of a *snapshot*, which repeats all
/// that the receiver needs. Bodies commute, so one that is out of sequence is still applied.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RecordMessage {
    /// The receiver's [`Heartbeat::request_id`] that the sender last answered.
    pub snapshot_id: Option<u32>,
    pub sequence: u64,
    pub body: RecordBody,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum RecordBody {
    Heartbeat(Heartbeat),
    /// From a core node: a ban that the store may lack.
    PendingBan(Ban),
    /// From a core node. Within an edge group, only the group's own drain.
    Records {
        records: Vec<DurableRecord>,
        /// The banned peers whose proofs the sender may have, and has left out.
        offered_proofs: Vec<PeerId>,
    },
    /// Between core nodes.
    ProofRequest(Vec<PeerId>),
    /// Between core nodes: the sender's spool or the store has the bans of these peers.
    Spooled(Vec<PeerId>),
    /// From an edge. The core node verifies it, and takes nothing on the edge's word.
    Submission(Ban, Option<AccountEvidence>),
    /// From an edge: its group's figures for the match's report, which are its own word.
    Figures(Bytes),
    /// To an edge: the submitted ban does not follow from its evidence.
    Declined(BanKey),
    /// To an edge: confirmed bans and pardons. `start` is `None` in the answer to a known submission.
    Confirmed {
        start: Option<LogPosition>,
        keys: Vec<BanKey>,
    },
    /// To an edge: unconfirmed bans, without their proofs.
    PendingKeys(Vec<BanKey>),
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Heartbeat {
    /// A change asks the receiver for a snapshot.
    pub request_id: u32,
    /// From a core node, the end of its log. From an edge, how far it has read the receiver's.
    pub log_position: LogPosition,
    /// Whether the sender has caught up.
    pub is_current: bool,
    /// The time since the sender last read the store.
    pub store_idle_time: Option<Duration>,
}

/// A position in one core process's list of confirmed bans and pardons.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct LogPosition {
    /// Drawn at the start of that process.
    pub log_id: u32,
    pub index: usize,
}

/// The authenticated origin of a message.
#[derive(Clone, Debug)]
pub struct Sender {
    pub node_index: usize,
    pub group_name: String,
    pub key: PublicKey,
    pub is_core: bool,
}
