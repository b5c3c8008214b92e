//! Datagrams by which the active splitter shows its standbys that it lives.
//!
//! One lost segment stalls every later heartbeat until TCP has retransmitted it, which takes seconds on
//! a full uplink. Beacons are lost independently, and a takeover needs ten in a row to be lost.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use proofcast_proto::wire::TurnKey;
use proofcast_proto::{PublicKey, SecretKey, Time};

use crate::group_addresses::GroupAddresses;

/// The first byte. No datagram of a viewer starts with it.
const TYPE_BYTE: u8 = 0xf0;

/// The sender's time, under a MAC whose key only the recipient and the holder of the epoch key have.
pub struct Beacon {
    sent_at: [u8; 8],
    tag: blake3::Hash,
}

/// The active splitter's end.
#[derive(Default)]
pub struct BeaconSender {
    /// By server index: the splitter key, and the key that it shares with the last used epoch key.
    recipients: BTreeMap<usize, (PublicKey, Option<TurnKey>)>,
}

/// A standby's end, for one epoch.
#[derive(Clone)]
pub struct BeaconReceiver {
    key: Option<TurnKey>,
    last_sent_at: Time,
}

impl Beacon {
    /// Returns `None` for any other datagram.
    pub fn parse(datagram: &[u8]) -> Option<Self> {
        let (sent_at, tag) = datagram.strip_prefix(&[TYPE_BYTE])?.split_first_chunk()?;
        Some(Self {
            sent_at: *sent_at,
            tag: blake3::Hash::from_slice(tag).ok()?,
        })
    }

    fn new(key: &TurnKey, sent_at: Time) -> Self {
        let sent_at = sent_at.as_micros().to_be_bytes();
        let tag = blake3::keyed_hash(&key.derive_beacon_key(), &sent_at);
        Self { sent_at, tag }
    }
}

impl BeaconSender {
    /// Notes the key with which the process at `server_index` has authenticated.
    pub fn record_server_key(&mut self, server_index: usize, key: PublicKey) {
        if (self.recipients.get(&server_index)).is_none_or(|(known, _)| *known != key) {
            self.recipients.insert(server_index, (key, None));
        }
    }

    /// Returns a datagram for each other process, with its destination.
    pub fn create_beacons(
        &mut self,
        now: Time,
        epoch_key: &SecretKey,
        addresses: &GroupAddresses,
    ) -> Vec<(Vec<u8>, SocketAddr)> {
        let beacons = self
            .recipients
            .iter_mut()
            .filter_map(|(index, (server_key, key))| {
                if key.as_ref().map(TurnKey::epoch_key) != Some(epoch_key.public_key()) {
                    *key = TurnKey::for_splitter(epoch_key, *server_key);
                }
                let Beacon { sent_at, tag } = Beacon::new(key.as_ref()?, now);
                Some((
                    [&[TYPE_BYTE][..], &sent_at, tag.as_bytes()].concat(),
                    addresses.select_address(*index, None)?,
                ))
            });
        beacons.collect()
    }
}

impl BeaconReceiver {
    pub fn new(splitter_key: &SecretKey, epoch_key: PublicKey) -> Self {
        Self {
            key: TurnKey::for_viewer(splitter_key, epoch_key),
            last_sent_at: Time::MIN,
        }
    }

    /// Returns whether `beacon` is genuine and later than all before it.
    pub fn accept_beacon(&mut self, beacon: &Beacon) -> bool {
        let sent_at = Time::from_micros(i64::from_be_bytes(beacon.sent_at));
        // `blake3::Hash` compares in constant time.
        let is_valid = sent_at > self.last_sent_at
            && (self.key.as_ref()).is_some_and(|key| Beacon::new(key, sent_at).tag == beacon.tag);
        if is_valid {
            self.last_sent_at = sent_at;
        }
        is_valid
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn beacon_is_valid_once_and_only_under_the_epoch_key() {
        let [splitter_key, epoch_key, other_key] =
            [1, 2, 3].map(|seed| SecretKey::from_bytes(&[seed; 32]));
        let mut receiver = BeaconReceiver::new(&splitter_key, epoch_key.public_key());
        let results = [
            (&other_key, 9),
            (&epoch_key, 1),
            (&epoch_key, 1),
            (&epoch_key, 2),
        ]
        .map(|(signer, micros)| {
            let key = TurnKey::for_splitter(signer, splitter_key.public_key()).unwrap();
            receiver.accept_beacon(&Beacon::new(&key, Time::from_micros(micros)))
        });
        assert_eq!(results, [false, true, false, true]);
    }
}
