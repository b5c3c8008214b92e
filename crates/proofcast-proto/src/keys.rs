//! Ed25519 keys and the certificate chain: root, splitter, epoch.

mod agreement;
pub(crate) mod cipher;
#[cfg(feature = "lab")]
pub mod shared_results;
mod signer;

use std::fmt;
use std::num::NonZeroU64;
use std::str::FromStr;

use ed25519_dalek::{SigningKey, VerifyingKey};
use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use self::agreement::KeyAgreement;
#[cfg(feature = "lab")]
use self::shared_results::share_result;
use self::signer::Signer;
use crate::wire::{Malformed, Reader};
use crate::{Epoch, StreamId, StreamName};

/// Part of every signed statement. It is independent of the wire protocol's version, because stored
/// certificates and proofs must stay valid when that changes.
const STATEMENT_VERSION: u8 = 1;

/// An Ed25519 secret key.
#[derive(Clone, Debug)]
pub struct SecretKey(SigningKey, Signer, KeyAgreement);

/// An Ed25519 public key. Its text form is 64 hexadecimal digits.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct PublicKey(pub [u8; 32]);

/// A viewer is identified by its public key.
pub type PeerId = PublicKey;

/// An Ed25519 signature: the point `R` and the scalar `S`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Signature(pub [[u8; 32]; 2]);

/// The root key's word that `subject` has `role` in every stream of the broadcaster.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Certificate {
    pub role: Role,
    pub subject: PublicKey,
    pub expires_at_unix_s: Option<NonZeroU64>,
    pub signature: Signature,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Role {
    Splitter,
    Monitor,
    /// Serves viewers as a splitter does, but certifies no epoch.
    Edge(EdgeScope),
}

/// The groups as whose member an edge may link to other nodes.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum EdgeScope {
    AnyGroup,
    /// The start of the SHA-256 hash of the group's name. A name that is made to collide is no other group's.
    Group([u8; 8]),
}

/// A certified splitter's word that `key` signs the manifests of `epoch`.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct EpochCertificate {
    pub splitter: Certificate,
    pub stream_name: StreamName,
    pub epoch: Epoch,
    /// The first epoch of the unbroken series of takeovers that led to this one.
    pub lineage: Epoch,
    pub key: PublicKey,
    pub signature: Signature,
}

/// An epoch whose certificate chain leads to the root key. Only verification constructs it.
#[derive(Clone, Debug)]
pub struct VerifiedEpoch {
    stream: StreamId,
    certificate: EpochCertificate,
}

#[derive(Debug, thiserror::Error, PartialEq, Eq)]
pub enum KeyError {
    #[error("a public key must be 64 hexadecimal digits")]
    InvalidText,
    #[error("the certificate is for role {actual:?}, expected {expected:?}")]
    WrongRole { expected: Role, actual: Role },
    #[error("the signature does not verify under the expected key")]
    InvalidSignature,
    #[error("the epoch belongs to another stream")]
    WrongStream,
    #[error("the key is revoked")]
    Revoked,
}

/// The type tag that separates the signed statements from each other.
#[derive(Clone, Copy)]
pub(crate) enum Domain {
    Certificate = 1,
    Epoch = 2,
    Manifest = 3,
    Relay = 4,
    Content = 5,
    Attestation = 6,
    Stream = 7,
    Revocation = 8,
    Live = 9,
    Join = 10,
    Welcome = 11,
    StreamHistory = 12,
    Chunk = 13,
    Generation = 15,
    EpochDescription = 16,
    StartupHeader = 17,
    MatchEnd = 18,
    SealTime = 24,
    Bulletin = 32,
    AccountPass = 48,
}

impl SecretKey {
    pub fn from_bytes(seed: &[u8; 32]) -> Self {
        Self(
            SigningKey::from_bytes(seed),
            Signer::default(),
            KeyAgreement::default(),
        )
    }

    pub fn to_bytes(&self) -> [u8; 32] {
        self.0.to_bytes()
    }

    pub fn public_key(&self) -> PublicKey {
        PublicKey(self.0.verifying_key().to_bytes())
    }

    pub(crate) fn sign(&self, statement: &[u8]) -> Signature {
        let signature = self.1.sign_statement(&self.0, statement);
        Signature([*signature.r_bytes(), *signature.s_bytes()])
    }

    /// Returns a key for the purpose `context` that only this key's holder and that of `peer` can
    /// derive, and that differs for each `binding`. Returns `None` for a weak `peer`.
    pub fn derive_shared_key(
        &self,
        peer: &PublicKey,
        context: &str,
        binding: &[u8],
    ) -> Option<[u8; 32]> {
        let secret = self.compute_shared_secret(peer)?;
        Some(blake3::derive_key(context, &[&secret, binding].concat()))
    }

    /// Computes X25519 with the Montgomery forms of both keys. Returns `None` for a weak `peer`.
    pub(crate) fn compute_shared_secret(&self, peer: &PublicKey) -> Option<[u8; 32]> {
        // Both ends get the same secret, so their order is not part of the inputs.
        let own = self.public_key();
        share_result(&[&own.0.min(peer.0), &own.0.max(peer.0)], || {
            self.2.compute_secret(&self.0, peer)
        })
    }
}

