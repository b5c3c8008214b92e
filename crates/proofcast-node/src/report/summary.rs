//! Adds up the records of all processes of one match.

use std::collections::{BTreeMap, BTreeSet};

use proofcast_proto::MatchNumber;
use proofcast_store::{Store, StoreError};
use serde::Serialize;

use super::record::{Counts, Part, SAMPLE_INTERVAL_S, SourceCounts, read_records};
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

/// A sample with its group. Every slice of them is ordered by `start_unix_s`, then by `group_name`.
#[derive(Clone, Copy)]
struct Row<'a> {
    start_unix_s: u64,
    group_name: &'a str,
    counts: &'a Counts,
}

/// The sums of one group's processes in one sample interval.
#[derive(Default)]
struct GroupTimes {
    active_ms: u64,
    audience_ms: u64,
    store_outage_ms: u64,
}

/// The sums of some rows.
#[derive(Default)]
struct Totals {
    counts: Counts,
    peak_viewer_count: Option<u64>,
    store_outage_ms: u64,
}

impl MatchReport {
    /// Returns `None` if the store has no figures of that match.
    pub fn read(
        store: &mut dyn Store,
        stream_name: &str,
        number: MatchNumber,
    ) -> Result<Option<Self>, StoreError> {
        let has_ended = read_match_state(store)?.has_match_ended(number);
        let records = read_records(store, number)?;
        let mut rows = Vec::from_iter(records.iter().flat_map(|record| {
            record.samples.iter().map(|sample| Row {
                start_unix_s: sample.start_unix_s,
                group_name: &record.group_name,
                counts: &sample.counts,
            })
        }));
        rows.sort_by_key(|row| (row.start_unix_s, row.group_name));
        let Some((first, last)) = rows.first().zip(rows.last()) else {
            return Ok(None);
        };
        let (start_unix_s, end_unix_s) =
            (first.start_unix_s, last.start_unix_s + SAMPLE_INTERVAL_S);
        let interval_s = (end_unix_s - start_unix_s)
            .div_ceil(MAX_TIMELINE_LENGTH)
            .next_multiple_of(SAMPLE_INTERVAL_S);
        let find_index = |unix_s| rows.partition_point(|row| row.start_unix_s < unix_s);
        let timeline =
            (start_unix_s..end_unix_s)
                .step_by(interval_s as usize)
                .map(|start_unix_s| {
                    let indices = find_index(start_unix_s)..find_index(start_unix_s + interval_s);
                    create_timeline_entry(start_unix_s, &rows[indices])
                });
        let [renditions, regions] = compute_part_figures(&rows);
        Ok(Some(Self {
            stream_name: stream_name.to_owned(),
            match_number: number,
            has_ended,
            start_unix_s,
            end_unix_s,
            interval_s,
            totals: Totals::sum_rows(&rows, None).into(),
            groups: compute_group_figures(&rows),
            renditions,
            regions,
            timeline: timeline.collect(),
        }))
    }
}

fn create_timeline_entry(start_unix_s: u64, rows: &[Row]) -> TimelineEntry {
    let [viewers_by_rendition, viewers_by_region] = compute_part_figures(rows).map(|parts| {
        (parts.into_iter())
            .filter_map(|(name, figures)| Some((name, figures.peak_viewer_count?)))
            .collect()
    });
    TimelineEntry {
        start_unix_s,
        figures: Totals::sum_rows(rows, None).into(),
        viewers_by_rendition,
        viewers_by_region,
    }
}

/// Returns the figures by rendition and by region.
fn compute_part_figures(rows: &[Row]) -> [BTreeMap<String, Figures>; 2] {
    let mut parts = BTreeSet::new();
    parts.extend(rows.iter().flat_map(|row| row.counts.parts.keys()));
    let [mut renditions, mut regions] = Default::default();
    for part in parts {
        let (figures, name): (&mut BTreeMap<_, _>, _) = match part {
            Part::Rendition(name) => (&mut renditions, name),
            Part::Region(name) => (&mut regions, name),
            Part::FormerGroup(_) => continue,
        };
        figures.insert(name.clone(), Totals::sum_rows(rows, Some(part)).into());
    }
    [renditions, regions]
}

