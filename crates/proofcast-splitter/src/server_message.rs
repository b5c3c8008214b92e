//! What the processes of a group tell each other.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use proofcast_proto::{Epoch, EpochCertificate, Slot, Time};

use crate::admission::{AccountMessage, DebtRecord};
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
        epoch: Epoch,
        sequence: u64,
        update: Update,
    },
    /// Where viewers reach the sender, for a receiver that cannot resolve its name.
    OwnAddresses(Vec<SocketAddr>),
    /// Between groups.
    Account(AccountMessage),
}

/// Follows each message. A connection that was replaced can still deliver, after its successor.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct MessageId {
    /// Drawn at each start of the sender.
    pub process_id: u32,
    pub sequence: u32,
}

/// A change of the active splitter's state.
#[derive(Serialize, Deserialize)]
pub enum Update {
    /// The teams from this index on do not exist.
    TeamCount(usize),
    Team(TeamUpdate),
    Manifest(Bytes),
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
    pub candidacy: Candidacy,
    pub state: ProcessState,
    pub active: Option<ActiveState>,
    pub contact: ContactReport,
    pub is_catching_up: bool,
}

/// Whom the sender of a heartbeat hears.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct ContactReport {
    /// The members whose current pings name the sender's epoch.
    pub follower_count: usize,
    /// When a viewer last completed a handshake with the sender, or the sender became active.
    pub viewer_connected_at: Time,
    /// For how long a standby has had no sign of its leader.
    pub leader_silence: Option<Duration>,
}

/// What decides which process becomes active.
#[derive(Serialize, Deserialize)]
pub struct Candidacy {
    pub uptime: Duration,
    /// The epoch that the process is a standby of.
    pub leader_epoch: Option<Epoch>,
    pub needs_snapshot: bool,
    /// `None` if the process cannot become active.
    pub takeover_rank: Option<TakeoverRank>,
}

#[derive(Serialize, Deserialize)]
pub struct ActiveState {
    pub certificate: EpochCertificate,
    pub sent_at: Time,
    /// The position from which a successor must send again.
    pub delivered_position: u64,
    /// The processes whose messages arrive.
    pub heard_indices: Vec<usize>,
    pub open_team_count: usize,
    /// 0 while the process hears none of its viewers.
    pub heard_viewer_count: usize,
    /// The standby that is to take over at once, because the sender shuts down.
    pub successor_index: Option<usize>,
    pub is_draining: bool,
}

/// What a takeover by a standby would cost viewers, least first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum TakeoverRank {
    Seamless,
    LaggingFeed,
    /// Its feed comes from another encoder.
    SeparateFeed,
    UnalignedFeed,
    NoFeed,
    /// It has missed updates of the members.
    StaleMembers,
    NoMembers,
}

impl TakeoverRank {
    /// Whether such a standby is healthy.
    pub fn is_ready(self) -> bool {
        self < Self::UnalignedFeed
    }
}
