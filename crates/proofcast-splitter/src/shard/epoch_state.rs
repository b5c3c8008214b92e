//! A shard's copy of what the coordinator has decided: the role, the epoch and the revocations.

use crate::beacon::{Beacon, BeaconReceiver};
use proofcast_proto::wire::EpochStart;
use proofcast_proto::{
    BlockId, BlockKey, BlockKeySchedule, Epoch, Generation, PublicKey, Revocation, SealedBlock,
};

#[derive(Default)]
pub struct EpochState {
    role: ShardRole,
    /// The key of the current epoch, and its next block.
    stream: Option<(PublicKey, BlockId)>,
    latest_revocation: Option<Revocation>,
    /// Whether this process has sealed media since the match started.
    has_stream_started: bool,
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

    pub fn epoch(&self) -> Option<Epoch> {
        self.stream.map(|(_, next_block)| next_block.epoch())
    }

    pub fn generation(&self) -> Option<Generation> {
        match self.role {
            ShardRole::Active(generation) => Some(generation),
            _ => None,
        }
    }

    /// Returns `None` unless this process is active and has an epoch.
    pub fn next_block(&self) -> Option<BlockId> {
        Some(self.stream.filter(|_| self.is_active())?.1)
    }

    /// Returns the keys of the current period and the next, if this process is active.
    pub fn derive_block_keys(&self, schedule: BlockKeySchedule) -> Option<Vec<BlockKey>> {
        let (epoch_key, next_block) = self.stream.filter(|_| self.is_active())?;
        Some(schedule.derive_member_keys(epoch_key, next_block, 0))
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

    pub fn begin_epoch(&mut self, start: &EpochStart) {
        let first_block = start.description.unverified_value().first_block;
        self.stream = Some((start.certificate.key, first_block));
    }

    pub fn record_revocation(&mut self, revocation: Revocation) {
        self.latest_revocation = Some(revocation);
    }

    pub fn record_match_start(&mut self) {
        self.has_stream_started = false;
    }

    pub fn record_block(&mut self, block: &SealedBlock) {
        self.has_stream_started |= !block.media.is_empty();
        if let Some((_, next_block)) = &mut self.stream {
            *next_block = block.header.block.get_next();
        }
    }
}
