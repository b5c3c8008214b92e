//! The immutable records that the viewer's parts exchange.

use std::net::SocketAddr;
use std::time::Duration;

use bytes::Bytes;

use proofcast_proto::wire::{AccountSeal, DeliveryMode, Message, Purpose, Signal};
use proofcast_proto::{
    Accusation, BlockId, ConnectionId, Content, PeerId, RelayStatement, Signature, Slot, Time,
};

/// The destination of a message.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Recipient {
    /// A teammate, at the address in use.
    Peer(Slot),
    /// A teammate, at the given address.
    PeerAt(Slot, SocketAddr),
    /// The active splitter, by UDP or through the control connection.
    Splitter,
    /// One splitter of the group, by UDP.
    SplitterAt(SocketAddr),
    /// The active splitter, on a media connection.
    SplitterOn(ConnectionId),
}

pub(crate) type OutgoingSignal = (Recipient, Signal);

/// Authenticated content that has not been verified against a manifest.
pub(crate) struct Arrival {
    pub content: Content,
    /// `None` for the splitter.
    pub sender: Option<Sender>,
    /// `None` for UDP.
    pub connection: Option<ConnectionId>,
    pub received_at: Time,
}

/// The teammate that relayed an [`Arrival`].
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Sender {
    pub slot: Slot,
    pub peer_id: PeerId,
    pub signature: Signature,
    pub is_signature_verified: bool,
    /// As of the arrival, because the identity can return under another account before the detection.
    pub account_seal: Option<AccountSeal>,
    pub purpose: Purpose,
}

/// Content from a teammate that failed verification.
#[derive(Debug, PartialEq)]
pub(crate) struct Forgery {
    pub sender: Sender,
    pub statement: RelayStatement,
    pub kind: ForgeryKind,
}

#[derive(Debug, PartialEq)]
pub(crate) enum ForgeryKind {
    /// With the manifest that a proof needs: the genuine one for a chunk, or the forged one itself.
    ManifestMismatch(Bytes),
    /// The chunk arrived before the splitter sealed its block. Its relay signature is valid.
    UnissuedNumber,
    /// The relay signature is invalid, so no proof can exist.
    InvalidSignature,
}

/// One attempt to deliver a report to the splitter.
#[derive(Debug, PartialEq)]
pub(crate) enum Submission {
    Proof(Bytes, Option<AccountSeal>),
    Accusation(Accusation, Option<AccountSeal>),
}

/// What the active splitter has reported about the stream.
#[derive(Clone, Debug, PartialEq)]
pub(crate) enum StreamUpdate {
    /// Block numbers and positions are unrelated to those before.
    LineageStarted {
        start_block: BlockId,
        /// Whether the played position stays valid.
        keeps_position: bool,
    },
    /// A successor whose epoch begins at `first_block` has admitted the viewer without a played position,
    /// and has selected `start_block`, which was sealed at `sealed_at`.
    StartBlockSelected {
        first_block: BlockId,
        start_block: BlockId,
        sealed_at: Time,
    },
    /// Every block before `block` exists, and `block` is sealed at about `sealed_at`.
    BlockExpected {
        block: BlockId,
        sealed_at: Time,
    },
    /// `block` had not been sealed at `unsealed_at`.
    BlockUnsealed {
        block: BlockId,
        unsealed_at: Time,
    },
    /// Keys of a ticketed stream.
    BlockKeys(Vec<proofcast_proto::BlockKey>),
    /// What the stream of `epoch` had before the join.
    StreamHistory {
        epoch: proofcast_proto::Epoch,
        history: Box<proofcast_proto::wire::StreamHistory>,
    },
    /// Whether the splitter has sealed any media.
    StreamState {
        has_started: bool,
    },
    /// The active splitter's group, and the rendition that it serves.
    PlaybackLabel(proofcast_proto::wire::PlaybackLabel),
    PlaybackReportAcknowledged {
        sequence: u16,
    },
    /// The viewer's match has not started, so the media so far was no part of it.
    MatchAwaited,
    /// The match stops before `position`. A refusal names no position.
    MatchEnd {
        position: Option<u64>,
    },
}

/// The properties of the path to the active splitter on which requests depend.
#[derive(Clone, Copy, Debug, Default)]
pub(crate) struct PathStatus {
    /// The shortest round trip to a splitter, or zero until the first pong.
    pub round_trip: Duration,
    /// The time from a block's seal after which the splitter counts its bursts as late.
    pub max_burst_delay: Duration,
    pub team_size: crate::pushes::TeamSize,
    pub is_tunneled: bool,
    /// Whether a ping has proven the viewer's address. Until then the splitter ignores requests by UDP.
    pub is_address_proven: bool,
    /// `None` until the first pong.
    pub mode: Option<DeliveryMode>,
    /// The queue that all members have in common at the splitter, or zero.
    pub queue_delay: Duration,
    /// Whether the splitter has said that it serves none of the viewer's larger requests.
    pub is_refused: bool,
    /// When the last pong arrived, if it reported neither of the two.
    pub unqueued_pong_at: Option<Time>,
    /// When the splitter became the viewer's active one.
    pub selected_at: Option<Time>,
    /// When the team last moved to another group.
    pub moved_at: Option<Time>,
    /// Whether the viewer's own process has recently paused again and again.
    pub lacks_cpu: bool,
    pub last_pause: Option<Pause>,
}

/// A time in which the viewer's process did not run, although a tick was due.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct Pause {
    pub ended_at: Time,
    pub duration: Duration,
}

/// How soon after the previous ping a requested ping may be sent.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum PingUrgency {
    /// After the retry interval. For a request that is repeated on every tick.
    Retry,
    /// After a quarter of the retry interval.
    Immediate,
}

impl PathStatus {
    /// Returns whether lateness has a known cause that no source and no other path would mend.
    pub fn is_overloaded(self) -> bool {
        self.lacks_cpu || !self.queue_delay.is_zero()
    }
}

impl Recipient {
    /// Returns `None` for the address in use.
    pub(crate) fn get_address(self) -> Option<SocketAddr> {
        match self {
            Self::PeerAt(_, address) | Self::SplitterAt(address) => Some(address),
            Self::Peer(_) | Self::Splitter | Self::SplitterOn(_) => None,
        }
    }
}

impl Arrival {
    /// Returns `None` unless `message` is relayed content.
    pub fn from_peer(
        received_at: Time,
        slot: Slot,
        peer_id: PeerId,
        message: Message,
    ) -> Option<Self> {
        let Message::Relay {
            content,
            signature,
            purpose,
        } = message
        else {
            return None;
        };
        Some(Self {
            content,
            sender: Some(Sender {
                slot,
                peer_id,
                signature,
                is_signature_verified: false,
                account_seal: None,
                purpose,
            }),
            connection: None,
            received_at,
        })
    }

    pub fn from_splitter(received_at: Time, content: Content) -> Self {
        Self {
            content,
            sender: None,
            connection: None,
            received_at,
        }
    }
}

impl Sender {
    pub fn create_accusation(&self, statement: RelayStatement) -> Accusation {
        Accusation {
            accused: self.peer_id,
            statement,
            signature: self.signature,
        }
    }
}
