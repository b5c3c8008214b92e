//! The stored form of one process's figures.

use std::collections::BTreeMap;
use std::ops::AddAssign;

use proofcast_proto::MatchNumber;
use proofcast_proto::wire::{decode_message, encode_message};
use proofcast_store::{Store, StoreError, Table};
use serde::{Deserialize, Serialize};

pub const SAMPLE_INTERVAL_S: u64 = 10;

/// A record is rewritten every second until it is full, so it stays near 2 kB.
const RECORD_INTERVAL_S: u64 = 300;
const FORMAT_VERSION: u8 = 2;
const PAGE_SIZE: usize = 500;

#[derive(Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Record {
    pub group_name: String,
    pub samples: Vec<Sample>,
}

#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct Sample {
    pub start_unix_s: u64,
    pub counts: Counts,
}

/// Increases, so the counts of any processes and intervals can be added.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct Counts {
    pub active_ms: u64,
    /// The integral of the count of viewers, without monitors, over `active_ms`.
    pub audience_ms: u64,
    pub viewer_second_count: u64,
    pub errored_second_count: u64,
    pub due_byte_count: u64,
    pub sent_byte_count: u64,
    pub failover_count: u64,
    pub expulsion_count: u64,
    /// Format version 2 stores those of all samples after the fields of version 1.
    #[serde(skip)]
    pub sources: SourceCounts,
}

/// From where the viewers' media came, as they report it.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct SourceCounts {
    pub peer_byte_count: u64,
    pub cache_byte_count: u64,
    /// By the path's label. A path without any seconds is left out.
    pub viewer_seconds_by_path: BTreeMap<String, u64>,
}

impl Record {
    /// `process_id` is drawn at each start, so a restarted process overwrites nothing.
    pub fn format_key(number: MatchNumber, unix_s: u64, process_id: u64) -> String {
        let start_unix_s = unix_s - unix_s % RECORD_INTERVAL_S;
        format!(
            "{}{start_unix_s:012}/{process_id:016x}",
            format_prefix(number)
        )
    }

    pub fn encode(&self) -> Vec<u8> {
        let sources = Vec::from_iter(self.samples.iter().map(|sample| &sample.counts.sources));
        encode_message(&(FORMAT_VERSION, self, sources)).into()
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let (mut record, sources): (Self, Vec<SourceCounts>) = match bytes {
            [1, fields @ ..] => return decode_message(fields).ok(),
            [FORMAT_VERSION, fields @ ..] => decode_message(fields).ok()?,
            _ => return None,
        };
        for (sample, sources) in record.samples.iter_mut().zip(sources) {
            sample.counts.sources = sources;
        }
        Some(record)
    }
}

pub fn read_records(store: &mut dyn Store, number: MatchNumber) -> Result<Vec<Record>, StoreError> {
    let (prefix, mut records) = (format_prefix(number), Vec::new());
    let mut previous_key = prefix.clone();
    loop {
        let mut page = store.list_records(Table::Reports, &previous_key, PAGE_SIZE)?;
        page.retain(|(key, _)| key.starts_with(&prefix));
        let is_last = page.len() < PAGE_SIZE;
        for (key, bytes) in page {
            records.push(Record::decode(&bytes).ok_or_else(|| {
                StoreError::Corrupt(format!(
                    "report record {key:?} is not in format version 1 or {FORMAT_VERSION}"
                ))
            })?);
            previous_key = key;
        }
        if is_last {
            return Ok(records);
        }
    }
}

fn format_prefix(number: MatchNumber) -> String {
    format!("{:010}/", number.0)
}

impl AddAssign for Counts {
    fn add_assign(&mut self, other: Self) {
        self.active_ms += other.active_ms;
        self.audience_ms += other.audience_ms;
        self.viewer_second_count += other.viewer_second_count;
        self.errored_second_count += other.errored_second_count;
        self.due_byte_count += other.due_byte_count;
        self.sent_byte_count += other.sent_byte_count;
        self.failover_count += other.failover_count;
        self.expulsion_count += other.expulsion_count;
        self.sources.peer_byte_count += other.sources.peer_byte_count;
        self.sources.cache_byte_count += other.sources.cache_byte_count;
        for (path, count) in other.sources.viewer_seconds_by_path {
            *self.sources.viewer_seconds_by_path.entry(path).or_default() += count;
        }
    }
}
