//! Datagram messages that carry no media.

use super::Refusal;
use crate::ControlStreamId;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::PlaybackReport;
use crate::{
    Accusation, Acknowledgement, BlockId, ContentSet, Epoch, EpochCertificate, Generation,
    Revocation, Segment, Slot, Time,
};

/// About one block. A multiple of the viewer's tick.
pub const RECEIPT_INTERVAL: Duration = Duration::from_millis(160);

/// Behind a longer queue at the splitter, receipts and a redispatch take too much of the play deadline.
/// Neither is sent then.
pub const MAX_RECEIPT_QUEUE_DELAY: Duration = Duration::from_millis(190);

/// Detects a crashed relay in a small team, or a NAT rebinding, within the play deadline.
pub const MIN_PING_INTERVAL: Duration = Duration::from_millis(800);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum Signal {
    /// Between members: opens and refreshes NAT mappings.
    Hello(Hello),
    /// Between members: asks for proof that the sender receives at an address outside the roster.
    PathChallenge([u8; 8]),
    PathResponse([u8; 8]),
    /// Between the members of a mesh.
    Bulletin(super::Bulletin),
    /// Filler for measuring the sender's uplink.
    Padding,
    /// Between neighbors, and between a viewer and the splitter.
    Block(BlockSignal),
    /// From a viewer to the splitter: the neighbors that ignore its hellos.
    Unreachable(Vec<Slot>),
    /// From a viewer to a splitter.
    Ping(Ping),
    Pong(Pong),
    /// From a sampled viewer to the splitter, for the latest blocks.
    Receipts(Vec<Receipt>),
    /// From a standby that misses heartbeats: it would serve the viewer. A ping answers it, with an
    /// [`Acceptance`] if the viewer has lost its splitter.
    Offer,
    /// From a viewer to a splitter that serves an earlier epoch than the viewer has played.
    Superseded(Box<EpochCertificate>),
    /// From the splitter: asks for a ping now, to learn whether the viewer has crashed.
    PingRequest,
    /// Part of the [`crate::ControlStream`] between a viewer and the active splitter. It carries
    /// [`super::Notice`]s to the viewer, and [`super::MemberMessage`]s to the splitter.
    Segment(Segment),
    /// From a viewer: a relay signature on a number that the splitter has not issued, and the
    /// [`super::RosterEntry::account_seal`] of the accused.
    Accusation(Box<Accusation>, Option<Box<super::AccountSeal>>),
    /// From any splitter of the group.
    Revocation(Box<Revocation>),
    /// From a viewer: it ends the session.
    Leave,
    /// From the active splitter: it has ended the session. Only it and the viewer know `stream_id`.
    Removed {
        stream_id: ControlStreamId,
        refusal: Option<Refusal>,
    },
    /// From a viewer to a standby, while the active splitter has not confirmed the ban.
    ReportHalf(ReportHalf),

    /// From the active splitter, which measures its link.
    PathProbe {
        sent_at: Time,
    },
    PathReport(PathReport),
    /// From a viewer to the splitters of other groups, while its own are silent.
    Move(Box<super::MoveRequest>),
    /// Between neighbors.
    Routes(super::RouteSignal),
    /// From a viewer to the active splitter, to measure its downlink.
    PaddingRequest(PaddingRequest),
    /// One datagram of the answer.
    RequestedPadding {
        id: u8,
        sent_at: Time,
    },
    /// From a viewer to the active splitter: asks for every block of the next [`STANDING_REQUEST_LIFETIME`].
    StandingRequest {
        /// The viewer keeps its reservation, but requests the blocks itself, because pushes overflow its link.
        is_paused: bool,
    },
}

pub const STANDING_REQUEST_LIFETIME: Duration = Duration::from_millis(2_000);

/// The splitter sends all the datagrams or none.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PaddingRequest {
    pub id: u8,
    pub datagram_count: u16,
}

impl PaddingRequest {
    /// They test a downlink for the highest stream rate.
    pub const MAX_DATAGRAM_COUNT: u16 = 300;
}

/// A viewer's answer to a [`Signal::PathProbe`].
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct PathReport {
    pub probe_sent_at: Time,
    /// When the probe arrived, on the viewer's clock.
    pub received_at: Time,
    /// The bytes of all datagrams that have arrived from splitters, modulo 2^32.
    pub byte_count: u32,
}

/// Half of an encoded [`super::MemberMessage::Report`], which can exceed one datagram.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct ReportHalf {
    /// The same in both halves.
    pub sent_at: Time,
    pub is_first: bool,
    pub bytes: Bytes,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Hello {
    pub needs_reply: bool,
    /// False while the sender's downlink is too narrow for the bursts of the mesh.
    pub accepts_bursts: bool,
}

/// A request, a refusal or an announcement for one block. Each tells what its sender holds.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct BlockSignal {
    pub block: BlockId,
    pub held: ContentSet,
    pub requested: ContentSet,
    /// The contents of the recipient's request that will not be sent.
    pub refused: ContentSet,
    /// Asks for one announcement, once the recipient holds something that the sender lacks.
    pub needs_announcement: bool,
}

/// How the splitter spreads blocks through a team.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum DeliveryMode {
    /// The team is too small for relays, so the splitter sends each member every chunk.
    #[default]
    Direct,
    /// Relays burst single chunks to the mesh.
    Mesh,
    /// Relays burst single chunks to their neighbors, who push them to their subscribers.
    Stripes,
}

/// What a member without a peer limit can do in the mesh.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum MeshRole {
    #[default]
    Full,
    /// Its downlink is too narrow for bursts.
    SendOnly,
    /// It reaches too few members to relay to the mesh.
    Partial,
}

