//! One process's copy of the ban set, merged with the store's in both directions.
//!
//! Invariant: every known ban is in `unmerged_records` or in the part of the log that `cursor` has
//! passed, or its index is in `new_indices`, `unverified_indices` or `lost_indices`.
//! Every durable ban is given to the archive with its proof before it is reported committed.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use super::ban_table::{ArchiveLevel, BanTable};
use super::proof_cache::ProofCache;
use super::{ProofReader, SyncOutput};
use crate::{
    ArchivedBan, BAN_PAGE_SIZE, BanCursor, BanKey, BanRecord, Id, LogEntry, Store, StoreError,
};

/// With the two limits below, keeps a run short enough that a new ban does not wait long.
const MAX_PAGES_PER_RUN: usize = 8;
const MAX_WRITES_PER_RUN: usize = 4_000;
const MAX_PROOF_FETCHES_PER_RUN: usize = 100;

/// Bounds the permanent load from bans whose proofs no process has.
const MAX_PROOF_RETRIES_PER_RUN: usize = 8;

/// At four polls a second, each such check costs the store one request a second.
const PROOF_CHECK_PERIOD: u64 = 4;

#[derive(Clone, Debug, Default)]
pub(super) struct BanReplica {
    /// In the order in which this process learned them. The indices below refer to this order.
    bans: BanTable,
    /// Compared with the log when `cursor` reaches its end. Each has the `input_count` before it.
    unmerged_records: Vec<(u64, BanRecord)>,
    /// The count of records that were added or merged, and how many of them were reported committed.
    input_count: u64,
    committed_count: u64,
    /// Added by this process and not yet written, each with the `input_count` before it.
    new_indices: BTreeMap<usize, u64>,
    /// Expected in the log, and checked when `cursor` reaches its end. This catches a restore
    /// between a write and the next read, which leaves the cursor valid.
    unverified_indices: Vec<usize>,
    /// Missing from the store, or stored without a proof that this process has.
    lost_indices: BTreeSet<usize>,
    /// Read from the log, oldest first, with a proof that may not be cached yet.
    unfetched_indices: Vec<usize>,
    /// In the log, with a proof that the archive still lacks, in round-robin order of fetching.
    missing_proof_indices: VecDeque<usize>,
    /// The bans for the next [`SyncOutput::unarchived_bans`], with their proofs.
    unarchived_proofs: BTreeMap<usize, Vec<u8>>,
    has_archive_backlog: bool,
    /// Whether the last fetch found a proof that the archive lacked.
    is_filling_archive: bool,
    /// Entries that were written without their proof, in round-robin order of verification.
    late_proof_indices: VecDeque<usize>,
    /// Proofs of `new_indices`. They may be the only copy, so none is evicted.
    new_proofs: ProofCache,
    stored_proofs: ProofCache,
    cursor: BanCursor,
    is_at_log_end: bool,
    /// Whether the store's last answer came with the end of its log, which shows that its requests are expensive.
    has_expensive_requests: bool,
    other_writers: OtherWriters,
    run_count: u64,
}

/// What the last read of the log has shown. All core nodes write the same bans, and only one append wins.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
enum OtherWriters {
    /// No new entry.
    #[default]
    Idle,
    /// The oldest new ban of this process, so the next ones will probably follow without it.
    Covering,
    /// Only other entries.
    Competing,
}

impl BanReplica {
    pub fn new(proof_cache_size: usize) -> Self {
        Self {
            new_proofs: ProofCache::new(usize::MAX),
            stored_proofs: ProofCache::new(proof_cache_size),
            ..Self::default()
        }
    }

    pub fn is_at_log_end(&self) -> bool {
        self.is_at_log_end
    }

    /// Returns whether the last read found every known ban in the log.
    pub fn is_fully_stored(&self) -> bool {
        self.is_at_log_end
            && self.unmerged_records.is_empty()
            && self.new_indices.is_empty()
            && self.unverified_indices.is_empty()
            && self.lost_indices.is_empty()
    }

    pub fn has_more_work(&self) -> bool {
        let has_unfetched_proofs =
            !self.unfetched_indices.is_empty() || !self.missing_proof_indices.is_empty();
        !self.is_at_log_end
            || !self.new_indices.is_empty()
            || !self.lost_indices.is_empty()
            || (self.is_filling_archive && has_unfetched_proofs)
    }

