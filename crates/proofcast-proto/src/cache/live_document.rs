//! The signed description of the live edge, from which a viewer starts before its admission.

use bytes::Bytes;
use proofcast_media::StartupHeader;
use serde::{Deserialize, Serialize};

use super::BodyError;
use crate::keys::Domain;
use crate::wire::{Malformed, MatchTimes, Reader, StreamHistory, decode_message, encode_message};
use crate::{
    BlockId, DeliveryParameters, EpochCertificate, MatchNumber, RevocationList, SecretKey,
    Signature, StreamId, Time, VerifiedEpoch,
};

/// The last byte is the format version.
const MAGIC: [u8; 7] = *b"PCLIVE\x02";

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LiveDocument {
    pub certificate: EpochCertificate,
    pub match_number: MatchNumber,
    /// On the splitter's wall clock.
    pub issued_at_unix_s: u64,
    /// On the splitter's monotonic clock, like the seal times of the epoch's manifests.
    pub issued_at: Time,
    pub delivery: DeliveryParameters,
    /// The epoch's first block, at which a viewer continues after a takeover.
    pub first_block: BlockId,
    pub first_position: u64,
    /// The block of the latest start point, or `next_block` if no recent block has one.
    pub start_block: BlockId,
    pub start_block_sealed_at: Time,
    /// What a player needs from before `start_block`.
    pub startup_header: StartupHeader,
    pub history: StreamHistory,
    pub next_block: BlockId,
    /// Set once the match has ended: it stops before this position.
    pub end_position: Option<u64>,

    pub match_times: MatchTimes,
}

/// A recent live document signed by its epoch's key. Only verification constructs it.
#[derive(Clone, Debug)]
pub struct VerifiedLiveDocument {
    epoch: VerifiedEpoch,
    document: LiveDocument,
}

impl LiveDocument {
    /// Bounds a replay by a cache. A viewer whose clock is further ahead than this rejects every
    /// document, and starts at its admission instead.
    pub const MAX_AGE_S: u64 = 30;

    /// Returns the body. `epoch_key` must be the key in `certificate`.
    pub fn sign(&self, stream: StreamId, epoch_key: &SecretKey) -> Bytes {
        let fields = encode_message(self);
        let signature = epoch_key.sign(&Domain::Live.encode_statement(stream, &[&fields]));
        [&MAGIC[..], signature.as_bytes(), &fields].concat().into()
    }

    /// Returns whether the local clock `unix_time_s` is so far behind that it does not bound a replay.
    pub fn is_postdated(&self, unix_time_s: u64) -> bool {
        self.issued_at_unix_s.saturating_sub(unix_time_s) > Self::MAX_AGE_S
    }

    fn is_consistent(&self) -> bool {
        let blocks = [self.first_block, self.start_block, self.next_block];
        let is_in_epoch =
            |block: &BlockId| *block == BlockId::new(self.certificate.epoch, block.sequence());
        blocks.is_sorted()
            && blocks.iter().all(is_in_epoch)
            && self.delivery.validate().is_ok()
            && self.history.is_well_formed()
    }
}

impl VerifiedLiveDocument {
    /// Verifies `body` for the stream of `revocations`. `unix_time_s` is the local wall time.
    pub fn verify(
        body: &[u8],
        revocations: &RevocationList,
        unix_time_s: u64,
    ) -> Result<Self, BodyError> {
        let (signature, fields) = Reader::read_all(body, |reader| {
            if reader.read_array()? != MAGIC {
                return Err(Malformed(
                    "the body is not a live document of format version 2",
                ));
            }
            Ok((Signature::read(reader)?, reader.read_remainder()))
        })?;
        let document: LiveDocument = decode_message(fields)?;
        let epoch = revocations.verify_epoch(&document.certificate)?;
        let statement = Domain::Live.encode_statement(epoch.stream(), &[fields]);
        document.certificate.key.verify(&statement, &signature)?;
        let age_s = unix_time_s.saturating_sub(document.issued_at_unix_s);
        if age_s > LiveDocument::MAX_AGE_S {
            Err(BodyError::Stale { age_s })
        } else if document.certificate.splitter.is_expired(unix_time_s) {
            Err(BodyError::ExpiredCertificate)
        } else if !document.is_consistent() {
            Err(Malformed("the live document has inconsistent fields").into())
        } else {
            Ok(Self { epoch, document })
        }
    }

    pub fn epoch(&self) -> &VerifiedEpoch {
        &self.epoch
    }
}

impl std::ops::Deref for VerifiedLiveDocument {
    type Target = LiveDocument;

    fn deref(&self) -> &LiveDocument {
        &self.document
    }
}
