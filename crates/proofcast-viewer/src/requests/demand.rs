//! What the viewer lacks, in the order in which it needs it.

use std::time::Duration;

use proofcast_proto::wire::DeliveryMode;
use proofcast_proto::{BlockId, CHUNK_SIZE, ConnectionId, ContentSet, Epoch, Time};

use super::sources::SOURCE_DELAY;
use crate::availability::AvailabilityTable;
use crate::block_buffer::{Block, BlockBuffer, MAX_LOOKAHEAD};
use crate::messages::PathStatus;
use crate::playout::Playout;
use crate::stream_view::StreamView;
use crate::verifier::ContentVerifier;

/// Completing every block in byte ranges takes about 200 kb/s of requests and acknowledgments, which must leave room.
const MIN_RANGE_LINK_KBPS: u32 = 600;

/// The read-only input of the request scheduler.
pub(crate) struct RequestView<'a> {
    pub stream: StreamView<'a>,
    /// `None` without a session.
    pub path: Option<PathStatus>,
    /// The open media connections of a viewer whose UDP is blocked or throttled.
    pub connections: &'a [ConnectionId],
    /// Whether most stripes are pushed to the viewer.
    pub is_subscribed: bool,
    /// The uplink's rate, whatever the upload limit.
    pub link_kbps: u32,
    pub blocks: &'a BlockBuffer,
    pub availability: &'a AvailabilityTable,
    pub playout: &'a Playout,
    pub verifier: &'a ContentVerifier,
}

/// An incomplete block. Without its manifest, the sizes and times are estimates.
#[derive(Clone, Copy)]
pub(super) struct Demand {
    pub id: BlockId,
    /// What the viewer holds, or is about to get unasked.
    pub expected: ContentSet,
    pub data_count: usize,
    /// The manifest, the data and the parity.
    pub contents: ContentSet,
    /// False for a block that may not exist yet.
    pub is_sealed: bool,
    pub sealed_at: Time,
    /// When the block stops being of use.
    pub deadline: Time,
    /// Whether the block lies between the first picture and the viewer's start.
    pub is_backlog: bool,
    /// Whether its bursts were sent before the relays knew the viewer.
    pub precedes_bursts: bool,
}

