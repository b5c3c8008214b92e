//! Accountability: a relay's own signature on content that the splitter did not sign.

use std::num::NonZeroU64;

use bytes::{BufMut, Bytes};
use serde::{Deserialize, Serialize};

use crate::keys::Domain;
use crate::wire::{Malformed, Reader};
use crate::{
    BlockId, ChunkNumber, Content, ContentKind, EpochCertificate, KeyError, PeerId, PublicKey,
    SecretKey, Signature, StreamId, StreamName, VerifiedEpoch, VerifiedManifest,
};

const MAGIC: &[u8; 7] = b"PCPROOF";

/// The format version of a proof names the kind of its [`Evidence`].
const MANIFEST_VERSION: u8 = 1;
const ATTESTATION_VERSION: u8 = 2;

/// Added to the version of a proof that ends with its certificate's expiry and its stream's name.
const EXTENSION_VERSION_OFFSET: u8 = 2;
const MAX_VERSION: u8 = ATTESTATION_VERSION + EXTENSION_VERSION_OFFSET;

/// A claim that `accused` relayed a forgery. [`Proof::verify`] decides it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proof {
    pub epoch: EpochCertificate,
    pub accused: PeerId,
    pub statement: RelayStatement,
    pub signature: Signature,
    pub evidence: Evidence,
}

/// What shows that the content of a relay statement is not the splitter's.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Evidence {
    /// For a forged chunk, the genuine manifest. For a forged manifest, the forgery.
    Manifest(Bytes),
    /// The epoch key's signature that its holder had the relay signature before it issued the number.
    Attestation(Signature),
}

/// A relay statement that `accused` is said to have signed. It proves nothing without [`Evidence`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Accusation {
    pub accused: PeerId,
    pub statement: RelayStatement,
    pub signature: Signature,
}

/// What a relay signs: "under this epoch key, this number has the content with this digest".
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct RelayStatement {
    pub kind: ContentKind,
    pub number: ChunkNumber,
    pub digest: [u8; 32],
}

/// The result of a valid proof. Only verification constructs it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[non_exhaustive]
pub struct Verdict {
    pub guilty_peer: PeerId,
    pub kind: ContentKind,
    pub number: ChunkNumber,
}

#[derive(Debug, thiserror::Error, PartialEq, Eq)]
pub enum ProofError {
    #[error("the proof is malformed: {0}")]
    Malformed(Malformed),
    #[error("the proof has format version {0}; this program reads versions 1 to {MAX_VERSION}")]
    UnsupportedVersion(u8),
    #[error("the proof's epoch is not certified by this stream's root key: {0}")]
    UncertifiedEpoch(KeyError),
    #[error("the chunk number does not belong to the proof's epoch")]
    WrongEpoch,
    #[error("the accused peer did not sign this content")]
    NotSignedByAccused,
    #[error("the manifest is not the one that the splitter signed for the chunk's block")]
    InvalidManifest,
    #[error("the splitter did not attest that it held this signature before it issued the number")]
    InvalidAttestation,
    #[error("the content that the accused peer signed is genuine")]
    GenuineContent,
}

impl Proof {
    /// No valid proof is larger: its manifest arrived in one datagram.
    pub const MAX_SIZE: usize = 2_048;

    /// Decides the claim from the root public key alone, so `stream` may be any stream of the
    /// broadcaster. The result depends neither on the time nor on revocations.
    pub fn verify(&self, stream: StreamId) -> Result<Verdict, ProofError> {
        self.verify_in_epoch(&self.verify_epoch(stream)?)
    }

    /// The first half of [`Self::verify`], whose result the proofs of one epoch can share.
    pub fn verify_epoch(&self, stream: StreamId) -> Result<VerifiedEpoch, ProofError> {
        (self.epoch.verify(stream.with_name(self.epoch.stream_name)))
            .map_err(ProofError::UncertifiedEpoch)
    }

