//! The keys of an epoch that has not started.

use proofcast_proto::{Catalog, Epoch, EpochCertificate, PerRendition, SecretKey, VerifiedEpoch};
use rand::Rng;
use rand::rngs::StdRng;

use crate::config::SealerConfig;

/// A likely successor creates them early, so that viewers have verified the certificates before a failure.
pub struct EpochKeys {
    number: Epoch,
    lineage: Epoch,
    keys: PerRendition<(VerifiedEpoch, SecretKey)>,
}

impl EpochKeys {
    pub fn new(config: &SealerConfig, number: Epoch, lineage: Epoch, random: &mut StdRng) -> Self {
        let keys = PerRendition::from_fn(config.ladder.rendition_count(), |index| {
            let stream = config.stream.with_rendition(index);
            let key = SecretKey::from_bytes(&random.random());
            let certificate = EpochCertificate::issue(
                stream,
                &config.key,
                config.certificate.clone(),
                number,
                lineage,
                key.public_key(),
            );
            let epoch = (certificate.verify(stream))
                .expect("the splitter certificate was validated at start");
            (epoch, key)
        });
        Self {
            number,
            lineage,
            keys,
        }
    }

    pub fn is_for_epoch(&self, number: Epoch, lineage: Epoch) -> bool {
        (self.number, self.lineage) == (number, lineage)
    }

    pub fn list_certificates(&self) -> Vec<EpochCertificate> {
        Vec::from_iter((self.keys.values()).map(|(epoch, _)| epoch.certificate().clone()))
    }

    pub fn create_catalog(&self, config: &SealerConfig) -> Catalog {
        let keys = self.keys.values().map(|(epoch, _)| epoch.certificate().key);
        Catalog::create(&config.ladder, config.stream, keys)
    }

    pub fn into_keys(self) -> PerRendition<(VerifiedEpoch, SecretKey)> {
        self.keys
    }
}
