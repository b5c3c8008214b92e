//! The contract that every backend implements.

use std::collections::BTreeMap;

use crate::record::NO_LIMIT;
use crate::{BanCursor, BanKey, BanRecord, Id, LogEntry, StoreError};

/// A page size for reading the whole ban log: about 1 MB, which amortizes the round trip.
pub const BAN_PAGE_SIZE: usize = 16_384;

/// The durable state of one [`Scope`]. Calls block, every read sees all completed writes, and a write
/// is durable when it returns.
pub trait Store: Send {
    /// Reserves the `count` epochs after `max(stored counter, minimum)`, and returns the first.
    ///
    /// No two calls reserve the same value. A failed call may consume its range.
    fn reserve_epochs(&mut self, minimum: u32, count: u32) -> Result<u32, StoreError>;

    fn reserve_epoch(&mut self, minimum: u32) -> Result<u32, StoreError> {
        self.reserve_epochs(minimum, 1)
    }

    /// Returns the last reserved epoch, or 0.
    fn get_epoch_counter(&mut self) -> Result<u32, StoreError>;

    /// Appends each record whose `(peer_id, account, is_pardon)` is new to the log, and stores each
    /// proof that is missing. The call is idempotent. A failed call may have inserted some records.
    fn insert_bans(&mut self, records: &[BanRecord]) -> Result<(), StoreError>;

    /// Appends the first of `records` that fit one request, if the log ends at `cursor`. Then it advances
    /// `cursor` and returns their entries, and otherwise none. The log before `cursor` must lack every
    /// record, and no two may be the same ban. A backend whose requests are cheap never appends.
    fn try_append_bans(
        &mut self,
        _cursor: &mut BanCursor,
        _records: &[BanRecord],
    ) -> Result<Vec<LogEntry>, StoreError> {
        Ok(Vec::new())
    }

    /// Returns the length of the ban log.
    fn count_bans(&mut self) -> Result<u64, StoreError>;

    /// Returns `limit` entries from `start_index` on, all from one state of the store. It returns
    /// fewer only at the end of the log. It does not verify their checksums.
    fn read_log(&mut self, start_index: u64, limit: usize) -> Result<Vec<LogEntry>, StoreError>;

    /// Returns, for each of `peer_ids`, a proof against it if the store has one.
    fn get_proofs(&mut self, peer_ids: &[Id]) -> Result<Vec<Option<Vec<u8>>>, StoreError>;

    /// Replaces the directory record of the group `name`.
    fn put_group(&mut self, name: &str, record: &[u8]) -> Result<(), StoreError>;

    /// The same for several groups, by name. A failed call may have written some.
    fn put_groups(&mut self, records: &BTreeMap<String, Vec<u8>>) -> Result<(), StoreError> {
        (records.iter()).try_for_each(|(name, record)| self.put_group(name, record))
    }

    /// Returns the directory, ordered by name.
    fn list_groups(&mut self) -> Result<Vec<GroupRecord>, StoreError>;

    /// Returns the directories of all streams that share this one's revocations, and perhaps of others.
    fn list_all_groups(&mut self) -> Result<Vec<GroupRecord>, StoreError> {
        self.list_groups()
    }

    /// Creates or replaces a record. `key` must be nonempty ASCII.
    fn put_record(&mut self, table: Table, key: &str, value: &[u8]) -> Result<(), StoreError>;

    /// The same for several records. A failed call may have written some.
    fn put_records(
        &mut self,
        table: Table,
        records: &BTreeMap<String, Vec<u8>>,
    ) -> Result<(), StoreError> {
        (records.iter()).try_for_each(|(key, value)| self.put_record(table, key, value))
    }

    /// Returns the first `limit` records whose keys follow `previous_key`. `limit` must be above 0.
    fn list_records(
        &mut self,
        table: Table,
        previous_key: &str,
        limit: usize,
    ) -> Result<Vec<(String, Vec<u8>)>, StoreError>;

    /// Deletes the records with the lowest keys, until `max_count` remain.
    fn trim_records(&mut self, table: Table, max_count: usize) -> Result<(), StoreError>;

    /// Reads what a splitter polls. A backend whose requests are expensive does so in one.
    fn read_state(&mut self) -> Result<StoreState, StoreError> {
        let mut state = StoreState::default();
        for table in Table::STATE {
            (state.tables).insert(table, self.list_records(table, "", NO_LIMIT)?);
        }
        state.epoch_counter = self.get_epoch_counter()?;
        Ok(state)
    }

    /// Makes the records of [`Table::Reports`] part of the next backup. Only SQLite needs this step.
    fn checkpoint_reports(&mut self) -> Result<(), StoreError> {
        Ok(())
    }

    /// Returns whether a restore has undone a checkpoint. The next checkpoint then repairs that.
    fn poll_checkpoint_loss(&mut self) -> Result<bool, StoreError> {
        Ok(false)
    }

    /// Returns a proof against `peer_id` if the store has one.
    fn get_proof(&mut self, peer_id: &Id) -> Result<Option<Vec<u8>>, StoreError> {
        Ok(self.get_proofs(&[*peer_id])?.pop().flatten())
    }

