//! Carries an edge's report records to the core, whose active splitters store them.

use std::collections::BTreeMap;

use bytes::Bytes;
use proofcast_proto::wire::{decode_message, encode_message};

use super::record::Record;

/// Each message repeats so many of the latest records, so a lost one costs nothing: the previous
/// interval's, one of each of two matches, and the mark of a match's last figures.
const REPEATED_RECORD_COUNT: usize = 4;

/// Fits a record of five minutes with six renditions and viewers of 32 regions.
const MAX_RECORD_SIZE: usize = 64 * 1024;

/// On an edge: the latest records, oldest first.
#[derive(Default)]
pub(super) struct FigureSender(Vec<(String, Vec<u8>)>);

/// On a core node: the latest records of each edge group.
#[derive(Default)]
pub struct FigureReceiver(BTreeMap<String, Vec<(String, Vec<u8>)>>);

impl FigureSender {
    /// Returns the next message, unless there is no record yet.
    pub fn add_records(&mut self, records: BTreeMap<String, Vec<u8>>) -> Option<Bytes> {
        self.0.retain(|(key, _)| !records.contains_key(key));
        self.0.extend(records);
        self.0
            .drain(..self.0.len().saturating_sub(REPEATED_RECORD_COUNT));
        (!self.0.is_empty()).then(|| encode_message(&self.0))
    }
}

impl FigureReceiver {
    /// Returns the records in `message` that have changed, under keys that only `group_name` can have.
    /// An edge can misreport its own group's figures, but cannot alter those of another.
    pub fn accept_message(&mut self, group_name: &str, message: &[u8]) -> Vec<(String, Vec<u8>)> {
        let records: Vec<(String, Vec<u8>)> = decode_message(message).unwrap_or_default();
        let records = (records.into_iter().take(REPEATED_RECORD_COUNT))
            .filter(|(_, bytes)| bytes.len() <= MAX_RECORD_SIZE)
            .filter_map(|(key, bytes)| {
                Some((Record::convert_edge_key(&key, &bytes, group_name)?, bytes))
            });
        let known = self.0.entry(group_name.to_owned()).or_default();
        let changed = Vec::from_iter(records.filter(|record| !known.contains(record)));
        known.retain(|(key, _)| changed.iter().all(|(changed_key, _)| changed_key != key));
        known.extend(changed.iter().cloned());
        // Both processes of a group may send theirs.
        known.drain(..known.len().saturating_sub(4 * REPEATED_RECORD_COUNT));
        changed
    }
}
