//! The blocks of the last seconds: their manifests and verified chunks.

mod key_ring;

use std::cell::OnceCell;
use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use proofcast_proto::wire::Receipt;
use proofcast_proto::{
    BlockId, BlockKey, ChunkNumber, Content, ContentKind, ContentSet, DeliveryParameters, StreamId,
    Time, VerifiedChunk, VerifiedManifest, create_mask, erasure, millis,
};

use self::key_ring::KeyRing;

/// The most blocks that a gap can add. Older ones are past their deadline at any supported bitrate.
const MAX_GAP_LENGTH: u64 = 128;

/// How many blocks after the expected one a viewer considers: 400 ms at the highest stream rate.
pub(crate) const MAX_LOOKAHEAD: u64 = 16;

/// The stream's rate is estimated from this many manifests, which span a keyframe interval at 3 Mb/s.
const RATE_SAMPLE_COUNT: usize = 12;

/// The most data chunks of a block, unless the splitter is configured otherwise.
const DEFAULT_DATA_COUNT: usize = 48;

/// Keeps a `Receipts` signal within the minimum MTU.
const MAX_RECEIPT_COUNT: usize = 48;

/// The newest block of an epoch is always one that is expected but not yet known to exist.
pub(crate) struct BlockBuffer {
    stream: StreamId,
    keys: KeyRing,
    blocks: BTreeMap<BlockId, Block>,
    /// Blocks that have enough chunks to be decoded.
    undecoded_blocks: Vec<BlockId>,
    /// The manifests and data chunks of every block whose manifest has arrived.
    content_count: u64,
    /// A played block is kept for this long after its seal, for teammates that lack it.
    retention: Duration,
    /// Every tick reads them, so they are kept until a block or a manifest is added or removed.
    estimates: OnceCell<StreamEstimates>,
}

struct StreamEstimates {
    block_interval: Duration,
    data_count: usize,
    content_rate: f64,
}

/// Only [`BlockBuffer`] changes a block.
#[derive(Default)]
pub(crate) struct Block {
    sealed_at: Time,
    manifest: Option<VerifiedManifest>,
    chunks: Vec<Option<VerifiedChunk>>,
    /// The packets of each data chunk. `None` until the chunk, and its key if it is encrypted, are here.
    media: Vec<Option<Bytes>>,
    present_mask: u64,
    burst_chunk_mask: u64,
    burst_manifest_mask: u64,
}

impl BlockBuffer {
    pub fn new(stream: StreamId) -> Self {
        Self {
            stream,
            keys: KeyRing::default(),
            blocks: BTreeMap::new(),
            undecoded_blocks: Vec::new(),
            content_count: 0,
            retention: DeliveryParameters::default().get_block_retention(),
            estimates: OnceCell::new(),
        }
    }

    pub fn set_retention(&mut self, retention: Duration) {
        self.retention = retention;
    }

    pub fn clear(&mut self) {
        *self = Self {
            content_count: self.content_count,
            keys: std::mem::take(&mut self.keys),
            ..Self::new(self.stream)
        };
    }

    pub fn has_keys(&self) -> bool {
        !self.keys.is_empty()
    }

    /// Also decrypts the chunks that have waited for `key`.
    pub fn insert_key(&mut self, key: BlockKey) {
        if !self.keys.insert_key(key) {
            return;
        }
        for (_, block) in (self.blocks.iter_mut()).filter(|(id, _)| key.covers_block(**id)) {
            (0..block.media.len()).for_each(|index| block.open_chunk(index, &self.keys));
        }
    }

    /// Records that every block before `next` exists, and that `next` is sealed at about `sealed_at`.
    /// Has no effect if a later block is known.
    pub fn expect_block(&mut self, next: BlockId, sealed_at: Time, block_interval: Duration) {
        let epoch_range =
            BlockId::new(next.epoch(), 0)..=BlockId::new(next.epoch(), BlockId::MAX_SEQUENCE);
        let (newest, newest_sealed_at) = self
            .blocks
            .range(epoch_range)
            .next_back()
            .map_or((next, sealed_at), |(id, block)| (*id, block.sealed_at));
        let Some(gap_length) = next.0.checked_sub(newest.0) else {
            return;
        };
        self.estimates.take();
        let step = ((sealed_at - newest_sealed_at) / gap_length.clamp(1, u32::MAX.into()) as u32)
            .min(block_interval);
        let max_distance = gap_length.min(MAX_GAP_LENGTH);
        for distance in 0..=max_distance {
            let estimate = sealed_at - step * distance as u32;
            let block = self
                .blocks
                .entry(BlockId(next.0 - distance))
                .or_insert_with(|| Block {
                    sealed_at: estimate,
                    ..Block::default()
                });
            block.sealed_at = block.sealed_at.max(estimate);
        }
    }

