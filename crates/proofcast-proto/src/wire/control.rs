//! Messages on the TLS connection and the control stream between a viewer and a splitter.

use crate::Route;
use std::net::SocketAddr;

use bytes::Bytes;
use proofcast_media::{ResumePoint, StartupHeader};
use serde::{Deserialize, Serialize};

use super::{AccountSeal, JoinNonce, PlaybackReport, Refusal, WaitingPass, WelcomeSignature};
use crate::{
    BlockId, BlockKey, Catalog, Certificate, CertifiedMatchEnd, ControlStreamId,
    DeliveryParameters, Epoch, EpochCertificate, EpochDescription, GenerationCertificate, MatchEnd,
    MatchNumber, PeerId, RenditionIndex, Revocation, SecretKey, SessionId, Signed, Slot,
    StreamName, Time, VerifiedEpoch,
};

/// Fits a join with a ticket and the playback reports of an outage.
pub const MAX_VIEWER_MESSAGE_SIZE: usize = 16 * 1024;

/// Half of a join message.
pub const MAX_TICKET_SIZE: usize = 8 * 1024;

/// Enough that an eighth of a team is within one hop of nearly everyone, and few enough for a browser.
pub const MAX_NEIGHBOR_COUNT: usize = 32;

/// At a round trip of 110 ms and 1.5% loss, one TCP connection carries about 1 Mb/s.
pub const MAX_MEDIA_CONNECTION_COUNT: usize = 12;

/// The limit of [`Join::failed_addresses`]. It covers four groups of the largest size.
pub const MAX_FAILED_ADDRESS_COUNT: usize = 64;

/// Fits a welcome with the largest startup header.
pub const MAX_SPLITTER_MESSAGE_SIZE: usize = 128 * 1024;

/// From a viewer on a connection. A viewer with UDP holds one only while it joins.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[allow(clippy::large_enum_variant, reason = "it is never queued")]
pub enum ViewerMessage {
    Join(Join),
    /// A datagram, where UDP is blocked or not proven yet.
    Tunnel(Bytes),
}

/// From a splitter on a connection.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SplitterMessage {
    Refusal(Refusal),
    Welcome(Box<Welcome>),
    /// Join at one of these splitters instead.
    Redirect(Vec<SocketAddr>),
    Tunnel(Bytes),
    /// Those that the splitter knows precede its answer to a join.
    Revocation(Revocation),
    /// Follows a welcome, unless [`Resume::control_stream`] continues. It replaces the viewer's stream.
    OpenStream {
        id: ControlStreamId,
        /// Set for a resumed session, which gets its roster in answer to a [`RosterState`].
        needs_roster_state: bool,
    },
    /// Precedes the answer to a join, unless both fields are empty.
    MatchStatus {
        /// This match and all earlier ones have ended.
        last_ended_match: Option<MatchNumber>,
        times: MatchTimes,
    },
    /// Precedes [`Refusal::NoMatch`] on a ticketed stream, for [`Join::waiting_pass`].
    WaitingPass(WaitingPass),
    /// Precedes the welcome if the join has a [`Join::nonce`].
    WelcomeSignature(WelcomeSignature),

    /// Follows a welcome, once the stream has media.
    StreamHistory(super::SignedStreamHistory),
    /// Precedes [`Refusal::MatchEnded`], which ends nothing without it.
    MatchEnd(Box<CertifiedMatchEnd>),
    /// From a core node, before an answer that may lead the viewer to an edge.
    AccountPass(Box<super::AccountPass>),
}

