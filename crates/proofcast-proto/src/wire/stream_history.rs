//! What a stream's encoder wrote in the seconds before a join. Without it, a new viewer could not tell
//! a lagging copy of its stream from another encoder, or from later media.

use bytes::Bytes;
use proofcast_media::Timestamp;
use serde::{Deserialize, Serialize};

use super::{Landmark, decode_message, encode_message};
use crate::keys::Domain;
use crate::{Fingerprint, SecretKey, Signature, StreamId, VerifiedEpoch};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StreamHistory {
    pub samples: Vec<TimestampSample>,
    /// The encoder's first timestamp on each clock, if its start is recent.
    pub first_timestamps: Vec<Timestamp>,
    /// For a stream without timestamps, one unique packet per [`super::LANDMARK_INTERVAL`].
    pub landmarks: Vec<Landmark>,
}

/// The encoder's only packet from `timestamp` until before `end` on that clock.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct TimestampSample {
    pub fingerprint: Fingerprint,
    pub timestamp: Timestamp,
    /// The clock's next timestamp. It equals `timestamp` if packets may be missing before that.
    pub end: Timestamp,
}

/// A [`StreamHistory`] under the epoch key, because a false one could make a viewer repeat media.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct SignedStreamHistory {
    history: Bytes,
    signature: Signature,
}

impl StreamHistory {
    pub fn sign(&self, stream: StreamId, epoch_key: &SecretKey) -> SignedStreamHistory {
        let history = encode_message(self);
        let statement = Domain::StreamHistory.encode_statement(stream, &[&history]);
        SignedStreamHistory {
            history,
            signature: epoch_key.sign(&statement),
        }
    }
}

impl TimestampSample {
    pub fn covers_timestamp(&self, timestamp: Timestamp) -> bool {
        let offset = timestamp.duration_since(self.timestamp);
        timestamp.has_same_clock(self.timestamp)
            && (offset.is_zero() || offset < self.end.duration_since(self.timestamp))
    }
}

impl SignedStreamHistory {
    /// Returns `None` unless the key of `epoch` has signed it.
    pub fn verify(&self, epoch: &VerifiedEpoch) -> Option<StreamHistory> {
        let statement = Domain::StreamHistory.encode_statement(epoch.stream(), &[&self.history]);
        (epoch.certificate().key.verify(&statement, &self.signature)).ok()?;
        decode_message(&self.history).ok()
    }
}
