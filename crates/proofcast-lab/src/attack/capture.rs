//! The genuine content that an attacker has received lately: the material for its attacks.

use std::collections::{BTreeMap, VecDeque};

use proofcast_proto::wire::{Message, Purpose};
use proofcast_proto::{
    BlockId, ChunkNumber, Content, ContentKind, Manifest, PeerId, RelayStatement, Signature, Time,
};

/// More than a second of an 8 Mb/s stream, so a block's bursts are known when its receipt is due.
const MAX_BURST_COUNT: usize = 1_024;

/// Covers the blocks of those bursts at any supported bitrate.
const MAX_MANIFEST_COUNT: usize = 128;

#[derive(Clone, Default)]
pub(super) struct Captures {
    /// Newest first.
    pub bursts: VecDeque<CapturedBurst>,
    pub manifests: BTreeMap<BlockId, Manifest>,
    /// The last chunk of the newest block, and when it arrived.
    pub newest_chunk: Option<(Content, Time)>,
    /// A chunk of an earlier block.
    pub older_chunk: Option<Content>,
}

/// What a teammate signed.
#[derive(Clone, Copy)]
pub(super) struct CapturedBurst {
    pub relay: PeerId,
    pub statement: RelayStatement,
    pub signature: Signature,
}

impl Captures {
    /// `sender` is `None` for the splitter.
    pub fn record_message(&mut self, now: Time, sender: Option<PeerId>, message: &Message) {
        let Some(content) = message.content() else {
            return;
        };
        if let (
            Some(relay),
            &Message::Relay {
                signature,
                purpose: Purpose::Burst | Purpose::Stripe(_),
                ..
            },
        ) = (sender, message)
        {
            self.bursts.truncate(MAX_BURST_COUNT - 1);
            self.bursts.push_front(CapturedBurst {
                relay,
                statement: RelayStatement::new(content),
                signature,
            });
        }
        let block = content.number().block();
        if content.kind() == ContentKind::Manifest {
            if let Ok(manifest) = Manifest::parse(content.payload().clone()) {
                self.manifests.insert(block, manifest);
            }
            if self.manifests.len() > MAX_MANIFEST_COUNT {
                self.manifests.pop_first();
            }
        } else if self
            .newest_chunk
            .as_ref()
            .is_none_or(|(newest, _)| newest.number().block() <= block)
            && let Some((previous, _)) = self.newest_chunk.replace((content.clone(), now))
            && previous.number().block() < block
        {
            self.older_chunk = Some(previous);
        }
    }

    /// Returns the manifest `age` blocks before the newest, or the oldest one.
    pub fn get_recent_manifest(&self, age: usize) -> Option<&Manifest> {
        self.manifests
            .values()
            .nth_back(age)
            .or(self.manifests.values().next())
    }

    pub fn is_parity(&self, number: ChunkNumber) -> bool {
        // A turn precedes its block's manifest, so the previous block stands in for it.
        let manifest = self
            .manifests
            .get(&number.block())
            .or(self.get_recent_manifest(0));
        manifest.is_some_and(|manifest| number.index() >= manifest.data_count())
    }
}
