//! What a sealer and a splitter that subscribes to it tell each other.
//!
//! Every message is serializable, and none holds a signing key. Whatever reaches a viewer is signed under
//! the epoch key, so a subscriber can withhold it but not alter it.

use std::ops::Range;

use bytes::Bytes;
use proofcast_media::StartupHeader;
use proofcast_proto::wire::{EpochStart, SignedStreamHistory};
use proofcast_proto::{
    Accusation, BlockId, BlockKey, CertifiedMatchEnd, EpochCertificate, EpochDescription, Manifest,
    SealTime, SealedBlock, Signature, Signed, VerifiedEpoch, VerifiedManifest,
};
use serde::{Deserialize, Serialize};

/// From the sealer, in order. All but the answers belong to the latest
/// [`Self::EpochStarted`].
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SealerMessage {
    /// It has the keys of the first blocks.
    EpochStarted(Box<EpochStart>),
    /// Replaces the description of the start, because a bitrate or a fault in its catalog has changed.
    Description(Box<Signed<EpochDescription>>),
    /// Follows the start of an epoch, and each change.
    StartupHeader(Signed<StartupHeader>),
    /// For new viewers. It follows the start of an epoch, and precedes each block.
    History {
        /// `None` while the stream has none.
        history: Option<SignedStreamHistory>,
        /// Whether every member must be sent it before the next block.
        needs_announcement: bool,
    },
    Block(Box<BlockMessage>),
    /// The certificate of an epoch that may follow, so that viewers can relay its first turns.
    NextEpoch(Box<EpochCertificate>),
    MatchEnd(Box<CertifiedMatchEnd>),
    /// Answers [`SubscriberMessage::Accusation`] with an encoded proof, if the number was not issued.
    Attestation(RequestId, Option<Bytes>),
}

/// To the sealer. Each gets one answer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum SubscriberMessage {
    /// A relay's signature on a number that the subscriber has not seen issued.
    Accusation(RequestId, Box<Accusation>),
}

/// Matches an answer to its request, among the requests of one kind from one subscriber.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct RequestId(pub u64);

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BlockMessage {
    pub data: BlockData,
    /// Of the first block that was sealed in this block's second.
    pub seal_time: Signed<SealTime>,
    /// On a ticketed stream, the keys that members need now. A revoked node learns no later one.
    pub block_keys: Vec<BlockKey>,
    pub stream_kbps: f64,
    /// For candidates: each packet's time in the timeline, and the losses before it. It is opaque elsewhere.
    pub packet_notes: Bytes,
    /// The position of the stream's latest start point, unless the next block has a later one.
    pub start_position: Option<u64>,
    /// The bytes before this block that passed their play deadline unsealed.
    pub dropped_byte_count: u64,
    /// Whether the timeline falls behind real time. A sealer that is cut off may then have a better feed.
    pub is_slow: bool,
    /// Whether HTTP origins serve the block. Those between two matches they do not.
    pub is_published: bool,
    pub live_document: Option<LiveDocumentMessage>,
}

/// The signed live document that follows a block.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LiveDocumentMessage {
    pub body: Bytes,
    /// `None` after the last block of a match.
    pub next_block: Option<BlockId>,
    /// Whether its match has not ended.
    pub is_running: bool,
}

/// A block without its parity, which the subscriber computes again.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct BlockData {
    manifest: Bytes,
    /// Empty for a subscriber that has a copy of the feed.
    pub(crate) media: Bytes,
    chunk_signatures: Vec<Signature>,
}

impl From<SealedBlock> for BlockData {
    fn from(block: SealedBlock) -> Self {
        Self {
            manifest: block.manifest,
            media: block.media,
            chunk_signatures: block.chunk_signatures,
        }
    }
}

impl BlockData {
    /// Returns the unverified positions of the media, if that is omitted.
    pub(crate) fn find_omitted_positions(&self) -> Option<Range<u64>> {
        let manifest =
            Manifest::parse(self.media.is_empty().then(|| self.manifest.clone())?).ok()?;
        let start = manifest.header().position;
        (manifest.length() > 0).then(|| start..start + manifest.length() as u64)
    }

    /// Returns the block, if the key of `epoch` has signed its manifest and that lists its media.
    /// `block_keys` is empty for a stream without tickets.
    pub fn verify(self, epoch: &VerifiedEpoch, block_keys: &[BlockKey]) -> Option<SealedBlock> {
        let id = Manifest::parse(self.manifest.clone()).ok()?.header().block;
        let manifest = VerifiedManifest::verify(epoch, id, self.manifest)
            .filter(|manifest| manifest.length() == self.media.len())?;
        let key = block_keys.iter().find(|key| key.covers_block(id));
        Some(SealedBlock {
            chunk_signatures: self.chunk_signatures,
            ..SealedBlock::rebuild(epoch.stream(), key, &manifest, self.media)?
        })
    }
}

/// The requests that await their answers, each with what the subscriber needs to act on it.
pub struct PendingRequests<Context> {
    last_id: RequestId,
    contexts: std::collections::BTreeMap<RequestId, Context>,
}

impl<Context> Default for PendingRequests<Context> {
    fn default() -> Self {
        Self {
            last_id: RequestId::default(),
            contexts: Default::default(),
        }
    }
}

impl<Context> PendingRequests<Context> {
    pub fn insert_request(&mut self, context: Context) -> RequestId {
        self.last_id.0 += 1;
        self.contexts.insert(self.last_id, context);
        self.last_id
    }

    pub fn take_request(&mut self, id: RequestId) -> Option<Context> {
        self.contexts.remove(&id)
    }
}
