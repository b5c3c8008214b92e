//! Lets a member continue its session at another group when its own is lost.

use bytes::Bytes;
use chacha20poly1305::aead::Aead;
use chacha20poly1305::{KeyInit, XChaCha20Poly1305};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::{decode_message, encode_message};
use crate::{BlockId, StreamId};

/// What a splitter knows of a member, encrypted and authenticated. The member only stores it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MoveToken {
    nonce: [u8; 24],
    ciphertext: Bytes,
}

/// Asks a splitter of another group to host the sender's team.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct MoveRequest {
    pub token: MoveToken,
    /// The first block that the sender has not played.
    pub next_block: BlockId,
}

/// All splitters of a stream derive the same one.
#[derive(Clone)]
pub struct MoveTokenKey(XChaCha20Poly1305);

impl MoveTokenKey {
    /// `secret` is shared by all splitters of `stream`, and may be that of other streams too.
    pub fn new(secret: &[u8; 32], stream: StreamId) -> Self {
        let material = [*secret, stream.to_bytes()];
        let key = blake3::derive_key("proofcast 4 move token", material.as_flattened());
        Self(XChaCha20Poly1305::new(&key.into()))
    }

    /// `nonce` must be random.
    pub fn seal_token(&self, nonce: [u8; 24], contents: &impl Serialize) -> MoveToken {
        let ciphertext = (self.0.encrypt(&nonce.into(), &*encode_message(contents)))
            .expect("a member's record is below the cipher's limit of 256 GiB");
        MoveToken {
            nonce,
            ciphertext: ciphertext.into(),
        }
    }

    /// Returns `None` unless a splitter of the stream has sealed `token`.
    pub fn open_token<Contents: DeserializeOwned>(&self, token: &MoveToken) -> Option<Contents> {
        let bytes = self.0.decrypt(&token.nonce.into(), &*token.ciphertext);
        decode_message(&bytes.ok()?).ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::PublicKey;

    #[test]
    fn token_opens_only_unaltered_and_for_its_stream() {
        let [stream, other_stream] =
            [1, 2].map(|byte| StreamId::from_root_key(PublicKey([byte; 32])));
        let key = MoveTokenKey::new(&[1; 32], stream);
        let token = key.seal_token([7; 24], &(3u16, 500u16));
        assert_eq!(key.open_token(&token), Some((3u16, 500u16)));
        for other_key in [([2; 32], stream), ([1; 32], other_stream)] {
            let other_key = MoveTokenKey::new(&other_key.0, other_key.1);
            assert_eq!(other_key.open_token::<(u16, u16)>(&token), None);
        }
        let bytes = encode_message(&token);
        for index in 0..bytes.len() {
            let mut altered = bytes.to_vec();
            altered[index] ^= 1;
            let opened = decode_message(&altered).map(|token| key.open_token::<(u16, u16)>(&token));
            assert_eq!(opened.ok().flatten(), None);
        }
    }
}
