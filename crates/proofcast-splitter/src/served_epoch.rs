//! The epoch whose blocks the active splitter serves, as its subscription has shown it. It has no secret key.

use proofcast_cluster::SealerClock;
use proofcast_media::StartupHeader;
use proofcast_proto::wire::{EpochStart, SignedStreamHistory};
use proofcast_proto::{BlockId, BlockKeySchedule, Epoch, SealedBlock, Signed, Time, VerifiedEpoch};

/// A new member may start this many blocks before the live edge.
const KEY_BACKLOG_BLOCK_COUNT: u32 = 192;

pub struct ServedEpoch {
    epoch: VerifiedEpoch,
    start: EpochStart,
    clock: SealerClock,
    next_block: BlockId,
    /// See [`proofcast_cluster::BlockMessage::start_position`].
    start_position: Option<u64>,
    header: Option<Signed<StartupHeader>>,
    history: Option<SignedStreamHistory>,
}

impl ServedEpoch {
    /// The block log has verified `start`.
    pub fn new(epoch: VerifiedEpoch, start: EpochStart, clock: SealerClock) -> Self {
        let description = start.description.unverified_value().clone();
        Self {
            clock,
            epoch,
            start,
            next_block: description.first_block,
            start_position: None,
            header: None,
            history: None,
        }
    }

    pub fn epoch(&self) -> &VerifiedEpoch {
        &self.epoch
    }

    pub fn lineage(&self) -> Epoch {
        self.epoch.certificate().lineage
    }

    pub fn clock(&self) -> SealerClock {
        self.clock
    }

    pub fn next_block(&self) -> BlockId {
        self.next_block
    }

    pub fn start_position(&self) -> Option<u64> {
        self.start_position
    }

    pub fn header(&self) -> Option<&Signed<StartupHeader>> {
        self.header.as_ref()
    }

    pub fn history(&self) -> Option<&SignedStreamHistory> {
        self.history.as_ref()
    }

    /// Returns the announcement for a member. `key_schedule` is `None` for a stream without tickets.
    pub fn create_start(&self, now: Time, key_schedule: Option<BlockKeySchedule>) -> EpochStart {
        let block_keys = key_schedule.map_or_else(Vec::new, |schedule| {
            let epoch_key = self.epoch.certificate().key;
            schedule.derive_member_keys(epoch_key, self.next_block, KEY_BACKLOG_BLOCK_COUNT)
        });
        EpochStart {
            sent_at: self.clock.to_sealer_time(now),
            block_keys,
            ..self.start.clone()
        }
    }

    pub fn set_header(&mut self, header: Signed<StartupHeader>) {
        self.header = Some(header);
    }

    pub fn set_history(&mut self, history: Option<SignedStreamHistory>) {
        self.history = history;
    }

    pub fn record_block(&mut self, block: &SealedBlock, start_position: Option<u64>) {
        self.next_block = block.header.block.get_next();
        self.start_position = start_position;
        self.clock = SealerClock::from_block(block);
    }
}
