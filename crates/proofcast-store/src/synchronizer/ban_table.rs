//! The bans that one process knows, packed because there can be millions.
//!
//! `journal/ban-log.md` compares this layout with an ordered hash map.

use std::hash::{BuildHasher, RandomState};

use hashbrown::HashTable;

use crate::{BanKey, Id};

/// A set of bans, each with the index at which it was inserted.
#[derive(Clone, Debug, Default)]
pub(super) struct BanTable {
    rows: Vec<Row>,
    accounts: Vec<Id>,
    /// Each row's hash and index. Growing the table reads the hashes from here, not from `rows`.
    row_indices: HashTable<(u32, u32)>,
    /// Keyed, because attackers choose their peer IDs. No result depends on the key.
    hasher: RandomState,
}

#[derive(Clone, Copy, Debug, Default)]
pub(super) struct BanState {
    /// Whether the replica's cursor has passed the ban's entry.
    pub is_in_log: bool,
    /// Whether that entry was written together with its proof.
    pub has_logged_proof: bool,
    /// Whether the ban has appeared in [`super::SyncOutput::durable_bans`].
    pub is_reported: bool,
    pub archive_level: ArchiveLevel,
}

/// How much of a ban the host's archive has, or has been given.
#[derive(Clone, Copy, Debug, Default, PartialEq, PartialOrd)]
pub(super) enum ArchiveLevel {
    #[default]
    Absent,
    Key,
    Proof,
}

#[derive(Clone, Debug)]
struct Row {
    peer_id: Id,
    banned_at_unix_ms: u64,
    /// Valid if `has_account`.
    account_index: u32,
    has_account: bool,
    is_pardon: bool,
    state: BanState,
}

impl BanTable {
    pub fn len(&self) -> usize {
        self.rows.len()
    }

    pub fn find_index(&self, key: BanKey) -> Option<usize> {
        self.find_by_hash(self.hasher.hash_one(key.id()) as u32, key)
    }

    /// Returns the index of the ban, which may be known already.
    pub fn insert_key(&mut self, key: BanKey) -> usize {
        let hash = self.hasher.hash_one(key.id()) as u32;
        if let Some(index) = self.find_by_hash(hash, key) {
            return index;
        }
        let index = u32::try_from(self.len()).expect("2^32 bans exceed any host's memory");
        self.row_indices
            .insert_unique(widen_hash(hash), (hash, index), |&(hash, _)| {
                widen_hash(hash)
            });
        self.rows.push(Row {
            peer_id: key.peer_id,
            banned_at_unix_ms: key.banned_at_unix_ms,
            account_index: self.accounts.len() as u32,
            has_account: key.account.is_some(),
            is_pardon: key.is_pardon,
            state: BanState::default(),
        });
        self.accounts.extend(key.account);
        index as usize
    }

    pub fn get_key(&self, index: usize) -> BanKey {
        let row = &self.rows[index];
        BanKey {
            peer_id: row.peer_id,
            account: row
                .has_account
                .then(|| self.accounts[row.account_index as usize]),
            banned_at_unix_ms: row.banned_at_unix_ms,
            is_pardon: row.is_pardon,
        }
    }

    pub fn set_time(&mut self, index: usize, banned_at_unix_ms: u64) {
        self.rows[index].banned_at_unix_ms = banned_at_unix_ms;
    }

    pub fn has_archived_proof(&self, index: usize) -> bool {
        self.rows[index].state.archive_level == ArchiveLevel::Proof
    }

    pub fn get_state_mut(&mut self, index: usize) -> &mut BanState {
        &mut self.rows[index].state
    }

    fn find_by_hash(&self, hash: u32, key: BanKey) -> Option<usize> {
        let (_, index) = (self.row_indices).find(widen_hash(hash), |&(other_hash, index)| {
            other_hash == hash && self.get_key(index as usize).id() == key.id()
        })?;
        Some(*index as usize)
    }
}

/// The table takes a bucket from the low bits of a 64-bit hash and a tag from its high bits.
fn widen_hash(hash: u32) -> u64 {
    u64::from(hash) << 32 | u64::from(hash)
}
