//! The etcd backend, for splitters on several machines.
//!
//! | Key under `proofcast/<broadcaster id>/` | Value |
//! |---|---|
//! | `schema_version`, `epoch` | A decimal number |
//! | `log_end` | The length and last checksum of the ban log. Every append swaps it. |
//! | `log/<segment index>` | Up to [`SEGMENT_CAPACITY`] log entries |
//! | `bans/<peer id>/<account>` | The proof, or nothing |
//! | `pardons/<peer id>/<account>` | Nothing |
//! | `revocations/<revocation>`, `seal_keys/<key>` | Nothing |
//! | `groups/<name>` | A directory record |
//! | `matches/<key>`, `reports/<key>` | A record of a [`Table`] |
//!
//! A named stream has its `epoch`, `groups/`, `matches/` and `reports/` under `streams/<stream id>/`.
//!
//! No request names a revision or opens a watch, so compaction never affects a reader.

mod authenticator;
mod credential_files;
mod endpoint;
mod gateway;
mod key_provider;
mod keyspace;
mod resolver;
pub mod segment;
mod topology;
mod transport;

use std::collections::{BTreeMap, VecDeque};

use data_encoding::HEXLOWER;
use ureq::http::uri::Authority;

use self::gateway::Gateway;
use self::keyspace::{
    KeyRange, KeyValue, Keyspace, VERSION_KEY, decode_first_value, decode_number, encode_number,
};
use self::segment::{
    SEGMENT_CAPACITY, decode_cursor, decode_segment, encode_cursor, encode_segment,
};
use crate::store::{SCHEMA_VERSION, compute_epoch_range};
use crate::{
    BanCursor, BanRecord, GroupRecord, Id, LogEntry, Scope, Store, StoreConfig, StoreError,
    StoreState, Table,
};

/// The first batch, which at the largest proof size stays within etcd's default limit of 1.5 MiB.
const BANS_PER_TRANSACTION: usize = 120;

/// With distant members only a large batch keeps up with an attack.
const MAX_BANS_PER_TRANSACTION: usize = 8 * BANS_PER_TRANSACTION;

/// A ban's key and log entry take less than this, and an account adds to both.
const BAN_OVERHEAD_SIZE: usize = 216;
const ACCOUNT_OVERHEAD_SIZE: usize = 96;

/// Leaves room within etcd's limit for the log's last segment.
const MAX_BATCH_SIZE: usize = 1_500 * 1024;

/// Each conflict means that another writer progressed. The limit only bounds the time of one call.
const MAX_CONFLICT_COUNT: usize = 100;

const EPOCH_KEY: &str = "epoch";
const LOG_END_KEY: &str = "log_end";

pub(crate) struct EtcdStore {
    keyspace: Keyspace,
    scope: Scope,
    /// Doubles with each batch that leaves a backlog, and falls back after an error, which may be a large batch's timeout.
    max_batch_length: usize,
    /// The entries after the last full segment, as last read or written. Their checksum shows whether they are current.
    partial_segment: Vec<LogEntry>,
}

impl EtcdStore {
    pub fn new(
        config: &StoreConfig,
        endpoints: &[Authority],
        scope: Scope,
    ) -> Result<Self, StoreError> {
        let prefix = format!("proofcast/{}/", HEXLOWER.encode(&scope.broadcaster_id));
        let gateway = Gateway::new(config, endpoints, format!("{prefix}{VERSION_KEY}"))?;
        Ok(Self {
            keyspace: Keyspace::new(gateway, prefix),
            scope,
            max_batch_length: BANS_PER_TRANSACTION,
            partial_segment: Vec::new(),
        })
    }

    fn format_table_key(&self, table: Table) -> String {
        match table.is_shared() {
            true => table.name().to_owned(),
            false => self.format_stream_key(table.name()),
        }
    }

    /// Returns the key of a record that belongs to this stream alone.
    fn format_stream_key(&self, key: &str) -> String {
        if self.scope.stream_id == self.scope.broadcaster_id {
            return key.to_owned();
        }
        format!("streams/{}/{key}", HEXLOWER.encode(&self.scope.stream_id))
    }

