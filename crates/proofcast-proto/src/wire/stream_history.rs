//! What the sealer knows of its stream's source. It is the evidence by which a viewer tells a lagging
//! copy from a change of source, also for media from before its join.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{decode_message, encode_message};
use crate::keys::Domain;
use crate::{SecretKey, Signature, SourceHistory, StreamId, Time, VerifiedEpoch};

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct StreamHistory {
    pub source: SourceHistory,
    /// If the sealer plays the source from a file, when it began to, on the clock of the seal times.
    pub file_opened_at: Option<Time>,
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

    pub fn is_well_formed(&self) -> bool {
        self.source.is_well_formed()
    }
}

impl SignedStreamHistory {
    /// Returns `None` unless the key of `epoch` has signed it.
    pub fn verify(&self, epoch: &VerifiedEpoch) -> Option<StreamHistory> {
        let statement = Domain::StreamHistory.encode_statement(epoch.stream(), &[&self.history]);
        (epoch.certificate().key.verify(&statement, &self.signature)).ok()?;
        (decode_message(&self.history).ok()).filter(StreamHistory::is_well_formed)
    }
}
