//! The blocks of the last seconds: their manifests and verified chunks.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};
use std::time::Duration;

use proofcast_proto::wire::Receipt;
use proofcast_proto::{
    BlockId, ChunkNumber, Content, ContentKind, StreamId, Time, VerifiedChunk, VerifiedManifest,
    create_mask, erasure, millis,
};

/// A played block is kept for this long after its seal, to serve a new viewer's start point.
const RETENTION: Duration = millis(4_500);

/// The most blocks that a gap can add. Older ones are past their deadline at any supported bitrate.
const MAX_GAP_LENGTH: u64 = 128;

/// Blocks of these ages have had their bursts, which ordinarily bring more than this share of the data.
const BURST_SAMPLE_AGES: Range<Duration> = millis(500)..millis(1_200);
const MIN_BURST_RATIO: f64 = 0.75;

/// Keeps a `Receipts` signal within the minimum MTU.
const MAX_RECEIPT_COUNT: usize = 48;

/// The newest block of an epoch is always one that is expected but not yet known to exist.
pub(crate) struct BlockBuffer {
    stream: StreamId,
    blocks: BTreeMap<BlockId, Block>,
    /// Blocks that have enough chunks to be decoded.
    undecoded_blocks: Vec<BlockId>,
}

/// Only [`BlockBuffer`] changes a block.
#[derive(Default)]
pub(crate) struct Block {
    sealed_at: Time,
    manifest: Option<VerifiedManifest>,
    chunks: Vec<Option<VerifiedChunk>>,
    present_mask: u64,
    burst_chunk_mask: u64,
    burst_manifest_mask: u64,
}

impl BlockBuffer {
    pub fn new(stream: StreamId) -> Self {
        Self {
            stream,
            blocks: BTreeMap::new(),
            undecoded_blocks: Vec::new(),
        }
    }

    pub fn clear(&mut self) {
        *self = Self::new(self.stream);
    }

    /// Records that every block before `next` exists, and that `next` is sealed at about `sealed_at`.
    /// Returns the blocks whose seal times were estimated, or `None` if a later block is known.
    pub fn expect_block(
        &mut self,
        next: BlockId,
        sealed_at: Time,
        block_interval: Duration,
    ) -> Option<RangeInclusive<BlockId>> {
        let epoch_range =
            BlockId::new(next.epoch(), 0)..=BlockId::new(next.epoch(), BlockId::MAX_SEQUENCE);
        let (newest, newest_sealed_at) = self
            .blocks
            .range(epoch_range)
            .next_back()
            .map_or((next, sealed_at), |(id, block)| (*id, block.sealed_at));
        let gap_length = next.0.checked_sub(newest.0)?;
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
        Some(BlockId(next.0 - max_distance)..=next)
    }

    pub fn get_block(&self, id: BlockId) -> Option<&Block> {
        self.blocks.get(&id)
    }

    /// Has no effect unless the block is expected. `sealed_at` is in local time.
    pub fn set_manifest(&mut self, manifest: VerifiedManifest, sealed_at: Time) {
        if let Some(block) = self.blocks.get_mut(&manifest.header().block) {
            block.chunks = vec![None; manifest.chunk_count()];
            block.manifest = Some(manifest);
            block.sealed_at = sealed_at;
        }
    }

    /// Returns whether the chunk is new. Its block must have a manifest.
    pub fn insert_chunk(&mut self, chunk: VerifiedChunk) -> bool {
        let id = chunk.content().number().block();
        let Some(block) = self.blocks.get_mut(&id) else {
            return false;
        };
        let is_new = block.insert_chunk(chunk);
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
            block.map_or(0, |block| block.decode_chunks(self.stream)),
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

    /// Counts the chunks of the blocks that were sealed in the last second.
    pub fn count_recent_chunks(&self, now: Time) -> usize {
        (self.blocks.values().rev())
            .take_while(|block| now - block.sealed_at < millis(1_000))
            .map(|block| block.chunks.len())
            .sum()
    }

    /// Returns whether bursts brought clearly less than the data of the recent blocks.
    pub fn lacks_bursts(&self, now: Time) -> bool {
        let (mut burst_count, mut data_count) = (0, 0);
        for block in (self.blocks.values().rev())
            .skip_while(|block| now - block.sealed_at < BURST_SAMPLE_AGES.start)
            .take_while(|block| now - block.sealed_at < BURST_SAMPLE_AGES.end)
        {
            burst_count += block.burst_chunk_mask.count_ones();
            data_count += block
                .manifest
                .as_ref()
                .map_or(0, |manifest| manifest.data_count());
        }
        f64::from(burst_count) < data_count as f64 * MIN_BURST_RATIO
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
            && now - entry.get().sealed_at > RETENTION
        {
            entry.remove();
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

    /// The indices of the verified chunks.
    pub fn present_mask(&self) -> u64 {
        self.present_mask
    }

    /// Returns whether bursts brought at most a third of the chunks.
    pub fn has_few_bursts(&self) -> bool {
        self.burst_chunk_mask.count_ones() as usize * 3 <= self.chunks.len()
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

    /// Returns how many more chunks decoding needs, or `None` without a manifest.
    pub fn get_deficit(&self) -> Option<usize> {
        Some(
            self.manifest
                .as_ref()?
                .data_count()
                .saturating_sub(self.present_mask.count_ones() as usize),
        )
    }

    pub fn get_missing_mask(&self) -> u64 {
        create_mask(self.chunks.len()) & !self.present_mask
    }

    pub fn is_complete(&self) -> bool {
        self.get_deficit() == Some(0)
    }

    /// Returns whether the chunk is new.
    fn insert_chunk(&mut self, chunk: VerifiedChunk) -> bool {
        let index = chunk.content().number().index();
        let is_new = self.present_mask & 1 << index == 0;
        if is_new {
            self.present_mask |= 1 << index;
            self.chunks[index] = Some(chunk);
        }
        is_new
    }

    /// Rebuilds the missing data chunks if parity suffices, and returns the set of their indices.
    /// Each is checked against the manifest like a received chunk.
    fn decode_chunks(&mut self, stream: StreamId) -> u64 {
        let is_decodable = |manifest: &&VerifiedManifest| {
            self.is_complete() && create_mask(manifest.data_count()) & !self.present_mask != 0
        };
        let Some(manifest) = self.manifest.as_ref().filter(is_decodable).cloned() else {
            return 0;
        };
        let shards: Vec<_> = (0..self.chunks.len())
            .map(|index| Some(&self.get_chunk(index)?.content().payload()[..]))
            .collect();
        let recovered =
            erasure::recover_data(&shards, manifest.data_count(), manifest.get_data_size(0));
        let previous_mask = self.present_mask;
        for (index, mut payload) in recovered.into_iter().flatten() {
            payload.truncate(manifest.get_data_size(index));
            let content = Content::new(
                stream,
                ContentKind::Chunk,
                manifest.header().block.get_chunk_number(index),
                payload.into(),
            );
            if let Ok(chunk) = manifest.verify_chunk(content) {
                self.insert_chunk(chunk);
            }
        }
        self.present_mask & !previous_mask
    }
}

#[cfg(test)]
mod tests;
