//! A shard's copy of what the coordinator has decided: the role, the epoch and the revocations.

use crate::cluster::{Beacon, BeaconReceiver};
use proofcast_proto::wire::EpochStart;
use proofcast_proto::{
    BlockId, BlockKey, BlockKeySchedule, Epoch, Generation, PublicKey, Revocation, SealedBlock,
};

#[derive(Default)]
pub struct EpochState {
    role: ShardRole,
    latest_revocation: Option<Revocation>,
    /// Whether this process has sealed media since the match started.
    has_stream_started: bool,
}

#[derive(Default)]
pub enum ShardRole {
    #[default]
    Starting,
    Standby {
        epoch: Epoch,

        beacons: BeaconReceiver,
    },
    Active {
        generation: Generation,
        epoch_key: PublicKey,
        next_block: BlockId,
    },
}

impl EpochState {
    pub fn role(&self) -> &ShardRole {
        &self.role
    }

    pub fn is_active(&self) -> bool {
        self.next_block().is_some()
    }

    pub fn epoch(&self) -> Option<Epoch> {
        match self.role {
            ShardRole::Starting => None,
            ShardRole::Standby { epoch, .. } => Some(epoch),
            ShardRole::Active { next_block, .. } => Some(next_block.epoch()),
        }
    }

    pub fn generation(&self) -> Option<Generation> {
        match self.role {
            ShardRole::Active { generation, .. } => Some(generation),
            _ => None,
        }
    }

    pub fn next_block(&self) -> Option<BlockId> {
        match self.role {
            ShardRole::Active { next_block, .. } => Some(next_block),
            _ => None,
        }
    }

    /// Returns the keys of the current period and the next, if this process is active.
    pub fn derive_block_keys(&self, schedule: BlockKeySchedule) -> Option<Vec<BlockKey>> {
        let ShardRole::Active {
            epoch_key,
            next_block,
            ..
        } = &self.role
        else {
            return None;
        };
        Some(schedule.derive_member_keys(*epoch_key, *next_block, 0))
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

    /// Returns the leader's epoch if `beacon` is a new one of this standby's leader.
    pub fn accept_beacon(&mut self, beacon: &Beacon) -> Option<Epoch> {
        let ShardRole::Standby { epoch, beacons, .. } = &mut self.role else {
            return None;
        };
        beacons.accept_beacon(beacon).then_some(*epoch)
    }

    pub fn set_role(&mut self, role: ShardRole) {
        self.role = role;
    }

    pub fn begin_epoch(&mut self, start: &EpochStart) {
        if let ShardRole::Active {
            epoch_key,
            next_block,
            ..
        } = &mut self.role
        {
            (*epoch_key, *next_block) = (
                start.certificate.key,
                start.description.unverified_value().first_block,
            );
        }
    }

    pub fn record_revocation(&mut self, revocation: Revocation) {
        self.latest_revocation = Some(revocation);
    }

    pub fn record_match_start(&mut self) {
        self.has_stream_started = false;
    }

    pub fn record_block(&mut self, block: &SealedBlock) {
        self.has_stream_started |= !block.media.is_empty();
        if let ShardRole::Active { next_block, .. } = &mut self.role {
            *next_block = block.header.block.get_next();
        }
    }
}
