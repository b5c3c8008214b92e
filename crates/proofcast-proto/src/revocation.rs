//! The root key's permanent withdrawal of every certificate of a key.

use litemap::LiteMap;
use serde::{Deserialize, Serialize};

use crate::keys::Domain;
use crate::wire::{Malformed, Reader};
use crate::{EpochCertificate, KeyError, PublicKey, SecretKey, Signature, StreamId, VerifiedEpoch};

/// It holds in every stream of the broadcaster, and verifies itself, so any channel may carry it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Revocation {
    pub subject: PublicKey,
    pub signature: Signature,
}

/// The verified revocations that one process knows. Only the root key can make it grow.
#[derive(Clone, Debug)]
pub struct RevocationList {
    stream: StreamId,
    revocations: LiteMap<PublicKey, Revocation>,
}

impl Revocation {
    pub fn issue(root: &SecretKey, subject: PublicKey) -> Self {
        let signature = root.sign(&Self::encode_statement(root.public_key(), subject));
        Self { subject, signature }
    }

    pub fn verify(&self, root_key: PublicKey) -> Result<(), KeyError> {
        root_key.verify(
            &Self::encode_statement(root_key, self.subject),
            &self.signature,
        )
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        [&self.subject.0, self.signature.as_bytes()].concat()
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Malformed> {
        Reader::read_all(bytes, |reader| {
            Ok(Self {
                subject: PublicKey(reader.read_array()?),
                signature: Signature::read(reader)?,
            })
        })
    }

    fn encode_statement(root_key: PublicKey, subject: PublicKey) -> Vec<u8> {
        Domain::Revocation.encode_statement(StreamId::from_root_key(root_key), &[&subject.0])
    }
}

impl RevocationList {
    pub fn new(stream: StreamId) -> Self {
        Self {
            stream,
            revocations: LiteMap::new(),
        }
    }

    pub fn stream(&self) -> StreamId {
        self.stream
    }

    /// Returns whether `revocation` is valid and was not known.
    pub fn insert_revocation(&mut self, revocation: Revocation) -> bool {
        let is_new = !self.contains_key(revocation.subject)
            && revocation.verify(self.stream.root_key()).is_ok();
        if is_new {
            self.revocations.insert(revocation.subject, revocation);
        }
        is_new
    }

    pub fn contains_key(&self, key: PublicKey) -> bool {
        self.revocations.contains_key(&key)
    }

    /// Returns whether a revoked key certified `epoch`.
    pub fn contains_epoch(&self, epoch: &VerifiedEpoch) -> bool {
        self.contains_key(epoch.certificate().splitter.subject)
    }

    pub fn list_revocations(&self) -> impl ExactSizeIterator<Item = Revocation> {
        self.revocations.values().copied()
    }

    /// Like [`EpochCertificate::verify_any_rendition`], but fails for the epoch of a revoked key.
    pub fn verify_epoch(&self, certificate: &EpochCertificate) -> Result<VerifiedEpoch, KeyError> {
        if self.contains_key(certificate.splitter.subject) {
            return Err(KeyError::Revoked);
        }
        certificate.verify_any_rendition(self.stream)
    }
}
