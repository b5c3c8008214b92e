//! Decides which splitter serves the viewer, from welcomes and takeovers. No epoch has a part in it.

use proofcast_proto::{GenerationCertificate, PublicKey, RevocationList};

#[derive(Default)]
pub(super) struct GenerationFollower {
    /// `None` before the first welcome.
    current: Option<GenerationCertificate>,
}

/// How an offered generation relates to the current one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Succession {
    /// Its signature is wrong, or its key is revoked or expired.
    Invalid,
    Earlier,
    Same,
    Later,
    /// It is of another series, or the viewer has no generation that it still trusts.
    Unrelated,
}

impl GenerationFollower {
    pub fn classify_generation(
        &self,
        offered: &GenerationCertificate,
        revocations: &RevocationList,
        unix_time_s: u64,
    ) -> Succession {
        let is_genuine = match self.current.as_ref() == Some(offered) {
            true => !revocations.contains_key(offered.splitter.subject),
            false => offered.verify(revocations).is_ok(),
        };
        match &self.current {
            _ if !is_genuine || offered.splitter.is_expired(unix_time_s) => Succession::Invalid,
            None => Succession::Unrelated,
            Some(current) if current.series != offered.series => Succession::Unrelated,
            Some(current) if current.generation < offered.generation => Succession::Later,
            // The holder of a revoked key may have chosen a generation that no successor can exceed.
            Some(current) if revocations.contains_key(current.splitter.subject) => {
                Succession::Unrelated
            }
            Some(current) if current.generation == offered.generation => Succession::Same,
            Some(_) => Succession::Earlier,
        }
    }

    pub fn follow_generation(&mut self, certificate: &GenerationCertificate) {
        self.current = Some(certificate.clone());
    }

    /// Returns the key of the splitter that serves the viewer.
    pub fn get_splitter_key(&self) -> Option<PublicKey> {
        Some(self.current.as_ref()?.splitter.subject)
    }
}
