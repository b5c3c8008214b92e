//! The stored form of one process's figures.

use std::collections::BTreeMap;
use std::ops::AddAssign;

use data_encoding::HEXLOWER;
use proofcast_proto::MatchNumber;
use proofcast_proto::wire::{decode_message, encode_message};
use proofcast_splitter::hash_name;
use proofcast_store::{Store, StoreError, Table};
use serde::{Deserialize, Serialize};

pub const SAMPLE_INTERVAL_S: u64 = 10;

/// A record is rewritten every second until it is full, so it stays near 2 kB, and 1.2 kB more for each rendition or region.
const RECORD_INTERVAL_S: u64 = 300;
const FORMAT_VERSION: u8 = 3;

/// A sample at 100 Gb/s stays below it, and the sum of a whole match's samples cannot overflow.
const MAX_EDGE_COUNT: u64 = 1 << 42;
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
    /// Format version 3 stores this and `parts` after the fields of version 2.
    #[serde(skip)]
    pub store_outage_ms: u64,
    /// A part has no parts itself.
    #[serde(skip)]
    pub parts: BTreeMap<Part, Counts>,
}

/// A named part of the audience.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Part {
    Rendition(String),
    Region(String),
    /// See [`proofcast_splitter::Breakdown::former_groups`].
    FormerGroup(String),
}

/// What format version 3 adds to a sample: `store_outage_ms` and `parts`.
type SampleExtension = (u64, Vec<(Part, Counts, SourceCounts)>);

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

    /// A group writes a record without samples under this key, after its last figures of the match.
    pub fn format_final_key(number: MatchNumber, group_name: &str) -> String {
        format!(
            "{}final/{}",
            format_prefix(number),
            HEXLOWER.encode(group_name.as_bytes())
        )
    }

    /// Returns the key under which a core node stores the record `bytes` that an edge of `group_name`
    /// has sent under `key`, or `None` unless both are well-formed and of that group.
    pub fn convert_edge_key(key: &str, bytes: &[u8], group_name: &str) -> Option<String> {
        let record = Self::decode(bytes)?;
        let [number, start, suffix] = Vec::from_iter(key.split('/'))[..] else {
            return None;
        };
        let number = MatchNumber(number.parse().ok()?);
        if key == Self::format_final_key(number, group_name) {
            return (record == Self::default()).then(|| key.to_owned());
        }
        let start_unix_s: u32 = start.parse().ok()?;
        let interval_end = u64::from(start_unix_s) + RECORD_INTERVAL_S;
        let is_plausible = |sample: &Sample| {
            sample.start_unix_s < interval_end && sample.counts.get_largest_count() < MAX_EDGE_COUNT
        };
        let process_id = hash_name(&format!("{group_name} {suffix}"));
        (record.group_name == group_name && record.samples.iter().all(is_plausible))
            .then(|| Self::format_key(number, start_unix_s.into(), process_id))
    }

    /// Returns whether `bytes` has figures that `stored_bytes`, another version of the record, lacks.
    pub fn is_later_version(bytes: &[u8], stored_bytes: Option<&[u8]>) -> bool {
        // Every update adds a sample or raises a count.
        let get_version = |bytes| {
            let samples = Self::decode(bytes)?.samples;
            let sums = samples.iter().map(|Sample { counts, .. }| {
                [
                    counts.active_ms,
                    counts.viewer_second_count,
                    counts.sent_byte_count,
                ]
                .map(u128::from)
                .iter()
                .sum::<u128>()
            });
            Some((samples.len(), sums.sum::<u128>()))
        };
        get_version(bytes) > stored_bytes.and_then(get_version)
    }

    pub fn encode(&self) -> Vec<u8> {
        let sources = Vec::from_iter(self.samples.iter().map(|sample| &sample.counts.sources));
        let extensions = self.samples.iter().map(|Sample { counts, .. }| {
            let parts = (counts.parts.iter()).map(|(part, counts)| (part, counts, &counts.sources));
            (counts.store_outage_ms, Vec::from_iter(parts))
        });
        encode_message(&(FORMAT_VERSION, self, sources, Vec::from_iter(extensions))).into()
    }

    fn decode(bytes: &[u8]) -> Option<Self> {
        let ((mut record, sources), extensions): ((Self, Vec<SourceCounts>), Vec<SampleExtension>) =
            match bytes {
                [1, fields @ ..] => return decode_message(fields).ok(),
                [2, fields @ ..] => (decode_message(fields).ok()?, Vec::new()),
                [FORMAT_VERSION, fields @ ..] => decode_message(fields).ok()?,
                _ => return None,
            };
        for (sample, sources) in record.samples.iter_mut().zip(sources) {
            sample.counts.sources = sources;
        }
        for (Sample { counts, .. }, (store_outage_ms, parts)) in
            record.samples.iter_mut().zip(extensions)
        {
            counts.store_outage_ms = store_outage_ms;
            counts.parts = BTreeMap::from_iter(
                (parts.into_iter())
                    .map(|(part, counts, sources)| (part, Counts { sources, ..counts })),
            );
        }
        Some(record)
    }
}

