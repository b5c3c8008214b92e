//! The identifiers, keys, proofs and wire format that Proofcast viewers and splitters share.
//!
//! The state machines in `proofcast-viewer` and `proofcast-splitter` take time and randomness as
//! arguments, so the same code runs on sockets and in virtual time. A driver repeats these steps:
//!
//! 1. Pass every input to a `handle_*` method.
//! 2. Call `handle_timeout` if the time from `poll_timeout` has come.
//! 3. Call `poll_transmit` until it returns `None`, and send each datagram.
//! 4. Call `poll_event` until it returns `None`, and carry out each event.
//!
//! Control connections and splitter-to-splitter links carry whole messages in order. The driver
//! frames them and authenticates both ends.

mod backoff;
mod block_key;
pub mod cache;
mod catalog;
mod clock;
mod content_set;
mod control_stream;
mod delivery_parameters;
pub mod erasure;
mod fingerprint;
mod generation;
mod id;
mod keys;
mod ladder;
mod manifest;
mod proof;
pub mod rate_limit;
mod region;
mod revocation;
mod signed;
mod source_history;
mod stream_id;
mod stream_link;
mod time;
mod timer_table;
pub mod wire;

pub use backoff::Backoff;
pub use block_key::{BlockKey, BlockKeySchedule};
pub use catalog::{Catalog, Rendition};
pub use clock::ClockOffset;
pub use content_set::ContentSet;
pub use control_stream::{
    Acknowledgement, ControlKey, ControlStream, ControlStreamId, Segment, Urgency,
};
pub use delivery_parameters::{DeliveryParameters, OutOfRange, check_range};
pub use fingerprint::Fingerprint;
pub use generation::GenerationCertificate;
pub use id::{
    AccountId, BlockId, ChunkNumber, ConnectionId, Epoch, Generation, MatchNumber, Route,
    SessionId, Slot, create_mask, iterate_mask,
};
#[cfg(feature = "lab")]
pub use keys::shared_results::{SharedResults, SharedResultsGuard};
pub use keys::{
    Certificate, EdgeScope, EpochCertificate, KeyError, PeerId, PublicKey, Role, SecretKey,
    Signature, VerifiedEpoch,
};
pub use ladder::{InvalidLadder, Ladder, MAX_RENDITION_COUNT, PerRendition, RenditionIndex};
pub use manifest::{
    BlockHeader, Content, ContentKind, Manifest, SealedBlock, VerifiedChunk, VerifiedManifest,
};
pub use proof::{Accusation, Evidence, Proof, ProofError, RelayStatement, Verdict};
pub use proofcast_media::PACKET_SIZE;
pub use region::{InvalidRegionName, RegionName};
pub use revocation::{Revocation, RevocationList};
pub use signed::{CertifiedMatchEnd, EpochDescription, MatchEnd, SealTime, Signed};
pub use source_history::{MAX_UNPROVEN_LAG, SourceHistory, SourceOrder};
pub use stream_id::{InvalidStreamName, StreamId, StreamName};
pub use stream_link::{StreamLink, StreamLinkError};
pub use time::{Time, millis};
pub use timer_table::TimerTable;
pub use wire::DatagramOutcome;

/// The version of the wire protocol. A splitter refuses a viewer with another one.
pub const PROTOCOL_VERSION: u8 = 4;

/// The largest chunk payload: seven packets, which leaves room for headers on PPPoE with IPv6.
pub const CHUNK_SIZE: usize = 7 * PACKET_SIZE;

/// The most data and parity chunks in a block, so that a set of them is one `u64`.
pub const MAX_BLOCK_CHUNKS: usize = 64;
