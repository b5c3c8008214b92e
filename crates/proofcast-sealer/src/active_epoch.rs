//! The leader's epoch: its signing key and its block numbers.

use std::time::Duration;

use crate::config::SealerConfig;
use crate::ingest::{BlockSealer, Timeline, TimelineEnd, convert_to_index};
use proofcast_cluster::BlockConfig;
use proofcast_proto::{
    Accusation, BlockId, BlockKey, BlockKeySchedule, CHUNK_SIZE, Catalog, DeliveryParameters,
    EpochDescription, Proof, SealedBlock, SecretKey, Signed, Time, VerifiedEpoch, millis,
};

/// A viewer ignores turns of an epoch whose announcement has not reached it.
const ANNOUNCEMENT_LEAD: Duration = millis(30);

/// A new member may start this many blocks before the live edge.
const KEY_BACKLOG_BLOCK_COUNT: u32 = 192;

pub struct ActiveEpoch {
    epoch: VerifiedEpoch,
    key: SecretKey,
    /// `None` for a stream without tickets.
    key_schedule: Option<BlockKeySchedule>,
    blocks: BlockConfig,
    first_block: BlockId,
    first_position: u64,
    next_block: BlockId,
    sealer: BlockSealer,
    started_at: Time,
}

impl ActiveEpoch {
    /// `resume_position` is `None` for the first epoch of a lineage.
    pub fn new(
        now: Time,
        config: &SealerConfig,
        epoch: VerifiedEpoch,
        key: SecretKey,
        resume_position: Option<u64>,
    ) -> Self {
        let first_position = resume_position.unwrap_or(0);
        let first_sequence = resume_position.map_or(config.first_block_sequence, |_| 0);
        let first_block = BlockId::new(epoch.number(), first_sequence);
        Self {
            key_schedule: (config.has_tickets)
                .then(|| BlockKeySchedule::new(&key.to_bytes(), epoch.stream())),
            epoch,
            key,
            blocks: config.blocks,
            first_block,
            first_position,
            next_block: first_block,
            sealer: BlockSealer::new(convert_to_index(first_position), now + ANNOUNCEMENT_LEAD),
            started_at: now,
        }
    }

    /// Seals nothing before `position`. The epoch still names its first position, because a viewer
    /// waits for the old epoch's blocks up to that.
    pub fn skip_to_position(&mut self, position: u64) {
        self.sealer.skip_to_index(convert_to_index(position));
    }

    /// See [`BlockSealer::extend_backlog_deadline`].
    pub fn extend_backlog_deadline(&mut self) {
        self.sealer.extend_backlog_deadline(self.started_at);
    }

    pub fn epoch(&self) -> &VerifiedEpoch {
        &self.epoch
    }

    pub fn key(&self) -> &SecretKey {
        &self.key
    }

    pub fn parameters(&self) -> DeliveryParameters {
        self.blocks.parameters
    }

    pub fn first_block(&self) -> BlockId {
        self.first_block
    }

    pub fn first_position(&self) -> u64 {
        self.first_position
    }

    pub fn next_block(&self) -> BlockId {
        self.next_block
    }

    pub fn next_position(&self) -> u64 {
        self.sealer.next_position()
    }

    pub fn started_at(&self) -> Time {
        self.started_at
    }

    /// Returns the keys that a member needs now, or none on a stream without tickets.
    pub fn list_block_keys(&self) -> Vec<BlockKey> {
        self.key_schedule.map_or_else(Vec::new, |schedule| {
            let epoch_key = self.epoch.certificate().key;
            schedule.derive_member_keys(epoch_key, self.next_block, KEY_BACKLOG_BLOCK_COUNT)
        })
    }

    pub fn sign_description(&self, catalog: Catalog) -> Signed<EpochDescription> {
        let description = EpochDescription {
            first_block: self.first_block,
            first_position: self.first_position,
            catalog,
        };
        Signed::sign(description, self.epoch.stream(), &self.key)
    }

    /// Returns an unverified proof, if this epoch has not issued the number of `accusation`.
    pub fn attest_unissued(&self, accusation: Accusation) -> Option<Proof> {
        accusation.attest_unissued(&self.epoch, &self.key, self.next_block)
    }

    /// Returns whether the epoch's block numbers are used up.
    pub fn is_exhausted(&self) -> bool {
        self.next_block.sequence() == BlockId::MAX_SEQUENCE
    }

    /// Returns when the next block is due.
    pub fn get_seal_time(&self, end: TimelineEnd) -> Option<Time> {
        (!self.is_exhausted()).then(|| self.sealer.get_seal_time(end, &self.blocks))
    }

    /// Seals the next block, and returns it with the count of bytes that were dropped before it.
    pub fn seal_block(&mut self, now: Time, timeline: &Timeline) -> (SealedBlock, u64) {
        let cut = self
            .sealer
            .cut_block(now, self.next_block, timeline, &self.blocks);
        self.next_block = self.next_block.get_next();
        let parity_count = self
            .blocks
            .count_listed_parity_chunks(cut.media.len().div_ceil(CHUNK_SIZE));
        let block_key = (self.key_schedule)
            .map(|schedule| schedule.derive_key(self.epoch.certificate().key, cut.header.block));
        let block = SealedBlock::seal_with_key(
            self.epoch.stream(),
            &self.key,
            block_key.as_ref(),
            cut.header,
            cut.media.into(),
            parity_count,
        );
        (block, cut.dropped_byte_count)
    }
}
