//! The sealed blocks of the last seconds, a predecessor's included, for repair and for new viewers.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use proofcast_cluster::MAX_START_POINT_AGE;
use proofcast_media::{ResumePoint, VideoStart};
use proofcast_proto::{BlockId, DeliveryParameters, Epoch, SealedBlock, Time, millis};

/// The oldest block at which a viewer that is already playing continues.
pub const MAX_CONTINUATION_AGE: Duration = millis(1_700);

/// A block sealed this long before its splitter stopped needs no second dispatch: viewers have noticed
/// what they lack, and a redispatch or a repair has answered.
pub const DELIVERY_TIME: Duration = millis(450);

pub struct BlockArchive {
    /// Each block with its seal time on the local clock.
    blocks: BTreeMap<BlockId, (Arc<SealedBlock>, Time)>,
    retention: Duration,
}

/// Where a joining viewer's playback begins.
#[derive(Clone, Copy)]
pub enum StartRule {
    LiveEdge,
    /// At the position of a start point.
    StartPoint(u64),
    /// At the position up to which it has played.
    Continuation(u64),
    /// For a viewer whose positions are unrelated, and whose last block was sealed at this time. It gets
    /// the blocks from [`DELIVERY_TIME`] earlier, in which it can find its last packets.
    After(Time),
    /// At the first keyframe that repeats no frame of another rendition.
    Keyframe(ResumePoint),
}

impl BlockArchive {
    pub fn new(delivery: DeliveryParameters) -> Self {
        Self {
            blocks: BTreeMap::new(),
            retention: delivery.get_block_retention(),
        }
    }

    pub fn insert_block(&mut self, block: Arc<SealedBlock>, sealed_at: Time) {
        (self.blocks).retain(|_, (_, other_at)| sealed_at - *other_at <= self.retention);
        self.blocks.insert(block.header.block, (block, sealed_at));
    }

    pub fn get_block(&self, id: BlockId) -> Option<&Arc<SealedBlock>> {
        self.blocks.get(&id).map(|(block, _)| block)
    }

    /// Returns the blocks of all epochs that were sealed from `since` on, in order.
    pub fn list_blocks_since(&self, since: Time) -> impl Iterator<Item = &Arc<SealedBlock>> {
        (self.blocks.values())
            .filter_map(move |(block, sealed_at)| (*sealed_at >= since).then_some(block))
    }

    /// Returns the block of `epoch` that `rule` selects, or `None` for the next one to be sealed.
    pub fn find_start_block(
        &self,
        now: Time,
        epoch: Epoch,
        rule: StartRule,
    ) -> Option<&SealedBlock> {
        self.list_blocks(epoch).find(|block| {
            let (start, age) = (block.header.position, now - block.header.sealed_at);
            let positions = start..start + block.media.len() as u64;
            match rule {
                StartRule::LiveEdge => false,
                StartRule::StartPoint(position) => {
                    positions.contains(&position) && age <= MAX_START_POINT_AGE
                }
                StartRule::Continuation(position) => {
                    positions.end > position && age <= MAX_CONTINUATION_AGE
                }
                StartRule::Keyframe(point) => age <= MAX_CONTINUATION_AGE && matches!(VideoStart::classify([&block.media[..]]), VideoStart::Keyframe(time) if point.allows_keyframe(time)),
                StartRule::After(time) => {
                    block.header.sealed_at >= time - DELIVERY_TIME && age <= MAX_CONTINUATION_AGE
                }
            }
        })
    }

    pub fn list_blocks(&self, epoch: Epoch) -> impl Iterator<Item = &SealedBlock> {
        let ids = BlockId::new(epoch, 0)..=BlockId::new(epoch, BlockId::MAX_SEQUENCE);
        self.blocks.range(ids).map(|(_, (block, _))| &**block)
    }
}
