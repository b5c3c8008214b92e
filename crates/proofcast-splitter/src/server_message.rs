//! What the processes of a group tell each other.

use std::net::SocketAddr;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use proofcast_proto::{Generation, GenerationCertificate, Slot};

use crate::admission::DebtRecord;
use crate::record::MemberRecord;
use crate::status::ProcessState;

/// Fits the records of the largest team.
pub const MAX_SERVER_MESSAGE_SIZE: usize = 1024 * 1024;

#[derive(Serialize, Deserialize)]
pub enum ServerMessage {
    Heartbeat(Box<Heartbeat>),
    Debts(Vec<DebtRecord>),
    /// Sequence 0 starts a snapshot. A standby that sees a gap in the sequence asks for a new one.
    Update {
        generation: Generation,
        sequence: u64,
        update: Update,
    },
    /// Some members of this generation, whose splitter steps down for the receiver.
    Members(Generation, Vec<MemberRecord>),
    /// Where viewers reach the sender, for a receiver that cannot resolve its name.
    OwnAddresses(Vec<SocketAddr>),
}

/// A change of the active splitter's state.
#[derive(Serialize, Deserialize)]
pub enum Update {
    /// The teams from this index on do not exist.
    TeamCount(usize),
    Team(TeamUpdate),
    /// The snapshot has covered every team.
    SnapshotEnd,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct TeamUpdate {
    pub team_index: usize,
    /// Whether the slots that `records` omits are empty.
    pub is_complete: bool,
    pub records: Vec<(Slot, Option<MemberRecord>)>,
}

#[derive(Serialize, Deserialize)]
pub struct Heartbeat {
    pub state: ProcessState,
    pub is_catching_up: bool,
    pub uptime: Duration,
    /// A process that is starting has neither this nor `active`.
    pub standby: Option<StandbyState>,
    pub active: Option<ActiveState>,
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct StandbyState {
    pub leader: Generation,
    pub leader_silence: Duration,
    pub needs_snapshot: bool,
    /// `None` if the process cannot become active.
    pub takeover_rank: Option<TakeoverRank>,
}

#[derive(Serialize, Deserialize)]
pub struct ActiveState {
    pub certificate: GenerationCertificate,
    /// The generation whose members the sender has taken over.
    pub predecessor: Option<Generation>,
    pub member_count: usize,
    /// The viewers that follow the sender.
    pub audience_count: usize,
    /// The processes whose heartbeats arrive.
    pub heard_indices: Vec<usize>,
    /// The sequence of the next update to each standby, by server index. It reveals the loss of the last ones.
    pub next_sequences: Vec<(usize, u64)>,
    /// The standby that is to take over at once.
    pub successor_index: Option<usize>,
    /// Whether a viewer has just completed a handshake with the sender.
    pub has_recent_connection: bool,
    pub open_teams: crate::admission::OpenTeams,
    pub is_draining: bool,
}

/// What a takeover by a standby would cost viewers, least first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum TakeoverRank {
    Current,
    /// It has missed updates of the members.
    Stale,
    /// It has no members.
    Empty,
}