/// A message on the [`crate::ControlStream`] from the active splitter to a viewer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Notice {
    /// A new generation. As the first message of a stream, it also opens that stream.
    Takeover(Box<Takeover>),
    /// The sender's blocks are of this epoch from now on. It also follows each [`Self::Takeover`], and each
    /// change of the catalog.
    EpochStart(Box<EpochStart>),
    /// An epoch that may start later. The viewer relays its turns without waiting for its start.
    NextEpoch(Box<EpochCertificate>),
    /// Replaces [`Welcome::route`], after a takeover or a move to another team.
    Route(Route),
    /// Removes proven forgers ahead of the roster update.
    Expel(Vec<PeerId>),
    Roster(RosterUpdate),
    Mesh(super::MeshNotice),
    /// The report against this peer needs no resubmission: its ban is durable.
    BanConfirmed(PeerId),
    /// Answers an accusation with the proof of a ban that is not durable yet. The viewer can
    /// resubmit it to a successor, which cannot attest for this epoch.
    PendingBan {
        accused: PeerId,
        proof: Bytes,
    },
    /// Replaces [`Welcome::standbys`].
    Standbys(Vec<SocketAddr>),
    /// The splitters of a few other groups, in the order in which to try the groups if the own one fails.
    OtherGroups(Vec<Vec<SocketAddr>>),
    /// Replaces the member's token for a [`super::MoveRequest`].
    MoveToken(super::MoveToken),
    /// The group stops, or has lost the stream. The team is to move without waiting for its silence.
    Move,
    /// Join at one of these splitters instead. The member keeps watching until it has.
    Redirect(Vec<SocketAddr>),
    /// Sent once `end` has a position, under the key of the last [`EpochStart`].
    MatchEnd {
        end: Box<Signed<MatchEnd>>,
        times: MatchTimes,
    },
    Revocation(Revocation),
    /// On a ticketed stream, for a member whose pings ask for them.
    BlockKeys(Vec<BlockKey>),
    /// The source has changed since shortly before the sender became active.
    StreamHistory(super::SignedStreamHistory),
    /// What the neighbor in this slot sent as [`MemberMessage::Signalling`].
    Signalling(Slot, Bytes),
    /// Answers a [`RenditionRequest`]. It precedes the route and the roster of the member's new team.
    RenditionStart(Box<RenditionStart>),
    /// Answers a [`RenditionRequest`] that changes nothing, as for lack of room.
    RenditionKept,
    /// Asks the viewer to try these processes of the group, which may have the media that this one lacks.
    /// Unlike after [`Self::Redirect`], it is still served.
    Trial(Vec<SocketAddr>),
    /// Asks a monitor to switch to this rendition, which has a team without one.
    MonitoredRendition(RenditionIndex),
}

/// Corrects the match number that a viewer got from a splitter which was cut off from the store.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MatchTimes {
    /// The sender's wall time, if it has not read the store lately and so may name an ended match.
    pub unconfirmed_at_unix_ms: Option<u64>,
    /// The running match, and the Unix time in milliseconds at which its predecessor was ended.
    pub running_match: Option<(MatchNumber, u64)>,
}

/// A message on the [`crate::ControlStream`] from a viewer to the active splitter.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum MemberMessage {
    /// An encoded [`crate::Proof`], and the [`RosterEntry::account_seal`] of the accused.
    Report(Bytes, Option<AccountSeal>),
    /// Sent once on each stream but the first of a session.
    RosterState(RosterState),
    /// Sets up a data channel with the neighbor in this slot. Only a stream for browsers forwards it.
    Signalling(Slot, Bytes),
    SelectRendition(RenditionRequest),
    /// After a move, the forgers that the lost group expelled last. Some teammates may not have been told.
    FormerExpulsions(Vec<PeerId>),
}

/// Asks for a move to a team of another rendition.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RenditionRequest {
    /// The member gets a lower one if this has no room.
    pub target: RenditionIndex,
    /// What the viewer receives. After a takeover, the splitter's record may have another.
    pub current: RenditionIndex,
    /// `None` if the viewer has played no video.
    pub resume_point: Option<ResumePoint>,
}

/// Where a member continues in another rendition. The fields are those of a [`Welcome`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RenditionStart {
    pub epoch: EpochStart,
    pub start_block: BlockId,
    pub start_block_sealed_at: Time,
    pub seal_time: Option<Signed<crate::SealTime>>,
    pub next_block: BlockId,
}

