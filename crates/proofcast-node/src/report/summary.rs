//! Adds up the records of all processes of one match.

use std::collections::{BTreeMap, BTreeSet};

use proofcast_proto::MatchNumber;
use proofcast_store::{Store, StoreError};
use serde::Serialize;

use super::record::{Counts, Part, Record, SAMPLE_INTERVAL_S, SourceCounts, read_records};
use crate::records::read_match_state;

/// A match of more than 5.5 hours gets longer intervals.
const MAX_TIMELINE_LENGTH: u64 = 2_000;

#[derive(Debug, Serialize)]
pub struct MatchReport {
    /// Empty for the default stream.
    pub stream_name: String,
    pub match_number: MatchNumber,
    pub has_ended: bool,
    pub start_unix_s: u64,
    pub end_unix_s: u64,
    /// The duration of each entry of `timeline`.
    pub interval_s: u64,
    pub totals: Figures,
    /// A viewer's seconds count in the group that served it, wherever it has reported them.
    pub groups: BTreeMap<String, Figures>,
    /// Empty without a ladder.
    pub renditions: BTreeMap<String, Figures>,
    /// Empty without regions.
    pub regions: BTreeMap<String, Figures>,
    pub timeline: Vec<TimelineEntry>,
}

#[derive(Debug, Serialize)]
pub struct TimelineEntry {
    pub start_unix_s: u64,
    #[serde(flatten)]
    pub figures: Figures,
    /// The `peak_viewer_count` of each part that has viewers.
    pub viewers_by_rendition: BTreeMap<String, u64>,
    pub viewers_by_region: BTreeMap<String, u64>,
}

/// A figure without samples is `None`.
#[derive(Debug, PartialEq, Serialize)]
pub struct Figures {
    /// The highest mean over one sample interval, without monitors.
    pub peak_viewer_count: Option<u64>,
    pub viewer_second_count: u64,
    pub errored_second_count: u64,
    pub error_free_second_ratio: Option<f64>,
    pub sent_byte_count: u64,
    #[serde(flatten)]
    pub sources: SourceCounts,
    /// The share of the due bytes that neither the splitters nor the cache sent.
    pub offload_ratio: Option<f64>,
    pub failover_count: u64,
    pub expulsion_count: u64,
    /// For how long an active splitter saw the store fail.
    pub store_outage_s: u64,
}

/// By the start of the sample interval, then by group name.
#[derive(Default)]
struct SampleTable<'a>(BTreeMap<u64, BTreeMap<&'a str, Counts>>);

impl MatchReport {
    /// Returns `None` if the store has no figures of that match.
    pub fn read(
        store: &mut dyn Store,
        stream_name: &str,
        number: MatchNumber,
    ) -> Result<Option<Self>, StoreError> {
        let has_ended = read_match_state(store)?.has_match_ended(number);
        let records = read_records(store, number)?;
        let times =
            (records.iter().flat_map(|record| &record.samples)).map(|sample| sample.start_unix_s);
        let Some((start_unix_s, last_unix_s)) = times.clone().min().zip(times.max()) else {
            return Ok(None);
        };
        let end_unix_s = last_unix_s + SAMPLE_INTERVAL_S;
        let interval_s = (end_unix_s - start_unix_s)
            .div_ceil(MAX_TIMELINE_LENGTH)
            .next_multiple_of(SAMPLE_INTERVAL_S);
        let start_times = (start_unix_s..end_unix_s).step_by(interval_s as usize);

        let mut totals = SampleTable::default();
        let mut timeline = Vec::from_iter(start_times.clone().map(|_| SampleTable::default()));
        for record in &records {
            for sample in &record.samples {
                let index = (sample.start_unix_s - start_unix_s) / interval_s;
                for table in [&mut totals, &mut timeline[index as usize]] {
                    table.add_counts(
                        sample.start_unix_s,
                        &record.group_name,
                        sample.counts.clone(),
                    );
                }
            }
        }
        let [renditions, regions] = totals.compute_part_figures();
        Ok(Some(Self {
            stream_name: stream_name.to_owned(),
            match_number: number,
            has_ended,
            start_unix_s,
            end_unix_s,
            interval_s,
            totals: totals.compute_figures(),
            groups: compute_group_figures(&records),
            renditions,
            regions,
            timeline: (start_times.zip(timeline))
                .map(|(start_unix_s, table)| table.create_timeline_entry(start_unix_s))
                .collect(),
        }))
    }
}