    /// Returns the first reserved epoch.
    fn try_reserve_epochs(
        &mut self,
        minimum: u32,
        count: u32,
    ) -> Result<TransactionOutcome<u32>, StoreError> {
        let key = self.format_stream_key(EPOCH_KEY);
        let counter = self.keyspace.read_range(KeyRange::from_key(&key))?;
        let (first, last) =
            compute_epoch_range(decode_first_value(&counter, decode_number)?, minimum, count)?;
        let writes = [(key.clone(), encode_number(last))];
        let is_swapped = self
            .keyspace
            .compare_and_swap(&key, counter.first(), &writes)?;
        Ok(TransactionOutcome::from_swap(is_swapped, first))
    }

    /// Removes the first records from `queue` that the store has, before this call or through it.
    fn try_insert_batch(
        &mut self,
        queue: &mut VecDeque<&BanRecord>,
        max_length: usize,
    ) -> Result<TransactionOutcome, StoreError> {
        let length = count_fitting_records(queue.iter().copied().take(max_length));
        let records = Vec::from_iter(queue.drain(..length));
        let keys = records.iter().map(|record| format_ban_key(record));
        let keys = std::iter::once(LOG_END_KEY.to_owned()).chain(keys);
        let mut stored_bans = self.keyspace.read_ranges(keys.map(KeyRange::from_key))?;
        let old_log_end = decode_first_value(&stored_bans.remove(0), decode_cursor)?;

        // A map, because etcd refuses a transaction that writes one key twice.
        let mut writes = BTreeMap::new();
        let mut log_end = old_log_end;
        let (mut new_entries, mut missing_records) = (Vec::new(), Vec::new());
        for (record, stored_ban) in records.iter().zip(&stored_bans) {
            let key = format_ban_key(record);
            match writes
                .get(&key)
                .or(stored_ban.first().map(|pair| &pair.value))
            {
                None => new_entries.push(log_end.append_record(record)),
                Some(proof) if proof.is_empty() && !record.proof.is_empty() => {}
                Some(_) => continue,
            }
            writes.insert(key, record.proof.clone());
            missing_records.push(*record);
        }
        // Every core node writes the same bans. A small rest would win against the others' full batches,
        // so it goes with the next batch.
        let is_rest = missing_records.len() < length / 2 && !queue.is_empty();
        (missing_records.iter().rev()).for_each(|record| queue.push_front(record));
        if writes.is_empty() || is_rest {
            return Ok(TransactionOutcome::Committed(()));
        }
        let is_swapped = self.commit_entries((old_log_end, log_end), &new_entries, writes)?;
        queue.drain(..missing_records.len() * usize::from(is_swapped));
        Ok(TransactionOutcome::from_swap(is_swapped, ()))
    }

    /// Applies `writes` and appends `new_entries`, if the log ends at `old_log_end`. Returns whether it did.
    fn commit_entries(
        &mut self,
        (old_log_end, log_end): (BanCursor, BanCursor),
        new_entries: &[LogEntry],
        mut writes: BTreeMap<String, Vec<u8>>,
    ) -> Result<bool, StoreError> {
        if new_entries.iter().any(|entry| entry.key.is_pardon) {
            writes.insert(VERSION_KEY.to_owned(), encode_number(SCHEMA_VERSION));
        }
        let mut entries = Vec::new();
        if !new_entries.is_empty() {
            let Some(partial_segment) = self.read_partial_segment(old_log_end)? else {
                return Ok(false);
            };
            entries = partial_segment;
            entries.extend(new_entries);
            let keys =
                (old_log_end.entry_count / SEGMENT_CAPACITY as u64..).map(format_segment_key);
            writes.extend(keys.zip(entries.chunks(SEGMENT_CAPACITY).map(encode_segment)));
            writes.insert(LOG_END_KEY.to_owned(), encode_cursor(log_end));
        }
        let expected = (old_log_end.entry_count > 0).then(|| KeyValue {
            key: LOG_END_KEY.to_owned(),
            value: encode_cursor(old_log_end),
        });
        let writes = Vec::from_iter(writes);
        let is_swapped =
            (self.keyspace).compare_and_swap(LOG_END_KEY, expected.as_ref(), &writes)?;
        if is_swapped {
            self.keep_partial_segment(&entries);
        }
        Ok(is_swapped)
    }

