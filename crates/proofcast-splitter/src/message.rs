//! The messages between the coordinator and a shard. They share nothing else.

use crate::audience_figures::Deliveries;
use crate::beacon::BeaconReceiver;
use crate::event::SplitterEvent;
use crate::shard::MemberTransfer;
use crate::team::RelayScore;
use proofcast_proto::ControlStreamId;
use std::net::SocketAddr;
use std::sync::Arc;

use bytes::Bytes;
use proofcast_proto::wire::{
    Acceptance, AccountSeal, DatagramCounts, EpochStart, Notice, Refusal, RenditionRequest, Resume,
    Takeover,
};
use proofcast_proto::{
    Accusation, BlockId, ConnectionId, EpochCertificate, Generation, PeerId, RenditionIndex,
    Revocation, SealedBlock, SessionId, Time,
};

use crate::load_budget::SpareLoad;
use crate::move_claim::{GroupId, MoveClaim};
use crate::record::{Location, MemberRecord, MemberState};
use crate::team::TeamSummary;

/// From the coordinator to a shard. A team index counts the teams of all shards.
pub enum ShardInput {
    /// Begins a generation, or extends the current one to the members that do not follow it.
    BecomeActive(Arc<Activation>),
    /// The next blocks of its rendition are of this epoch. It is sent in every role.
    BeginEpoch(Box<EpochStart>),
    BecomeStandby(BeaconReceiver),
    /// Sends every member [`proofcast_proto::wire::Signal::Offer`].
    SendOffers,
    SetTeamCount(usize),
    /// By shard index, the kb/s that are added to its share of the uplink.
    SetUplinkLoans(Vec<i32>),
    /// Adds a member. On a standby, it also updates or moves a known one.
    InsertMember {
        location: Location,
        record: Box<MemberRecord>,
    },
    Member(SessionId, MemberInput),
    /// Adds a member that another shard has given up.
    AcceptTransfer {
        entry: TeamEntry,
        transfer: Box<MemberTransfer>,
    },
    /// The sizes of messages that the coordinator has sent by TCP.
    ChargeUplink(Vec<usize>),
    SendDatagram(Vec<u8>, SocketAddr),
    AnnounceExpulsions {
        team_index: usize,
        peer_ids: Vec<PeerId>,
    },
    /// The member `peer_id` is a proven forger, whose ban is not confirmed yet.
    AnnounceProof {
        team_index: usize,
        peer_id: PeerId,
    },
    CheckLiveness {
        team_index: usize,
    },
    KeyRevoked(Box<Revocation>),
    MatchStarted,
    /// The groups that live, whose teams do not move here.
    SetHeardGroups(Vec<GroupId>),
    /// From a viewer that has returned after the end of its match.
    CountLateReports {
        peer_id: PeerId,
        resume: Box<Resume>,
    },
    /// It is sent in every role. A standby keeps the block for a takeover.
    DispatchBlock {
        rendition: RenditionIndex,
        block: Arc<SealedBlock>,
        stream_kbps: f64,
    },
    /// The keys of a ticketed stream have changed.
    BlockKeys(RenditionIndex, Vec<proofcast_proto::BlockKey>),
    /// See [`proofcast_proto::wire::Pong::is_stream_slow`].
    SlowStream(bool),
}

/// What the coordinator has decided or received for one member.
pub enum MemberInput {
    Connected(Box<WelcomedMember>),
    Disconnected,
    /// For its control stream.
    Notify(Box<Notice>),
    Moved(TeamEntry),
    /// It moves to another shard. The answer is [`ShardOutput::Transfer`].
    Transfer,
    /// The answer is [`ShardOutput::MemberRemoved`].
    Removed {
        refusal: Option<Refusal>,
    },
    /// The score of its earlier session, so that a rejoin clears no demotion.
    RestorePenalty(Box<RelayScore>),
    /// Its account has opened this further session. The answer, if any, is [`ShardOutput::PenaltyCopied`].
    CopyPenalty(SessionId),
    /// A datagram that arrived on the member's control connection, or on one of its media connections.
    Tunnel(ConnectionId, Bytes),
    /// Announces this generation to it, on a new control stream.
    TakeOver(Arc<Activation>),
    /// It has just been inserted, with its team from a lost group.
    Hosted(MoveArrival),
    /// As [`Self::TakeOver`], for such a member. The answer is [`ShardOutput::MemberResumed`].
    AnnounceHost(Arc<Activation>),
}

/// A member that has been sent its welcome on `connection`.
#[derive(Debug)]
pub struct WelcomedMember {
    pub connection: ConnectionId,
    pub is_resumed: bool,
    /// The stream that its join names.
    pub claimed_stream: Option<ControlStreamId>,
    /// Its proof is valid.
    pub probed_path: Option<proofcast_proto::wire::ProbedPath>,
    pub start_block: BlockId,
}

/// Where a member enters another team.
#[derive(Clone, Copy)]
pub struct TeamEntry {
    pub location: Location,
    pub nonce: u32,
    pub rendition: RenditionIndex,
}

