//! The durable records: facts that only grow, and merge by union or by maximum.

use data_encoding::HEXLOWER;

use crate::command::CommandRecord;
use crate::{BanRecord, Store, StoreError, StoreState, Table};

/// Lists a whole table. etcd takes a signed limit.
pub(crate) const NO_LIMIT: usize = i32::MAX as usize;

/// What a splitter spools, and writes back to a store that has lost it.
///
/// There can be millions of bans, so they form a log that is read incrementally. The other kinds
/// are the few *state records*, which are always read whole.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Record {
    /// A ban or a pardon.
    Ban(BanRecord),
    /// An encoded revocation. The store does not verify it.
    Revocation(Vec<u8>),
    Match {
        number: u32,
        has_ended: bool,
    },
    /// Every epoch up to this one has been reserved.
    Epoch(u32),
    /// New epochs stay ahead of the clock until `end_unix_s`. See [`crate::create_epoch_lead`].
    EpochLead {
        end_unix_s: u32,
    },
    /// Whether one host of a group may hold a ban which the store lacks.
    BanHolder {
        group_hash: u64,
        host_hash: u64,
        /// The version, the state and whether the host wrote the record. The greatest value counts.
        value: [u64; 3],
    },
    Command(CommandRecord),
    /// The encoded key of one core node's account seals. It is secret, so it names no spool file.
    SealKey(Vec<u8>),
}

/// State records, of which none implies another.
#[derive(Clone, Debug, Default)]
pub(crate) struct StateSet(Vec<Record>);

impl Record {
    /// Adds the record to `store`. No write can undo a concurrent one, except that of
    /// [`Self::BanHolder`] or [`Self::Command`], which the next synchronization repeats.
    pub fn write_to(&self, store: &mut dyn Store) -> Result<(), StoreError> {
        match self {
            Self::Ban(ban) => store.insert_bans(std::slice::from_ref(ban)),
            // The whole revocation is the key, so that no invalid one can replace it.
            Self::Revocation(bytes) => {
                store.put_record(Table::Revocations, &HEXLOWER.encode(bytes), &[])
            }
            Self::Match { number, has_ended } => {
                store.put_record(Table::Matches, &format_match_key(*number, *has_ended), &[])?;
                store.trim_records(Table::Matches, 1)
            }
            Self::Command(command) => command.write_to(store),
            Self::SealKey(bytes) => store.put_record(Table::SealKeys, &HEXLOWER.encode(bytes), &[]),
            Self::Epoch(epoch) => store.reserve_epoch(epoch.saturating_sub(1)).map(drop),
            Self::EpochLead { end_unix_s } => {
                store.put_record(Table::EpochLeads, &format!("{end_unix_s:010}"), &[])?;
                store.trim_records(Table::EpochLeads, 1)
            }
            Self::BanHolder {
                group_hash,
                host_hash,
                value,
            } => {
                let text = format_ban_holder(*group_hash, *host_hash, *value);
                // A host that has exited cannot repeat its record, so no other host writes to that row.
                store.put_record(
                    Table::BanHolders,
                    &format!("{group_hash:x}_{host_hash:x}_{}", value[2]),
                    text.as_bytes(),
                )
            }
        }
    }

    /// Returns whether `other` adds nothing to this record.
    pub(crate) fn implies(&self, other: &Self) -> bool {
        match (self, other) {
            (Self::Epoch(epoch), Self::Epoch(other_epoch)) => epoch >= other_epoch,
            (
                Self::EpochLead { end_unix_s },
                Self::EpochLead {
                    end_unix_s: other_end,
                },
            ) => end_unix_s >= other_end,
            (
                Self::Match { number, has_ended },
                Self::Match {
                    number: other_number,
                    has_ended: has_other_ended,
                },
            ) => (number, has_ended) >= (other_number, has_other_ended),
            (
                Self::BanHolder {
                    group_hash,
                    host_hash,
                    value,
                },
                Self::BanHolder {
                    group_hash: other_group,
                    host_hash: other_host,
                    value: other_value,
                },
            ) => host_hash == other_host && (value, group_hash) >= (other_value, other_group),
            (Self::Command(command), Self::Command(other)) => command.implies(*other),
            _ => self == other,
        }
    }
}

impl From<BanRecord> for Record {
    fn from(ban: BanRecord) -> Self {
        Self::Ban(ban)
    }
}

