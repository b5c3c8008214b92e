//! What the candidates tell each other. The stream itself reaches them through their block logs.

use std::time::Duration;

use bytes::Bytes;
use proofcast_media::StartupHeader;
use proofcast_proto::{BlockId, Epoch, EpochCertificate, Fingerprint, RenditionIndex, Time};
use serde::{Deserialize, Serialize};

use crate::epoch_range::EpochRange;
use crate::ingest::FeedReport;

#[derive(Serialize, Deserialize)]
pub enum CandidateMessage {
    Heartbeat(Box<Heartbeat>),
    /// To the sealer from its likely successor: the certificates under which that would seal.
    NextEpoch(Vec<EpochCertificate>),
    Rendition(RenditionIndex, RenditionMessage),
}

#[derive(Serialize, Deserialize)]
pub enum RenditionMessage {
    /// From a reporter to the sealer.
    FeedReport(FeedReport),
    /// From the sealer, which has missed a report.
    RestartReports,
    /// The sealer's own feed, while that has packets which the timeline still lacks.
    HeldFeedReport(FeedReport),
    /// From a reporter, which may have seen what an encoder sends only once.
    StartupHeader(StartupHeader),
    PayloadRequest(Vec<Fingerprint>),
    PayloadReply(Bytes),
}

/// Names a process in messages, because candidate indices differ while a site gains a core node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct CandidateId {
    /// In its own config. It orders candidates that are otherwise equal.
    pub index: usize,
    pub process_id: u32,
}

#[derive(Clone, Serialize, Deserialize)]
pub struct Heartbeat {
    /// On the sender's clock.
    pub sent_at: Time,
    /// The highest range that the sender knows.
    pub epoch_range: Option<EpochRange>,
    /// The newest block of the sender's block log, and the time since that arrived.
    pub newest_block: Option<BlockId>,
    pub block_idle: Duration,
    pub viewer_count: u32,
    /// Whether the next heartbeat follows within [`proofcast_cluster::HEARTBEAT_INTERVAL`].
    pub is_frequent: bool,
    pub candidacy: Candidacy,
    /// The sender if it seals, or else the sealer with the highest epoch that it hears.
    pub sealer: Option<SealerReport>,
    /// The sender's last report as a sealer, if it has just stopped for a rival that may not have heard it.
    pub last_report: Option<SealerReport>,
    /// Set if the sender seals.
    pub assignment: Option<Assignment>,
}

/// The part of a heartbeat whose changes are sent at once.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Candidacy {
    pub id: CandidateId,
    pub feed_rank: FeedRank,
    /// Whether the stream lacks media that the sender's feed has had for a while.
    pub is_feed_ahead: bool,
    pub is_eligible: bool,
    /// See [`crate::link_monitor`].
    pub is_impaired: bool,
    pub is_shutting_down: bool,
    /// These two are as in [`proofcast_cluster::NodeReport`].
    pub is_serving: bool,
    pub is_active: bool,
    /// Of a viewer that cannot follow the sender's stream.
    pub rival_epoch: Epoch,
}

/// What a candidate's feed would give viewers after a takeover, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum FeedRank {
    Copy,
    /// By [`proofcast_cluster::FEED_TIMEOUT`] or more.
    LaggingCopy,
    SeparateEncoder,
    /// It has not matched the timeline yet.
    Unaligned,
    NoFeed,
    /// The candidate has seen no epoch, so it would start a new lineage, or it has another ladder.
    NoTimeline,
}

/// What two sealers compare when they meet.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct SealerReport {
    pub epoch: Epoch,
    /// The epoch whose sealer it has replaced although that still ran.
    pub replaced_epoch: Option<Epoch>,
    /// Set while a rival's stream has yet to pass its trial. It then does not yield, although it is the weaker.
    pub is_detached: bool,
    /// See [`crate::SealerConfig::group_index`].
    pub group_index: usize,
    pub has_media: bool,
    /// See [`crate::link_monitor`]. Its `viewer_count` is then out of date.
    pub is_impaired: bool,
    /// Where the next block of its lowest rendition starts.
    pub position: u64,
    /// On all the nodes that follow it.
    pub viewer_count: u32,
}

impl SealerReport {
    /// Orders two sealers. Of two that are equally strong, the one with the lower epoch yields.
    pub fn get_strength(&self) -> (bool, bool, u32, Epoch) {
        (
            self.has_media,
            !self.is_impaired,
            self.viewer_count,
            self.epoch,
        )
    }
}

/// The jobs that a sealer gives to other candidates.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub struct Assignment {
    /// The candidates that send it summaries of their feeds.
    pub reporters: Vec<CandidateId>,
    /// The candidate that announces its next epoch.
    pub successor: Option<CandidateId>,
    /// Whether that candidate is to take over now.
    pub is_handover_due: bool,
}
