//! Authenticates a relay turn as coming from the holder of the epoch key.
//!
//! A relay signs a turn's content under the epoch key before it has the manifest. The session key is
//! not enough for that: any holder of a splitter key can issue or learn one, present another
//! splitter's epoch, and obtain a signature on a forgery. See journal/key-revocation.md.

use subtle::ConstantTimeEq;

use crate::{Content, PeerId, PublicKey, SecretKey};

/// The secret that one member shares with the holder of one epoch key.
#[derive(Clone)]
pub struct TurnKey {
    epoch_key: PublicKey,
    secret: [u8; 32],
}

impl TurnKey {
    /// Returns `None` for a weak `peer_id`.
    pub fn for_splitter(epoch_key: &SecretKey, peer_id: PeerId) -> Option<Self> {
        Some(Self::new(
            epoch_key.compute_shared_secret(&peer_id)?,
            epoch_key.public_key(),
        ))
    }

    /// Returns `None` for a weak `epoch_key`.
    pub fn for_viewer(identity: &SecretKey, epoch_key: PublicKey) -> Option<Self> {
        Some(Self::new(
            identity.compute_shared_secret(&epoch_key)?,
            epoch_key,
        ))
    }

    pub fn epoch_key(&self) -> PublicKey {
        self.epoch_key
    }

    pub fn compute_tag(&self, content: &Content) -> [u8; 8] {
        let hash = blake3::keyed_hash(&self.secret, content.digest());
        std::array::from_fn(|index| hash.as_bytes()[index])
    }

    pub fn is_valid_tag(&self, content: &Content, tag: [u8; 8]) -> bool {
        self.compute_tag(content).ct_eq(&tag).into()
    }

    /// Returns the MAC key of the beacons between the holder of the epoch key and a standby.
    pub fn derive_beacon_key(&self) -> [u8; 32] {
        blake3::derive_key("proofcast 3 beacon", &self.secret)
    }

    fn new(shared_secret: [u8; 32], epoch_key: PublicKey) -> Self {
        let secret = blake3::derive_key(
            "proofcast 2 turn",
            [shared_secret, epoch_key.0].as_flattened(),
        );
        Self { epoch_key, secret }
    }
}
