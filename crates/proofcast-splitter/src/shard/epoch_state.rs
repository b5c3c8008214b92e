//! A shard's copy of what the coordinator has decided: the role, the epoch and the revocations.

use crate::beacon::{Beacon, BeaconReceiver};
use proofcast_cluster::SealerClock;
use proofcast_proto::wire::EpochStart;
use proofcast_proto::{
    BlockId, BlockKey, Epoch, Generation, MAX_RENDITION_COUNT, RenditionIndex, Revocation,
    SealedBlock, Time,
};

#[derive(Default)]
pub struct EpochState {
    role: ShardRole,
    renditions: [RenditionState; MAX_RENDITION_COUNT],
    latest_revocation: Option<Revocation>,
    /// Whether this process has sealed media since the match started.
    has_stream_started: bool,
    is_stream_slow: bool,
}

#[derive(Default)]
struct RenditionState {
    /// Of the current epoch.
    next_block: Option<BlockId>,
    /// Empty on a stream without tickets.
    block_keys: Vec<BlockKey>,
    clock: SealerClock,
}

#[derive(Default)]
pub enum ShardRole {
    #[default]
    Starting,
    Standby(BeaconReceiver),
    Active(Generation),
}

impl EpochState {
    pub fn is_active(&self) -> bool {
        self.generation().is_some()
    }

    /// All renditions have this one.
    pub fn epoch(&self) -> Option<Epoch> {
        self.renditions[0].next_block.map(BlockId::epoch)
    }

    pub fn generation(&self) -> Option<Generation> {
        match self.role {
            ShardRole::Active(generation) => Some(generation),
            _ => None,
        }
    }

    /// Returns `None` unless this process is active and has an epoch.
    pub fn get_next_block(&self, rendition: RenditionIndex) -> Option<BlockId> {
        self.renditions[rendition.as_usize()]
            .next_block
            .filter(|_| self.is_active())
    }

    pub fn get_clock(&self, rendition: RenditionIndex) -> SealerClock {
        self.renditions[rendition.as_usize()].clock
    }

    /// Yields the keys of the current period and the next, if this process is active.
    pub fn list_block_keys(&self, rendition: RenditionIndex) -> impl Iterator<Item = BlockKey> {
        let next_block = self.get_next_block(rendition);
        (self.renditions[rendition.as_usize()]
            .block_keys
            .iter()
            .copied())
        .filter(move |key| {
            next_block.is_some_and(|next| key.covers_block(next) || key.first_block() > next)
        })
    }

    pub fn is_stream_slow(&self) -> bool {
        self.is_stream_slow
    }

    pub fn set_slow_stream(&mut self, is_slow: bool) {
        self.is_stream_slow = is_slow;
    }

    pub fn set_block_keys(&mut self, rendition: RenditionIndex, keys: Vec<BlockKey>) {
        self.renditions[rendition.as_usize()].block_keys = keys;
    }

    pub fn has_stream_started(&self) -> bool {
        self.has_stream_started
    }

    /// Returns the revocation to send to a member that follows `epoch`. One in another epoch may
    /// follow the revoked key, and then has no control stream here.
    pub fn select_revocation(&self, epoch: Epoch) -> Option<Revocation> {
        self.latest_revocation
            .filter(|_| self.epoch() != Some(epoch))
    }

    /// Returns the leader's generation if `beacon` is a new one of this standby's leader.
    pub fn accept_beacon(&mut self, beacon: &Beacon) -> Option<Generation> {
        let ShardRole::Standby(beacons) = &mut self.role else {
            return None;
        };
        beacons.accept_beacon(beacon).then(|| beacons.generation())
    }

    pub fn set_role(&mut self, role: ShardRole) {
        self.role = role;
    }

    pub fn begin_epoch(&mut self, now: Time, start: &EpochStart) {
        self.renditions[start.certificate.rendition().as_usize()] = RenditionState {
            next_block: Some(start.description.unverified_value().first_block),
            block_keys: start.block_keys.clone(),
            clock: SealerClock::new(now, start.sent_at),
        };
    }

    pub fn record_revocation(&mut self, revocation: Revocation) {
        self.latest_revocation = Some(revocation);
    }

    pub fn record_match_start(&mut self) {
        self.has_stream_started = false;
    }

    pub fn record_block(&mut self, rendition: RenditionIndex, block: &SealedBlock) {
        self.has_stream_started |= !block.media.is_empty();
        let state = &mut self.renditions[rendition.as_usize()];
        state.next_block = Some(block.header.block.get_next());
        state.clock = SealerClock::from_block(block);
    }
}
