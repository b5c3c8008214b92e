//! Finds a block in the own feed from its manifest. A standby that was cut off from the active
//! splitter has only the manifests that viewers showed it.

use std::time::Duration;

use bytes::Bytes;

use super::feed_buffer::FeedBuffer;
use super::timeline::Timeline;
use super::timeline::convert_to_index;
use proofcast_proto::{
    BlockKey, CHUNK_SIZE, PACKET_SIZE, SealedBlock, StreamId, Time, VerifiedManifest, millis,
};

/// Covers the error of a clock offset that was measured through viewers.
const NARROW_RADIUS: Duration = millis(500);

/// Also covers a leader that changed its source, and so the skew, during the partition.
const WIDE_RADIUS: Duration = millis(3_000);

/// Bounds the hashing at a takeover.
const MAX_SEARCHED_BLOCK_COUNT: usize = 8;

/// A block that another process sealed.
pub struct KnownBlock {
    pub manifest: VerifiedManifest,
    /// `None` for a stream without tickets.
    pub block_key: Option<BlockKey>,
    /// In local time.
    pub sealed_at: Time,
}

/// Returns the first of `blocks` that `feed` holds, and the index at which it does.
pub fn find_block<'a>(
    stream: StreamId,
    feed: &FeedBuffer,
    blocks: impl Iterator<Item = &'a KnownBlock>,
) -> Option<(&'a KnownBlock, u64)> {
    let has_arrived = |block: &&KnownBlock| {
        block.manifest.length() > 0
            && Some(block.get_expected_arrival(feed)) <= feed.packets().end_time()
    };
    let blocks = Vec::from_iter(blocks.filter(has_arrived).take(MAX_SEARCHED_BLOCK_COUNT));
    let narrow_searches = blocks.iter().map(|block| (block, NARROW_RADIUS));
    let wide_searches = (blocks.first().into_iter().chain(blocks.last()))
        .filter(|_| feed.lock().skew().is_some())
        .map(|block| (block, WIDE_RADIUS));
    narrow_searches
        .chain(wide_searches)
        .find_map(|(block, radius)| Some((*block, block.find_in_feed(stream, feed, radius)?)))
}

impl KnownBlock {
    /// Returns the block with its chunks, if `timeline` holds its media.
    pub fn rebuild_block(&self, stream: StreamId, timeline: &Timeline) -> Option<SealedBlock> {
        let media = (timeline.packets()).copy_payloads(self.start_index()..self.end_index());
        SealedBlock::rebuild(
            stream,
            self.block_key.as_ref(),
            &self.manifest,
            media.into(),
        )
    }

    pub fn start_index(&self) -> u64 {
        convert_to_index(self.manifest.header().position)
    }

    pub fn end_index(&self) -> u64 {
        self.start_index() + convert_to_index(self.manifest.length() as u64)
    }

    /// The time of the block's first packet in the timeline.
    pub fn start_time(&self) -> Time {
        self.sealed_at - millis(self.manifest.header().age_ms.into())
    }

    /// Returns when `feed` should have received the block's first packet.
    fn get_expected_arrival(&self, feed: &FeedBuffer) -> Time {
        let skew = feed.lock().skew().unwrap_or_default();
        skew.to_feed_time(self.start_time())
    }

    /// Returns the index at which `feed` holds the block, unless it does so at several.
    /// It takes one hash for each packet within `radius` of the expected arrival.
    fn find_in_feed(&self, stream: StreamId, feed: &FeedBuffer, radius: Duration) -> Option<u64> {
        let (packets, expected_at) = (feed.packets(), self.get_expected_arrival(feed));
        let first_index = packets.find_index(expected_at - radius);
        let last_index = packets.find_index(expected_at + radius);
        let packet_count = self.end_index() - self.start_index();
        let bytes = Bytes::from(packets.copy_payloads(first_index..last_index + packet_count));
        let is_listed = |(index, chunk)| {
            (self.manifest).lists_media(
                stream,
                self.block_key.as_ref(),
                index,
                bytes.slice_ref(chunk),
            )
        };
        let mut matches = (first_index..)
            .zip(
                bytes
                    .windows(self.manifest.length().max(1))
                    .step_by(PACKET_SIZE),
            )
            .filter(|(_, media)| media.chunks(CHUNK_SIZE).enumerate().all(is_listed));
        let (index, _) = matches.next()?;
        matches.next().is_none().then_some(index)
    }
}
