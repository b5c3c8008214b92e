//! The epoch that a splitter serves or would serve, as its node's block log has shown it.

use std::collections::VecDeque;

use proofcast_cluster::SealerClock;
use proofcast_media::StartupHeader;
use proofcast_proto::wire::{EpochStart, SignedStreamHistory};
use proofcast_proto::{
    BlockId, BlockKey, Catalog, Epoch, EpochCertificate, EpochDescription, SealTime, SealedBlock,
    Signed, Time, VerifiedEpoch,
};

pub struct ServedEpoch {
    epoch: VerifiedEpoch,
    start: EpochStart,
    clock: SealerClock,
    next_block: BlockId,
    /// See [`proofcast_cluster::BlockMessage::start_position`].
    start_position: Option<u64>,
    header: Option<Signed<StartupHeader>>,
    history: Option<SignedStreamHistory>,
    next_epoch: Option<EpochCertificate>,
    /// Oldest first.
    seal_times: VecDeque<Signed<SealTime>>,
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
            seal_times: VecDeque::new(),
            next_epoch: None,
        }
    }

    pub fn epoch(&self) -> &VerifiedEpoch {
        &self.epoch
    }

    pub fn lineage(&self) -> Epoch {
        self.epoch.certificate().lineage
    }

    pub fn catalog(&self) -> &Catalog {
        &self.start.description.unverified_value().catalog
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

    pub fn next_epoch(&self) -> Option<&EpochCertificate> {
        self.next_epoch.as_ref()
    }

    /// Returns the announcement for a member.
    pub fn create_start(&self, now: Time) -> EpochStart {
        EpochStart {
            sent_at: self.clock.to_sealer_time(now),
            ..self.start.clone()
        }
    }

    /// Returns the statement that shows a viewer how recent `block` is.
    pub fn find_seal_time(&self, block: BlockId) -> Option<Signed<SealTime>> {
        let mut times = self.seal_times.iter();
        (times.rfind(|time| time.unverified_value().block <= block)).cloned()
    }

    pub fn record_seal_time(&mut self, seal_time: &Signed<SealTime>) {
        if self.seal_times.back() != Some(seal_time) {
            self.seal_times.push_back(seal_time.clone());
        }
        if self.seal_times.len() as u64 > SealTime::MAX_AGE_S {
            self.seal_times.pop_front();
        }
    }

    pub fn set_description(&mut self, description: Signed<EpochDescription>) {
        self.start.description = description;
    }

    pub fn set_header(&mut self, header: Signed<StartupHeader>) {
        self.header = Some(header);
    }

    pub fn set_history(&mut self, history: Option<SignedStreamHistory>) {
        self.history = history;
    }

    pub fn set_next_epoch(&mut self, certificate: EpochCertificate) {
        self.next_epoch = Some(certificate);
    }

    /// Returns whether the keys have changed.
    pub fn update_block_keys(&mut self, keys: &[BlockKey]) -> bool {
        std::mem::replace(&mut self.start.block_keys, keys.to_vec()) != keys
    }

    pub fn record_block(&mut self, block: &SealedBlock, start_position: Option<u64>) {
        self.next_block = block.header.block.get_next();
        self.start_position = start_position;
        self.clock = SealerClock::from_block(block);
    }
}
