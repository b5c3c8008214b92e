//! What the viewer has learned about each source of media.

use std::time::Duration;

use proofcast_proto::{ConnectionId, MAX_BLOCK_CHUNKS, Slot, Time, millis};

use crate::quota::{Quota, QuotaUsage};

/// So few chunks are a loss, and no sign of a failed source or a full link.
pub(crate) const SMALL_REQUEST_SIZE: usize = 6;

/// Small requests spread the load, and limit what one silent source can cost.
pub(super) const CHUNKS_PER_REQUEST: usize = 2 * SMALL_REQUEST_SIZE;

/// What a source's own link and send queue add to the round trip to the splitter.
pub(super) const SOURCE_DELAY: Duration = millis(70);

/// A timeout exceeds the round trip by at most this much, so a slow source cannot hold a block up.
const MAX_TIMEOUT_MARGIN: Duration = millis(400);

/// The weight of one request in a source's averages.
const GAIN: f64 = 0.25;

/// A source below this success ratio is only probed. Two failures in a row take it there.
const MIN_SUCCESS_RATIO: f64 = 0.6;

/// The two failures that make a source unreliable, and one probe.
const MIN_REPORTED_FAILURE_COUNT: u32 = 3;

/// The interval between probes of an unreliable source. It doubles each time that the source
/// relapses, up to 16 s.
const FIRST_PROBE_INTERVAL: Duration = millis(500);
const MAX_RELAPSE_COUNT: u32 = 6;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Source {
    Neighbor(Slot),
    /// By UDP.
    Splitter,
    /// The splitter, on one of the connections of a viewer without UDP.
    Connection(ConnectionId),
    Cache,
}

#[derive(Default)]
pub(super) struct SourceTable {
    /// In ascending order. Every tick searches them, so they are apart from the larger records.
    sources: Vec<Source>,
    records: Vec<SourceRecord>,
}

#[derive(Clone, Copy)]
pub(super) struct SourceRecord {
    /// The mean and the deviation of the time from a request to its last content.
    response_time: Option<(Duration, Duration)>,
    success_ratio: f64,
    refusal_ratio: f64,
    relapse_count: u32,
    /// The requests that have expired since the source last delivered content of use.
    failure_count: u32,
    requested_at: Option<Time>,
    /// For the cache: the chunks that one connection delivers in time.
    fetch_size: usize,
    /// For the cache: when a fetch last succeeded.
    fetched_at: Option<Time>,
    quota_usage: QuotaUsage,
}

impl Source {
    pub fn is_neighbor(self) -> bool {
        matches!(self, Self::Neighbor(_))
    }

    pub fn uses_tcp(self) -> bool {
        matches!(self, Self::Connection(_) | Self::Cache)
    }

    pub fn is_splitter(self) -> bool {
        self.get_sender() == Self::Splitter
    }

    /// Returns the same source for every path to the splitter.
    pub fn get_sender(self) -> Self {
        match self {
            Self::Connection(_) => Self::Splitter,
            other => other,
        }
    }
}

impl SourceTable {
    pub fn get_record(&self, source: Source) -> SourceRecord {
        self.find_record(source).copied().unwrap_or_default()
    }

    pub fn is_reliable(&self, source: Source) -> bool {
        self.find_record(source)
            .is_none_or(SourceRecord::is_reliable)
    }

    pub fn record_mut(&mut self, source: Source) -> &mut SourceRecord {
        let index = self.sources.binary_search(&source).unwrap_or_else(|index| {
            self.sources.insert(index, source);
            self.records.insert(index, SourceRecord::default());
            index
        });
        &mut self.records[index]
    }

    /// Probes every unreliable source at the shortest interval, because its failures had a common cause.
    pub fn excuse_relapses(&mut self) {
        (self.records.iter_mut()).for_each(|record| record.relapse_count = 0);
    }

    pub fn retain_sources(&mut self, is_retained: impl Fn(Source) -> bool) {
        while let Some(index) = self.sources.iter().position(|source| !is_retained(*source)) {
            self.sources.remove(index);
            self.records.remove(index);
        }
    }

    pub fn has_failed_probes(&self) -> bool {
        self.records.iter().any(SourceRecord::has_failed_probe)
    }

    /// Yields the neighbors in ascending order.
    pub fn list_unreliable_neighbors(&self) -> impl Iterator<Item = Slot> {
        (self.sources.iter().zip(&self.records)).filter_map(|(source, record)| match source {
            Source::Neighbor(slot) if !record.is_reliable() => Some(*slot),
            _ => None,
        })
    }

    fn find_record(&self, source: Source) -> Option<&SourceRecord> {
        Some(&self.records[self.sources.binary_search(&source).ok()?])
    }
}

impl Default for SourceRecord {
    fn default() -> Self {
        Self {
            response_time: None,
            success_ratio: 0.9,
            refusal_ratio: 0.0,
            relapse_count: 0,
            failure_count: 0,
            requested_at: None,
            fetch_size: MAX_BLOCK_CHUNKS,
            fetched_at: None,
            quota_usage: QuotaUsage::default(),
        }
    }
}