    pub fn merge_archived_ban(&mut self, ban: &ArchivedBan) {
        let index = self.bans.insert_key(ban.key);
        self.raise_archive_level(index, ban.has_proof && !ban.key.is_pardon);
        self.unverified_indices.push(index);
    }

    pub fn set_archive_backlog(&mut self, has_backlog: bool) {
        self.has_archive_backlog = has_backlog;
    }

    pub fn handle_archive_loss(&mut self) {
        for index in 0..self.bans.len() {
            let level = std::mem::take(&mut self.bans.get_state_mut(index).archive_level);
            let proof = self.stored_proofs.get_proof(index).cloned();
            if level == ArchiveLevel::Proof && proof.is_none() {
                self.missing_proof_indices.push_back(index);
            }
            if level != ArchiveLevel::Absent {
                self.archive_ban(index, &proof.unwrap_or_default());
            }
        }
    }

    pub fn take_unarchived_bans(&mut self) -> Vec<BanRecord> {
        (std::mem::take(&mut self.unarchived_proofs).into_iter())
            .map(|(index, proof)| self.bans.get_key(index).with_proof(proof))
            .collect()
    }

    pub fn add_ban(&mut self, record: BanRecord) {
        self.queue_write(self.input_count, record);
        self.input_count += 1;
    }

    pub fn merge_ban(&mut self, record: BanRecord) {
        self.unmerged_records.push((self.input_count, record));
        self.input_count += 1;
    }

    /// Returns how many of the first added and merged records are durable, if that count has grown.
    pub fn poll_committed_count(&mut self) -> Option<u64> {
        let unmerged_count = self.unmerged_records.first().map(|(count, _)| *count);
        let counts = self.new_indices.values().copied().chain(unmerged_count);
        let count = counts.min().unwrap_or(self.input_count);
        (std::mem::replace(&mut self.committed_count, count) < count).then_some(count)
    }

    /// The first step of a run.
    pub fn write_before_read(
        &mut self,
        store: &mut dyn Store,
        output: &mut SyncOutput,
    ) -> Result<(), StoreError> {
        match (self.can_append(), self.other_writers) {
            (false, _) => self.insert_new_bans(store, output),
            (true, OtherWriters::Idle) => self.append_new_bans(store, output),
            (true, _) => Ok(()),
        }
    }

    /// Follows [`Self::read_log`], and writes what [`Self::write_before_read`] has left.
    pub fn write_after_read(
        &mut self,
        store: &mut dyn Store,
        output: &mut SyncOutput,
    ) -> Result<(), StoreError> {
        let Some(&oldest_index) = (self.new_indices.keys().next()).filter(|_| self.can_append())
        else {
            return Ok(());
        };
        let lacks_only_proof = self.bans.get_state_mut(oldest_index).is_in_log;
        match self.other_writers {
            OtherWriters::Covering => Ok(()),
            OtherWriters::Idle if !lacks_only_proof => self.append_new_bans(store, output),
            // It retries after a conflict.
            _ => self.insert_new_bans(store, output),
        }
    }

    fn can_append(&self) -> bool {
        self.has_expensive_requests && self.is_at_log_end
    }

    /// Takes one request for each batch, and stops at the first conflict.
    fn append_new_bans(
        &mut self,
        store: &mut dyn Store,
        output: &mut SyncOutput,
    ) -> Result<(), StoreError> {
        let mut indices = Vec::from_iter(self.new_indices.keys().copied());
        indices.retain(|index| !self.bans.get_state_mut(*index).is_in_log);
        let (indices, records) = self.build_batch(indices.iter(), &self.new_proofs);
        let mut appended_count = 0;
        while appended_count < records.len() {
            let entries = store.try_append_bans(&mut self.cursor, &records[appended_count..])?;
            if entries.is_empty() {
                break;
            }
            for (entry, index) in entries.iter().zip(&indices[appended_count..]) {
                self.settle_new_ban(*index);
                self.handle_entry(entry, output);
            }
            appended_count += entries.len();
        }
        Ok(())
    }

    fn settle_new_ban(&mut self, index: usize) {
        self.new_indices.remove(&index);
        let proof = self.new_proofs.remove_proof(index);
        self.keep_durable_ban(index, proof);
    }

