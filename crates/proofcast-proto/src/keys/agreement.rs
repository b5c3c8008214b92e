//! Computes X25519, once for each pair of teammates.
//!
//! As in [`super::signer`], Linux uses the faster AWS-LC, and the results are equal.

#[cfg(target_os = "linux")]
use std::sync::{Arc, OnceLock};

#[cfg(target_os = "linux")]
use aws_lc_rs::agreement::{PrivateKey, UnparsedPublicKey, X25519, agree};
use ed25519_dalek::SigningKey;

use super::PublicKey;

/// Serves one key. Its setup waits for the first secret.
#[derive(Clone, Debug, Default)]
pub(super) struct KeyAgreement {
    #[cfg(target_os = "linux")]
    private_key: OnceLock<Arc<PrivateKey>>,
}

impl KeyAgreement {
    /// Returns `None` for a weak `peer`.
    #[cfg(target_os = "linux")]
    pub fn compute_secret(&self, key: &SigningKey, peer: &PublicKey) -> Option<[u8; 32]> {
        let private_key = self.private_key.get_or_init(|| {
            let private_key = PrivateKey::from_private_key(&X25519, &key.to_scalar_bytes());
            Arc::new(private_key.expect("any 32 bytes are an X25519 key"))
        });
        let point = super::share_result(&[&peer.0], || {
            Some(peer.decompress()?.to_montgomery().to_bytes())
        })?;
        let copy_secret = |secret: &[u8]| secret.try_into().map_err(drop);
        agree(
            private_key,
            UnparsedPublicKey::new(&X25519, point),
            (),
            copy_secret,
        )
        .ok()
    }

    #[cfg(not(target_os = "linux"))]
    pub fn compute_secret(&self, key: &SigningKey, peer: &PublicKey) -> Option<[u8; 32]> {
        compute_portable_secret(key, peer)
    }
}

#[cfg(any(test, not(target_os = "linux")))]
fn compute_portable_secret(key: &SigningKey, peer: &PublicKey) -> Option<[u8; 32]> {
    let point = (peer.decompress()?.to_edwards()).mul_clamped(key.to_scalar_bytes());
    Some(point.to_montgomery().to_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Of arbitrary bytes, half are no point, and most others have a component of small order.
    #[test]
    fn secrets_equal_those_of_other_platforms() {
        for byte in 0..=u8::MAX {
            let (key, agreement) = (SigningKey::from_bytes(&[byte; 32]), KeyAgreement::default());
            let valid_key = SigningKey::from_bytes(&[!byte; 32]).verifying_key();
            for peer in [valid_key.to_bytes(), [byte; 32]].map(PublicKey) {
                assert_eq!(
                    agreement.compute_secret(&key, &peer),
                    compute_portable_secret(&key, &peer)
                );
            }
        }
    }
}