/// Returns every record in `store` except the bans.
pub fn read_state_records(store: &mut dyn Store) -> Result<Vec<Record>, StoreError> {
    decode_state_records(&store.read_state()?)
}

pub(crate) fn decode_state_records(state: &StoreState) -> Result<Vec<Record>, StoreError> {
    let list_rows = |table| state.tables.get(&table).into_iter().flatten();
    let list_texts = |table| list_rows(table).filter_map(|(_, text)| str::from_utf8(text).ok());
    let list_keys =
        |table| list_rows(table).filter_map(|(key, _)| HEXLOWER.decode(key.as_bytes()).ok());
    let mut records = Vec::from_iter(list_keys(Table::Revocations).map(Record::Revocation));
    if let Some((key, _)) = list_rows(Table::Matches).last() {
        let create_error = || StoreError::Corrupt(format!("match key {key:?} is malformed"));
        records.push(parse_match_key(key).ok_or_else(create_error)?);
    }
    if let Some((key, _)) = list_rows(Table::EpochLeads).last() {
        records.push(parse_epoch_lead(key)?);
    }
    records.extend(list_texts(Table::BanHolders).filter_map(parse_ban_holder));
    let commands = list_texts(Table::Commands).filter_map(CommandRecord::parse_text);
    records.extend(commands.map(Record::Command));
    records.extend(list_keys(Table::SealKeys).map(Record::SealKey));
    records.extend((state.epoch_counter > 0).then_some(Record::Epoch(state.epoch_counter)));
    Ok(records)
}

pub(crate) fn read_epoch_lead(store: &mut dyn Store) -> Result<Option<Record>, StoreError> {
    let last_row = store.list_records(Table::EpochLeads, "", NO_LIMIT)?.pop();
    last_row.map(|(key, _)| parse_epoch_lead(&key)).transpose()
}

fn parse_epoch_lead(key: &str) -> Result<Record, StoreError> {
    let end_unix_s = (key.parse())
        .map_err(|_| StoreError::Corrupt(format!("epoch lead key {key:?} is malformed")))?;
    Ok(Record::EpochLead { end_unix_s })
}

impl StateSet {
    pub fn records(&self) -> &[Record] {
        &self.0
    }

    pub fn implies(&self, record: &Record) -> bool {
        self.0.iter().any(|known| known.implies(record))
    }

    pub fn insert_record(&mut self, record: Record) {
        if !self.implies(&record) {
            self.0.retain(|known| !record.implies(known));
            self.0.push(record);
        }
    }
}

impl FromIterator<Record> for StateSet {
    fn from_iter<I: IntoIterator<Item = Record>>(records: I) -> Self {
        let mut set = Self::default();
        for record in records {
            set.insert_record(record);
        }
        set
    }
}

pub(crate) fn format_ban_holder(
    group_hash: u64,
    host_hash: u64,
    [version, state, is_own]: [u64; 3],
) -> String {
    format!("{group_hash:x}_{host_hash:x}_{version:x}_{state:x}_{is_own:x}")
}

pub(crate) fn parse_ban_holder(text: &str) -> Option<Record> {
    let mut numbers = text
        .split('_')
        .map(|part| u64::from_str_radix(part, 16).ok());
    Some(Record::BanHolder {
        group_hash: numbers.next()??,
        host_hash: numbers.next()??,
        value: [numbers.next()??, numbers.next()??, numbers.next()??],
    })
}

fn format_match_key(number: u32, has_ended: bool) -> String {
    format!("{number:010}/{}", u8::from(has_ended))
}

fn parse_match_key(key: &str) -> Option<Record> {
    let (number, phase) = key.split_once('/')?;
    let (number, has_ended) = (number.parse().ok()?, phase == "1");
    (format_match_key(number, has_ended) == key).then_some(Record::Match { number, has_ended })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::MemoryStore;

    #[test]
    fn earlier_record_of_another_host_does_not_replace_an_exit_record() {
        let mut store = MemoryStore::default();
        let [stopped, silent] = [[7, 2, 1], [6, 1, 0]].map(|value| Record::BanHolder {
            group_hash: 1,
            host_hash: 2,
            value,
        });
        stopped.write_to(&mut store).unwrap();
        silent.write_to(&mut store).unwrap();
        let records = StateSet::from_iter(read_state_records(&mut store).unwrap());
        assert_eq!(records.records(), [stopped]);
    }
}
