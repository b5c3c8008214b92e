//! The messages between the coordinator and a shard. They share nothing else.

use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use proofcast_proto::wire::{DatagramCounts, EpochStart, Resume, SplitterMessage};
use proofcast_proto::{
    Accusation, ConnectionId, Epoch, EpochCertificate, PeerId, Revocation, SealedBlock, SecretKey,
    SessionId, Time,
};

use crate::record::{Location, MemberRecord, MemberState};
use crate::shard::SourceTotals;
use crate::team::{ParityDemand, TeamSummary};

/// From the coordinator to a shard.
pub enum ShardInput {
    BecomeActive(Box<Activation>),
    /// `next_epoch_key` lets the shard derive its members' turn keys before a takeover.
    BecomeStandby {
        epoch: Epoch,
        next_epoch_key: Box<SecretKey>,
    },
    SetTeamCount(usize),
    /// Adds a member. On a standby, it also updates or moves a known one.
    InsertMember {
        location: Location,
        record: Box<MemberRecord>,
    },
    Member(SessionId, MemberInput),
    SendControl {
        connection: ConnectionId,
        message: Box<SplitterMessage>,
    },
    CloseConnection(ConnectionId),
    AnnounceExpulsions {
        team_index: usize,
        peer_ids: Vec<PeerId>,
    },
    CheckLiveness {
        team_index: usize,
    },
    KeyRevoked(Box<Revocation>),
    MatchStarted,
    /// From a viewer that has returned after the end of its match.
    CountLateReports {
        peer_id: PeerId,
        resume: Box<Resume>,
    },
    /// A block is due. The shard answers with [`ShardOutput::BlockPlanned`].
    PlanBlock {
        stream_kbps: f64,
    },
    DispatchBlock(Arc<SealedBlock>),
    /// A predecessor's block, for repair.
    ArchiveBlock {
        block: Arc<SealedBlock>,
        sealed_at: Time,
    },
}

/// What the coordinator has decided or received for one member.
pub enum MemberInput {
    /// The member has been sent its welcome on `connection`, and needs a roster.
    Connected {
        connection: ConnectionId,
        resume: Option<Box<Resume>>,
    },
    Disconnected,
    /// The ban of a peer that the member has reported is durable.
    BanConfirmed(PeerId),
    /// The member has been sent to another group, so it gets no more turns.
    Redirected,
    Moved {
        location: Location,
        nonce: u32,
    },
    Removed {
        is_expelled: bool,
    },
    /// A datagram that arrived on the member's control connection, or on one of its media connections.
    Tunnel(ConnectionId, Bytes),
    /// An encoded proof that arrived on the control connection.
    Report(Bytes),
    /// Ask the member whether the splitter of this epoch still seals blocks.
    Probe(Epoch),
}

/// From a shard to the coordinator.
pub enum ShardOutput {
    StateChanged(SessionId, MemberState),
    /// Only the coordinator removes members.
    MemberTimedOut(SessionId),
    Report(SessionId, Report),
    LivenessReply {
        session: SessionId,
        probe_sent_at: Time,
        manifest: Option<Bytes>,
    },
    /// A viewer's unverified evidence of a later epoch.
    Superseded(Box<EpochCertificate>),
    /// One entry per team.
    BlockPlanned(Vec<ParityDemand>),
    /// Sent on every tick.
    Status(Box<ShardStatus>),
}

/// The epoch under which this process has become active.
pub struct Activation {
    pub epoch_key: SecretKey,
    /// The announcement. Each member gets it with one of `own_addresses`.
    pub start: EpochStart,
    pub own_addresses: Vec<SocketAddr>,
    /// Members that ignored the failure detector's probes.
    pub silent_sessions: Vec<SessionId>,
}

/// An unchecked report against a forger.
pub enum Report {
    /// An encoded proof.
    Proof(Bytes),
    Accusation(Box<Accusation>),
}

#[derive(Clone, Default)]
pub struct ShardStatus {
    pub teams: Vec<TeamSummary>,
    /// When a ping last reached this process as the active splitter.
    pub member_heard_at: Option<Time>,
    pub counters: ShardCounters,
}

/// The shard's part of [`crate::SplitterCounters`].
#[derive(Clone, Copy, Default)]
pub struct ShardCounters {
    pub demotion_count: u64,
    pub redispatched_chunk_count: u64,
    pub fallback_chunk_count: u64,
    pub dropped_fallback_chunk_count: u64,
    pub sent_datagram_byte_count: u64,
    pub sent_control_byte_count: u64,
    pub viewer_second_count: u64,
    pub errored_viewer_second_count: u64,
    pub sources: SourceTotals,
    pub datagrams: DatagramCounts,
}