impl SourceRecord {
    pub fn fetch_size(&self) -> usize {
        self.fetch_size
    }

    pub fn quota_usage(&self) -> QuotaUsage {
        self.quota_usage
    }

    pub fn is_reliable(&self) -> bool {
        self.success_ratio >= MIN_SUCCESS_RATIO
    }

    /// Returns whether the source has also failed a probe, so that one burst of loss does not explain it.
    pub fn has_failed_probe(&self) -> bool {
        !self.is_reliable() && self.failure_count >= MIN_REPORTED_FAILURE_COUNT
    }

    /// Returns whether the source has refused about two requests in a row.
    pub fn is_refusing(&self) -> bool {
        self.refusal_ratio > 1.0 - MIN_SUCCESS_RATIO
    }

    pub fn is_probe_due(&self, now: Time) -> bool {
        self.requested_at < Some(now - FIRST_PROBE_INTERVAL * (1 << self.relapse_count) / 2)
    }

    /// `round_trip` is that to the splitter.
    pub fn get_timeout(&self, round_trip: Duration) -> Duration {
        let (mean, deviation) = self.estimate_response_time(round_trip);
        (mean + (deviation * 3).max(SOURCE_DELAY / 2) + SOURCE_DELAY / 3)
            .min(round_trip + MAX_TIMEOUT_MARGIN)
    }

    /// Returns the timeout of a fetch beside which others have finished. The link then limits them all, and a
    /// repetition would only take its share, so the timeout follows the response times without a bound.
    pub fn get_queued_timeout(&self) -> Duration {
        let (mean, deviation) = self.response_time.unwrap_or_default();
        mean + (deviation * 3).max(mean / 2)
    }

    pub fn get_mean_response_time(&self) -> Option<Duration> {
        Some(self.response_time?.0)
    }

    pub fn has_delivered_since(&self, time: Time) -> bool {
        self.fetched_at > Some(time)
    }

    pub fn record_fetch(&mut self, now: Time) {
        self.fetched_at = Some(now);
    }

    /// Returns the expected seconds until requested contents arrive, if need be from another source.
    pub fn compute_cost(&self, round_trip: Duration) -> f64 {
        let failure_ratio = 1.0 - self.success_ratio + self.refusal_ratio / 2.0;
        (self.estimate_response_time(round_trip).0 + MAX_TIMEOUT_MARGIN.mul_f64(failure_ratio))
            .as_secs_f64()
    }

    pub fn record_request(&mut self, now: Time, quota: Option<Quota>, content_count: usize) {
        self.requested_at = Some(now);
        if let Some(quota) = quota {
            self.quota_usage.record_contents(quota, content_count);
        }
    }

    /// Records content that missed at most its timeout, which a queue at either end explains.
    pub fn record_delivery(&mut self) {
        self.failure_count = 0;
    }

    /// Records the last content of a request. `max_duration` is what one fetch should take.
    pub fn record_response_time(&mut self, sample: Duration, max_duration: Duration) {
        let blend = |average: Duration, sample: Duration| {
            average.mul_f64(1.0 - GAIN) + sample.mul_f64(GAIN)
        };
        self.response_time = Some(
            self.response_time
                .map_or((sample, sample / 3), |(mean, deviation)| {
                    (blend(mean, sample), blend(deviation, sample.abs_diff(mean)))
                }),
        );
        let fetch_size = if sample > max_duration {
            self.fetch_size / 2
        } else {
            self.fetch_size + 1
        };
        self.fetch_size = fetch_size.clamp(CHUNKS_PER_REQUEST, MAX_BLOCK_CHUNKS);
    }

    /// Records that `delivered_ratio` of the accepted contents of a request arrived in time.
    pub fn record_outcome(&mut self, delivered_ratio: f64) {
        let was_reliable = self.is_reliable();
        // One answered probe makes a source reliable again, which ends an outage of the viewer's own quickly.
        self.success_ratio =
            (self.success_ratio + (delivered_ratio - self.success_ratio) * GAIN).max(0.5);
        self.refusal_ratio *= 1.0 - GAIN;
        self.failure_count += u32::from(delivered_ratio == 0.0);
        if self.success_ratio > 0.99 {
            self.relapse_count = 0;
        } else if was_reliable && !self.is_reliable() {
            self.relapse_count = (self.relapse_count + 1).min(MAX_RELAPSE_COUNT);
        }
    }

    /// `is_estimate` says that the contents may not exist, which is no fault of the source.
    pub fn record_refusal(&mut self, content_count: usize, is_estimate: bool) {
        self.quota_usage.refund_contents(content_count);
        if !is_estimate {
            self.refusal_ratio += (1.0 - self.refusal_ratio) * GAIN;
        }
    }

    fn estimate_response_time(&self, round_trip: Duration) -> (Duration, Duration) {
        self.response_time
            .unwrap_or((round_trip + SOURCE_DELAY, SOURCE_DELAY / 2))
    }
}

#[cfg(feature = "lab")]
impl super::RequestScheduler {
    pub fn add_working_set(&self, set: &mut crate::lab::WorkingSet) {
        set.add_value(&self.sources.sources[..]);
        set.add_value(&self.sources.records[..]);
    }
}
