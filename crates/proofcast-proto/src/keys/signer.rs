//! Makes Ed25519 signatures, which are a quarter of the work of a team that pushes stripes.
//!
//! AWS-LC signs twice as fast as `ed25519-dalek`, and the signatures are equal, because Ed25519 is
//! deterministic. It is used only on Linux, so that browsers and apps build without it.

#[cfg(target_os = "linux")]
use std::sync::{Arc, OnceLock};

#[cfg(target_os = "linux")]
use aws_lc_rs::signature::Ed25519KeyPair;
use ed25519_dalek::{Signature, SigningKey};

/// Serves one key. Its setup costs as much as a signature, so it waits for the first.
#[derive(Clone, Debug, Default)]
pub(super) struct Signer {
    #[cfg(target_os = "linux")]
    key_pair: OnceLock<Arc<Ed25519KeyPair>>,
}

impl Signer {
    #[cfg(target_os = "linux")]
    pub fn sign_statement(&self, key: &SigningKey, statement: &[u8]) -> Signature {
        let key_pair = self.key_pair.get_or_init(|| {
            let key_pair = Ed25519KeyPair::from_seed_unchecked(key.as_bytes());
            Arc::new(key_pair.expect("any 32 bytes are a seed"))
        });
        Signature::from_slice(key_pair.sign(statement).as_ref()).expect("a signature has 64 bytes")
    }

    #[cfg(not(target_os = "linux"))]
    pub fn sign_statement(&self, key: &SigningKey, statement: &[u8]) -> Signature {
        ed25519_dalek::Signer::sign(key, statement)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn signatures_equal_those_of_other_platforms() {
        for byte in 0..=u8::MAX {
            let (key, statement) = (
                SigningKey::from_bytes(&[byte; 32]),
                vec![!byte; byte.into()],
            );
            assert_eq!(
                Signer::default().sign_statement(&key, &statement),
                ed25519_dalek::Signer::sign(&key, &statement)
            );
        }
    }
}