    pub fn get_block(&self, id: BlockId) -> Option<&Block> {
        self.blocks.get(&id)
    }

    /// Has no effect unless the block is expected. `sealed_at` is in local time.
    pub fn set_manifest(&mut self, manifest: VerifiedManifest, sealed_at: Time) {
        if let Some(block) = self.blocks.get_mut(&manifest.header().block) {
            block.chunks = vec![None; manifest.chunk_count()];
            block.media = vec![None; manifest.data_count()];
            self.content_count += manifest.data_count() as u64 + 1;
            block.manifest = Some(manifest);
            block.sealed_at = sealed_at;
            self.estimates.take();
        }
    }

    /// Returns whether the chunk is new. Its block must have a manifest.
    pub fn insert_chunk(&mut self, chunk: VerifiedChunk) -> bool {
        let id = chunk.content().number().block();
        let Some(block) = self.blocks.get_mut(&id) else {
            return false;
        };
        let is_new = block.insert_chunk(chunk, &self.keys);
        if is_new && block.is_complete() {
            self.undecoded_blocks.push(id);
        }
        is_new
    }

    /// Decodes one block that has become complete, and returns the indices of the rebuilt chunks.
    pub fn decode_next_block(&mut self) -> Option<(BlockId, u64)> {
        let id = self.undecoded_blocks.pop()?;
        let block = self.blocks.get_mut(&id);
        Some((
            id,
            block.map_or(0, |block| block.decode_chunks(self.stream, &self.keys)),
        ))
    }

    /// Returns whether the block of `number` is retained and has had no burst of that content.
    pub fn is_burst_missing(&self, kind: ContentKind, number: ChunkNumber) -> bool {
        self.get_block(number.block()).is_some_and(|block| {
            let mask = match kind {
                ContentKind::Chunk => block.burst_chunk_mask,
                ContentKind::Manifest => block.burst_manifest_mask,
            };
            mask & 1 << number.index() == 0
        })
    }

    pub fn record_burst(&mut self, kind: ContentKind, number: ChunkNumber) {
        if let Some(block) = self.blocks.get_mut(&number.block()) {
            match kind {
                ContentKind::Chunk => block.burst_chunk_mask |= 1 << number.index(),
                ContentKind::Manifest => block.burst_manifest_mask |= 1 << number.index(),
            }
        }
    }

    /// Returns the receipts of the oldest blocks whose seal time satisfies `is_reported`.
    pub fn list_receipts(&self, is_reported: impl Fn(Time) -> bool) -> Vec<Receipt> {
        (self.blocks.iter())
            .filter(|(_, block)| is_reported(block.sealed_at))
            .map(|(id, block)| Receipt {
                block: *id,
                chunk_mask: block.burst_chunk_mask,
                manifest_mask: block.burst_manifest_mask as u8,
                held: if block.is_complete() {
                    ContentSet::EMPTY
                } else {
                    block.get_held()
                },
                is_incomplete: !block.is_complete(),
            })
            .take(MAX_RECEIPT_COUNT)
            .collect()
    }

    /// Returns whether the splitter is known to have sealed `id`.
    pub fn is_sealed(&self, id: BlockId) -> bool {
        self.iterate_from(id.get_next())
            .next()
            .is_some_and(|(later, _)| later > id && later.epoch() == id.epoch())
    }

    /// Returns whether `id` is older than the blocks that are kept.
    pub fn is_stale(&self, id: BlockId) -> bool {
        !self.blocks.contains_key(&id)
            && (self.is_sealed(id) || self.blocks.range(..id).next().is_none())
    }

    pub fn iterate_from(&self, first: BlockId) -> impl Iterator<Item = (BlockId, &Block)> {
        self.blocks.range(first..).map(|(id, block)| (*id, block))
    }

    pub fn content_count(&self) -> u64 {
        self.content_count
    }

    pub fn get_held(&self, id: BlockId) -> ContentSet {
        self.get_block(id)
            .map_or(ContentSet::EMPTY, Block::get_held)
    }

