//! Accountability: a relay's own signature on content that the splitter did not sign.

use bytes::{BufMut, Bytes};

use crate::keys::Domain;
use crate::wire::{Malformed, Reader};
use crate::{
    ChunkNumber, Content, ContentKind, EpochCertificate, KeyError, PeerId, PublicKey, SecretKey,
    Signature, StreamId, VerifiedEpoch, VerifiedManifest,
};

const MAGIC: &[u8; 7] = b"PCPROOF";
const FORMAT_VERSION: u8 = 1;

/// A claim that `accused` relayed a forgery. [`Proof::verify`] decides it.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Proof {
    pub epoch: EpochCertificate,
    pub accused: PeerId,
    pub statement: RelayStatement,
    pub signature: Signature,
    /// For a forged chunk, the genuine manifest. For a forged manifest, the forgery.
    pub manifest: Bytes,
}

/// What a relay signs: "under this epoch key, this number has the content with this digest".
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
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
    #[error("the proof has format version {0}; this program reads version {FORMAT_VERSION}")]
    UnsupportedVersion(u8),
    #[error("the proof's epoch is not certified by this stream's root key: {0}")]
    UncertifiedEpoch(KeyError),
    #[error("the chunk number does not belong to the proof's epoch")]
    WrongEpoch,
    #[error("the accused peer did not sign this content")]
    NotSignedByAccused,
    #[error("the manifest is not the one that the splitter signed for the chunk's block")]
    InvalidManifest,
    #[error("the content that the accused peer signed is genuine")]
    GenuineContent,
}

impl Proof {
    /// No valid proof is larger: its manifest arrived in one datagram.
    pub const MAX_SIZE: usize = 2_048;

    /// Decides the claim from the root public key alone.
    pub fn verify(&self, stream: StreamId) -> Result<Verdict, ProofError> {
        let epoch = self
            .epoch
            .verify(stream)
            .map_err(ProofError::UncertifiedEpoch)?;
        let RelayStatement {
            kind,
            number,
            digest,
        } = self.statement;
        if number.epoch() != epoch.number() {
            return Err(ProofError::WrongEpoch);
        }
        if !self
            .statement
            .is_signed_by(&epoch, &self.accused, &self.signature)
        {
            return Err(ProofError::NotSignedByAccused);
        }
        let manifest = VerifiedManifest::verify(&epoch, number.block(), self.manifest.clone());
        let is_genuine = match kind {
            ContentKind::Chunk => manifest
                .ok_or(ProofError::InvalidManifest)?
                .lists_digest(number, &digest),
            ContentKind::Manifest => {
                if Content::new(stream, kind, number, self.manifest.clone()).digest() != &digest {
                    return Err(ProofError::NotSignedByAccused);
                }
                manifest.is_some()
            }
        };
        if is_genuine {
            return Err(ProofError::GenuineContent);
        }
        Ok(Verdict {
            guilty_peer: self.accused,
            kind,
            number,
        })
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        let mut bytes = MAGIC.to_vec();
        bytes.put_u8(FORMAT_VERSION);
        bytes.put_slice(&self.epoch.to_bytes());
        bytes.put_slice(&self.accused.0);
        bytes.put_slice(&self.statement.encode_fields());
        bytes.put_slice(self.signature.as_bytes());
        bytes.put_u16(self.manifest.len() as u16);
        bytes.put_slice(&self.manifest);
        bytes
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, ProofError> {
        match bytes.strip_prefix(MAGIC).and_then(<[u8]>::split_first) {
            None => Err(ProofError::Malformed(Malformed(
                "it does not start with PCPROOF",
            ))),
            Some((&FORMAT_VERSION, _)) if bytes.len() > Self::MAX_SIZE => Err(
                ProofError::Malformed(Malformed("it is larger than 2,048 bytes")),
            ),
            Some((&FORMAT_VERSION, body)) => {
                Reader::read_all(body, Self::read).map_err(ProofError::Malformed)
            }
            Some((&version, _)) => Err(ProofError::UnsupportedVersion(version)),
        }
    }

    fn read(reader: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self {
            epoch: EpochCertificate::read(reader)?,
            accused: PublicKey(reader.read_array()?),
            statement: RelayStatement {
                kind: ContentKind::from_byte(reader.read_u8()?)?,
                number: ChunkNumber(reader.read_u64()?),
                digest: reader.read_array()?,
            },
            signature: Signature::read(reader)?,
            manifest: {
                let length = reader.read_u16()?;
                Bytes::copy_from_slice(reader.read_bytes(length.into())?)
            },
        })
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