    /// `entries` start a segment.
    fn keep_partial_segment(&mut self, entries: &[LogEntry]) {
        if let Some(segment) = entries.chunks(SEGMENT_CAPACITY).next_back() {
            self.partial_segment = segment.to_vec();
        }
    }

    /// Runs `write` with the limit of a batch's length. It returns whether it has left a backlog.
    fn adapt_batch_length(
        &mut self,
        write: impl FnOnce(&mut Self, usize) -> Result<bool, StoreError>,
    ) -> Result<(), StoreError> {
        let max_length = std::mem::replace(&mut self.max_batch_length, BANS_PER_TRANSACTION);
        let factor = if write(self, max_length)? { 2 } else { 1 };
        self.max_batch_length = (factor * max_length).min(MAX_BANS_PER_TRANSACTION);
        Ok(())
    }

    /// Returns the entries after the last full segment, or `None` if they do not end at `log_end`.
    fn read_partial_segment(
        &mut self,
        log_end: BanCursor,
    ) -> Result<Option<Vec<LogEntry>>, StoreError> {
        let entry_count = log_end.entry_count % SEGMENT_CAPACITY as u64;
        if entry_count == 0 {
            return Ok(Some(Vec::new()));
        }
        let is_current = |entries: &Vec<LogEntry>| {
            entries.last().map(|entry| entry.checksum) == Some(log_end.checksum)
        };
        if is_current(&self.partial_segment) {
            return Ok(Some(self.partial_segment.clone()));
        }
        let entries = self.read_log(log_end.entry_count - entry_count, SEGMENT_CAPACITY)?;
        Ok(Some(entries).filter(is_current))
    }
}

impl Store for EtcdStore {
    fn reserve_epochs(&mut self, minimum: u32, count: u32) -> Result<u32, StoreError> {
        retry_on_conflict(|| self.try_reserve_epochs(minimum, count))
    }

    fn get_epoch_counter(&mut self) -> Result<u32, StoreError> {
        let key = self.format_stream_key(EPOCH_KEY);
        let counter = self.keyspace.read_range(KeyRange::from_key(&key))?;
        decode_first_value(&counter, decode_number)
    }

    fn insert_bans(&mut self, records: &[BanRecord]) -> Result<(), StoreError> {
        records.iter().try_for_each(BanRecord::check_proof_size)?;
        let mut queue = VecDeque::from_iter(records);
        while !queue.is_empty() {
            self.adapt_batch_length(|store, max_length| {
                retry_on_conflict(|| store.try_insert_batch(&mut queue, max_length))?;
                Ok(!queue.is_empty())
            })?;
        }
        Ok(())
    }

    fn try_append_bans(
        &mut self,
        cursor: &mut BanCursor,
        records: &[BanRecord],
    ) -> Result<Vec<LogEntry>, StoreError> {
        records.iter().try_for_each(BanRecord::check_proof_size)?;
        let mut appended_entries = Vec::new();
        self.adapt_batch_length(|store, max_length| {
            let batch = &records[..count_fitting_records(records.iter().take(max_length))];
            let mut log_end = *cursor;
            let entries = Vec::from_iter(batch.iter().map(|record| log_end.append_record(record)));
            let writes =
                (batch.iter()).map(|record| (format_ban_key(record), record.proof.clone()));
            if store.commit_entries((*cursor, log_end), &entries, writes.collect())? {
                (*cursor, appended_entries) = (log_end, entries);
            }
            Ok(batch.len() < records.len())
        })?;
        Ok(appended_entries)
    }

    fn count_bans(&mut self) -> Result<u64, StoreError> {
        let log_end = self.keyspace.read_range(KeyRange::from_key(LOG_END_KEY))?;
        Ok(decode_first_value(&log_end, decode_cursor)?.entry_count)
    }