impl PublicKey {
    /// Returns whether the bytes are the canonical encoding of a point of prime order. Any other
    /// key could make signatures on which verifiers disagree.
    pub fn is_valid(&self) -> bool {
        self.decompress()
            .map(|key| key.to_edwards())
            .is_some_and(|point| point.compress().0 == self.0 && point.is_torsion_free())
    }

    pub(crate) fn verify(&self, statement: &[u8], signature: &Signature) -> Result<(), KeyError> {
        share_result(&[&self.0, signature.as_bytes(), statement], || {
            let signature =
                ed25519_dalek::Signature::from_components(signature.0[0], signature.0[1]);
            self.decompress()?
                .verify_strict(statement, &signature)
                .ok()?;
            Some([0; 32])
        })
        .map(drop)
        .ok_or(KeyError::InvalidSignature)
    }

    fn decompress(&self) -> Option<VerifyingKey> {
        VerifyingKey::from_bytes(&self.0)
            .ok()
            .filter(|key| !key.is_weak())
    }
}

impl fmt::Display for PublicKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&hex::encode(self.0))
    }
}

impl fmt::Debug for PublicKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, formatter)
    }
}

impl FromStr for PublicKey {
    type Err = KeyError;

    fn from_str(text: &str) -> Result<Self, KeyError> {
        let bytes = hex::decode(text).ok();
        bytes
            .and_then(|bytes| bytes.try_into().ok())
            .map(Self)
            .ok_or(KeyError::InvalidText)
    }
}

impl Signature {
    pub fn as_bytes(&self) -> &[u8] {
        self.0.as_flattened()
    }

    pub(crate) fn read(reader: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self([reader.read_array()?, reader.read_array()?]))
    }
}

impl Role {
    pub fn is_edge(self) -> bool {
        matches!(self, Self::Edge(_))
    }

    fn to_bytes(self) -> Vec<u8> {
        match self {
            Self::Splitter => vec![1],
            Self::Monitor => vec![2],
            Self::Edge(EdgeScope::AnyGroup) => vec![3],
            Self::Edge(EdgeScope::Group(hash)) => [&[4][..], &hash].concat(),
        }
    }
}

impl EdgeScope {
    pub fn for_group(name: &str) -> Self {
        let hash = Sha256::digest(name);
        Self::Group(std::array::from_fn(|index| hash[index]))
    }

    pub fn covers_group(self, name: &str) -> bool {
        self == Self::AnyGroup || self == Self::for_group(name)
    }
}

impl Certificate {
    /// Issues a certificate that never expires.
    pub fn issue(root: &SecretKey, role: Role, subject: PublicKey) -> Self {
        Self::issue_with_expiry(root, role, subject, None)
    }

    pub fn issue_with_expiry(
        root: &SecretKey,
        role: Role,
        subject: PublicKey,
        expires_at_unix_s: Option<NonZeroU64>,
    ) -> Self {
        let mut certificate = Self {
            role,
            subject,
            expires_at_unix_s,
            signature: Signature([[0; 32]; 2]),
        };
        certificate.signature = root.sign(&certificate.encode_statement(root.public_key()));
        certificate
    }

    /// Checks the role and the root key's signature, but neither expiry nor revocation.
    pub fn verify(&self, stream: StreamId, expected: Role) -> Result<(), KeyError> {
        if self.role != expected {
            return Err(KeyError::WrongRole {
                expected,
                actual: self.role,
            });
        }
        let root_key = stream.root_key();
        root_key.verify(&self.encode_statement(root_key), &self.signature)
    }

    /// The same for a key that serves viewers: that of a splitter or of an edge.
    pub fn verify_server(&self, stream: StreamId) -> Result<(), KeyError> {
        match self.role {
            Role::Edge(_) => self.verify(stream, self.role),
            Role::Splitter | Role::Monitor => self.verify(stream, Role::Splitter),
        }
    }

    /// Returns the time until the expiry, which is negative after it, or `None` without one.
    pub fn get_remaining_s(&self, unix_time_s: u64) -> Option<i64> {
        let convert_time = |time| i64::try_from(time).unwrap_or(i64::MAX);
        Some(convert_time(self.expires_at_unix_s?.get()) - convert_time(unix_time_s))
    }

    pub fn is_expired(&self, unix_time_s: u64) -> bool {
        self.get_remaining_s(unix_time_s)
            .is_some_and(i64::is_negative)
    }

    pub fn to_bytes(&self) -> Vec<u8> {
        [self.encode_without_expiry(), self.encode_expiry()].concat()
    }