pub struct MoveArrival {
    /// Of its request, unless that came in a join.
    pub source: Option<SocketAddr>,
    /// The first block that it lacks, by its own account.
    pub next_block: BlockId,
    pub team_size: usize,
}

/// From a shard to the coordinator.
pub enum ShardOutput {
    StateChanged(SessionId, MemberState),
    /// It has left or timed out. Only the coordinator removes members.
    MemberLost(SessionId),
    /// A member of a predecessor has adopted this process's control stream.
    MemberResumed(SessionId),
    MemberRemoved {
        placement_hash: u64,
        penalty: Option<Box<RelayScore>>,
    },
    /// The score with which this new session of an account starts.
    PenaltyCopied(SessionId, Box<RelayScore>),
    Transfer(Box<MemberTransfer>),
    /// A new, genuine beacon of the leader with this generation.
    Beacon(Generation),
    Event(SplitterEvent),
    Report(SessionId, Report),
    RenditionRequest(SessionId, RenditionRequest),
    /// Of a member that follows another splitter. `generation` is the shard's, if it is active.
    Acceptance {
        session: SessionId,
        acceptance: Acceptance,
        generation: Option<Generation>,
    },
    /// A viewer's unverified evidence of a later epoch.
    Superseded(Box<EpochCertificate>),
    /// From this address, by the member of a lost group that lacks this block and the later ones.
    MoveRequest(Box<(MoveClaim, BlockId)>, SocketAddr),
    JoinProbe(proofcast_proto::wire::ProbeRequest, SocketAddr),
    /// Sent on every tick.
    Status(Box<ShardStatus>),
}

/// The generation under which this process is active.
pub struct Activation {
    /// The announcement. Each member gets it with one of `own_addresses`.
    pub takeover: Takeover,
    pub own_addresses: Vec<SocketAddr>,
    /// The recent ones of each rendition, oldest first. It is empty until a sealer has been heard.
    pub epochs: Vec<EpochStart>,
    /// Set if every member is to be told. A team whose members have not said what they lack is sent the
    /// blocks from this time on again.
    pub resend_since: Option<Time>,
}

/// An unchecked report against a forger.
pub enum Report {
    /// An encoded proof, and the seal of the accused from the reporter's roster.
    Proof(Bytes, Option<AccountSeal>),
    Accusation(Box<Accusation>, Option<AccountSeal>),
    /// See [`proofcast_proto::wire::MemberMessage::FormerExpulsions`].
    FormerExpulsions(Vec<PeerId>),
}

#[derive(Clone, Default)]
pub struct ShardStatus {
    pub teams: Vec<TeamSummary>,
    /// When a member's ping last reached this process.
    pub member_heard_at: Option<Time>,
    /// The members whose current pings name this process's generation.
    pub follower_count: usize,
    pub spare_load: SpareLoad,
    /// What it can lend to other shards, or if negative, would borrow.
    pub uplink_surplus_kbps: i32,
    pub counters: ShardCounters,
    pub deliveries: Deliveries,
}

/// The shard's part of [`crate::SplitterCounters`].
#[derive(Clone, Copy, Default)]
pub struct ShardCounters {
    pub demotion_count: u64,
    pub redispatched_chunk_count: u64,
    pub repair_chunk_count: u64,
    pub fallback_chunk_count: u64,
    pub dropped_fallback_chunk_count: u64,
    pub sent_datagram_byte_count: u64,
    pub sent_control_byte_count: u64,
    pub datagrams: DatagramCounts,
}

impl ShardStatus {
    /// Combines the statuses of all shards, in the order of their indices, into that of one with every team.
    pub fn merge_all(statuses: &[Self]) -> Self {
        let mut merged = Self::default();
        for status in statuses {
            merged.member_heard_at = merged.member_heard_at.max(status.member_heard_at);
            merged.follower_count += status.follower_count;
            merged.counters.add_counters(&status.counters);
            for (key, figures) in &status.deliveries {
                *merged.deliveries.entry(*key).or_default() += *figures;
            }
        }
        let with_teams = statuses.iter().filter(|status| !status.teams.is_empty());
        if with_teams.clone().next().is_some() {
            merged.spare_load = with_teams.map(|status| status.spare_load).sum();
        }
        let get_summary = |team_index: usize| {
            statuses[team_index % statuses.len()]
                .teams
                .get(team_index / statuses.len())
        };
        merged.teams.extend((0..).map_while(get_summary).cloned());
        merged
    }
}

impl ShardCounters {
    fn add_counters(&mut self, other: &Self) {
        self.demotion_count += other.demotion_count;
        self.redispatched_chunk_count += other.redispatched_chunk_count;
        self.repair_chunk_count += other.repair_chunk_count;
        self.fallback_chunk_count += other.fallback_chunk_count;
        self.dropped_fallback_chunk_count += other.dropped_fallback_chunk_count;
        self.sent_datagram_byte_count += other.sent_datagram_byte_count;
        self.sent_control_byte_count += other.sent_control_byte_count;
        self.datagrams.add_counts(&other.datagrams);
    }
}
