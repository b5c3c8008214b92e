//! Bans and pardons, and the append-only log in which every backend orders them.

use sha2::{Digest, Sha256};

use crate::StoreError;

/// A stream, peer or account identifier.
pub type Id = [u8; 32];

/// Several times the size of a real proof, and small enough that a batch fits one etcd request.
pub const MAX_PROOF_SIZE: usize = 8 * 1024;

/// A ban with its evidence, or a pardon.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BanRecord {
    pub peer_id: Id,
    pub account: Option<Id>,
    /// Empty if the writer lacks the proof. A later insert with the proof completes the ban.
    pub proof: Vec<u8>,
    pub banned_at_unix_ms: u64,
    /// A pardon cancels the ban of `account` that rests on `peer_id`, in whichever order the two
    /// are stored. `peer_id` stays banned. It has no proof, and `banned_at_unix_ms` is its own time.
    pub is_pardon: bool,
}

/// A [`BanRecord`] without its evidence.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct BanKey {
    pub peer_id: Id,
    pub account: Option<Id>,
    pub banned_at_unix_ms: u64,
    pub is_pardon: bool,
}

/// What makes a ban unique. It includes the account, because one group may ban a peer without
/// knowing its account, and that must not mask another group's ban of the account.
pub(crate) type BanId = (Id, Option<Id>, bool);

/// One immutable entry of the ban log.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct LogEntry {
    pub key: BanKey,
    /// Whether the proof was written together with the entry.
    pub has_proof: bool,
    /// Covers this entry and, through the previous checksum, all earlier ones.
    pub checksum: [u8; 8],
}

/// A ban that the host's archive holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ArchivedBan {
    pub key: BanKey,
    /// Whether the archive has a proof against `key.peer_id`.
    pub has_proof: bool,
}

/// A position in the ban log that also identifies the entries before it. The default is the start.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct BanCursor {
    pub(crate) entry_count: u64,
    pub(crate) checksum: [u8; 8],
}

impl BanRecord {
    pub fn key(&self) -> BanKey {
        BanKey {
            peer_id: self.peer_id,
            account: self.account,
            banned_at_unix_ms: self.banned_at_unix_ms,
            is_pardon: self.is_pardon,
        }
    }

    pub(crate) fn check_proof_size(&self) -> Result<(), StoreError> {
        match self.proof.len() {
            0..=MAX_PROOF_SIZE => Ok(()),
            size => Err(StoreError::ProofTooLarge { size }),
        }
    }
}

impl BanKey {
    pub fn with_proof(self, proof: Vec<u8>) -> BanRecord {
        BanRecord {
            peer_id: self.peer_id,
            account: self.account,
            proof,
            banned_at_unix_ms: self.banned_at_unix_ms,
            is_pardon: self.is_pardon,
        }
    }

    pub(crate) fn id(&self) -> BanId {
        (self.peer_id, self.account, self.is_pardon)
    }
}

impl BanCursor {
    /// Returns the entry that `record` becomes at this position, and moves past it.
    pub(crate) fn append_record(&mut self, record: &BanRecord) -> LogEntry {
        self.append_key(record.key(), !record.proof.is_empty())
    }

    /// Returns the position after `entries`, which start at this one. Fails if any of them
    /// contradicts its checksum.
    pub(crate) fn verify_entries(mut self, entries: &[LogEntry]) -> Result<Self, StoreError> {
        for entry in entries {
            let index = self.entry_count;
            if self.append_key(entry.key, entry.has_proof) != *entry {
                return Err(StoreError::from_damaged_entry(index));
            }
        }
        Ok(self)
    }

    pub(crate) fn append_key(&mut self, key: BanKey, has_proof: bool) -> LogEntry {
        let digest = Sha256::new()
            .chain_update(self.checksum)
            .chain_update(key.peer_id)
            .chain_update(key.banned_at_unix_ms.to_be_bytes())
            .chain_update([u8::from(has_proof) | u8::from(key.is_pardon) << 1])
            .chain_update(key.account.as_slice().as_flattened())
            .finalize();
        self.entry_count += 1;
        self.checksum.copy_from_slice(&digest[..8]);
        LogEntry {
            key,
            has_proof,
            checksum: self.checksum,
        }
    }
}