    fn read_log(&mut self, start_index: u64, limit: usize) -> Result<Vec<LogEntry>, StoreError> {
        let capacity = SEGMENT_CAPACITY as u64;
        let start_segment = start_index / capacity;
        let end_segment = start_index.saturating_add(limit as u64).div_ceil(capacity);
        let range = KeyRange::new(
            format_segment_key(start_segment),
            format_segment_key(end_segment),
        );
        let mut entries = Vec::new();
        for segment in self.keyspace.read_range(range)? {
            let expected_key = format_segment_key(start_segment + entries.len() as u64 / capacity);
            if segment.key != expected_key {
                return Err(StoreError::Corrupt(format!(
                    "etcd key {expected_key:?} is missing or truncated"
                )));
            }
            entries.extend(segment.decode_value(decode_segment)?);
        }
        self.keep_partial_segment(&entries);
        Ok(entries
            .into_iter()
            .skip((start_index % capacity) as usize)
            .take(limit)
            .collect())
    }

    fn get_proofs(&mut self, peer_ids: &[Id]) -> Result<Vec<Option<Vec<u8>>>, StoreError> {
        let mut proofs = Vec::new();
        for batch in peer_ids.chunks(BANS_PER_TRANSACTION) {
            let ranges = batch
                .iter()
                .map(|peer_id| KeyRange::from_parent(&format_peer_key(peer_id)));
            for bans in self.keyspace.read_ranges(ranges)? {
                proofs.push(
                    bans.into_iter()
                        .map(|pair| pair.value)
                        .find(|proof| !proof.is_empty()),
                );
            }
        }
        Ok(proofs)
    }

    fn put_record(&mut self, table: Table, key: &str, value: &[u8]) -> Result<(), StoreError> {
        let parent = self.format_table_key(table);
        self.keyspace.put_values(&parent, [(key, value)])
    }

    fn put_records(
        &mut self,
        table: Table,
        records: &BTreeMap<String, Vec<u8>>,
    ) -> Result<(), StoreError> {
        let parent = self.format_table_key(table);
        self.keyspace.put_values(&parent, records)
    }

    fn list_records(
        &mut self,
        table: Table,
        previous_key: &str,
        limit: usize,
    ) -> Result<Vec<(String, Vec<u8>)>, StoreError> {
        let parent = self.format_table_key(table);
        let range = KeyRange::from_parent(&parent)
            .starting_after(previous_key)
            .with_limit(limit);
        Ok(convert_rows(self.keyspace.read_range(range)?, &parent))
    }

    fn read_state(&mut self) -> Result<StoreState, StoreError> {
        let table_keys = Table::STATE.map(|table| self.format_table_key(table));
        let group_key = self.format_stream_key("groups");
        let ranges = [
            KeyRange::from_key(self.format_stream_key(EPOCH_KEY)),
            KeyRange::from_key(LOG_END_KEY),
            KeyRange::from_parent(&group_key),
        ];
        let table_ranges = table_keys.iter().map(|key| KeyRange::from_parent(key));
        let mut results = (self.keyspace).read_ranges(ranges.into_iter().chain(table_ranges))?;
        let [counter, log_end, groups] = std::array::from_fn(|_| results.remove(0));
        let tables =
            (results.into_iter().zip(&table_keys)).map(|(pairs, key)| convert_rows(pairs, key));
        Ok(StoreState {
            tables: Table::STATE.into_iter().zip(tables).collect(),
            epoch_counter: decode_first_value(&counter, decode_number)?,
            groups: Some(convert_groups(groups, &group_key)),
            log_end: Some(decode_first_value(&log_end, decode_cursor)?),
        })
    }

    fn trim_records(&mut self, table: Table, max_count: usize) -> Result<(), StoreError> {
        let parent = self.format_table_key(table);
        self.keyspace.trim_keys(&parent, max_count)
    }

    fn put_group(&mut self, name: &str, record: &[u8]) -> Result<(), StoreError> {
        let parent = self.format_stream_key("groups");
        self.keyspace.put_values(&parent, [(name, record)])
    }

