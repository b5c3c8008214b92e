//! Which neighbor holds which contents, and what each has been told of the viewer's own.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;

use proofcast_proto::wire::{BlockSignal, Signal};
use proofcast_proto::{BlockId, ChunkNumber, ContentSet, Slot, Time, millis};

use crate::block_buffer::BlockBuffer;
use crate::messages::{OutgoingSignal, Recipient};
use crate::stream_view::StreamView;

/// The rest of a stripe follows its first datagram within this time. It also spaces the
/// announcements of one block to one neighbor.
const STRIPE_DURATION: Duration = millis(50);

#[derive(Default)]
pub(crate) struct AvailabilityTable {
    blocks: BTreeMap<BlockId, BlockAvailability>,
}

pub(crate) struct BlockAvailability {
    /// When a neighbor first offered or sent a part of the block.
    first_offered_at: Option<Time>,
    /// The stripes whose bursts have begun to arrive, and when the last should be complete.
    arriving: (ContentSet, Time),
    has_unannounced_stripe: bool,
    neighbors: BTreeMap<Slot, NeighborState>,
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

    /// Returns the contents of `id` that the viewer holds, or is about to get in a stripe.
    pub fn get_expected(&self, now: Time, blocks: &BlockBuffer, id: BlockId) -> ContentSet {
        let arriving = self.blocks.get(&id).map(|block| block.get_arriving(now));
        blocks.get_held(id) | arriving.unwrap_or_default()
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

    /// Records a datagram of the stripe that contains `number`.
    pub fn record_stripe(&mut self, now: Time, number: ChunkNumber) {
        let (block, stripe) = (
            self.get_or_insert_block(number.block()),
            ContentSet::from_stripe(number.index()),
        );
        if !(stripe - block.arriving.0).is_empty() {
            block.first_offered_at.get_or_insert(now);
            block.arriving = (block.arriving.0 | stripe, now + STRIPE_DURATION);
            block.has_unannounced_stripe = true;
        }
    }

    /// Announces a stripe's burst to up to `max_count` neighbors, and other news to those that asked for it.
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
            let held = (blocks.get_held(id) | block.get_arriving(now)) & buffered.list_contents();
            let is_broadcast = std::mem::take(&mut block.has_unannounced_stripe);
            // Most ticks have no news for most blocks. With more neighbors, the rotation below needs a draw.
            if !is_broadcast
                && (held & block.awaited).is_empty()
                && block.neighbors.len() <= max_count
            {
                continue;
            }
            let mut slots = match is_broadcast {
                true => Vec::from_iter(view.peers.list_reachable_neighbors().filter(|slot| {
                    view.peers
                        .get_quotas(*slot)
                        .is_some_and(|quotas| quotas.upload_percent > 0)
                })),
                false => Vec::from_iter(block.neighbors.iter().filter_map(|(slot, neighbor)| {
                    (neighbor.needs_announcement
                        && neighbor.announced_at < Some(now - STRIPE_DURATION))
                    .then_some(*slot)
                })),
            };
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
            arriving: (ContentSet::EMPTY, Time::MIN),
            has_unannounced_stripe: false,
            neighbors: BTreeMap::new(),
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

    /// Returns what the neighbor in `slot` has said that it holds.
    pub fn get_offer(&self, slot: Slot) -> ContentSet {
        self.neighbors
            .get(&slot)
            .map_or(ContentSet::EMPTY, |neighbor| neighbor.held)
    }

    fn get_arriving(&self, now: Time) -> ContentSet {
        let (contents, complete_at) = self.arriving;
        if now < complete_at {
            contents
        } else {
            ContentSet::EMPTY
        }
    }
}