    pub fn from_bytes(bytes: &[u8]) -> Result<Self, Malformed> {
        Reader::read_all(bytes, |reader| {
            let mut certificate = Self::read(reader)?;
            if bytes.len() > certificate.encode_without_expiry().len() {
                let expiry = NonZeroU64::new(reader.read_u64()?);
                certificate.expires_at_unix_s = Some(expiry.ok_or(Malformed("the expiry is 0"))?);
            }
            Ok(certificate)
        })
    }

    fn encode_without_expiry(&self) -> Vec<u8> {
        [
            &self.role.to_bytes()[..],
            &self.subject.0,
            self.signature.as_bytes(),
        ]
        .concat()
    }

    fn encode_expiry(&self) -> Vec<u8> {
        Vec::from_iter(
            self.expires_at_unix_s
                .iter()
                .flat_map(|expiry| expiry.get().to_be_bytes()),
        )
    }

    fn read(reader: &mut Reader) -> Result<Self, Malformed> {
        let role = match reader.read_u8()? {
            1 => Role::Splitter,
            2 => Role::Monitor,
            3 => Role::Edge(EdgeScope::AnyGroup),
            4 => Role::Edge(EdgeScope::Group(reader.read_array()?)),
            _ => return Err(Malformed("unknown certificate role")),
        };
        Ok(Self {
            role,
            subject: PublicKey(reader.read_array()?),
            expires_at_unix_s: None,
            signature: Signature::read(reader)?,
        })
    }

    fn encode_statement(&self, root_key: PublicKey) -> Vec<u8> {
        Domain::Certificate.encode_statement(
            StreamId::from_root_key(root_key),
            &[
                &self.role.to_bytes(),
                &self.subject.0,
                &self.encode_expiry(),
            ],
        )
    }
}

impl EpochCertificate {
    /// The lineage in the certificate that announces an epoch. Every viewer holds that one before the
    /// epoch has started, so it must not count as evidence of a start.
    pub const ANNOUNCED_LINEAGE: Epoch = Epoch(0);

    pub fn verify(&self, stream: StreamId) -> Result<VerifiedEpoch, KeyError> {
        if self.stream_name != stream.name() {
            return Err(KeyError::WrongStream);
        }
        self.splitter.verify(stream, Role::Splitter)?;
        self.splitter
            .subject
            .verify(&self.encode_statement(stream), &self.signature)?;
        Ok(VerifiedEpoch {
            stream,
            certificate: self.clone(),
        })
    }

    /// Certifies `key` for `epoch`. `splitter_key` must be the subject of `splitter`.
    pub fn issue(
        stream: StreamId,
        splitter_key: &SecretKey,
        splitter: Certificate,
        epoch: Epoch,
        lineage: Epoch,
        key: PublicKey,
    ) -> Self {
        let mut certificate = Self {
            splitter,
            stream_name: stream.name(),
            epoch,
            lineage,
            key,
            signature: Signature([[0; 32]; 2]),
        };
        certificate.signature = splitter_key.sign(&certificate.encode_statement(stream));
        certificate
    }

    /// Omits the expiry and the stream name, which a proof has in its extension.
    pub(crate) fn to_bytes(&self) -> Vec<u8> {
        [
            &self.splitter.encode_without_expiry(),
            &self.encode_fields(),
            self.signature.as_bytes(),
        ]
        .concat()
    }

    pub(crate) fn read(reader: &mut Reader) -> Result<Self, Malformed> {
        Ok(Self {
            splitter: Certificate::read(reader)?,
            stream_name: StreamName::DEFAULT,
            epoch: Epoch(reader.read_u32()?),
            lineage: Epoch(reader.read_u32()?),
            key: PublicKey(reader.read_array()?),
            signature: Signature::read(reader)?,
        })
    }

    fn encode_statement(&self, stream: StreamId) -> Vec<u8> {
        Domain::Epoch.encode_statement(stream, &[&self.encode_fields()])
    }

    fn encode_fields(&self) -> Vec<u8> {
        [
            &self.epoch.0.to_be_bytes()[..],
            &self.lineage.0.to_be_bytes(),
            &self.key.0,
        ]
        .concat()
    }
}

impl VerifiedEpoch {
    pub fn stream(&self) -> StreamId {
        self.stream
    }

    pub fn number(&self) -> Epoch {
        self.certificate.epoch
    }

    pub fn certificate(&self) -> &EpochCertificate {
        &self.certificate
    }
}

impl Domain {
    /// Returns the 11 bytes that start every signed or hashed statement.
    pub fn get_prefix(self) -> [u8; 11] {
        let mut prefix = *b"proofcast\0\0";
        prefix[9..].copy_from_slice(&[self as u8, STATEMENT_VERSION]);
        prefix
    }

    pub fn encode_statement(self, stream: StreamId, fields: &[&[u8]]) -> Vec<u8> {
        let mut statement = [&self.get_prefix()[..], &stream.to_bytes()].concat();
        fields
            .iter()
            .for_each(|field| statement.extend_from_slice(field));
        statement
    }
}

#[cfg(not(feature = "lab"))]
fn share_result<T>(_inputs: &[&[u8]], compute_result: impl FnOnce() -> T) -> T {
    compute_result()
}