/// Moves the seconds that viewers reported after they had left a group to that group.
fn compute_group_figures(records: &[Record]) -> BTreeMap<String, Figures> {
    let names = records
        .iter()
        .filter(|record| !record.samples.is_empty())
        .map(|record| record.group_name.as_str());
    let mut tables = BTreeMap::from_iter(names.map(|name| (name, SampleTable::default())));
    for Record {
        group_name,
        samples,
    } in records
    {
        for sample in samples {
            let mut counts = sample.counts.clone();
            for (part, moved) in std::mem::take(&mut counts.parts) {
                if let Part::FormerGroup(name) = part
                    && let Some(table) = tables.get_mut(name.as_str())
                {
                    let moved = Counts {
                        viewer_second_count: moved
                            .viewer_second_count
                            .min(counts.viewer_second_count),
                        errored_second_count: moved
                            .errored_second_count
                            .min(counts.errored_second_count),
                        ..Counts::default()
                    };
                    counts.viewer_second_count -= moved.viewer_second_count;
                    counts.errored_second_count -= moved.errored_second_count;
                    table.add_counts(sample.start_unix_s, group_name, moved);
                }
            }
            (tables.entry(group_name).or_default()).add_counts(
                sample.start_unix_s,
                group_name,
                counts,
            );
        }
    }
    (tables.into_iter())
        .map(|(name, table)| (name.to_owned(), table.compute_figures()))
        .collect()
}

impl<'a> SampleTable<'a> {
    fn add_counts(&mut self, start_unix_s: u64, group_name: &'a str, counts: Counts) {
        *self
            .0
            .entry(start_unix_s)
            .or_default()
            .entry(group_name)
            .or_default() += counts;
    }

    fn create_timeline_entry(&self, start_unix_s: u64) -> TimelineEntry {
        let [viewers_by_rendition, viewers_by_region] = self.compute_part_figures().map(|parts| {
            (parts.into_iter())
                .filter_map(|(name, figures)| Some((name, figures.peak_viewer_count?)))
                .collect()
        });
        TimelineEntry {
            start_unix_s,
            figures: self.compute_figures(),
            viewers_by_rendition,
            viewers_by_region,
        }
    }

    /// Returns the figures by rendition and by region.
    fn compute_part_figures(&self) -> [BTreeMap<String, Figures>; 2] {
        let mut tables = BTreeMap::<&Part, SampleTable>::new();
        for (&start_unix_s, groups) in &self.0 {
            // Every group counts in every part, so that the parts are weighted like the whole.
            let parts = BTreeSet::from_iter(groups.values().flat_map(|counts| counts.parts.keys()));
            for (group_name, counts) in groups {
                for &part in &parts {
                    let part_counts = Counts {
                        active_ms: counts.active_ms,
                        ..counts.parts.get(part).cloned().unwrap_or_default()
                    };
                    (tables.entry(part).or_default()).add_counts(
                        start_unix_s,
                        group_name,
                        part_counts,
                    );
                }
            }
        }
        let [mut renditions, mut regions] = Default::default();
        for (part, table) in tables {
            let (figures, name): (&mut BTreeMap<_, _>, _) = match part {
                Part::Rendition(name) => (&mut renditions, name),
                Part::Region(name) => (&mut regions, name),
                Part::FormerGroup(_) => continue,
            };
            figures.insert(name.clone(), table.compute_figures());
        }
        [renditions, regions]
    }

    fn compute_figures(&self) -> Figures {
        let mut sum = Counts::default();
        (self.0.values().flat_map(BTreeMap::values)).for_each(|counts| sum += counts.clone());
        let compute_complement = |part: u64, whole: u64| {
            (whole > 0).then(|| (1.0 - part as f64 / whole as f64).max(0.0))
        };
        let outage_durations_ms = (self.0.values())
            .filter_map(|groups| groups.values().map(|counts| counts.store_outage_ms).max());
        Figures {
            peak_viewer_count: self.0.values().filter_map(compute_mean_audience).max(),
            viewer_second_count: sum.viewer_second_count,
            errored_second_count: sum.errored_second_count,
            error_free_second_ratio: compute_complement(
                sum.errored_second_count,
                sum.viewer_second_count,
            ),
            sent_byte_count: sum.sent_byte_count,
            offload_ratio: compute_complement(
                sum.sent_byte_count + sum.sources.cache_byte_count,
                sum.due_byte_count,
            ),
            sources: sum.sources,
            failover_count: sum.failover_count,
            expulsion_count: sum.expulsion_count,
            store_outage_s: (outage_durations_ms.sum::<u64>() + 500) / 1_000,
        }
    }
}

/// Weights each group by the time for which it was active, so a viewer that moves counts once.
fn compute_mean_audience(groups: &BTreeMap<&str, Counts>) -> Option<u64> {
    let active_groups = groups.values().filter(|counts| counts.active_ms > 0);
    let get_weight = |counts: &Counts| counts.active_ms.min(SAMPLE_INTERVAL_S * 1_000);
    let max_weight = active_groups.clone().map(get_weight).max()?;
    let weighted_sum: f64 = active_groups
        .map(|counts| {
            counts.audience_ms as f64 / counts.active_ms as f64 * get_weight(counts) as f64
        })
        .sum();
    Some((weighted_sum / max_weight as f64).round() as u64)
}
