//! Authenticates a welcome to a viewer whose TLS connection ends at a gateway.

use serde::{Deserialize, Serialize};
use sha2::{Digest, Sha256};

use super::{Join, Welcome, encode_message};
use crate::keys::Domain;
use crate::{KeyError, PublicKey, RevocationList, SecretKey, Signature, StreamId};

/// Makes a join unique, so that no recorded [`WelcomeSignature`] fits it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct JoinNonce(pub [u8; 16]);

/// The SHA-256 of an encoded [`Join`] that has a [`JoinNonce`].
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct JoinDigest([u8; 32]);

/// The splitter key's statement that a welcome answers one join.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WelcomeSignature {
    /// The subjects of the splitter's revocations, so that a gateway cannot omit one.
    revoked_keys: Vec<PublicKey>,
    signature: Signature,
}

/// Why a viewer rejects a welcome that has passed through a gateway, or is an edge's.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[non_exhaustive]
pub enum WelcomeError {
    #[error("the gateway has removed the signature from the answer to the join")]
    Unsigned,
    #[error("the gateway has altered the join or its answer")]
    Altered,
    #[error("the gateway has not passed on a revocation")]
    MissingRevocation,
    #[error("the broadcaster has revoked the splitter's key")]
    RevokedKey,
    #[error(
        "the splitter's certificate has expired by this computer's clock; if the clock is right, the broadcaster must renew it"
    )]
    ExpiredCertificate,
    #[error("the edge's stream is over a minute old by this computer's clock; check the clock")]
    OutdatedStream,
}

impl JoinDigest {
    /// Returns `None` unless `join` has a nonce.
    pub fn from_join(join: &Join) -> Option<Self> {
        (join.nonce).map(|_| Self(Sha256::digest(encode_message(join)).into()))
    }
}

impl WelcomeSignature {
    /// `splitter_key` must be the one that has certified the generation of `welcome`.
    pub fn sign(
        stream: StreamId,
        splitter_key: &SecretKey,
        join: JoinDigest,
        welcome: &Welcome,
        revocations: &RevocationList,
    ) -> Self {
        let revoked_keys =
            Vec::from_iter((revocations.list_revocations()).map(|revocation| revocation.subject));
        Self {
            signature: splitter_key.sign(&encode_statement(stream, join, welcome, &revoked_keys)),
            revoked_keys,
        }
    }

    /// Checks that a key in force at `unix_time_s` has answered `join` with `welcome`, and that
    /// `revocations` has all that the signer had.
    pub fn verify(
        &self,
        join: JoinDigest,
        welcome: &Welcome,
        revocations: &RevocationList,
        unix_time_s: u64,
    ) -> Result<(), WelcomeError> {
        welcome.generation.verify(revocations)?;
        let splitter = &welcome.generation.splitter;
        let statement = encode_statement(revocations.stream(), join, welcome, &self.revoked_keys);
        splitter.subject.verify(&statement, &self.signature)?;
        if splitter.is_expired(unix_time_s) {
            Err(WelcomeError::ExpiredCertificate)
        } else if !(self.revoked_keys.iter()).all(|key| revocations.contains_key(*key)) {
            Err(WelcomeError::MissingRevocation)
        } else {
            Ok(())
        }
    }
}

impl From<KeyError> for WelcomeError {
    fn from(error: KeyError) -> Self {
        match error {
            KeyError::Revoked => Self::RevokedKey,
            _ => Self::Altered,
        }
    }
}

fn encode_statement(
    stream: StreamId,
    join: JoinDigest,
    welcome: &Welcome,
    revoked_keys: &[PublicKey],
) -> Vec<u8> {
    let fields = encode_message(&(welcome, revoked_keys));
    Domain::Welcome.encode_statement(stream, &[&join.0, &fields])
}
