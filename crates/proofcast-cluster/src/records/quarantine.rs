//! Records whose sender may hold a revoked key, which only the store can rule out.

use std::collections::BTreeMap;

use bytes::Bytes;

use proofcast_proto::{Proof, PublicKey};

use super::quarantine_format::{decode_snapshot, encode_snapshot};
use super::recent_bans::MAX_BAN_COUNT;
use super::record::{Ban, BanKey, DurableRecord};
use super::trust::TrustPolicy;

/// Twice the recent bans and pardons that a process sends when it connects.
const MAX_RECORDS_PER_SENDER: usize = 4 * MAX_BAN_COUNT;

#[derive(Default)]
pub struct Quarantine {
    /// By the sender's certified key, oldest first, without the proofs that were accepted at once.
    records: BTreeMap<PublicKey, Vec<DurableRecord>>,
    /// Whether `records` differs from the last snapshot.
    has_changed: bool,
}

impl Quarantine {
    /// Holds `record`, and returns the part of it that needs no trust in `sender`.
    pub fn hold_record(
        &mut self,
        sender: PublicKey,
        record: DurableRecord,
        trust: &TrustPolicy,
    ) -> Option<DurableRecord> {
        let (held, proven) = match record {
            DurableRecord::Revocation(_) => return Some(record),
            DurableRecord::Ban(mut ban) => {
                let proven = extract_proven_ban(ban.clone(), trust);
                // A proof of another stream or under a retired key convicts nobody here, but belongs to the ban.
                if proven.is_some() || ban.proof.len() > Proof::MAX_SIZE {
                    ban.proof.clear();
                }
                (DurableRecord::Ban(ban), proven)
            }
            DurableRecord::BanHolder(_) => return None,
            DurableRecord::Match(_)
            | DurableRecord::Epoch(_)
            | DurableRecord::Command(_)
            | DurableRecord::SealKey(_) => (record, None),
        };
        self.insert_record(sender, held);
        proven.map(DurableRecord::Ban)
    }

    /// Returns the records of the senders that are not revoked, and drops the others.
    pub fn release_records(&mut self, trust: &TrustPolicy) -> Vec<DurableRecord> {
        self.has_changed |= !self.records.is_empty();
        (std::mem::take(&mut self.records).into_iter())
            .filter(|(sender, _)| !trust.revocations().contains_key(*sender))
            .flat_map(|(_, records)| records)
            .collect()
    }

    /// Returns the encoded records for the spool after each change, or no bytes if none is left.
    pub fn poll_snapshot(&mut self) -> Option<Bytes> {
        std::mem::take(&mut self.has_changed).then(|| match self.records.is_empty() {
            true => Bytes::new(),
            false => encode_snapshot(&self.records),
        })
    }

    /// Adds the records in a result of [`Self::poll_snapshot`].
    pub fn recover_snapshot(&mut self, snapshot: &[u8]) {
        for (sender, record) in decode_snapshot(snapshot) {
            self.insert_record(sender, record);
        }
    }

    fn insert_record(&mut self, sender: PublicKey, record: DurableRecord) {
        let records = self.records.entry(sender).or_default();
        if !records.contains(&record) {
            records.push(record);
            self.has_changed = true;
        }
        if records.len() > MAX_RECORDS_PER_SENDER {
            let is_ban =
                |record: &_| matches!(record, DurableRecord::Ban(ban) if !ban.key.is_pardon);
            records.remove(records.iter().position(is_ban).unwrap_or(0));
        }
    }
}

/// A proof convicts an identity, but names no account.
fn extract_proven_ban(ban: Ban, trust: &TrustPolicy) -> Option<Ban> {
    let verdict = trust.verify_proof(&Proof::from_bytes(&ban.proof).ok()?)?;
    let key = BanKey {
        peer_id: verdict.guilty_peer,
        account: None,
        is_pardon: false,
    };
    Some(Ban { key, ..ban })
}
