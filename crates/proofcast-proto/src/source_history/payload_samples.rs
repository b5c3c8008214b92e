//! The samples of a stream without timestamps: packets that are selected, and ranked, by their content.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use proofcast_media::Packet;
use serde::{Deserialize, Serialize};

use super::{RECORDED_DENSITY, SUMMARY_DENSITY, is_bounded, is_retained};
use crate::Fingerprint;

/// One packet in 16 is sampled.
const MIN_LEVEL: u8 = 4;
const MAX_LEVEL: u8 = 32;

/// The levels are random, so more samples are kept than of a clock for two histories to share one.
const DENSITY_FACTOR: i64 = 4;

/// Samples expire whenever one of this level is added, which is once in 256 packets.
const EXPIRY_LEVEL: u8 = 8;

/// With 4 kB, about one new sample in 20 needs the search.
const FILTER_WORD_COUNT: usize = 512;

/// The filter is rebuilt after this many new samples.
const MAX_INSERTION_COUNT: usize = 1_024;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct PayloadSamples {
    /// Oldest first.
    samples: Vec<Sample>,
    /// The index after the last outage, in which an unknown count of packets is missing.
    outage_index: Option<i64>,
    #[serde(skip)]
    filter: SampleFilter,
}

/// A Bloom filter with one hash, which spares most new samples the search of a thousand others.
#[derive(Clone, Debug, Default)]
struct SampleFilter {
    /// Empty until the next sample rebuilds it. It may also contain removed samples.
    words: Vec<u64>,
    insertion_count: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
struct Sample {
    fingerprint: Fingerprint,
    /// `None` if the packet has recurred, as filler does, and so identifies no position.
    index: Option<i64>,
    level: u8,
}

impl PayloadSamples {
    pub fn record_packet(&mut self, index: i64, packet: Packet) {
        // The sum spares most packets the hash.
        let sum = (packet.as_bytes().iter()).fold(0_u8, |sum, byte| sum.wrapping_add(*byte));
        if sum.trailing_zeros() < MIN_LEVEL.into() || packet.is_null() || packet.is_unit_start() {
            return;
        }
        let fingerprint = Fingerprint::new(packet);
        self.filter.rebuild_if_stale(&self.samples);
        if self.filter.insert_fingerprint(fingerprint)
            && let Some(earlier) =
                (self.samples.iter_mut()).find(|other| other.fingerprint == fingerprint)
        {
            earlier.index = None;
            return;
        }
        let level = (MIN_LEVEL + fingerprint.as_u64().trailing_zeros() as u8).min(MAX_LEVEL);
        self.samples.push(Sample {
            fingerprint,
            index: Some(index),
            level,
        });
        if level >= EXPIRY_LEVEL {
            self.remove_samples(index, RECORDED_DENSITY);
        }
    }

    pub fn record_outage(&mut self, index: i64) {
        self.outage_index = Some(index);
    }

    /// Returns the index after the last outage, unless `other` shares a sample from there on.
    pub fn find_unshared_outage(&self, other: &Self) -> Option<i64> {
        (self.outage_index).filter(|index| !self.shares_sample_with(other, *index))
    }

    pub fn shift_indices(&mut self, offset: i64) {
        let indices = self
            .samples
            .iter_mut()
            .filter_map(|sample| sample.index.as_mut());
        (indices.chain(&mut self.outage_index))
            .for_each(|index| *index = index.saturating_add(offset));
    }

    /// Adds the samples of `other` in `indices`, as the newest ones.
    pub fn extend_samples(&mut self, other: &Self, indices: Range<i64>) {
        self.filter = SampleFilter::default();
        let known: HashSet<_> = self
            .samples
            .iter()
            .map(|sample| sample.fingerprint)
            .collect();
        self.samples.extend(other.samples.iter().filter(|sample| {
            sample.index.is_some_and(|index| indices.contains(&index))
                && !known.contains(&sample.fingerprint)
        }));
    }

    pub fn summarize(&self, end_index: i64) -> Self {
        let mut summary = self.clone();
        summary.filter = SampleFilter::default();
        summary.remove_samples(end_index, SUMMARY_DENSITY);
        summary
    }

    pub fn is_well_formed(&self) -> bool {
        (self.samples.iter())
            .all(|sample| sample.index.is_none_or(is_bounded) && sample.level <= MAX_LEVEL)
    }

    /// Returns what converts the indices of `other` to these, by its newest sample that is here too.
    /// One from before an outage of `other` would make that outage look like a lag.
    pub fn find_offset(&self, other: &Self) -> Option<i64> {
        let indices: HashMap<_, _> = (self
            .samples
            .iter()
            .map(|sample| (sample.fingerprint, sample.index)))
        .collect();
        (other.samples.iter().rev())
            .filter(|sample| sample.index >= other.outage_index)
            .find_map(|sample| Some((*indices.get(&sample.fingerprint)?)? - sample.index?))
    }

    pub fn shares_sample_with(&self, other: &Self, min_index: i64) -> bool {
        let unique = (self.samples.iter()).filter(|sample| sample.index >= Some(min_index));
        let fingerprints: HashSet<_> = unique.map(|sample| sample.fingerprint).collect();
        (other.samples.iter()).any(|sample| fingerprints.contains(&sample.fingerprint))
    }

    /// A sample without an index is as old as the next one that has an index.
    fn remove_samples(&mut self, end_index: i64, density: i64) {
        let mut index = end_index;
        self.samples.reverse();
        self.samples.retain(|sample| {
            index = sample.index.unwrap_or(index);
            is_retained(sample.level, end_index - index, density * DENSITY_FACTOR)
        });
        self.samples.reverse();
    }
}

impl SampleFilter {
    fn rebuild_if_stale(&mut self, samples: &[Sample]) {
        if self.words.is_empty() || self.insertion_count >= MAX_INSERTION_COUNT {
            self.words = vec![0; FILTER_WORD_COUNT];
            for sample in samples {
                self.insert_fingerprint(sample.fingerprint);
            }
            self.insertion_count = 0;
        }
    }

    /// Returns whether a sample may have had `fingerprint` before.
    fn insert_fingerprint(&mut self, fingerprint: Fingerprint) -> bool {
        // The low bits give the level, so those of old samples are zero.
        let hash = (fingerprint.as_u64() >> 32) as usize;
        let (word, bit) = (
            &mut self.words[hash / 64 % FILTER_WORD_COUNT],
            1 << (hash % 64),
        );
        self.insertion_count += 1;
        std::mem::replace(word, *word | bit) & bit != 0
    }
}

/// The filter does not change any result.
impl PartialEq for SampleFilter {
    fn eq(&self, _other: &Self) -> bool {
        true
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn filter_contains_every_sample_across_rebuilds() {
        let (mut filter, mut samples) = (SampleFilter::default(), Vec::new());
        for index in 0..3 * MAX_INSERTION_COUNT {
            let hash = blake3::hash(&index.to_le_bytes());
            let fingerprint = crate::wire::decode_message(&hash.as_bytes()[..8]).unwrap();
            filter.rebuild_if_stale(&samples);
            filter.insert_fingerprint(fingerprint);
            samples.push(Sample {
                fingerprint,
                index: None,
                level: MIN_LEVEL,
            });
            assert!(filter.insert_fingerprint(samples[index / 2].fingerprint));
        }
    }
}
