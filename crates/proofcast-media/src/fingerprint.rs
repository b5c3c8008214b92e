//! Short identifiers by which repeated data is recognized.

use std::collections::{HashMap, VecDeque};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher, Hash};
use std::time::Duration;
use web_time::Instant;

/// How long a [`FingerprintHistory`] keeps an entry.
pub(crate) const HISTORY_DURATION: Duration = Duration::from_secs(5);

/// [`HISTORY_DURATION`] of full datagrams at 69 Mb/s, and half of the RTP sequence numbers.
const MAX_HISTORY_LENGTH: usize = 32_768;

/// An unkeyed hash. It need not resist collisions, because the sender of a feed is trusted.
pub(crate) fn compute_fingerprint(value: impl Hash) -> u64 {
    BuildHasherDefault::<DefaultHasher>::default().hash_one(value)
}

/// The fingerprints of the last [`HISTORY_DURATION`].
#[derive(Debug, Default)]
pub(crate) struct FingerprintHistory {
    latest_entries: HashMap<u64, HistoryEntry>,
    insertions: VecDeque<(u64, HistoryEntry)>,
    insertion_count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct HistoryEntry {
    /// The count of earlier insertions.
    pub(crate) index: u64,
    pub(crate) time: Instant,
}

impl FingerprintHistory {
    pub(crate) fn contains(&self, fingerprint: u64) -> bool {
        self.latest_entries.contains_key(&fingerprint)
    }

    /// Returns the latest insertion of `fingerprint`.
    pub(crate) fn get_entry(&self, fingerprint: u64) -> Option<HistoryEntry> {
        self.latest_entries.get(&fingerprint).copied()
    }

    pub(crate) fn insert(&mut self, fingerprint: u64, now: Instant) {
        let entry = HistoryEntry {
            index: self.insertion_count,
            time: now,
        };
        self.insertion_count += 1;
        self.latest_entries.insert(fingerprint, entry);
        self.insertions.push_back((fingerprint, entry));
    }

    pub(crate) fn expire_entries(&mut self, now: Instant) {
        while let Some(&(fingerprint, entry)) = self.insertions.front()
            && (now >= entry.time + HISTORY_DURATION || self.insertions.len() > MAX_HISTORY_LENGTH)
        {
            self.insertions.pop_front();
            if self.get_entry(fingerprint) == Some(entry) {
                self.latest_entries.remove(&fingerprint);
            }
        }
    }
}