/// Moves the seconds that viewers reported after they had left a group to that group.
fn compute_group_figures(rows: &[Row]) -> BTreeMap<String, Figures> {
    let mut rows_by_group = BTreeMap::<&str, Vec<Row>>::new();
    for row in rows {
        rows_by_group.entry(row.group_name).or_default().push(*row);
    }
    let mut groups = BTreeMap::from_iter(
        (rows_by_group.iter()).map(|(name, rows)| (*name, Totals::sum_rows(rows, None))),
    );
    for row in rows {
        let mut remaining_seconds = row.counts.viewer_second_count;
        let mut remaining_errors = row.counts.errored_second_count;
        for (part, moved) in &row.counts.parts {
            if let Part::FormerGroup(name) = part
                && let Some(former) = groups.get_mut(name.as_str())
            {
                let second_count = moved.viewer_second_count.min(remaining_seconds);
                let error_count = moved.errored_second_count.min(remaining_errors);
                remaining_seconds -= second_count;
                remaining_errors -= error_count;
                former.counts.viewer_second_count += second_count;
                former.counts.errored_second_count += error_count;
                groups.entry(row.group_name).and_modify(|reporter| {
                    reporter.counts.viewer_second_count -= second_count;
                    reporter.counts.errored_second_count -= error_count;
                });
            }
        }
    }
    (groups.into_iter())
        .map(|(name, totals)| (name.to_owned(), totals.into()))
        .collect()
}

impl Totals {
    /// Sums the whole audience, or only `part`.
    fn sum_rows(rows: &[Row], part: Option<&Part>) -> Self {
        let mut totals = Self::default();
        for interval in rows.chunk_by(|row, next| row.start_unix_s == next.start_unix_s) {
            let (mut groups, mut has_counts) = (Vec::new(), false);
            for group in interval.chunk_by(|row, next| row.group_name == next.group_name) {
                let mut times = GroupTimes::default();
                for Row { counts, .. } in group {
                    // Every group counts in every part, so that the parts are weighted like the whole.
                    times.active_ms += counts.active_ms;
                    if let Some(counts) = part.map_or(Some(*counts), |part| counts.parts.get(part))
                    {
                        times.audience_ms += counts.audience_ms;
                        times.store_outage_ms += counts.store_outage_ms;
                        totals.counts.add_own_counts(counts);
                        has_counts = true;
                    }
                }
                groups.push(times);
            }
            if has_counts {
                let outages_ms = groups.iter().map(|times| times.store_outage_ms);
                totals.store_outage_ms += outages_ms.max().unwrap_or(0);
                totals.peak_viewer_count =
                    (totals.peak_viewer_count).max(compute_mean_audience(&groups));
            }
        }
        totals
    }
}

impl From<Totals> for Figures {
    fn from(totals: Totals) -> Self {
        let sum = totals.counts;
        let compute_complement = |part: u64, whole: u64| {
            (whole > 0).then(|| (1.0 - part as f64 / whole as f64).max(0.0))
        };
        Self {
            peak_viewer_count: totals.peak_viewer_count,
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
            store_outage_s: (totals.store_outage_ms + 500) / 1_000,
        }
    }
}

/// Weights each group by the time for which it was active, so a viewer that moves counts once.
fn compute_mean_audience(groups: &[GroupTimes]) -> Option<u64> {
    let active_groups = groups.iter().filter(|times| times.active_ms > 0);
    let get_weight = |times: &GroupTimes| times.active_ms.min(SAMPLE_INTERVAL_S * 1_000);
    let max_weight = active_groups.clone().map(get_weight).max()?;
    let weighted_sum: f64 = active_groups
        .map(|times| times.audience_ms as f64 / times.active_ms as f64 * get_weight(times) as f64)
        .sum();
    Some((weighted_sum / max_weight as f64).round() as u64)
}
