//! Which splitter serves the viewer. No epoch has a part in it.

use proofcast_proto::wire::Takeover;
use proofcast_proto::{GenerationCertificate, PublicKey};

use crate::epoch_table::EpochTable;

#[derive(Default)]
pub(super) struct GenerationFollower {
    /// `None` before the first welcome.
    current: Option<GenerationCertificate>,
}

impl GenerationFollower {
    /// Returns whether `offered` is genuine, and its key neither revoked nor expired.
    pub fn is_valid(&self, offered: &GenerationCertificate, trust: &EpochTable) -> bool {
        let is_genuine = match self.current.as_ref() == Some(offered) {
            true => !trust.revocations().contains_key(offered.splitter.subject),
            false => offered.verify(trust.revocations()).is_ok(),
        };
        is_genuine && !offered.splitter.is_expired(trust.unix_time_s())
    }

    /// Returns whether the viewer's splitter has no claim against `takeover`, even if it answers.
    pub fn is_uncontested(&self, takeover: &Takeover, trust: &EpochTable) -> bool {
        self.current.as_ref().is_some_and(|current| {
            takeover.replaces == Some(current.generation)
                || takeover.certificate == *current
                || trust.revocations().contains_key(current.splitter.subject)
        })
    }

    pub fn follow_generation(&mut self, certificate: &GenerationCertificate) {
        self.current = Some(certificate.clone());
    }

    pub fn current(&self) -> Option<&GenerationCertificate> {
        self.current.as_ref()
    }

    /// Returns the key of the splitter that serves the viewer.
    pub fn get_splitter_key(&self) -> Option<PublicKey> {
        Some(self.current.as_ref()?.splitter.subject)
    }
}