    /// Returns whether `id` is retained, or at most [`MAX_LOOKAHEAD`] after a retained block.
    pub fn is_in_window(&self, id: BlockId) -> bool {
        (self.blocks.range(..=id).next_back())
            .is_some_and(|(known, _)| id.0 - known.0 <= MAX_LOOKAHEAD)
    }

    /// Returns the mean interval between the recent blocks, or [`Duration::MAX`] before the second.
    pub fn estimate_block_interval(&self) -> Duration {
        self.get_estimates().block_interval
    }

    /// Returns the most data chunks of a recent block, or those of a default block before the first.
    pub fn estimate_data_count(&self) -> usize {
        self.get_estimates().data_count
    }

    /// Returns the manifests and data chunks of one second of the stream.
    pub fn estimate_content_rate(&self) -> f64 {
        self.get_estimates().content_rate
    }

    fn get_estimates(&self) -> &StreamEstimates {
        self.estimates.get_or_init(|| StreamEstimates {
            block_interval: self.compute_block_interval(),
            data_count: (self
                .list_recent_manifests()
                .map(|manifest| manifest.data_count()))
            .max()
            .unwrap_or(DEFAULT_DATA_COUNT),
            content_rate: self.compute_content_rate(),
        })
    }

    fn compute_block_interval(&self) -> Duration {
        let mut headers = self
            .list_recent_manifests()
            .map(|manifest| manifest.header());
        match (headers.next(), headers.last()) {
            (Some(newest), Some(oldest)) => {
                (newest.sealed_at - oldest.sealed_at) / (newest.block.0 - oldest.block.0) as u32
            }
            _ => Duration::MAX,
        }
    }

    /// A backlog, as after a takeover, is sealed faster than it was produced, so the longer of the two intervals counts.
    fn compute_content_rate(&self) -> f64 {
        let (block_count, content_count) = (self.list_recent_manifests())
            .fold((0, 0), |(blocks, contents), manifest| {
                (blocks + 1, contents + manifest.data_count() + 1)
            });
        let default_interval = DeliveryParameters::default().block_interval();
        let mean_count = content_count
            .checked_div(block_count)
            .unwrap_or(DEFAULT_DATA_COUNT);
        let mut recent = (self.blocks.values().rev().enumerate())
            .filter(|(_, block)| block.manifest.is_some())
            .take(RATE_SAMPLE_COUNT);
        let interval = match (recent.next(), recent.last()) {
            (Some((newest_index, newest)), Some((oldest_index, oldest))) => {
                let production_duration = newest.get_produced_at() - oldest.get_produced_at();
                production_duration.max(newest.sealed_at - oldest.sealed_at)
                    / (oldest_index - newest_index) as u32
            }
            _ => default_interval,
        };
        mean_count as f64 / interval.clamp(millis(1), default_interval).as_secs_f64()
    }

    /// Yields those of the newest epoch, newest first.
    fn list_recent_manifests(&self) -> impl Iterator<Item = &VerifiedManifest> {
        let epoch = self
            .get_newest_manifest()
            .map(|manifest| manifest.header().block.epoch());
        (self.blocks.values().rev().filter_map(Block::manifest))
            .take_while(move |manifest| Some(manifest.header().block.epoch()) == epoch)
            .take(RATE_SAMPLE_COUNT)
    }

    pub fn get_newest_manifest(&self) -> Option<&VerifiedManifest> {
        self.blocks
            .values()
            .rev()
            .find_map(|block| block.manifest.as_ref())
    }

    /// Removes the old blocks that precede `first_unplayed`.
    pub fn remove_expired(&mut self, now: Time, first_unplayed: BlockId) {
        while let Some(entry) = self.blocks.first_entry()
            && *entry.key() < first_unplayed
            && now - entry.get().sealed_at > self.retention
        {
            entry.remove();
            self.estimates.take();
        }
    }
}

impl Block {
    /// In local time. An estimate until the manifest arrives.
    pub fn sealed_at(&self) -> Time {
        self.sealed_at
    }

    pub fn manifest(&self) -> Option<&VerifiedManifest> {
        self.manifest.as_ref()
    }

    /// Returns the verified contents.
    pub fn get_held(&self) -> ContentSet {
        let manifest = self.manifest.as_ref().map(|_| ContentSet::MANIFEST);
        ContentSet::from_chunks(self.present_mask) | manifest.unwrap_or_default()
    }

