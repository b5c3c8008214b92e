//! The current epoch, its predecessors whose last blocks may be in flight, its announced successors,
//! and the revoked keys.

use std::collections::VecDeque;

use proofcast_proto::wire::EpochStart;
use proofcast_proto::{
    BlockId, Catalog, ClockOffset, Epoch, EpochCertificate, Revocation, RevocationList, StreamId,
    Time, VerifiedEpoch,
};

/// Exceeds the number of takeovers that fit in the 4.5 s for which a block is retained.
const MAX_EPOCH_COUNT: usize = 8;

/// One for each process that may become the sealer.
const MAX_ANNOUNCED_COUNT: usize = 4;

pub(crate) struct EpochTable {
    /// Newest first, all of one lineage and one rendition.
    epochs: VecDeque<KnownEpoch>,
    /// Later epochs that have not started, by time of announcement.
    announced: VecDeque<VerifiedEpoch>,
    revocations: RevocationList,
    /// The wall time against which certificates expire. It stays 0 if the driver's TLS checks that.
    unix_time_s: u64,
}

/// Where an epoch's media starts.
#[derive(Clone, Copy)]
pub(crate) struct EpochBoundary {
    pub first_block: BlockId,
    pub first_position: u64,
}

/// An [`EpochStart`] whose signatures and catalog are valid.
pub(crate) struct VerifiedStart {
    pub epoch: VerifiedEpoch,
    pub boundary: EpochBoundary,
    pub catalog: Catalog,
}

struct KnownEpoch {
    verified: VerifiedEpoch,
    first_sequence: u32,
    first_position: u64,

    /// Converts the timestamps of this epoch's splitter to local time.
    clock: ClockOffset,
}

impl EpochTable {
    pub fn new(stream: StreamId) -> Self {
        Self {
            epochs: VecDeque::new(),
            announced: VecDeque::new(),
            revocations: RevocationList::new(stream),
            unix_time_s: 0,
        }
    }

    /// Makes `verified` the current epoch.
    pub fn push_epoch(
        &mut self,
        now: Time,
        verified: VerifiedEpoch,
        start: EpochBoundary,
        sent_at: Time,
    ) {
        let mut clock = ClockOffset::default();
        clock.add_sample(sent_at, now);
        self.announced
            .retain(|next| next.number() > verified.number());
        self.epochs.truncate(MAX_EPOCH_COUNT - 1);
        self.epochs.push_front(KnownEpoch {
            verified,
            first_sequence: start.first_block.sequence(),
            first_position: start.first_position,
            clock,
        });
    }

    /// Removes the epochs and keeps the revocations.
    pub fn clear_epochs(&mut self) {
        self.epochs.clear();
        self.announced.clear();
    }

    /// Ignores `certificate` unless it is genuine, and of a later epoch of the current rendition.
    pub fn announce_epoch(&mut self, certificate: &EpochCertificate) {
        if self.current().is_some_and(|current| {
            certificate.epoch > current.number()
                && certificate.rendition() == current.certificate().rendition()
        }) && let Some(epoch) = self.verify_certificate(certificate)
        {
            self.announced
                .retain(|other| other.number() != epoch.number());
            self.announced.truncate(MAX_ANNOUNCED_COUNT - 1);
            self.announced.push_front(epoch);
        }
    }

    /// Returns whether `revocation` is valid and new.
    pub fn insert_revocation(&mut self, revocation: Revocation) -> bool {
        self.revocations.insert_revocation(revocation)
    }

    /// Records that the current splitter's timestamp `sent_at` arrived at `now`, and returns it in
    /// local time.
    pub fn add_clock_sample(&mut self, now: Time, sent_at: Time) -> Option<Time> {
        let clock = &mut self.epochs.front_mut()?.clock;
        clock.add_sample(sent_at, now);
        Some(clock.convert_time(sent_at))
    }

    /// See [`ClockOffset::detect_step`].
    pub fn detect_clock_step(&mut self, remote_time: Time, earliest_at: Time) {
        if let Some(epoch) = self.epochs.front_mut() {
            epoch.clock.detect_step(remote_time, earliest_at);
        }
    }

    /// Converts a timestamp of the splitter of epoch `number` to local time.
    pub fn convert_time(&self, number: Epoch, time: Time) -> Option<Time> {
        Some(self.find_epoch(number)?.clock.convert_time(time))
    }

    pub fn current(&self) -> Option<&VerifiedEpoch> {
        Some(&self.epochs.front()?.verified)
    }

    pub fn verify_start(&self, start: &EpochStart) -> Option<VerifiedStart> {
        let epoch = self.verify_certificate(&start.certificate)?;
        let description = start.description.verify(&epoch)?;
        let broadcast = self.revocations.stream().name();
        description.catalog.find_rendition(broadcast, &epoch)?;
        Some(VerifiedStart {
            catalog: description.catalog.clone(),
            boundary: EpochBoundary {
                first_block: description.first_block,
                first_position: description.first_position,
            },
            epoch,
        })
    }

    pub fn unix_time_s(&self) -> u64 {
        self.unix_time_s
    }

    pub fn set_unix_time(&mut self, unix_time_s: u64) {
        self.unix_time_s = unix_time_s;
    }

    pub fn revocations(&self) -> &RevocationList {
        &self.revocations
    }

    pub fn get_epoch(&self, number: Epoch) -> Option<&VerifiedEpoch> {
        Some(&self.find_epoch(number)?.verified)
    }

    /// Returns the start of the first known epoch after `number`.
    pub fn get_successor(&self, number: Epoch) -> Option<EpochBoundary> {
        let epoch = (self.epochs.iter().rev()).find(|epoch| epoch.verified.number() > number)?;
        Some(EpochBoundary {
            // The certificate's epoch is used, because `EpochBoundary::first_block` may name another.
            first_block: BlockId::new(epoch.verified.number(), epoch.first_sequence),
            first_position: epoch.first_position,
        })
    }

    pub fn is_revoked(&self, epoch: &VerifiedEpoch) -> bool {
        self.revocations.contains_epoch(epoch)
    }

    /// Returns `None` unless `certificate` leads to the root key through keys that are neither revoked nor expired.
    pub fn verify_certificate(&self, certificate: &EpochCertificate) -> Option<VerifiedEpoch> {
        (self.revocations.verify_epoch(certificate).ok())
            .filter(|_| !certificate.splitter.is_expired(self.unix_time_s))
    }

    /// Returns the epoch `number`, unless it is unknown or its key is revoked.
    pub fn get_trusted_epoch(&self, number: Epoch) -> Option<&VerifiedEpoch> {
        self.get_epoch(number)
            .filter(|epoch| !self.is_revoked(epoch))
    }

    /// As [`Self::get_trusted_epoch`], but an announced epoch counts too. A turn comes from the viewer's
    /// own splitter, whereas a teammate could show the blocks of a sealer that this splitter does not follow.
    pub fn get_turn_epoch(&self, number: Epoch) -> Option<&VerifiedEpoch> {
        let find_announced = || self.announced.iter().find(|epoch| epoch.number() == number);
        (self.get_epoch(number).or_else(find_announced)).filter(|epoch| !self.is_revoked(epoch))
    }

    fn find_epoch(&self, number: Epoch) -> Option<&KnownEpoch> {
        self.epochs
            .iter()
            .find(|epoch| epoch.verified.number() == number)
    }
}