    fn put_groups(&mut self, records: &BTreeMap<String, Vec<u8>>) -> Result<(), StoreError> {
        let parent = self.format_stream_key("groups");
        self.keyspace.put_values(&parent, records)
    }

    fn list_groups(&mut self) -> Result<Vec<GroupRecord>, StoreError> {
        let parent = self.format_stream_key("groups");
        read_groups(&mut self.keyspace, &parent)
    }

    fn list_all_groups(&mut self) -> Result<Vec<GroupRecord>, StoreError> {
        let mut groups = read_groups(&mut self.keyspace, "groups")?;
        // Each read finds one stream and the next skips it, so that its reports are not transferred.
        let mut previous_key = String::new();
        loop {
            let range = KeyRange::from_parent("streams").starting_after(&previous_key);
            let first_pair = self.keyspace.read_range(range.with_limit(1))?.pop();
            let Some(stream_id) = (first_pair.as_ref()).and_then(|pair| pair.key.split('/').nth(1))
            else {
                return Ok(groups);
            };
            let parent = format!("streams/{stream_id}/groups");
            groups.extend(read_groups(&mut self.keyspace, &parent)?);
            // `0` is the character after `/`.
            previous_key = format!("{stream_id}0");
        }
    }
}

/// Returns how many of the first `records` fit one transaction.
fn count_fitting_records<'a>(records: impl Iterator<Item = &'a BanRecord>) -> usize {
    let mut size = 0;
    let fitting = records.take_while(|record| {
        size += record.proof.len() + BAN_OVERHEAD_SIZE;
        size += record.account.map_or(0, |_| ACCOUNT_OVERHEAD_SIZE);
        size <= MAX_BATCH_SIZE
    });
    fitting.count()
}

fn read_groups(keyspace: &mut Keyspace, parent: &str) -> Result<Vec<GroupRecord>, StoreError> {
    let pairs = keyspace.read_range(KeyRange::from_parent(parent))?;
    Ok(convert_groups(pairs, parent))
}

fn convert_groups(pairs: Vec<KeyValue>, parent: &str) -> Vec<GroupRecord> {
    let rows = convert_rows(pairs, parent).into_iter();
    Vec::from_iter(rows.map(|(name, record)| GroupRecord { name, record }))
}

/// Removes `parent/` from each key.
fn convert_rows(pairs: Vec<KeyValue>, parent: &str) -> Vec<(String, Vec<u8>)> {
    let prefix = format!("{parent}/");
    Vec::from_iter((pairs.into_iter()).map(|pair| (pair.key.replacen(&prefix, "", 1), pair.value)))
}

enum TransactionOutcome<T = ()> {
    Committed(T),
    /// Another writer changed the keys first, and nothing was written.
    Conflict,
}

impl<T> TransactionOutcome<T> {
    fn from_swap(is_swapped: bool, value: T) -> Self {
        if is_swapped {
            Self::Committed(value)
        } else {
            Self::Conflict
        }
    }
}

fn retry_on_conflict<T>(
    mut attempt: impl FnMut() -> Result<TransactionOutcome<T>, StoreError>,
) -> Result<T, StoreError> {
    for _ in 0..MAX_CONFLICT_COUNT {
        if let TransactionOutcome::Committed(value) = attempt()? {
            return Ok(value);
        }
    }
    Err(StoreError::Unavailable(format!(
        "{MAX_CONFLICT_COUNT} consecutive etcd transactions conflicted with other writers"
    )))
}

fn format_segment_key(segment_index: u64) -> String {
    format!("log/{segment_index:016x}")
}

fn format_peer_key(peer_id: &Id) -> String {
    format!("bans/{}", HEXLOWER.encode(peer_id))
}

fn format_ban_key(record: &BanRecord) -> String {
    let account = HEXLOWER.encode(record.account.as_slice().as_flattened());
    if record.is_pardon {
        return format!("pardons/{}/{account}", HEXLOWER.encode(&record.peer_id));
    }
    format!("{}/{account}", format_peer_key(&record.peer_id))
}