impl RequestView<'_> {
    pub(super) fn get_round_trip(&self) -> Duration {
        self.path.map_or(Duration::ZERO, |path| path.round_trip)
    }

    pub(super) fn is_tunneled(&self) -> bool {
        self.path.is_some_and(|path| path.is_tunneled)
    }

    pub(super) fn is_overloaded(&self) -> bool {
        self.path.is_some_and(PathStatus::is_overloaded)
    }

    pub(super) fn is_refused(&self) -> bool {
        (self.path).is_some_and(|path| path.is_refused)
    }

    /// Returns whether the uplink is too slow for many byte ranges, and the viewer can stop all that teammates send it.
    pub(super) fn may_leave_team(&self) -> bool {
        self.link_kbps < MIN_RANGE_LINK_KBPS
            && match self.path.and_then(|path| path.mode) {
                Some(DeliveryMode::Stripes) => true,
                Some(DeliveryMode::Mesh) => !self.stream.peers.gets_bursts(),
                Some(DeliveryMode::Direct) | None => false,
            }
    }

    pub(super) fn lacks_cpu(&self) -> bool {
        self.path.is_some_and(|path| path.lacks_cpu)
    }

    /// Returns whether the play deadline leaves a block's requests fewer than four round trips.
    pub(super) fn is_path_long(&self) -> bool {
        !self.is_tunneled()
            && (self.get_round_trip() + SOURCE_DELAY) * 4
                > self.stream.delivery.play_deadline() * 3 / 4
    }

    /// Returns the live blocks, oldest first, and then the backlog of those sealed before
    /// `live_since`. The blocks after the newest known one are included, or a viewer that learns of
    /// blocks only by requesting them would never catch up. A block whose reply would wait in the
    /// downlink's queue until after its deadline is left out.
    pub(super) fn list_demands(&self, live_since: Time, queue_delay: Duration) -> Vec<Demand> {
        let StreamView {
            now,
            delivery,
            epochs,
            ..
        } = self.stream;
        let interval = self
            .blocks
            .estimate_block_interval()
            .min(delivery.block_interval());
        let mut demands = Vec::new();
        for (id, block) in self.blocks.iterate_from(self.playout.current_block()) {
            if block.is_complete() {
                continue;
            }
            let demand = self.create_demand(id, block, live_since);
            demands.push(demand);
            if !demand.is_sealed {
                let is_current =
                    (epochs.current()).is_some_and(|epoch| epoch.number() == id.epoch());
                let max_distance = match is_current {
                    true => MAX_LOOKAHEAD,
                    false => self.count_later_blocks(id).unwrap_or(0).min(MAX_LOOKAHEAD),
                };
                let later = (1..=max_distance)
                    .map(|distance| (BlockId(id.0 + distance), interval * distance as u32));
                let later = later.filter(|(id, delay)| {
                    !is_current
                        || demand.sealed_at + *delay <= now + interval
                        || self.availability.get_block(*id).is_some()
                });
                demands.extend(later.map(|(id, delay)| Demand {
                    id,
                    expected: self.get_expected(id),
                    sealed_at: demand.sealed_at + delay,
                    deadline: demand.deadline + delay,
                    ..demand
                }));
            }
        }
        // The manifest takes a round trip, and such a path leaves no time to wait for it.
        for demand in demands.iter_mut().filter(|_| self.is_path_long()) {
            let availability = self.availability.get_block(demand.id);
            demand.is_sealed |= now >= demand.sealed_at
                && availability.is_some_and(|block| block.first_offered_at().is_some());
        }
        (demands.iter_mut()).for_each(|demand| self.await_backlog_bursts(demand));
        demands.retain(|demand| demand.deadline - now > self.get_round_trip() + queue_delay);
        demands.retain(|demand| self.playout.needs_block(demand.id));
        demands.sort_by_key(|demand| demand.is_backlog);
        demands
    }

    /// Returns how many blocks must follow `id`, the expected block of an earlier epoch, for their media to
    /// reach the next epoch's. Otherwise each would take a round trip to discover.
    fn count_later_blocks(&self, id: BlockId) -> Option<u64> {
        let epochs = self.stream.epochs;
        let position = match self.blocks.get_block(BlockId(id.0.checked_sub(1)?)) {
            Some(block) => {
                let manifest = block.manifest()?;
                manifest.header().position + manifest.length() as u64
            }
            None => {
                let start = epochs.get_successor(Epoch(id.epoch().0.checked_sub(1)?))?;
                Some(start.first_position).filter(|_| start.first_block == id)?
            }
        };
        let size = (epochs.get_successor(id.epoch())?.first_position).checked_sub(position + 1)?;
        Some(size / (self.blocks.estimate_data_count().max(1) * CHUNK_SIZE) as u64)
    }

    fn create_demand(&self, id: BlockId, block: &Block, live_since: Time) -> Demand {
        let (play_deadline, manifest) = (self.stream.delivery.play_deadline(), block.manifest());
        let live_deadline = block.get_produced_at() + play_deadline;
        let is_live = block.sealed_at() >= live_since
            && live_deadline - self.stream.now > self.get_round_trip();
        Demand {
            id,
            expected: self.get_expected(id),
            data_count: manifest.map_or(self.blocks.estimate_data_count(), |manifest| {
                manifest.data_count()
            }),
            contents: block.list_contents(),
            is_sealed: self.blocks.is_sealed(id),
            sealed_at: block.sealed_at(),
            // Playout waits longer after a join, but the seconds in which it does are not clean.
            deadline: match is_live {
                true => live_deadline,
                false => self.playout.get_deadline(block, play_deadline),
            },
            is_backlog: !is_live
                && (self.playout.is_backlog(id, block) || !self.playout.precedes_bursts(block)),
            precedes_bursts: self.playout.precedes_bursts(block),
        }
    }

    fn get_expected(&self, id: BlockId) -> ContentSet {
        self.blocks.get_held(id) | ContentSet::from_chunks(self.verifier.get_pending_mask(id))
    }
}

impl Demand {
    /// Returns how many more chunks decoding needs.
    pub fn count_missing_chunks(&self) -> usize {
        self.data_count
            .saturating_sub((self.expected & self.contents).chunk_count())
    }
}
