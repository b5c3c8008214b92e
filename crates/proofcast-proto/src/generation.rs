//! Who serves a team. It takes no epoch key, so any certified splitter can begin a generation.

use serde::{Deserialize, Serialize};

use crate::keys::Domain;
use crate::{Certificate, Generation, KeyError, RevocationList, SecretKey, Signature, StreamId};

/// A certified splitter's word that it serves its group's sessions as `generation`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct GenerationCertificate {
    pub splitter: Certificate,
    pub generation: Generation,
    signature: Signature,
}

impl GenerationCertificate {
    /// `splitter_key` must be the subject of `splitter`.
    pub fn issue(
        stream: StreamId,
        splitter_key: &SecretKey,
        splitter: Certificate,
        generation: Generation,
    ) -> Self {
        Self {
            splitter,
            generation,
            signature: splitter_key.sign(&encode_statement(stream, generation)),
        }
    }

    /// Checks the chain to the root key, for the stream of `revocations`. It does not check the expiry.
    pub fn verify(&self, revocations: &RevocationList) -> Result<(), KeyError> {
        let (stream, key) = (revocations.stream(), self.splitter.subject);
        if revocations.contains_key(key) {
            return Err(KeyError::Revoked);
        }
        self.splitter.verify_server(stream)?;
        key.verify(&encode_statement(stream, self.generation), &self.signature)
    }
}

fn encode_statement(stream: StreamId, generation: Generation) -> Vec<u8> {
    Domain::Generation.encode_statement(stream, &[&generation.0.to_be_bytes()])
}