/// The roster that a viewer holds. The splitter answers with the differences.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RosterState {
    /// The viewer's own slot and nonce.
    pub own_entry: Option<(Slot, u32)>,
    /// The revision of the mesh's entry in each slot, or 0.
    pub revisions: Vec<u32>,
    /// Each with the revision of its entry. A successor of the splitter restores the edges that both ends claim.
    pub neighbors: Vec<(Slot, u32)>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Join {
    pub version: u8,
    pub monitor_credential: Option<Certificate>,
    pub ticket: Option<String>,
    /// Whether the viewer has a ticket that it does not show this splitter, whose key is an edge's.
    pub withholds_ticket: bool,
    /// Stands in for that ticket.
    pub account_pass: Option<Box<super::AccountPass>>,
    pub resume: Option<Box<Resume>>,
    /// `None` if the viewer has played nothing yet, from a session or from a cache.
    pub played: Option<Box<PlayedPosition>>,
    /// The most teammates that the viewer can exchange datagrams with.
    pub max_peer_count: Option<u16>,
    /// Excuses a `ticket` that has expired while the viewer waited for the match.
    pub waiting_pass: Option<Box<WaitingPass>>,
    /// The splitters that have failed to admit the viewer. It is not redirected to their groups.
    pub failed_addresses: Vec<SocketAddr>,
    /// Set by a viewer behind a gateway, which needs a [`WelcomeSignature`].
    pub nonce: Option<JoinNonce>,
    /// Lets another group resume the session, if the viewer's own is lost.
    pub move_request: Option<Box<super::MoveRequest>>,
    /// Whether the viewer still waits for its own group, and so accepts no new session.
    pub is_move_only: bool,
    /// Whether its own splitter answers but lacks media, so that it gains only from one that has some.
    pub is_trial: bool,
    /// The name of the highest rendition that the viewer accepts. `None` accepts all.
    pub max_rendition: Option<Box<StreamName>>,
    /// The highest bitrate at which it is to start. `None` accepts all.
    pub max_bitrate_kbps: Option<u32>,
    /// With it, the viewer gets its neighbors with the welcome.
    pub probed_path: Option<Box<super::ProbedPath>>,
}

/// What a viewer that is already watching holds. One without a session sets only `match_number`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Resume {
    pub match_number: MatchNumber,
    pub session: SessionId,
    /// The stream that the viewer holds.
    pub control_stream: Option<ControlStreamId>,
    pub route: Route,
    /// Unacknowledged. They count only if the match has ended, since no ping can follow then.
    pub playback_reports: Vec<PlaybackReport>,
}

/// How far a viewer has played.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct PlayedPosition {
    /// The epochs of one lineage count positions from the same origin.
    pub lineage: Epoch,
    /// Each has its own positions.
    pub rendition: RenditionIndex,
    /// The latest epoch that the viewer knows.
    pub epoch: Epoch,
    pub position: u64,
    /// The time since the last played block was sealed.
    pub age_ms: u32,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Welcome {
    pub match_number: MatchNumber,
    pub session: SessionId,
    pub session_key: [u8; 32],
    pub route: Route,
    pub generation: GenerationCertificate,
    pub epoch: EpochStart,
    /// The other splitters of the group.
    pub standbys: Vec<SocketAddr>,
    pub delivery: DeliveryParameters,
    /// Where playback starts: the latest start point, or where a viewer that moves here stopped.
    pub start_block: BlockId,
    pub start_block_sealed_at: Time,
    /// Shows that `start_block` is live. A viewer requires it under an edge's certificate.
    pub seal_time: Option<Signed<crate::SealTime>>,
    /// What a player needs from before `start_block`.
    pub startup_header: Signed<StartupHeader>,
    /// Whether `start_block` was selected by the position in [`Join::played`].
    pub is_continuation: bool,
    pub next_block: BlockId,
    /// That of the viewer's address.
    pub region: Option<crate::RegionName>,
}

/// A splitter's word that it now serves the viewer's team.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Takeover {
    pub certificate: GenerationCertificate,
    /// The generation that has consented to it. Its members follow although their splitter answers.
    pub replaces: Option<crate::Generation>,
    /// The splitter's advertised address.
    pub address: SocketAddr,
    /// Viewers spread their [`RosterState`]s over this time.
    pub resume_window_ms: u16,
}