    /// Returns the next `limit` entries, or fewer at the end of the log, and advances `cursor`.
    ///
    /// Fails with [`StoreError::Restored`] if the entries before `cursor` are no longer the ones
    /// that it passed, even if the log has since grown beyond it. Fails with
    /// [`StoreError::Corrupt`], and leaves `cursor` unchanged, if an entry contradicts its checksum.
    fn read_bans(
        &mut self,
        cursor: &mut BanCursor,
        limit: usize,
    ) -> Result<Vec<LogEntry>, StoreError> {
        let entries = match cursor.entry_count.checked_sub(1) {
            None => self.read_log(0, limit)?,
            Some(previous_index) => {
                let mut entries = self.read_log(previous_index, limit.saturating_add(1))?;
                if entries.first().map(|entry| entry.checksum) != Some(cursor.checksum) {
                    return Err(StoreError::Restored);
                }
                entries.remove(0);
                entries
            }
        };
        *cursor = cursor.verify_entries(&entries)?;
        Ok(entries)
    }

    /// Returns the newest `limit` bans, or the newest whose log index is below `before_index`.
    fn list_newest_bans(
        &mut self,
        before_index: Option<u64>,
        limit: usize,
    ) -> Result<NewestBans, StoreError> {
        let total_count = self.count_bans()?;
        let end_index = before_index.map_or(total_count, |index| index.min(total_count));
        let start_index = end_index.saturating_sub(limit as u64);
        // The checksum of the entry before the page starts the verification.
        let read_index = start_index.saturating_sub(1);
        let mut entries = self.read_log(read_index, (end_index - read_index) as usize)?;
        let mut cursor = BanCursor::default();
        if start_index > 0 && !entries.is_empty() {
            (cursor.entry_count, cursor.checksum) = (start_index, entries.remove(0).checksum);
        }
        cursor.verify_entries(&entries)?;
        Ok(NewestBans {
            bans: entries.iter().rev().map(|entry| entry.key).collect(),
            total_count,
            next_before_index: (start_index > 0).then_some(start_index),
        })
    }
}

/// Selects the records of one stream in a backend that holds many.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Scope {
    /// Selects the bans and revocations, which all streams of a broadcaster share.
    pub broadcaster_id: Id,
    /// Selects the epochs and the directory.
    pub stream_id: Id,
}

/// Returns the scope of a broadcaster's default stream, whose ID is the broadcaster's.
impl From<Id> for Scope {
    fn from(broadcaster_id: Id) -> Self {
        Self {
            broadcaster_id,
            stream_id: broadcaster_id,
        }
    }
}

/// A map of one stream's records, ordered by key.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Table {
    BanHolders,
    Commands,
    EpochLeads,
    Matches,
    Reports,
    Revocations,
    SealKeys,
}

impl Table {
    /// The tables of the state records.
    pub(crate) const STATE: [Self; 6] = [
        Self::Revocations,
        Self::Matches,
        Self::EpochLeads,
        Self::BanHolders,
        Self::Commands,
        Self::SealKeys,
    ];

    /// Returns whether all streams of a broadcaster share the table.
    pub fn is_shared(self) -> bool {
        matches!(self, Self::BanHolders | Self::Revocations | Self::SealKeys)
    }

    pub fn name(self) -> &'static str {
        match self {
            Self::BanHolders => "ban_holders",
            Self::Commands => "commands",
            Self::EpochLeads => "epoch_leads",
            Self::Matches => "matches",
            Self::Reports => "reports",
            Self::Revocations => "revocations",
            Self::SealKeys => "seal_keys",
        }
    }
}

/// The result of [`Store::read_state`].
#[derive(Clone, Debug, Default)]
pub struct StoreState {
    pub(crate) tables: BTreeMap<Table, Vec<(String, Vec<u8>)>>,
    pub(crate) epoch_counter: u32,
    /// These two are `None` unless the backend has read them in the same request.
    pub(crate) groups: Option<Vec<GroupRecord>>,
    pub(crate) log_end: Option<BanCursor>,
}

/// One entry of the directory.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct GroupRecord {
    pub name: String,
    pub record: Vec<u8>,
}

/// One page of [`Store::list_newest_bans`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct NewestBans {
    /// Newest first.
    pub bans: Vec<BanKey>,
    pub total_count: u64,
    /// The `before_index` of the next page, if older bans exist.
    pub next_before_index: Option<u64>,
}

/// Returns the first and the last epoch of a reservation. It has at least one.
pub(crate) fn compute_epoch_range(
    counter: u32,
    minimum: u32,
    count: u32,
) -> Result<(u32, u32), StoreError> {
    let previous = counter.max(minimum);
    let last = previous
        .checked_add(count.max(1))
        .ok_or(StoreError::EpochOverflow)?;
    Ok((previous + 1, last))
}

/// The version of the SQLite tables and of the etcd key layout. Version 2 only adds pardons, so a
/// version 1 store keeps its number until its first pardon.
#[cfg(feature = "backends")]
pub(crate) const SCHEMA_VERSION: u32 = 2;

#[cfg(feature = "backends")]
pub(crate) fn check_schema_version(found: u32) -> Result<(), StoreError> {
    if found > SCHEMA_VERSION {
        return Err(StoreError::NewerSchema {
            found,
            supported: SCHEMA_VERSION,
        });
    }
    Ok(())
}
