//! Lets a member's teammates name its account to a splitter, without learning it.

use std::fmt;

use bytes::Bytes;
use chacha20poly1305::{AeadInPlace, ChaCha20Poly1305, KeyInit, Nonce};
use serde::{Deserialize, Serialize};

use crate::{AccountId, PeerId, SecretKey};

/// The account under which a splitter admitted an identity, encrypted and authenticated. Rosters
/// carry it and reports return it, so a ban finds the account after every member table is lost.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountSeal {
    nonce: [u8; 8],
    ciphertext: [u8; 32],
    tag: [u8; 16],
}

/// It follows from a splitter's own key, so an edge cannot make the seals of a core node.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct AccountSealKey([u8; 32]);

/// What shows another node under which account an identity was admitted. Spools store its encoding.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum AccountEvidence {
    Seal(AccountSeal),
    /// One that is bound to the identity. An edge keeps it or the pass, because no core node accepts its seals.
    Ticket(Bytes),
    Pass(Box<super::AccountPass>),
}

impl fmt::Debug for AccountSealKey {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.write_str("AccountSealKey")
    }
}

impl AccountSeal {
    pub const WIRE_SIZE: usize = size_of::<Self>();
}

impl AccountSealKey {
    pub fn new(splitter_key: &SecretKey) -> Self {
        Self(blake3::derive_key(
            "proofcast 4 account seal",
            &splitter_key.to_bytes(),
        ))
    }

    pub fn seal_account(&self, peer_id: PeerId, account: AccountId) -> AccountSeal {
        // Each `peer_id` has its own cipher key, so `nonce` has to differ only between its accounts.
        let hash = blake3::keyed_hash(&self.0, [peer_id.0, account.0].as_flattened());
        let nonce = std::array::from_fn(|index| hash.as_bytes()[index]);
        let mut ciphertext = account.0;
        let tag = (self.create_cipher(peer_id))
            .encrypt_in_place_detached(&pad_nonce(nonce), &[], &mut ciphertext)
            .expect("32 bytes are below the cipher's limit");
        AccountSeal {
            nonce,
            ciphertext,
            tag: tag.into(),
        }
    }

    /// Returns `None` unless this key created `seal` for `peer_id`.
    pub fn open_seal(&self, peer_id: PeerId, seal: AccountSeal) -> Option<AccountId> {
        let mut bytes = seal.ciphertext;
        (self.create_cipher(peer_id))
            .decrypt_in_place_detached(&pad_nonce(seal.nonce), &[], &mut bytes, &seal.tag.into())
            .ok()?;
        Some(AccountId(bytes))
    }

    fn create_cipher(&self, peer_id: PeerId) -> ChaCha20Poly1305 {
        ChaCha20Poly1305::new(blake3::keyed_hash(&self.0, &peer_id.0).as_bytes().into())
    }
}

fn pad_nonce(bytes: [u8; 8]) -> Nonce {
    let mut nonce = Nonce::default();
    nonce[..bytes.len()].copy_from_slice(&bytes);
    nonce
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PublicKey;

    #[test]
    fn seal_opens_only_for_its_identity_and_key() {
        let [key, other_key] =
            [[1; 32], [2; 32]].map(|secret| AccountSealKey::new(&SecretKey::from_bytes(&secret)));
        let ([peer_id, other_id], account) =
            ([[3; 32], [4; 32]].map(PublicKey), AccountId([5; 32]));
        let seal = key.seal_account(peer_id, account);
        assert_eq!(key.open_seal(peer_id, seal), Some(account));
        assert_eq!(key.open_seal(other_id, seal), None);
        assert_eq!(other_key.open_seal(peer_id, seal), None);
        let other_seal = key.seal_account(other_id, account);
        assert!(seal.nonce != other_seal.nonce && seal.ciphertext != other_seal.ciphertext);

        assert_eq!(
            crate::wire::encode_message(&seal).len(),
            AccountSeal::WIRE_SIZE
        );
    }
}
