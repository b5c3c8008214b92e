//! The versioned roster of a team's mesh, whose changes the members pass on to each other.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{RosterEntry, Slice, decode_message, encode_message};
use crate::keys::Domain;
use crate::keys::cipher::{decrypt_bytes, encrypt_bytes};
use crate::{PeerId, PublicKey, SecretKey, Signature, Slot, StreamId};

/// What the control stream says of the mesh.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub enum MeshNotice {
    /// The viewer is at version 0, and keeps the entries that are not in `removed_slots`.
    Start {
        /// Random, for [`MeshPosition::subscription`].
        subscription: u32,
        /// Signs the team's bulletins. It exists only in the memory of the sender.
        key: PublicKey,
        removed_slots: Vec<Slot>,
    },
    /// The viewer drops the whole mesh.
    Stop,
    Changes(MeshChanges),
    /// The viewer is to send the bulletin to this slice of the mesh.
    Turn(Bulletin, Slice),
}

/// Takes a viewer from any version of at least `after_version` to `version`.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct MeshChanges {
    pub after_version: u64,
    pub version: u64,
    /// The slots whose last change is in that range.
    pub entries: Vec<(Slot, Option<RosterEntry>)>,
    /// They hold at any version.
    pub expulsions: Vec<Expulsion>,
}

/// A proven forger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Expulsion {
    pub peer_id: PeerId,
    pub stage: BanStage,
}

/// How far the ban of a forger's identity has come.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum BanStage {
    /// The splitter has a proof and needs no other. The forger is still a member.
    Proven,
    Enforced,
    /// It is enforced and durable.
    Confirmed,
}

/// How much of the mesh a viewer has.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MeshPosition {
    /// Of the last [`MeshNotice::Start`].
    pub subscription: u32,
    pub version: u64,
}

/// Signed [`MeshChanges`]. A [`super::Link`] encrypts the body, so only the members of the mesh can read it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Bulletin {
    /// The first bytes of the signer's public key.
    key_id: [u8; 4],
    signature: Signature,
    body: Bytes,
}

impl Bulletin {
    /// With a body of this size, the datagram fits the minimum IPv6 MTU.
    pub const MAX_BODY_SIZE: usize = 1_100;

    /// The key ID, the signature, the cipher's tag, and all headers down to IPv4.
    const OVERHEAD: usize = 134;

    pub fn sign(changes: &MeshChanges, stream: StreamId, key: &SecretKey) -> Self {
        let body = encode_message(changes);
        Self {
            key_id: get_key_id(key.public_key()),
            signature: key.sign(&Domain::Bulletin.encode_statement(stream, &[&body])),
            body,
        }
    }

    /// Returns false for the bulletin of another splitter or team, as during a takeover.
    pub fn names_key(&self, key: PublicKey) -> bool {
        self.key_id == get_key_id(key)
    }

    /// Returns the content, which is a mere claim unless [`Self::is_signed_by`] holds.
    pub fn decode_unverified(&self) -> Option<MeshChanges> {
        decode_message(&self.body).ok()
    }

    pub fn is_signed_by(&self, stream: StreamId, key: PublicKey) -> bool {
        let statement = Domain::Bulletin.encode_statement(stream, &[&self.body]);
        key.verify(&statement, &self.signature).is_ok()
    }

    pub fn get_wire_size(&self) -> usize {
        self.body.len() + Self::OVERHEAD
    }

    pub(super) fn encrypt_body(&self, link_key: &[u8; 32]) -> Self {
        Self {
            body: encrypt_bytes(&derive_key(link_key), self.get_nonce(), &self.body).into(),
            ..*self
        }
    }

    pub(super) fn decrypt_body(&self, link_key: &[u8; 32]) -> Option<Self> {
        Some(Self {
            body: decrypt_bytes(&derive_key(link_key), self.get_nonce(), &self.body)?,
            ..*self
        })
    }

    /// A relay encrypts only bulletins from its splitter, and two bodies have different signatures.
    fn get_nonce(&self) -> [u8; 12] {
        std::array::from_fn(|index| self.signature.0[0][index])
    }
}

fn get_key_id(key: PublicKey) -> [u8; 4] {
    std::array::from_fn(|index| key.0[index])
}

fn derive_key(link_key: &[u8; 32]) -> [u8; 32] {
    blake3::derive_key("proofcast 4 bulletin", link_key)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::wire::{Datagram, Link, Message, Origin, Signal};

    #[test]
    fn link_hides_the_body_and_only_the_signer_passes_verification() {
        let [key, sender, recipient] = [1, 2, 3].map(|seed| SecretKey::from_bytes(&[seed; 32]));
        let stream = StreamId::new(key.public_key(), Default::default());
        let expulsion = Expulsion {
            peer_id: PublicKey([9; 32]),
            stage: BanStage::Enforced,
        };
        let changes = MeshChanges {
            expulsions: vec![expulsion; Bulletin::MAX_BODY_SIZE / 34],
            ..MeshChanges::default()
        };
        let bulletin = Bulletin::sign(&changes, stream, &key);
        assert!(bulletin.is_signed_by(stream, key.public_key()));
        assert!(!bulletin.is_signed_by(stream, sender.public_key()));
        assert_eq!(bulletin.decode_unverified(), Some(changes));

        let create_link = |own: &SecretKey, other: &SecretKey| {
            Link::between_peers(stream, own, 0, &other.public_key(), 0).unwrap()
        };
        let (message, mut datagram) = (Message::Signal(Signal::Bulletin(bulletin)), Vec::new());
        create_link(&sender, &recipient).seal(Origin::Peer(Slot(0)), &message, &mut datagram);
        assert!(!datagram.windows(8).any(|bytes| bytes == [9; 8]));
        assert!(message.estimate_wire_size().abs_diff(datagram.len() + 28) <= 4);
        let parsed = Datagram::parse(stream, &datagram).unwrap();
        assert_eq!(
            create_link(&recipient, &sender).open(stream, parsed),
            Ok(message)
        );
    }
}
