//! What a sealer signs once for all viewers, beside blocks. A splitter can pass it on, but not alter it.

use proofcast_media::StartupHeader;
use serde::{Deserialize, Serialize};

use crate::keys::Domain;
use crate::wire::encode_message;
use crate::{
    BlockId, Catalog, EpochCertificate, MatchNumber, SecretKey, Signature, StreamId, VerifiedEpoch,
};

/// A value under an epoch key. Only [`Self::verify`] releases it to a viewer.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Signed<T> {
    value: T,
    signature: Signature,
}

/// Where an epoch's media starts, and which renditions the broadcast has from then on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct EpochDescription {
    pub first_block: BlockId,
    pub first_position: u64,
    pub catalog: Catalog,
}

/// The match `number` and all earlier ones have ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MatchEnd {
    pub number: MatchNumber,
    /// The match stops before this position. `None` until all of its media is sealed.
    pub position: Option<u64>,
}

/// A match's end, for a viewer that may not know the signer's epoch.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct CertifiedMatchEnd {
    pub certificate: EpochCertificate,
    pub end: Signed<MatchEnd>,
}

/// `block` and all later blocks of its epoch were sealed at or after this wall time. It keeps an edge
/// from passing a recorded epoch off as live.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealTime {
    pub block: BlockId,
    pub unix_s: u64,
}

impl SealTime {
    /// The oldest start point, and the error of a viewer's clock that a live document allows.
    pub const MAX_AGE_S: u64 = 2 * crate::cache::LiveDocument::MAX_AGE_S;

    /// Returns whether `block`, of the same epoch, was sealed shortly before `unix_time_s` or later.
    pub fn is_recent(self, block: BlockId, unix_time_s: u64) -> bool {
        self.block <= block && unix_time_s.saturating_sub(self.unix_s) <= Self::MAX_AGE_S
    }
}

/// A type whose postcard encoding is the fields of the statement with the tag `DOMAIN`.
pub(crate) trait Statement: Serialize {
    const DOMAIN: Domain;
}

impl Statement for EpochDescription {
    const DOMAIN: Domain = Domain::EpochDescription;
}

impl Statement for StartupHeader {
    const DOMAIN: Domain = Domain::StartupHeader;
}

impl Statement for SealTime {
    const DOMAIN: Domain = Domain::SealTime;
}

impl Statement for MatchEnd {
    const DOMAIN: Domain = Domain::MatchEnd;
}

#[expect(private_bounds, reason = "only this crate assigns statement tags")]
impl<T: Statement> Signed<T> {
    pub fn sign(value: T, stream: StreamId, epoch_key: &SecretKey) -> Self {
        Self {
            signature: epoch_key.sign(&encode_statement(stream, &value)),
            value,
        }
    }

    /// Returns `None` unless the key of `epoch` has signed the value.
    pub fn verify(&self, epoch: &VerifiedEpoch) -> Option<&T> {
        let statement = encode_statement(epoch.stream(), &self.value);
        (epoch.certificate().key.verify(&statement, &self.signature)).ok()?;
        Some(&self.value)
    }

    /// For a server, which has the value from its sealer.
    pub fn unverified_value(&self) -> &T {
        &self.value
    }
}

fn encode_statement<T: Statement>(stream: StreamId, value: &T) -> Vec<u8> {
    T::DOMAIN.encode_statement(stream, &[&encode_message(value)])
}