/// A sealer's epoch, as a splitter passes it on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EpochStart {
    pub certificate: EpochCertificate,
    pub description: Signed<EpochDescription>,
    /// On the clock of the epoch's seal times.
    pub sent_at: Time,
    /// The keys of a ticketed stream's recent and next blocks. [`Notice::BlockKeys`] has the later ones.
    pub block_keys: Vec<BlockKey>,
}

/// The changes of a viewer's neighbors.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct RosterUpdate {
    /// The recipient's own slot and nonce, after a join or a move to another team.
    pub own_entry: Option<(Slot, u32)>,
    /// Whether the entries replace the whole roster, the mesh included.
    pub is_snapshot: bool,

    pub entries: Vec<(Slot, Option<RosterEntry>)>,
    /// For the neighbors of which nothing else has changed.
    pub quotas: Vec<(Slot, EdgeQuotas)>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RosterEntry {
    pub peer_id: PeerId,
    /// Drawn at each admission to a team. It is an input of the pairwise keys.
    pub nonce: u32,
    /// Drawn at each change of the entry. Never 0.
    pub revision: u32,
    pub address: SocketAddr,
    pub needs_small_datagrams: bool,
    /// Set during an outage of many members, so that relays spend no uplink on them.
    pub is_offline: bool,
    /// Whether the member or the recipient has a peer limit, so that neither bursts to the other as part of the mesh.
    pub is_bounded: bool,
    /// Whether the member's address has caused so many bans that nobody accepts content from it.
    pub is_receive_only: bool,
    /// Set if the member is a neighbor of the recipient.
    pub quotas: Option<EdgeQuotas>,
    /// Set on a stream with tickets.
    pub account_seal: Option<AccountSeal>,
}

/// What two neighbors may request from each other, in percent of the stream.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EdgeQuotas {
    /// What the recipient may request.
    pub download_percent: u8,
    pub upload_percent: u8,
}

impl EpochStart {
    /// Describes `epoch` as the only rendition of its stream. `key` must be the key of `epoch`.
    pub fn sign(
        sent_at: Time,
        epoch: &VerifiedEpoch,
        key: &SecretKey,
        first_block: BlockId,
        first_position: u64,
    ) -> Self {
        let catalog = Catalog::create_single(epoch);
        Self::sign_with_catalog(sent_at, epoch, key, first_block, first_position, catalog)
    }

    /// The same for a rendition that `catalog` lists.
    pub fn sign_with_catalog(
        sent_at: Time,
        epoch: &VerifiedEpoch,
        key: &SecretKey,
        first_block: BlockId,
        first_position: u64,
        catalog: Catalog,
    ) -> Self {
        let description = EpochDescription {
            first_block,
            first_position,
            catalog,
        };
        Self {
            certificate: epoch.certificate().clone(),
            description: Signed::sign(description, epoch.stream(), key),
            sent_at,
            block_keys: Vec::new(),
        }
    }
}

/// A first join without credentials or limits.
impl Default for Join {
    fn default() -> Self {
        Self {
            version: crate::PROTOCOL_VERSION,
            monitor_credential: None,
            ticket: None,
            withholds_ticket: false,
            account_pass: None,
            resume: None,
            played: None,
            max_peer_count: None,
            waiting_pass: None,
            failed_addresses: Vec::new(),
            nonce: None,
            move_request: None,
            is_move_only: false,
            is_trial: false,
            max_rendition: None,
            max_bitrate_kbps: None,
            probed_path: None,
        }
    }
}

impl Join {
    /// Returns the version of an encoded join. Every version keeps these first two bytes.
    pub fn read_version(message: &[u8]) -> Option<u8> {
        match *message {
            // In version 3, the join of a ticketed viewer that has waited for a match has the tag 2.
            [0, version, ..] | [2, version @ 3, ..] => Some(version),
            _ => None,
        }
    }
}

impl From<Refusal> for SplitterMessage {
    fn from(refusal: Refusal) -> Self {
        Self::Refusal(refusal)
    }
}
