//! The renditions of a broadcast. Each is a stream of its own, so its chunks and proofs fit no other.

use serde::{Deserialize, Serialize};

use crate::{PublicKey, StreamName, VerifiedEpoch};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Catalog {
    /// The stream that the link names.
    pub broadcast: StreamName,
    /// From the lowest to the highest.
    pub renditions: Vec<Rendition>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rendition {
    /// What users see and select.
    pub name: StreamName,
    /// With the root key, it makes the rendition's [`crate::StreamId`].
    pub stream: StreamName,
    pub epoch_key: PublicKey,
}

impl Catalog {
    pub const MAX_RENDITION_COUNT: usize = 6;

    /// Returns the catalog of a broadcast whose only rendition is the stream of `epoch`.
    pub fn create_single(epoch: &VerifiedEpoch) -> Self {
        let stream = epoch.stream().name();
        let rendition = Rendition {
            name: "main".parse().expect("it is a valid name"),
            stream,
            epoch_key: epoch.certificate().key,
        };
        Self {
            broadcast: stream,
            renditions: vec![rendition],
        }
    }

    /// Returns the rendition that `epoch` seals, if this is a well-formed catalog of `broadcast` that lists it.
    pub fn find_rendition(
        &self,
        broadcast: StreamName,
        epoch: &VerifiedEpoch,
    ) -> Option<&Rendition> {
        let expected = (epoch.stream().name(), epoch.certificate().key);
        (self.renditions.iter())
            .find(|rendition| (rendition.stream, rendition.epoch_key) == expected)
            .filter(|_| self.broadcast == broadcast && self.is_well_formed())
    }

    /// Two renditions with one epoch key would share the keys and nonces that encrypt their blocks.
    fn is_well_formed(&self) -> bool {
        let is_distinct = |(index, own): (usize, &Rendition)| {
            !own.name.is_default()
                && (self.renditions[..index].iter()).all(|other| {
                    own.name != other.name
                        && own.stream != other.stream
                        && own.epoch_key != other.epoch_key
                })
        };
        self.renditions.len() <= Self::MAX_RENDITION_COUNT
            && self.renditions.iter().enumerate().all(is_distinct)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Certificate, Epoch, EpochCertificate, Role, SecretKey, StreamId};

    fn create_rendition(index: u8) -> Rendition {
        Rendition {
            name: format!("level{index}").parse().unwrap(),
            stream: format!("final.level{index}").parse().unwrap(),
            epoch_key: PublicKey([index; 32]),
        }
    }

    #[test]
    fn rendition_is_found_only_in_a_well_formed_catalog_of_its_broadcast() {
        let (key, own) = (SecretKey::from_bytes(&[1; 32]), create_rendition(1));
        let stream = StreamId::new(key.public_key(), own.stream);
        let splitter = Certificate::issue(&key, Role::Splitter, key.public_key());
        let certificate =
            EpochCertificate::issue(stream, &key, splitter, Epoch(1), Epoch(1), own.epoch_key);
        let (epoch, broadcast) = (
            certificate.verify(stream).unwrap(),
            "final".parse().unwrap(),
        );
        let catalog = Catalog {
            broadcast,
            renditions: (0..6).map(create_rendition).collect(),
        };
        assert_eq!(catalog.find_rendition(broadcast, &epoch), Some(&own));
        let alterations: [fn(&mut Catalog); 8] = [
            |catalog| catalog.broadcast = StreamName::DEFAULT,
            |catalog| catalog.renditions.push(create_rendition(6)),
            |catalog| catalog.renditions[1].epoch_key = PublicKey([9; 32]),
            |catalog| catalog.renditions[1].stream = catalog.broadcast,
            |catalog| catalog.renditions[2].name = StreamName::DEFAULT,
            |catalog| catalog.renditions[2].name = catalog.renditions[0].name,
            |catalog| catalog.renditions[2].stream = catalog.renditions[0].stream,
            |catalog| catalog.renditions[2].epoch_key = catalog.renditions[0].epoch_key,
        ];
        for (index, alter_catalog) in alterations.into_iter().enumerate() {
            let mut altered = catalog.clone();
            alter_catalog(&mut altered);
            assert_eq!(altered.find_rendition(broadcast, &epoch), None, "{index}");
        }
    }
}
