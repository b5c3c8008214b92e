//! ChaCha20-Poly1305 without associated data, for the messages that are many: chunks, notices and bulletins.
//!
//! AWS-LC is several times as fast as `chacha20poly1305`. As in [`super::signer`], only Linux uses it.

use bytes::Bytes;

#[cfg(target_os = "linux")]
use native as backend;
#[cfg(not(target_os = "linux"))]
use portable as backend;

/// Returns the ciphertext and its tag. A `nonce` must never recur under one `key` with another `plaintext`.
pub fn encrypt_bytes(key: &[u8; 32], nonce: [u8; 12], plaintext: &[u8]) -> Vec<u8> {
    backend::encrypt_bytes(key, nonce, plaintext)
        .expect("a message is below the cipher's limit of 256 GiB")
}

/// Returns `None` unless `ciphertext` was encrypted under `key` and `nonce`.
pub fn decrypt_bytes(key: &[u8; 32], nonce: [u8; 12], ciphertext: &[u8]) -> Option<Bytes> {
    backend::decrypt_bytes(key, nonce, ciphertext).map(Bytes::from)
}

#[cfg(target_os = "linux")]
mod native {
    use aws_lc_rs::aead::{Aad, CHACHA20_POLY1305, LessSafeKey, Nonce, UnboundKey};

    pub fn encrypt_bytes(key: &[u8; 32], nonce: [u8; 12], plaintext: &[u8]) -> Option<Vec<u8>> {
        let mut bytes = Vec::with_capacity(plaintext.len() + CHACHA20_POLY1305.tag_len());
        bytes.extend_from_slice(plaintext);
        let nonce = Nonce::assume_unique_for_key(nonce);
        (create_cipher(key)?.seal_in_place_append_tag(nonce, Aad::empty(), &mut bytes)).ok()?;
        Some(bytes)
    }

    pub fn decrypt_bytes(key: &[u8; 32], nonce: [u8; 12], ciphertext: &[u8]) -> Option<Vec<u8>> {
        let (mut bytes, nonce) = (ciphertext.to_vec(), Nonce::assume_unique_for_key(nonce));
        let plaintext = create_cipher(key)?.open_in_place(nonce, Aad::empty(), &mut bytes);
        let length = plaintext.ok()?.len();
        bytes.truncate(length);
        Some(bytes)
    }

    fn create_cipher(key: &[u8; 32]) -> Option<LessSafeKey> {
        UnboundKey::new(&CHACHA20_POLY1305, key)
            .ok()
            .map(LessSafeKey::new)
    }
}

#[cfg(any(test, not(target_os = "linux")))]
mod portable {
    use chacha20poly1305::aead::Aead;
    use chacha20poly1305::{ChaCha20Poly1305, KeyInit};

    pub fn encrypt_bytes(key: &[u8; 32], nonce: [u8; 12], plaintext: &[u8]) -> Option<Vec<u8>> {
        ChaCha20Poly1305::new(key.into())
            .encrypt(&nonce.into(), plaintext)
            .ok()
    }

    pub fn decrypt_bytes(key: &[u8; 32], nonce: [u8; 12], ciphertext: &[u8]) -> Option<Vec<u8>> {
        ChaCha20Poly1305::new(key.into())
            .decrypt(&nonce.into(), ciphertext)
            .ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn every_platform_decrypts_and_rejects_the_same_bytes() {
        let (key, nonce) = ([1; 32], [2; 12]);
        for length in [0, 1, 63, 64, 1_316] {
            let plaintext = vec![3; length];
            let ciphertext = encrypt_bytes(&key, nonce, &plaintext);
            assert_eq!(
                portable::encrypt_bytes(&key, nonce, &plaintext).unwrap(),
                ciphertext
            );
            for decrypt in [backend::decrypt_bytes, portable::decrypt_bytes] {
                assert_eq!(decrypt(&key, nonce, &ciphertext).unwrap(), plaintext);
                assert_eq!(decrypt(&key, [4; 12], &ciphertext), None);
                assert_eq!(decrypt(&key, nonce, &ciphertext[1..]), None);
            }
        }
    }
}
