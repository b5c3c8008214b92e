//! The renditions of a broadcast. Each is a stream of its own, so its chunks and proofs fit no other.

use proofcast_media::RenditionFault;
use serde::{Deserialize, Serialize};

use crate::{Ladder, PerRendition, PublicKey, RenditionIndex, StreamId, StreamName, VerifiedEpoch};

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Catalog {
    /// The stream that the link names. [`StreamId::with_rendition`] gives each rendition's stream.
    pub broadcast: StreamName,
    pub renditions: PerRendition<Rendition>,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Rendition {
    /// What users see and select.
    pub name: StreamName,
    pub epoch_key: PublicKey,
    /// As the sealer has measured it over a few seconds. It is 0 until then, and without a ladder.
    pub bitrate_kbps: u32,
    pub fault: Option<RenditionFault>,
}

impl Catalog {
    /// `epoch_keys` has one key for each rendition of `ladder`.
    pub fn create(
        ladder: &Ladder,
        broadcast: StreamId,
        epoch_keys: impl IntoIterator<Item = PublicKey>,
    ) -> Self {
        let renditions =
            (ladder.names().iter().zip(epoch_keys)).map(|(name, epoch_key)| Rendition {
                name: *name,
                epoch_key,
                bitrate_kbps: 0,
                fault: None,
            });
        Self {
            broadcast: broadcast.name(),
            renditions: renditions.collect(),
        }
    }

    /// Returns the catalog of a broadcast whose only rendition is the stream of `epoch`.
    pub fn create_single(epoch: &VerifiedEpoch) -> Self {
        Self::create(
            &Ladder::default(),
            epoch.stream(),
            [epoch.certificate().key],
        )
    }

    /// Returns the rendition that `epoch` seals, if this is a well-formed catalog of `broadcast` that lists it.
    pub fn find_rendition(
        &self,
        broadcast: StreamName,
        epoch: &VerifiedEpoch,
    ) -> Option<&Rendition> {
        let certificate = epoch.certificate();
        let is_of_broadcast =
            self.broadcast == broadcast && certificate.stream_name.get_broadcast() == broadcast;
        (self.renditions.get(certificate.rendition()))
            .filter(|rendition| rendition.epoch_key == certificate.key)
            .filter(|_| is_of_broadcast && self.is_well_formed())
    }

    pub fn find_index(&self, name: StreamName) -> Option<RenditionIndex> {
        (self.renditions.iter())
            .find_map(|(index, rendition)| (rendition.name == name).then_some(index))
    }

    pub fn is_stopped(&self, index: RenditionIndex) -> bool {
        (self.renditions.get(index))
            .is_some_and(|entry| entry.fault == Some(RenditionFault::FeedStopped))
    }

    /// Returns the highest rendition within the limit `max_name`. A name that is not listed allows the lowest.
    pub fn find_limit(&self, max_name: Option<StreamName>) -> RenditionIndex {
        let highest = self.renditions.iter().next_back().map(|(index, _)| index);
        max_name
            .map_or(highest, |name| self.find_index(name))
            .unwrap_or(RenditionIndex::LOWEST)
    }

    /// Returns the highest rendition that is known to have at most `max_kbps`, or else the lowest.
    pub fn find_fitting(&self, max_kbps: u32) -> RenditionIndex {
        (self.renditions.iter().rev())
            .find(|(_, rendition)| (1..=max_kbps).contains(&rendition.bitrate_kbps))
            .map_or(RenditionIndex::LOWEST, |(index, _)| index)
    }

    /// Returns the rendition in which a viewer with these limits should start. Until the bitrates are
    /// measured, `max_kbps` has no effect.
    pub fn select_start(
        &self,
        max_name: Option<StreamName>,
        max_kbps: Option<u32>,
    ) -> RenditionIndex {
        let limit = self.find_limit(max_name);
        let is_measured = (self.renditions.values()).any(|rendition| rendition.bitrate_kbps > 0);
        let fitting = (max_kbps.filter(|_| is_measured)).map(|kbps| self.find_fitting(kbps));
        self.select_rendition(fitting.unwrap_or(limit), limit)
    }

    /// Returns the highest rendition up to `ceiling` that has not stopped. Without any, it exceeds
    /// `ceiling` as little as it can, and never `limit`.
    pub fn select_rendition(
        &self,
        ceiling: RenditionIndex,
        limit: RenditionIndex,
    ) -> RenditionIndex {
        let indices = RenditionIndex::list_all(limit.as_usize() + 1);
        let mut running = indices.filter(|index| !self.is_stopped(*index));
        (running.clone().rfind(|index| *index <= ceiling))
            .or_else(|| running.next())
            .unwrap_or(limit)
    }

    /// Two renditions with one epoch key would share the keys and nonces that encrypt their blocks.
    fn is_well_formed(&self) -> bool {
        let renditions = || self.renditions.values();
        let has_own_key = |(index, own): (usize, &Rendition)| {
            (renditions().take(index)).all(|other| own.epoch_key != other.epoch_key)
        };
        Ladder::new(renditions().map(|rendition| rendition.name).collect()).is_ok()
            && renditions().enumerate().all(has_own_key)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Certificate, Epoch, EpochCertificate, Role, SecretKey};

    fn create_rendition(index: u8) -> Rendition {
        Rendition {
            name: format!("level{index}").parse().unwrap(),
            epoch_key: PublicKey([index; 32]),
            bitrate_kbps: 0,
            fault: None,
        }
    }

    #[test]
    fn selected_rendition_is_the_highest_running_one_within_the_limit() {
        let mut catalog = Catalog {
            broadcast: StreamName::DEFAULT,
            renditions: (0..4).map(create_rendition).collect(),
        };
        for index in [0, 2] {
            catalog.renditions[RenditionIndex(index)].fault = Some(RenditionFault::FeedStopped);
        }
        for (max_name, expected) in [
            (None, 3),
            (Some("level2"), 1),
            (Some("level0"), 0),
            (Some("level4"), 0),
        ] {
            let index = catalog.select_start(max_name.map(|name| name.parse().unwrap()), None);
            assert_eq!(index, RenditionIndex(expected));
        }
    }

    #[test]
    fn rendition_is_found_only_in_a_well_formed_catalog_of_its_broadcast() {
        let (key, own) = (SecretKey::from_bytes(&[1; 32]), create_rendition(1));
        let issue_epoch = |name: &str| {
            let broadcast = StreamId::new(key.public_key(), name.parse().unwrap());
            let splitter = Certificate::issue(&key, Role::Splitter, key.public_key());
            let stream = broadcast.with_rendition(RenditionIndex(1));
            EpochCertificate::issue(stream, &key, splitter, Epoch(1), Epoch(1), own.epoch_key)
                .verify_any_rendition(broadcast)
                .unwrap()
        };
        let (epoch, broadcast) = (issue_epoch("final"), "final".parse().unwrap());
        let create_catalog = |renditions: Vec<Rendition>| Catalog {
            broadcast,
            renditions: PerRendition::from_iter(renditions),
        };
        let renditions = Vec::from_iter((0..6).map(create_rendition));
        let mut catalog = create_catalog(renditions.clone());
        assert_eq!(catalog.find_rendition(broadcast, &epoch), Some(&own));
        assert_eq!(
            catalog.find_rendition(broadcast, &issue_epoch("semifinal")),
            None
        );
        catalog.broadcast = StreamName::DEFAULT;
        assert_eq!(catalog.find_rendition(broadcast, &epoch), None);
        let alterations: [fn(&mut Vec<Rendition>); 6] = [
            |renditions| renditions.push(create_rendition(6)),
            |renditions| renditions[1].epoch_key = PublicKey([9; 32]),
            |renditions| renditions.swap(1, 2),
            |renditions| renditions[2].name = StreamName::DEFAULT,
            |renditions| renditions[2].name = renditions[0].name,
            |renditions| renditions[2].epoch_key = renditions[0].epoch_key,
        ];
        for (index, alter_renditions) in alterations.into_iter().enumerate() {
            let mut altered = renditions.clone();
            alter_renditions(&mut altered);
            let catalog = create_catalog(altered);
            assert_eq!(catalog.find_rendition(broadcast, &epoch), None, "{index}");
        }
    }
}
