//! The keys of an epoch that has not started.

use proofcast_proto::{Catalog, Epoch, EpochCertificate, PerRendition, SecretKey, VerifiedEpoch};
use rand::Rng;
use rand::rngs::StdRng;

use crate::config::SealerConfig;

/// A likely successor creates them early, so that viewers can relay its first turns at once.
pub struct EpochKeys {
    number: Epoch,
    keys: PerRendition<SecretKey>,
}

impl EpochKeys {
    pub fn new(config: &SealerConfig, number: Epoch, random: &mut StdRng) -> Self {
        let keys = PerRendition::from_fn(config.ladder.rendition_count(), |_| {
            SecretKey::from_bytes(&random.random())
        });
        Self { number, keys }
    }

    pub fn number(&self) -> Epoch {
        self.number
    }

    pub fn issue_certificates(
        &self,
        config: &SealerConfig,
        lineage: Epoch,
    ) -> Vec<EpochCertificate> {
        Vec::from_iter(self.keys.iter().map(|(index, key)| {
            EpochCertificate::issue(
                config.stream.with_rendition(index),
                &config.key,
                config.certificate.clone(),
                self.number,
                lineage,
                key.public_key(),
            )
        }))
    }

    pub fn create_catalog(&self, config: &SealerConfig) -> Catalog {
        let keys = self.keys.values().map(SecretKey::public_key);
        Catalog::create(&config.ladder, config.stream, keys)
    }

    pub fn into_epochs(
        self,
        config: &SealerConfig,
        lineage: Epoch,
    ) -> PerRendition<(VerifiedEpoch, SecretKey)> {
        let certificates = self.issue_certificates(config, lineage);
        let epochs = certificates.iter().map(|certificate| {
            (certificate.verify_any_rendition(config.stream))
                .expect("the splitter certificate was validated at start")
        });
        epochs.zip(self.keys).collect()
    }
}
