//! What a node's block log gives its coordinator and its sealer.

use std::sync::Arc;

use bytes::Bytes;
use proofcast_media::StartupHeader;
use proofcast_proto::wire::{EpochStart, SignedStreamHistory};
use proofcast_proto::{
    CertifiedMatchEnd, EpochCertificate, EpochDescription, Manifest, SealedBlock, Signed, Time,
    VerifiedEpoch,
};

use crate::{BlockMessage, RequestId};

/// Verified, in order and without duplicates, on every node. All but [`Self::Attestation`] belong to the
/// latest [`Self::EpochStarted`] of their rendition. See [`crate::SealerMessage`] for their meaning.
#[derive(Clone, Debug)]
pub enum StreamEvent {
    /// Its number is the highest so far, unless the previous epoch's certifier was revoked.
    EpochStarted {
        epoch: Box<VerifiedEpoch>,
        start: Box<EpochStart>,
        clock: SealerClock,
    },
    Description(Box<Signed<EpochDescription>>),
    StartupHeader(Signed<StartupHeader>),
    History {
        history: Option<SignedStreamHistory>,
        needs_announcement: bool,
    },
    /// Blocks that were late at every upstream node are left out.
    Block {
        /// Its header has the seal time on the local clock, and its manifest that on the sealer's.
        block: Arc<SealedBlock>,
        message: Box<BlockMessage>,
        /// Whether this process has sealed it.
        is_own: bool,
    },
    NextEpoch(Box<EpochCertificate>),
    MatchEnd(Box<CertifiedMatchEnd>),
    /// Answers a request of this process. It has no proof either if the sealer has not answered in time.
    Attestation(RequestId, Option<Bytes>),
}

/// Converts local times to the sealer's. A sealer's instant has the local time at which a message from
/// that instant arrives over an empty path, so the distance from the sealer shortens no deadline.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SealerClock {
    offset_us: i64,
}

impl SealerClock {
    /// Takes two times of the same instant.
    pub fn new(local_time: Time, sealer_time: Time) -> Self {
        Self {
            offset_us: (sealer_time.as_micros()).saturating_sub(local_time.as_micros()),
        }
    }

    /// Returns the clock by which the log has converted the seal time of `block`.
    pub fn from_block(block: &SealedBlock) -> Self {
        Manifest::parse(block.manifest.clone()).map_or_else(
            |_| Self::default(),
            |manifest| Self::new(block.header.sealed_at, manifest.header().sealed_at),
        )
    }

    pub fn to_sealer_time(self, local_time: Time) -> Time {
        Time::from_micros(local_time.as_micros().saturating_add(self.offset_us))
    }
}