pub fn read_records(store: &mut dyn Store, number: MatchNumber) -> Result<Vec<Record>, StoreError> {
    let prefix = format_prefix(number);
    let rows = read_rows(store, &prefix, |key| key.starts_with(&prefix))?;
    Result::from_iter(rows.iter().map(|(key, bytes)| {
        Record::decode(bytes).ok_or_else(|| {
            StoreError::Corrupt(format!(
                "report record {key:?} is not in format version 1 to {FORMAT_VERSION}"
            ))
        })
    }))
}

/// Returns whether the group has stored its last figures of the match `number`.
pub fn has_final_figures(
    store: &mut dyn Store,
    number: MatchNumber,
    group_name: &str,
) -> Result<bool, StoreError> {
    let prefix = Record::format_final_key(number, "");
    let rows = read_rows(store, &prefix, |key| key.starts_with(&prefix))?;
    Ok(rows.contains_key(&Record::format_final_key(number, group_name)))
}

/// Returns the encoded records after `previous_key`, up to the first whose key fails `is_included`.
pub fn read_rows(
    store: &mut dyn Store,
    previous_key: &str,
    is_included: impl Fn(&str) -> bool,
) -> Result<BTreeMap<String, Vec<u8>>, StoreError> {
    let mut rows = BTreeMap::<String, Vec<u8>>::new();
    loop {
        let previous_key = rows.keys().next_back().map_or(previous_key, String::as_str);
        let mut page = store.list_records(Table::Reports, previous_key, PAGE_SIZE)?;
        page.retain(|(key, _)| is_included(key));
        let is_last = page.len() < PAGE_SIZE;
        rows.extend(page);
        if is_last {
            return Ok(rows);
        }
    }
}

fn format_prefix(number: MatchNumber) -> String {
    format!("{:010}/", number.0)
}

impl Counts {
    fn get_largest_count(&self) -> u64 {
        let counts = [
            self.active_ms,
            self.audience_ms,
            self.viewer_second_count,
            self.errored_second_count,
            self.due_byte_count,
            self.sent_byte_count,
            self.failover_count,
            self.expulsion_count,
            self.sources.peer_byte_count,
            self.sources.cache_byte_count,
            self.store_outage_ms,
        ];
        let seconds = self.sources.viewer_seconds_by_path.values().copied();
        let parts = self.parts.values().map(Self::get_largest_count);
        counts
            .into_iter()
            .chain(seconds)
            .chain(parts)
            .fold(0, u64::max)
    }

    /// Adds all of `other` but its parts.
    pub fn add_own_counts(&mut self, other: &Self) {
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
        let seconds_by_path = &mut self.sources.viewer_seconds_by_path;
        for (path, count) in &other.sources.viewer_seconds_by_path {
            match seconds_by_path.get_mut(path) {
                Some(sum) => *sum += count,
                None => _ = seconds_by_path.insert(path.clone(), *count),
            }
        }
        self.store_outage_ms += other.store_outage_ms;
    }
}

impl AddAssign for Counts {
    fn add_assign(&mut self, other: Self) {
        self.add_own_counts(&other);
        for (part, counts) in other.parts {
            *self.parts.entry(part).or_default() += counts;
        }
    }
}