    fn insert_new_bans(
        &mut self,
        store: &mut dyn Store,
        output: &mut SyncOutput,
    ) -> Result<(), StoreError> {
        let (indices, records) = self.build_batch(self.new_indices.keys(), &self.new_proofs);
        if records.is_empty() {
            return Ok(());
        }
        store.insert_bans(&records)?;
        for (index, record) in indices.into_iter().zip(records) {
            let state = self.bans.get_state_mut(index);
            if state.is_in_log && !state.has_logged_proof && !record.proof.is_empty() {
                self.late_proof_indices.push_back(index);
            }
            self.settle_new_ban(index);
            self.unverified_indices.push(index);
            self.report_durable_ban(index, output);
        }
        Ok(())
    }

    /// If the archive fails, the bans are written without its proofs, which a later run adds.
    pub fn write_lost_bans(
        &mut self,
        store: &mut dyn Store,
        read_archive: ProofReader,
    ) -> Result<(), StoreError> {
        let (indices, mut records) =
            self.build_batch(self.lost_indices.iter(), &self.stored_proofs);
        if records.is_empty() {
            return Ok(());
        }
        let archive_result = self.add_archived_proofs(&indices, &mut records, read_archive);
        store.insert_bans(&records)?;
        for index in indices {
            self.lost_indices.remove(&index);
            self.unverified_indices.push(index);
        }
        archive_result
    }

    /// `log_end` is from this run, if the backend reports it.
    pub fn read_log(
        &mut self,
        store: &mut dyn Store,
        log_end: Option<BanCursor>,
        output: &mut SyncOutput,
    ) -> Result<(), StoreError> {
        let (old_cursor, oldest_index) = (self.cursor, self.new_indices.keys().next().copied());
        self.has_expensive_requests = log_end.is_some();
        match log_end == Some(self.cursor) {
            true => self.handle_log_end(output),
            false => self.read_pages(store, output)?,
        }
        self.other_writers = match oldest_index {
            _ if self.cursor == old_cursor => OtherWriters::Idle,
            Some(index) if self.new_indices.contains_key(&index) => OtherWriters::Competing,
            _ => OtherWriters::Covering,
        };
        Ok(())
    }

    fn read_pages(
        &mut self,
        store: &mut dyn Store,
        output: &mut SyncOutput,
    ) -> Result<(), StoreError> {
        self.is_at_log_end = false;
        for _ in 0..MAX_PAGES_PER_RUN {
            let entries = match store.read_bans(&mut self.cursor, BAN_PAGE_SIZE) {
                Err(StoreError::Restored) => {
                    self.reset_cursor();
                    continue;
                }
                result => result?,
            };
            for entry in &entries {
                self.handle_entry(entry, output);
            }
            if entries.len() < BAN_PAGE_SIZE {
                self.handle_log_end(output);
                break;
            }
        }
        Ok(())
    }

    /// Fetches the proofs of new bans on each run. If requests are expensive, the checks that never end
    /// take only one run in [`PROOF_CHECK_PERIOD`].
    pub fn check_proofs(
        &mut self,
        store: &mut dyn Store,
        output: &mut SyncOutput,
    ) -> Result<(), StoreError> {
        self.run_count += 1;
        let is_check_due =
            !self.has_expensive_requests || self.run_count.is_multiple_of(PROOF_CHECK_PERIOD);
        let mut result = Ok(());
        if is_check_due || self.is_filling_archive || !self.unfetched_indices.is_empty() {
            result = self.fetch_proofs(store, output);
        }
        if is_check_due {
            result = result.and(self.verify_late_proofs(store));
        }
        result
    }

    /// Caches and archives the proofs that other processes wrote, newest first.
    fn fetch_proofs(
        &mut self,
        store: &mut dyn Store,
        output: &mut SyncOutput,
    ) -> Result<(), StoreError> {
        if !self.is_at_log_end {
            return Ok(());
        }
        let indices = self.take_fetch_batch();
        self.is_filling_archive = false;
        let result = self.read_proofs(store, indices.iter());
        if result.is_err() {
            self.unfetched_indices.extend(indices.iter().rev());
        }
        for (index, proof) in result? {
            if !self.bans.has_archived_proof(index) {
                if proof.is_empty() {
                    self.missing_proof_indices.push_back(index);
                } else if !self.bans.get_state_mut(index).has_logged_proof {
                    self.late_proof_indices.push_back(index);
                }
                self.is_filling_archive |= !proof.is_empty();
            }
            if !proof.is_empty() {
                let peer_id = self.bans.get_key(index).peer_id;
                output.fetched_proofs.push((peer_id, proof.clone()));
            }
            self.keep_durable_ban(index, proof);
        }
        Ok(())
    }