/// What a viewer has observed of its own NAT.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub enum NatBehavior {
    #[default]
    Unknown,
    /// It passes datagrams from ports that the viewer has not sent to.
    Open,
    /// It uses another port for each destination, so only open NATs pass its datagrams.
    Symmetric,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Ping {
    pub id: u16,
    /// The cookie of this splitter's last pong, which proves the viewer's address. All splitters
    /// compute the same cookie for the same session and address.
    pub cookie: [u8; 8],
    /// The last ones that the session's splitters have announced.
    pub generation: Generation,
    pub epoch: Epoch,
    /// Set while the viewer would follow another splitter of its group.
    pub acceptance: Option<Acceptance>,
    /// Of the viewer's control stream.
    pub acknowledgement: Option<Acknowledgement>,
    /// The shortest round trip to a splitter.
    pub round_trip_ms: u16,
    /// The measured uplink: `None` until measured, 0 if the viewer does not relay.
    pub uplink_kbps: Option<u32>,
    pub needs_small_datagrams: bool,
    pub mesh_role: MeshRole,
    pub mesh_position: Option<super::MeshPosition>,
    pub nat: NatBehavior,
    pub is_padded: bool,
    pub needs_padded_reply: bool,
    pub playback_report: Option<PlaybackReport>,
}

/// A viewer's word that it has lost its splitter, or that splitter's media.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Acceptance {
    /// False if the splitter answers, but has had no media for [`Self::MEDIA_TIMEOUT`].
    pub is_splitter_silent: bool,
    /// For how long the viewer has been accepting.
    pub duration_ms: u16,
    /// The block for which playback waits.
    pub first_missing_block: BlockId,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Pong {
    pub ping_id: u16,
    pub cookie: [u8; 8],
    /// When the ping arrived, on the splitter's clock.
    pub received_at: Time,
    /// The same instant on the clock of the seal times, as the splitter estimates it.
    pub sealer_time: Time,
    /// A standby sends `None`.
    pub generation: Option<Generation>,
    /// The next block to be sealed. A standby sends `None`.
    pub next_block: Option<BlockId>,
    /// That of the member's team, and so of `next_block`.
    pub rendition: crate::RenditionIndex,
    /// How long after a block is sealed its bursts are late.
    pub max_burst_delay_ms: u16,
    /// Every slot of the team is below this count.
    /// It is 0 while the team needs no routes for stripes.
    pub slot_count: u16,
    /// How many members get turns.
    pub relay_count: u16,
    /// When the splitter expects the next ping.
    pub ping_interval_ms: u16,
    /// Whether the viewer is to send receipts.
    pub is_sampled: bool,
    /// Set by the active splitter if the ping did not acknowledge its control stream.
    pub is_stream_unknown: bool,
    pub mode: DeliveryMode,
    /// Set while the splitter has no uplink for the viewer's requests.
    pub is_fallback_refused: bool,
    /// Set while the stream falls behind real time, which counts like a lack of media.
    pub is_stream_slow: bool,
    /// How long the pong waited for the splitter's uplink.
    pub hold_time_ms: u16,
    /// The queueing delay at the splitter that all members have in common; 0 unless it is overloaded.
    pub queue_delay_ms: u16,
    /// The sequence of the ping's playback report, if that has been counted.
    pub acknowledged_report: Option<u16>,
    /// For the label of the viewer's playback reports.
    pub group: super::GroupTag,
    /// Whether this splitter has sealed any media.
    pub has_stream_started: bool,

    pub is_padded: bool,
}

/// Which bursts of a block have arrived.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct Receipt {
    pub block: BlockId,
    pub chunk_mask: u64,
    pub manifest_mask: u8,
    /// What the viewer holds from all sources, if it still lacks data.
    pub held: ContentSet,
    /// Whether the viewer still lacks data of the block.
    pub is_incomplete: bool,
}

impl Signal {
    /// Returns whether the datagram is padded to the size of a relayed chunk.
    pub fn is_padded(&self) -> bool {
        matches!(
            self,
            Self::Padding
                | Self::RequestedPadding { .. }
                | Self::Ping(Ping {
                    is_padded: true,
                    ..
                })
                | Self::Pong(Pong {
                    is_padded: true,
                    ..
                })
        )
    }
}

impl Acceptance {
    /// The interval between the acceptances of a viewer that has just lost its splitter.
    pub const REPEAT_INTERVAL: Duration = Duration::from_millis(200);

    /// Exceeds the replacement of a sealer.
    pub const MEDIA_TIMEOUT: Duration = Duration::from_millis(1_000);
}

impl Ping {
    /// Returns whether the claimed uplink is within an eighth of `uplink_kbps`.
    pub fn has_similar_uplink(&self, uplink_kbps: Option<u32>) -> bool {
        match (self.uplink_kbps, uplink_kbps) {
            (Some(claimed), Some(known)) => claimed.abs_diff(known) <= known / 8,
            (claimed, known) => claimed == known,
        }
    }
}

impl BlockSignal {
    pub fn create_announcement(block: BlockId, held: ContentSet) -> Self {
        Self {
            block,
            held,
            requested: ContentSet::EMPTY,
            refused: ContentSet::EMPTY,
            needs_announcement: false,
        }
    }

    pub fn create_request(block: BlockId, requested: ContentSet) -> Self {
        Self {
            requested,
            ..Self::create_announcement(block, ContentSet::EMPTY)
        }
    }

    /// Returns the answer of a source that holds `held`, unless it has `served` the whole request.
    pub fn create_refusal(&self, held: ContentSet, served: ContentSet) -> Option<Signal> {
        let refused = self.requested - served;
        (!refused.is_empty()).then(|| {
            Signal::Block(Self {
                refused,
                ..Self::create_announcement(self.block, held)
            })
        })
    }
}
