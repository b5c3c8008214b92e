//! Which neighbor holds which contents, and what each has been told of the viewer's own.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;

use litemap::LiteMap;
use proofcast_proto::wire::{BlockSignal, Signal};
use proofcast_proto::{BlockId, ContentSet, Slot, Time, millis};

use crate::block_buffer::BlockBuffer;
use crate::messages::{OutgoingSignal, Recipient};
use crate::stream_view::StreamView;

/// The minimum interval between the announcements of one block to one neighbor.
const ANNOUNCEMENT_INTERVAL: Duration = millis(50);

#[derive(Default)]
pub(crate) struct AvailabilityTable {
    blocks: BTreeMap<BlockId, BlockAvailability>,
}

pub(crate) struct BlockAvailability {
    /// When a neighbor first offered a part of the block.
    first_offered_at: Option<Time>,
    neighbors: LiteMap<Slot, NeighborState>,
    /// Includes every content that would be news to a neighbor that needs an announcement.
    awaited: ContentSet,
}

#[derive(Default)]
struct NeighborState {
    held: ContentSet,
    /// What the neighbor knows that the viewer holds, or has requested from it.
    announced: ContentSet,
    announced_at: Option<Time>,
    needs_announcement: bool,
}

impl AvailabilityTable {
    pub fn get_block(&self, id: BlockId) -> Option<&BlockAvailability> {
        self.blocks.get(&id)
    }

    /// Discards what is known of the previous teammate in `slot`.
    pub fn remove_neighbor(&mut self, slot: Slot) {
        for block in self.blocks.values_mut() {
            block.neighbors.remove(&slot);
        }
    }

    pub fn retain_blocks(&mut self, blocks: &BlockBuffer) {
        self.blocks.retain(|id, _| blocks.is_in_window(*id));
    }

    pub fn handle_signal(&mut self, now: Time, slot: Slot, signal: &BlockSignal) {
        let block = self.get_or_insert_block(signal.block);
        if !signal.held.is_empty() {
            block.first_offered_at.get_or_insert(now);
        }
        let neighbor = block.neighbors.entry(slot).or_default();
        neighbor.held = signal.held;
        neighbor.needs_announcement |= signal.needs_announcement;
        // A neighbor that knows no source may have lost the last announcement.
        if signal.needs_announcement && signal.requested.is_empty() {
            neighbor.announced = ContentSet::EMPTY;
        }
        block.awaited |= neighbor.get_awaited();
    }

    /// Records that the neighbor in `slot` has been sent or told of `contents`.
    pub fn record_announcement(&mut self, id: BlockId, slot: Slot, contents: ContentSet) {
        self.get_or_insert_block(id)
            .neighbors
            .entry(slot)
            .or_default()
            .announced |= contents;
    }

    /// Announces the news of each block to up to `max_count` of the neighbors that have asked for it.
    pub fn poll_announcements(
        &mut self,
        view: StreamView,
        blocks: &BlockBuffer,
        max_count: usize,
        random: &mut impl Rng,
    ) -> Vec<OutgoingSignal> {
        let (now, mut signals) = (view.now, Vec::new());
        for (&id, block) in self.blocks.iter_mut().rev() {
            let Some(buffered) = blocks
                .get_block(id)
                .filter(|block| block.manifest().is_some())
            else {
                continue;
            };
            if now - buffered.sealed_at() > view.delivery.play_deadline() {
                break;
            }
            let held = buffered.get_held();
            // Most ticks have no news for most blocks. With more neighbors, the rotation below needs a draw.
            if (held & block.awaited).is_empty() && block.neighbors.len() <= max_count {
                continue;
            }
            let mut slots =
                Vec::from_iter(block.neighbors.iter().filter_map(|(slot, neighbor)| {
                    (neighbor.needs_announcement
                        && neighbor.announced_at < Some(now - ANNOUNCEMENT_INTERVAL))
                    .then_some(*slot)
                }));
            if slots.len() > max_count {
                let offset = random.random_range(0..slots.len());
                slots.rotate_left(offset);
            }
            let slots = slots.into_iter().filter(|slot| {
                let neighbor = block.neighbors.entry(*slot).or_default();
                let has_news = !(held - neighbor.announced - neighbor.held).is_empty();
                if has_news {
                    (
                        neighbor.announced,
                        neighbor.announced_at,
                        neighbor.needs_announcement,
                    ) = (held, Some(now), false);
                }
                has_news
            });
            let signal = Signal::Block(BlockSignal::create_announcement(id, held));
            signals.extend(
                slots
                    .take(max_count)
                    .map(|slot| (Recipient::Peer(slot), signal.clone())),
            );
            block.awaited = (block.neighbors.values())
                .fold(ContentSet::EMPTY, |awaited, neighbor| {
                    awaited | neighbor.get_awaited()
                });
        }
        signals
    }

    fn get_or_insert_block(&mut self, id: BlockId) -> &mut BlockAvailability {
        self.blocks.entry(id).or_insert_with(|| BlockAvailability {
            first_offered_at: None,
            neighbors: LiteMap::new(),
            awaited: ContentSet::EMPTY,
        })
    }
}

impl NeighborState {
    fn get_awaited(&self) -> ContentSet {
        match self.needs_announcement {
            true => ContentSet::ALL - self.announced - self.held,
            false => ContentSet::EMPTY,
        }
    }
}

impl BlockAvailability {
    pub fn first_offered_at(&self) -> Option<Time> {
        self.first_offered_at
    }

    /// Returns whether any neighbor has said that it holds the chunk at `index`.
    pub fn is_offered(&self, index: usize) -> bool {
        let chunk = ContentSet::from_index(Some(index));
        (self.neighbors.values()).any(|neighbor| neighbor.held.intersects(chunk))
    }

    /// Returns what the neighbor in `slot` has said that it holds.
    pub fn get_offer(&self, slot: Slot) -> ContentSet {
        self.neighbors
            .get(&slot)
            .map_or(ContentSet::EMPTY, |neighbor| neighbor.held)
    }
}