    /// Returns the contents that exist, or without a manifest all that may.
    pub fn list_contents(&self) -> ContentSet {
        (self.manifest.as_ref()).map_or(ContentSet::ALL, |manifest| {
            ContentSet::from_block(manifest.chunk_count())
        })
    }

    /// Returns when the block's first byte reached the splitter.
    pub fn get_produced_at(&self) -> Time {
        self.sealed_at
            - millis(
                self.manifest
                    .as_ref()
                    .map_or(0, |manifest| manifest.header().age_ms.into()),
            )
    }

    pub fn get_chunk(&self, index: usize) -> Option<&VerifiedChunk> {
        self.chunks.get(index)?.as_ref()
    }

    /// Returns the packets of the data chunk at `index`.
    pub fn get_media(&self, index: usize) -> Option<&Bytes> {
        self.media.get(index)?.as_ref()
    }

    /// Returns how many more chunks decoding needs, or `None` without a manifest.
    pub fn get_deficit(&self) -> Option<usize> {
        Some(
            self.manifest
                .as_ref()?
                .data_count()
                .saturating_sub(self.present_mask.count_ones() as usize),
        )
    }

    pub fn is_complete(&self) -> bool {
        self.get_deficit() == Some(0)
    }

    /// Returns whether the chunk is new.
    fn insert_chunk(&mut self, chunk: VerifiedChunk, keys: &KeyRing) -> bool {
        let index = chunk.content().number().index();
        let is_new = self.present_mask & 1 << index == 0;
        if is_new {
            self.present_mask |= 1 << index;
            self.chunks[index] = Some(chunk);
            self.open_chunk(index, keys);
        }
        is_new
    }

    fn open_chunk(&mut self, index: usize, keys: &KeyRing) {
        if let (Some(manifest), Some(chunk), Some(media @ None)) = (
            &self.manifest,
            &self.chunks[index],
            self.media.get_mut(index),
        ) {
            *media = keys.open_chunk(chunk, manifest.get_data_size(index));
        }
    }

    /// Rebuilds the missing data chunks if parity suffices, and returns the set of their indices.
    /// Each is checked against the manifest like a received chunk.
    fn decode_chunks(&mut self, stream: StreamId, keys: &KeyRing) -> u64 {
        let is_decodable = |manifest: &&VerifiedManifest| {
            self.is_complete() && create_mask(manifest.data_count()) & !self.present_mask != 0
        };
        let Some(manifest) = self.manifest.as_ref().filter(is_decodable).cloned() else {
            return 0;
        };
        let shards: Vec<_> = (0..self.chunks.len())
            .map(|index| Some(&self.get_chunk(index)?.content().payload()[..]))
            .collect();
        // Parity is as long as the first data chunk, which shows whether the chunks have tags.
        let parity = shards[manifest.data_count()..].iter().flatten().next();
        let shard_size = parity.map_or(0, |shard| shard.len());
        let tag_size = shard_size.saturating_sub(manifest.get_data_size(0));
        let recovered = erasure::recover_data(&shards, manifest.data_count(), shard_size);
        let previous_mask = self.present_mask;
        for (index, mut payload) in recovered.into_iter().flatten() {
            payload.truncate(manifest.get_data_size(index) + tag_size);
            let content = Content::from_slice(
                stream,
                ContentKind::Chunk,
                manifest.header().block.get_chunk_number(index),
                &payload,
            );
            if let Ok(chunk) = manifest.verify_chunk(content) {
                self.insert_chunk(chunk, keys);
            }
        }
        self.present_mask & !previous_mask
    }
}

#[cfg(feature = "lab")]
impl BlockBuffer {
    pub fn add_working_set(&self, set: &mut crate::lab::WorkingSet) {
        /// Most chunks arrive before this many later blocks are expected.
        const OPEN_BLOCK_COUNT: usize = 5;
        self.blocks
            .keys()
            .step_by(4)
            .for_each(|id| set.add_value(id));
        (self.blocks.values().take(1)).for_each(|block| set.add_value(&block.sealed_at));
        for (id, block) in self.blocks.iter().rev().take(OPEN_BLOCK_COUNT) {
            set.add_value(block);
            if block.manifest.is_some() {
                set.add_block(*id, &block.chunks, &block.media);
            }
        }
    }
}

#[cfg(test)]
mod tests;