    /// Checks that the store still has the proofs that were added after their entries. Adding one
    /// leaves the log unchanged, so the cursor cannot detect a restore that undoes it.
    fn verify_late_proofs(&mut self, store: &mut dyn Store) -> Result<(), StoreError> {
        let has_proof = |index: &usize| {
            self.stored_proofs.has_proof(*index) || self.bans.has_archived_proof(*index)
        };
        if self.unfetched_indices.is_empty() {
            self.late_proof_indices.retain(has_proof);
        }
        let batch_size = self.late_proof_indices.len().min(MAX_PROOF_FETCHES_PER_RUN);
        let indices =
            (self.late_proof_indices.range(..batch_size)).filter(|index| has_proof(index));
        for (index, proof) in self.read_proofs(store, indices)? {
            if proof.is_empty() {
                self.lost_indices.insert(index);
            }
        }
        self.late_proof_indices.rotate_left(batch_size);
        Ok(())
    }

    /// Dequeues the indices of the next proofs that the cache or the archive needs.
    fn take_fetch_batch(&mut self) -> Vec<usize> {
        let mut indices = Vec::new();
        while indices.len() < MAX_PROOF_FETCHES_PER_RUN
            && let Some(index) = self.unfetched_indices.pop()
        {
            let is_missing = !self.bans.has_archived_proof(index);
            if self.stored_proofs.needs_proof(index) || (is_missing && !self.has_archive_backlog) {
                indices.push(index);
            } else if is_missing {
                self.missing_proof_indices.push_back(index);
            }
        }
        let retry_limit = match (self.has_archive_backlog, self.is_filling_archive) {
            (true, _) => 0,
            (false, true) => MAX_PROOF_FETCHES_PER_RUN - indices.len(),
            (false, false) => MAX_PROOF_RETRIES_PER_RUN,
        };
        let retries = std::iter::from_fn(|| self.missing_proof_indices.pop_front())
            .filter(|index| !self.bans.has_archived_proof(*index));
        indices.extend(retries.take(retry_limit));
        indices
    }

    /// Completes those of `records` whose proofs are not in the cache.
    fn add_archived_proofs(
        &mut self,
        indices: &[usize],
        records: &mut [BanRecord],
        read_archive: ProofReader,
    ) -> Result<(), StoreError> {
        let incomplete = Vec::from_iter(indices.iter().zip(records).filter(|(index, record)| {
            record.proof.is_empty() && self.bans.has_archived_proof(**index)
        }));
        if incomplete.is_empty() {
            return Ok(());
        }
        let peer_ids = Vec::from_iter(incomplete.iter().map(|(_, record)| record.peer_id));
        for ((index, record), proof) in incomplete.into_iter().zip(read_archive(&peer_ids)?) {
            match proof {
                Some(proof) => record.proof = proof,
                None => {
                    self.bans.get_state_mut(*index).archive_level = ArchiveLevel::Key;
                    self.missing_proof_indices.push_back(*index);
                }
            }
        }
        Ok(())
    }

    fn keep_durable_ban(&mut self, index: usize, proof: Vec<u8>) {
        self.archive_ban(index, &proof);
        self.stored_proofs.insert_proof(index, proof);
    }

    fn archive_ban(&mut self, index: usize, proof: &[u8]) {
        if self.raise_archive_level(index, !proof.is_empty()) {
            self.unarchived_proofs.insert(index, proof.to_vec());
        }
    }

    /// Returns whether the archive lacked the ban, or the proof if `has_proof`.
    fn raise_archive_level(&mut self, index: usize, has_proof: bool) -> bool {
        let level = match has_proof {
            true => ArchiveLevel::Proof,
            false => ArchiveLevel::Key,
        };
        let state = self.bans.get_state_mut(index);
        let is_higher = level > state.archive_level;
        if is_higher {
            state.archive_level = level;
        }
        is_higher
    }

