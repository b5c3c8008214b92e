//! What the sealers of a group tell each other.

use bytes::Bytes;
use proofcast_cluster::LiveEdge;
use proofcast_media::StartupHeader;
use proofcast_proto::{Epoch, Fingerprint, SourceHistory, Time};
use serde::{Deserialize, Serialize};

use crate::epoch_range::EpochRange;
use crate::ingest::{FeedReport, PacketBatch};

#[derive(Serialize, Deserialize)]
pub enum CandidateMessage {
    Heartbeat(Heartbeat),
    Timeline(TimelineUpdate),
    /// From the leader of this epoch, after each block.
    Edge(Epoch, EdgeReport),
    /// From a follower to its leader.
    FeedReport(FeedReport),
    /// The leader's own feed, while that has packets which the timeline still lacks.
    HeldFeedReport(FeedReport),
    StartupHeader(StartupHeader),
    PayloadRequest(Vec<Fingerprint>),
    PayloadReply(Bytes),
    /// From the leader of this epoch, in answer to the history of a feed that is no known copy.
    TimelineHistory(Epoch, SourceHistory),
}

#[derive(Serialize, Deserialize)]
pub struct Heartbeat {
    /// The highest range that the sender knows.
    pub epoch_range: Option<EpochRange>,
    /// Whether its feed continues the timeline, so that a successor waits for its first report.
    pub has_stream_copy: bool,
    /// The epoch that it leads or follows.
    pub epoch: Option<Epoch>,
    pub role: RoleReport,
}

#[derive(Serialize, Deserialize)]
pub enum RoleReport {
    Starting,
    Follower {
        needs_snapshot: bool,
    },
    Leader {
        sent_at: Time,
        /// Each candidate whose messages arrive, and whether its feed reports must start over.
        heard_candidates: Vec<(usize, bool)>,
    },
}

/// Sequence 0 starts a snapshot. A follower that sees a gap in the sequence asks for a new one.
#[derive(Serialize, Deserialize)]
pub struct TimelineUpdate {
    pub epoch: Epoch,
    pub sequence: u64,
    pub sent_at: Time,
    pub batch: PacketBatch,
    /// Whether the timeline ends with `batch`.
    pub is_last: bool,
}

/// The newest media that the leader has sealed.
#[derive(Serialize, Deserialize)]
pub struct EdgeReport {
    pub sent_at: Time,
    pub edge: LiveEdge,
    /// Whether it holds its timeline back for packets that only a lagging feed may have.
    pub is_repairing: bool,
}
