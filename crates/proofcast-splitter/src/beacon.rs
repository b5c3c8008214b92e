//! Datagrams by which the active splitter shows its standbys that it lives.
//!
//! One lost segment stalls every later heartbeat until TCP has retransmitted it, which takes seconds on
//! a full uplink. Beacons are lost independently, and an offer needs three in a row to be lost.

use std::collections::BTreeMap;
use std::net::SocketAddr;

use proofcast_proto::{Generation, GenerationCertificate, PublicKey, SecretKey, Time};

use crate::group_addresses::GroupAddresses;

/// The first byte. No datagram of a viewer starts with it.
const TYPE_BYTE: u8 = 0xf0;

type BeaconKey = [u8; 32];

/// The sender's time, under a MAC whose key only the holders of the two splitter keys have.
pub struct Beacon {
    sent_at: [u8; 8],
    tag: blake3::Hash,
}

/// The active splitter's end.
#[derive(Default)]
pub struct BeaconSender {
    /// By server index: the splitter key, and the MAC key once it is derived.
    recipients: BTreeMap<usize, (PublicKey, Option<BeaconKey>)>,
    /// The generation to which the MAC keys are bound.
    generation: Option<Generation>,
}

/// A standby's end, for one generation.
#[derive(Clone)]
pub struct BeaconReceiver {
    generation: Generation,
    key: Option<BeaconKey>,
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

    fn new(key: &BeaconKey, sent_at: Time) -> Self {
        let sent_at = sent_at.as_micros().to_be_bytes();
        let tag = blake3::keyed_hash(key, &sent_at);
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
        own_key: &SecretKey,
        generation: Generation,
        addresses: &GroupAddresses,
    ) -> Vec<(Vec<u8>, SocketAddr)> {
        let is_new_generation = self.generation.replace(generation) != Some(generation);
        let beacons = self
            .recipients
            .iter_mut()
            .filter_map(|(index, (server_key, key))| {
                if is_new_generation || key.is_none() {
                    *key = derive_key(own_key, server_key, generation);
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
    pub fn new(own_key: &SecretKey, leader: &GenerationCertificate) -> Self {
        Self {
            generation: leader.generation,
            key: derive_key(own_key, &leader.splitter.subject, leader.generation),
            last_sent_at: Time::MIN,
        }
    }

    pub fn generation(&self) -> Generation {
        self.generation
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

/// The processes of a group may share one splitter key, so `generation` tells their beacons apart.
fn derive_key(
    own_key: &SecretKey,
    other_key: &PublicKey,
    generation: Generation,
) -> Option<BeaconKey> {
    own_key.derive_shared_key(other_key, "proofcast 4 beacon", &generation.0.to_be_bytes())
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn beacon_is_valid_once_and_only_from_the_leader_in_its_generation() {
        let [standby, leader, other] = [1, 2, 3].map(|seed| SecretKey::from_bytes(&[seed; 32]));
        let [generation, other_generation] = [4, 5].map(Generation);
        let mut receiver = BeaconReceiver {
            generation,
            key: derive_key(&standby, &leader.public_key(), generation),
            last_sent_at: Time::MIN,
        };
        let results = [
            (&other, generation, 9),
            (&leader, other_generation, 9),
            (&leader, generation, 1),
            (&leader, generation, 1),
            (&leader, generation, 2),
        ]
        .map(|(sender, generation, micros)| {
            let key = derive_key(sender, &standby.public_key(), generation).unwrap();
            receiver.accept_beacon(&Beacon::new(&key, Time::from_micros(micros)))
        });
        assert_eq!(results, [false, false, true, false, true]);
    }
}
