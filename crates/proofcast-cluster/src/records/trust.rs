//! Which certificates a splitter accepts.

use std::cell::RefCell;

use proofcast_proto::{
    Certificate, EpochCertificate, MAX_RENDITION_COUNT, Proof, Revocation, RevocationList,
    StreamId, Verdict, VerifiedEpoch,
};

use super::RecordConfig;

pub struct TrustPolicy {
    stream: StreamId,
    own_certificate: Certificate,
    revocations: RevocationList,
    /// `None` until the driver has supplied it.
    unix_time_s: Option<u64>,
    /// Those of the last proofs, newest first. Their two signatures are half of a proof's.
    verified_epochs: RefCell<Vec<VerifiedEpoch>>,
}

impl TrustPolicy {
    pub fn new(config: &RecordConfig) -> Self {
        Self {
            stream: config.stream,
            own_certificate: config.certificate.clone(),
            revocations: RevocationList::new(config.stream),
            unix_time_s: None,
            verified_epochs: RefCell::default(),
        }
    }

    pub fn revocations(&self) -> &RevocationList {
        &self.revocations
    }

    pub fn unix_time_s(&self) -> Option<u64> {
        self.unix_time_s
    }

    pub fn get_certificate_remaining_s(&self) -> Option<i64> {
        self.own_certificate.get_remaining_s(self.unix_time_s?)
    }

    /// Returns whether the key behind `epoch` is still trusted. Its holder can frame the viewers of its
    /// own epochs, and make an active splitter step down.
    pub fn accepts_epoch(&self, epoch: &EpochCertificate) -> bool {
        // Members keep watching past the expiry of the own certificate, and so must expulsion work.
        let is_expired = epoch.splitter != self.own_certificate
            && self
                .unix_time_s
                .is_some_and(|time| epoch.splitter.is_expired(time));
        epoch.stream_name.get_broadcast() == self.stream.name()
            && !is_expired
            && !self.revocations.contains_key(epoch.splitter.subject)
    }

    /// Returns `None` unless `proof` is valid and rests on a trusted key.
    pub fn verify_proof(&self, proof: &Proof) -> Option<Verdict> {
        if !self.accepts_epoch(&proof.epoch) {
            return None;
        }
        let mut epochs = self.verified_epochs.borrow_mut();
        if let Some(epoch) = (epochs.iter()).find(|epoch| *epoch.certificate() == proof.epoch) {
            return proof.verify_in_epoch(epoch).ok();
        }
        epochs.insert(0, proof.verify_epoch(self.stream).ok()?);
        epochs.truncate(MAX_RENDITION_COUNT);
        proof.verify_in_epoch(&epochs[0]).ok()
    }

    pub fn set_unix_time(&mut self, unix_time_s: u64) {
        self.unix_time_s = Some(unix_time_s);
    }

    /// Returns whether `revocation` is valid and was not known.
    pub fn insert_revocation(&mut self, revocation: Revocation) -> bool {
        self.revocations.insert_revocation(revocation)
    }
}
