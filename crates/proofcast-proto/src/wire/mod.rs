//! What viewers and splitters send to each other. docs/protocol.md gives the byte layouts.

mod account_pass;
mod account_seal;
mod control;
mod datagram;
mod gateway;
mod join_probe;
mod link;
mod mesh;
mod move_token;
mod playback_report;
mod reader;
mod refusal;
mod routes;
mod signal;
mod starvation;
mod stream_history;

mod waiting_pass;
mod welcome_signature;

pub use account_pass::{AccountPass, is_ticket_bound};
pub use account_seal::{AccountEvidence, AccountSeal, AccountSealKey};
pub use control::{
    EdgeQuotas, EpochStart, Join, MAX_FAILED_ADDRESS_COUNT, MAX_MEDIA_CONNECTION_COUNT,
    MAX_NEIGHBOR_COUNT, MAX_SPLITTER_MESSAGE_SIZE, MAX_TICKET_SIZE, MAX_VIEWER_MESSAGE_SIZE,
    MatchTimes, MemberMessage, Notice, PlayedPosition, RenditionRequest, RenditionStart, Resume,
    RosterEntry, RosterState, RosterUpdate, SplitterMessage, Takeover, ViewerMessage, Welcome,
};
pub use datagram::CHUNK_WIRE_SIZE;
pub use datagram::{
    Datagram, IP_AND_UDP_HEADER_SIZE, MAX_DATAGRAM_SIZE, Message, Origin, Purpose, Scope, Slice,
};
pub use gateway::{
    BrowserMessage, GatewayMessage, IdentityProof, Introduction, MAX_SIGNALLING_SIZE,
};
pub use join_probe::{
    AddressProof, GroupKey, JoinProbe, ProbeReply, ProbeRequest, ProbeVerdict, ProbedPath,
};
pub use link::Link;
pub use link::PendingFragment;
pub use link::compute_cookie;
pub use mesh::{BanStage, Bulletin, Expulsion, MeshChanges, MeshNotice, MeshPosition};
pub use move_token::{MoveRequest, MoveToken, MoveTokenKey};
pub use playback_report::{GroupTag, MediaPath, PlaybackLabel, PlaybackReport};
pub use reader::Malformed;
pub(crate) use reader::Reader;
pub use refusal::{Refusal, TicketError};
pub use routes::{DistanceVector, RouteSignal, StripeOffer, StripeSet};
pub use signal::{
    Acceptance, BlockSignal, DeliveryMode, Hello, MAX_RECEIPT_QUEUE_DELAY, MIN_PING_INTERVAL,
    MeshRole, NatBehavior, PaddingRequest, PathReport, Ping, Pong, RECEIPT_INTERVAL, Receipt,
    ReportHalf, STANDING_REQUEST_LIFETIME, Signal,
};
pub use stream_history::{SignedStreamHistory, StreamHistory};

pub use waiting_pass::WaitingPass;
pub use welcome_signature::{JoinDigest, JoinNonce, WelcomeError, WelcomeSignature};

use bytes::Bytes;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// What became of one received datagram.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum DatagramOutcome {
    Accepted,
    Malformed,
    /// The sender is unknown, or the MAC is wrong.
    Unauthenticated,
    /// The content or the signal arrived before.
    Duplicate,
    /// A manifest contradicts the content.
    Forged,
    /// The sender is over its quota.
    RateLimited,
    /// The message is stale, or not one that this sender may send.
    Ignored,
}

/// The count of datagrams with each [`DatagramOutcome`].
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[non_exhaustive]
pub struct DatagramCounts {
    pub accepted: u64,
    pub malformed: u64,
    pub unauthenticated: u64,
    pub duplicate: u64,
    pub forged: u64,
    pub rate_limited: u64,
    pub ignored: u64,
}

impl DatagramCounts {
    pub fn add_counts(&mut self, other: &Self) {
        self.accepted += other.accepted;
        self.malformed += other.malformed;
        self.unauthenticated += other.unauthenticated;
        self.duplicate += other.duplicate;
        self.forged += other.forged;
        self.rate_limited += other.rate_limited;
        self.ignored += other.ignored;
    }

    pub fn record_outcome(&mut self, outcome: DatagramOutcome) -> DatagramOutcome {
        *match outcome {
            DatagramOutcome::Accepted => &mut self.accepted,
            DatagramOutcome::Malformed => &mut self.malformed,
            DatagramOutcome::Unauthenticated => &mut self.unauthenticated,
            DatagramOutcome::Duplicate => &mut self.duplicate,
            DatagramOutcome::Forged => &mut self.forged,
            DatagramOutcome::RateLimited => &mut self.rate_limited,
            DatagramOutcome::Ignored => &mut self.ignored,
        } += 1;
        outcome
    }
}

/// Encodes a control message.
pub fn encode_message(message: &impl Serialize) -> Bytes {
    postcard::to_stdvec(message)
        .expect("every message type has a known length")
        .into()
}

/// Decodes a control message. Trailing bytes are padding.
pub fn decode_message<T: DeserializeOwned>(bytes: &[u8]) -> Result<T, Malformed> {
    postcard::from_bytes(bytes).map_err(|_| Malformed("invalid message encoding"))
}

/// Decodes a stored record and the extension that a later release appended to it. An absent or
/// malformed extension has its default value. No message on the wire has an extension.
pub fn decode_extended_record<T: DeserializeOwned, Extension: DeserializeOwned + Default>(
    bytes: &[u8],
) -> Result<(T, Extension), Malformed> {
    let (message, rest) =
        postcard::take_from_bytes(bytes).map_err(|_| Malformed("invalid message encoding"))?;
    Ok((message, decode_message(rest).unwrap_or_default()))
}