    /// The second half.
    pub fn verify_in_epoch(&self, epoch: &VerifiedEpoch) -> Result<Verdict, ProofError> {
        let RelayStatement { kind, number, .. } = self.statement;
        if *epoch.certificate() != self.epoch || number.epoch() != epoch.number() {
            return Err(ProofError::WrongEpoch);
        }
        if !self
            .statement
            .is_signed_by(epoch, &self.accused, &self.signature)
        {
            return Err(ProofError::NotSignedByAccused);
        }
        match &self.evidence {
            Evidence::Manifest(manifest) => self.verify_manifest(epoch, manifest)?,
            Evidence::Attestation(attestation) => {
                let statement = self.to_accusation().encode_attestation(epoch.stream());
                (self.epoch.key.verify(&statement, attestation))
                    .map_err(|_| ProofError::InvalidAttestation)?;
            }
        }
        Ok(Verdict {
            guilty_peer: self.accused,
            kind,
            number,
        })
    }

    pub fn to_accusation(&self) -> Accusation {
        Accusation {
            accused: self.accused,
            statement: self.statement,
            signature: self.signature,
        }
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let (version, evidence) = match &self.evidence {
            Evidence::Manifest(manifest) => (MANIFEST_VERSION, &manifest[..]),
            Evidence::Attestation(attestation) => (ATTESTATION_VERSION, attestation.as_bytes()),
        };
        let mut bytes = MAGIC.to_vec();
        let extension = self.encode_extension();
        bytes.put_u8(version + EXTENSION_VERSION_OFFSET * u8::from(extension.is_some()));
        bytes.put_slice(&self.epoch.to_bytes());
        bytes.put_slice(&self.to_accusation().encode_fields());
        bytes.put_u16(evidence.len() as u16);
        bytes.put_slice(evidence);
        bytes.put_slice(&extension.unwrap_or_default());
        bytes
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, ProofError> {
        match bytes.strip_prefix(MAGIC).and_then(<[u8]>::split_first) {
            None => Err(Malformed("it does not start with PCPROOF")),
            Some((&version, _)) if !(MANIFEST_VERSION..=MAX_VERSION).contains(&version) => {
                return Err(ProofError::UnsupportedVersion(version));
            }
            Some(_) if bytes.len() > Self::MAX_SIZE => {
                Err(Malformed("it is larger than 2,048 bytes"))
            }
            Some((&version, body)) => Reader::read_all(body, |reader| Self::read(reader, version)),
        }
        .map_err(ProofError::Malformed)
    }

    fn verify_manifest(&self, epoch: &VerifiedEpoch, bytes: &Bytes) -> Result<(), ProofError> {
        let RelayStatement {
            kind,
            number,
            digest,
        } = self.statement;
        let manifest = VerifiedManifest::verify(epoch, number.block(), bytes.clone());
        let is_genuine = match kind {
            ContentKind::Chunk => manifest
                .ok_or(ProofError::InvalidManifest)?
                .lists_digest(number, &digest),
            ContentKind::Manifest => {
                if Content::new(epoch.stream(), kind, number, bytes.clone()).digest() != &digest {
                    return Err(ProofError::NotSignedByAccused);
                }
                manifest.is_some()
            }
        };
        if is_genuine {
            return Err(ProofError::GenuineContent);
        }
        Ok(())
    }

    /// Returns `None` for the default stream under a certificate that never expires.
    fn encode_extension(&self) -> Option<Vec<u8>> {
        let expiry = self
            .epoch
            .splitter
            .expires_at_unix_s
            .map_or(0, NonZeroU64::get);
        let name = self.epoch.stream_name.as_str().as_bytes();
        (expiry != 0 || !name.is_empty())
            .then(|| [&expiry.to_be_bytes()[..], &[name.len() as u8], name].concat())
    }

    fn read(reader: &mut Reader, version: u8) -> Result<Self, Malformed> {
        if version <= EXTENSION_VERSION_OFFSET {
            return Self::read_without_extension(reader, version);
        }
        let mut proof = Self::read_without_extension(reader, version - EXTENSION_VERSION_OFFSET)?;
        proof.epoch.splitter.expires_at_unix_s = NonZeroU64::new(reader.read_u64()?);
        let name_length = reader.read_u8()?;
        proof.epoch.stream_name = StreamName::from_bytes(reader.read_bytes(name_length.into())?)
            .or(Err(Malformed("its stream name is invalid")))?;
        proof
            .encode_extension()
            .ok_or(Malformed("its extension is empty"))?;
        Ok(proof)
    }

    fn read_without_extension(reader: &mut Reader, version: u8) -> Result<Self, Malformed> {
        Ok(Self {
            epoch: EpochCertificate::read(reader)?,
            accused: PublicKey(reader.read_array()?),
            statement: RelayStatement {
                kind: ContentKind::from_byte(reader.read_u8()?)?,
                number: ChunkNumber(reader.read_u64()?),
                digest: reader.read_array()?,
            },
            signature: Signature::read(reader)?,
            evidence: {
                let length = reader.read_u16()?;
                let bytes = reader.read_bytes(length.into())?;
                if version == MANIFEST_VERSION {
                    Evidence::Manifest(Bytes::copy_from_slice(bytes))
                } else {
                    Evidence::Attestation(Reader::read_all(bytes, Signature::read)?)
                }
            },
        })
    }
}

impl Accusation {
    /// Returns whether the number is in the epoch of `next_block`, and not in an earlier block.
    pub fn is_unissued(&self, next_block: BlockId) -> bool {
        let block = self.statement.number.block();
        block.epoch() == next_block.epoch() && block >= next_block
    }