    /// Returns each index with its stored proof, which is empty if the store has none.
    fn read_proofs<'a>(
        &self,
        store: &mut dyn Store,
        indices: impl Iterator<Item = &'a usize>,
    ) -> Result<Vec<(usize, Vec<u8>)>, StoreError> {
        let (indices, peer_ids): (Vec<_>, Vec<_>) = indices
            .map(|index| (*index, self.bans.get_key(*index).peer_id))
            .unzip();
        if indices.is_empty() {
            return Ok(Vec::new());
        }
        let proofs = store
            .get_proofs(&peer_ids)?
            .into_iter()
            .map(Option::unwrap_or_default);
        Ok(indices.into_iter().zip(proofs).collect())
    }

    /// Returns the first indices of `queue` and their bans.
    fn build_batch<'a>(
        &self,
        queue: impl Iterator<Item = &'a usize>,
        proofs: &ProofCache,
    ) -> (Vec<usize>, Vec<BanRecord>) {
        let build_record = |index: &usize| {
            let proof = proofs.get_proof(*index).cloned().unwrap_or_default();
            (*index, self.bans.get_key(*index).with_proof(proof))
        };
        queue.take(MAX_WRITES_PER_RUN).map(build_record).unzip()
    }

    fn queue_write(&mut self, input_count: u64, record: BanRecord) {
        let index = self.bans.insert_key(record.key());
        let first_count = self.new_indices.entry(index).or_insert(input_count);
        *first_count = input_count.min(*first_count);
        self.new_proofs.insert_proof(index, record.proof);
    }

    fn reset_cursor(&mut self) {
        self.cursor = BanCursor::default();
        self.unverified_indices = (0..self.bans.len()).collect();
        self.unfetched_indices.clear();
        self.missing_proof_indices.clear();
        self.late_proof_indices.clear();
        for index in 0..self.bans.len() {
            self.bans.get_state_mut(index).is_in_log = false;
        }
    }

    fn handle_entry(&mut self, entry: &LogEntry, output: &mut SyncOutput) {
        let index = self.bans.insert_key(entry.key);
        let state = self.bans.get_state_mut(index);
        (state.is_in_log, state.has_logged_proof) = (true, entry.has_proof);
        // Another process may have committed its copy first, and a write-back must keep that time.
        self.bans.set_time(index, entry.key.banned_at_unix_ms);
        self.archive_ban(index, &[]);
        self.report_durable_ban(index, output);
        if !entry.key.is_pardon {
            self.unfetched_indices.push(index);
            if !entry.has_proof {
                self.late_proof_indices.push_back(index);
            }
        }
        if !entry.has_proof
            && (self.stored_proofs.has_proof(index) || self.bans.has_archived_proof(index))
        {
            self.lost_indices.insert(index);
        } else {
            self.lost_indices.remove(&index);
        }
    }

    fn handle_log_end(&mut self, output: &mut SyncOutput) {
        self.is_at_log_end = true;
        for index in std::mem::take(&mut self.unverified_indices) {
            if !self.bans.get_state_mut(index).is_in_log {
                self.lost_indices.insert(index);
                output.is_restore_detected = true;
            }
        }
        for index in Vec::from_iter(self.new_indices.keys().copied()) {
            let state = self.bans.get_state_mut(index);
            if state.is_in_log && (state.has_logged_proof || !self.new_proofs.has_proof(index)) {
                self.settle_new_ban(index);
            }
        }
        let account_keys = self.find_account_keys();
        for (input_count, mut record) in std::mem::take(&mut self.unmerged_records) {
            if let Some(key) = account_keys
                .get(&record.peer_id)
                .filter(|_| record.account.is_none())
            {
                record = key.with_proof(record.proof);
            }
            let index = self.bans.insert_key(record.key());
            let state = self.bans.get_state_mut(index);
            if state.is_in_log && (state.has_logged_proof || record.proof.is_empty()) {
                self.keep_durable_ban(index, record.proof);
            } else {
                self.queue_write(input_count, record);
            }
        }
    }

    /// Returns the known bans with an account that cover a new unmerged record without one. Such a
    /// record is only a copy of the proof, and needs no log entry.
    fn find_account_keys(&self) -> BTreeMap<Id, BanKey> {
        let peer_ids = BTreeSet::from_iter(
            (self.unmerged_records.iter().map(|(_, record)| record))
                .filter(|record| record.account.is_none() && !record.is_pardon)
                .filter(|record| self.bans.find_index(record.key()).is_none())
                .map(|record| record.peer_id),
        );
        if peer_ids.is_empty() {
            return BTreeMap::new();
        }
        (0..self.bans.len())
            .map(|index| self.bans.get_key(index))
            .filter(|key| {
                key.account.is_some() && !key.is_pardon && peer_ids.contains(&key.peer_id)
            })
            .map(|key| (key.peer_id, key))
            .collect()
    }

    fn report_durable_ban(&mut self, index: usize, output: &mut SyncOutput) {
        if !std::mem::replace(&mut self.bans.get_state_mut(index).is_reported, true) {
            output.durable_bans.push(self.bans.get_key(index));
        }
    }
}
