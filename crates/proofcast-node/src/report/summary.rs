//! Adds up the records of all processes of one match.

use std::collections::BTreeMap;

use proofcast_proto::MatchNumber;
use proofcast_store::{Store, StoreError};
use serde::Serialize;

use super::record::{Counts, SAMPLE_INTERVAL_S, SourceCounts, read_records};
use crate::records::read_match_state;

/// A match of more than 5.5 hours gets longer intervals.
const MAX_TIMELINE_LENGTH: u64 = 2_000;

#[derive(Debug, Serialize)]
pub struct MatchReport {
    pub match_number: MatchNumber,
    pub has_ended: bool,
    pub start_unix_s: u64,
    pub end_unix_s: u64,
    /// The duration of each entry of `timeline`.
    pub interval_s: u64,
    pub totals: Figures,
    pub groups: BTreeMap<String, Figures>,
    pub timeline: Vec<TimelineEntry>,
}

#[derive(Debug, Serialize)]
pub struct TimelineEntry {
    pub start_unix_s: u64,
    #[serde(flatten)]
    pub figures: Figures,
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
}

/// By the start of the sample interval, then by group name.
#[derive(Default)]
struct SampleTable<'a>(BTreeMap<u64, BTreeMap<&'a str, Counts>>);

impl MatchReport {
    /// Returns `None` if the store has no figures of that match.
    pub fn read(store: &mut dyn Store, number: MatchNumber) -> Result<Option<Self>, StoreError> {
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
        let mut groups = BTreeMap::<&str, SampleTable>::new();
        let mut timeline = Vec::from_iter(start_times.clone().map(|_| SampleTable::default()));
        for record in &records {
            for sample in &record.samples {
                let index = (sample.start_unix_s - start_unix_s) / interval_s;
                let group = groups.entry(&record.group_name).or_default();
                for table in [&mut totals, group, &mut timeline[index as usize]] {
                    let interval = table.0.entry(sample.start_unix_s).or_default();
                    *interval.entry(&record.group_name).or_default() += sample.counts.clone();
                }
            }
        }
        Ok(Some(Self {
            match_number: number,
            has_ended,
            start_unix_s,
            end_unix_s,
            interval_s,
            totals: totals.compute_figures(),
            groups: (groups.into_iter())
                .map(|(name, table)| (name.to_owned(), table.compute_figures()))
                .collect(),
            timeline: (start_times.zip(timeline))
                .map(|(start_unix_s, table)| TimelineEntry {
                    start_unix_s,
                    figures: table.compute_figures(),
                })
                .collect(),
        }))
    }
}

impl SampleTable<'_> {
    fn compute_figures(&self) -> Figures {
        let mut sum = Counts::default();
        (self.0.values().flat_map(BTreeMap::values)).for_each(|counts| sum += counts.clone());
        let compute_complement = |part: u64, whole: u64| {
            (whole > 0).then(|| (1.0 - part as f64 / whole as f64).max(0.0))
        };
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