    /// Signs that the number is not issued yet, or returns `None` if it may be. No content of
    /// `next_block` or a later block may have been sent under `epoch_key`, the key of `epoch`.
    /// The relay signature is not checked: [`Proof::verify`] decides the result.
    pub fn attest_unissued(
        self,
        epoch: &VerifiedEpoch,
        epoch_key: &SecretKey,
        next_block: BlockId,
    ) -> Option<Proof> {
        self.is_unissued(next_block).then(|| {
            let attestation = epoch_key.sign(&self.encode_attestation(epoch.stream()));
            self.into_proof(epoch, Evidence::Attestation(attestation))
        })
    }

    pub fn into_proof(self, epoch: &VerifiedEpoch, evidence: Evidence) -> Proof {
        Proof {
            epoch: epoch.certificate().clone(),
            accused: self.accused,
            statement: self.statement,
            signature: self.signature,
            evidence,
        }
    }

    /// The statement covers the relay signature, so it fits no signature that is made later.
    fn encode_attestation(&self, stream: StreamId) -> Vec<u8> {
        Domain::Attestation.encode_statement(stream, &[&self.encode_fields()])
    }

    fn encode_fields(&self) -> Vec<u8> {
        [
            &self.accused.0[..],
            &self.statement.encode_fields(),
            self.signature.as_bytes(),
        ]
        .concat()
    }
}

impl RelayStatement {
    pub fn new(content: &Content) -> Self {
        Self {
            kind: content.kind(),
            number: content.number(),
            digest: *content.digest(),
        }
    }

    pub fn sign(&self, epoch: &VerifiedEpoch, identity: &SecretKey) -> Signature {
        identity.sign(&self.encode(epoch))
    }

    pub fn is_signed_by(
        &self,
        epoch: &VerifiedEpoch,
        peer: &PeerId,
        signature: &Signature,
    ) -> bool {
        peer.verify(&self.encode(epoch), signature).is_ok()
    }

    /// Returns the exact bytes that are signed.
    pub fn encode(&self, epoch: &VerifiedEpoch) -> Vec<u8> {
        Domain::Relay.encode_statement(
            epoch.stream(),
            &[&epoch.certificate().key.0, &self.encode_fields()],
        )
    }

    fn encode_fields(&self) -> Vec<u8> {
        [
            &[self.kind as u8][..],
            &self.number.0.to_be_bytes(),
            &self.digest,
        ]
        .concat()
    }
}
