//! Statistics of the (viewer, chunk) pairs in a scope.

use std::ops::Range;

use proofcast_proto::Time;

use super::audience::{RECOVERY_TIME, Span, ViewerHistory};
use super::{Checker, Scope, divide_counts, find_rank};
use crate::history::Latency;
use crate::plan::END_MARGIN;
use crate::report::{Distribution, INFINITE};
use crate::time::{SECOND, convert_to_time, get_next_second};

#[derive(Default)]
pub(super) struct Delivery {
    /// The viewers with at least one counted pair.
    pub viewers: Vec<ViewerDelivery>,
    pub verified: Histogram,
    pub played: Histogram,
}

#[derive(Default)]
pub(super) struct ViewerDelivery {
    pub peer_index: usize,
    pub missed_count: u64,
    /// Of all pairs. Each has the inverse of its rendition's ratio, so a second weighs the same in all.
    weight: f64,
    missed_weight: f64,
    second_count: u64,
    /// The end of each second with a chunk that was not on time.
    pub errored_seconds: Vec<Time>,
}

/// Counts by whole milliseconds.
#[derive(Default)]
pub(super) struct Histogram {
    counts: Vec<u64>,
    /// Includes the missing chunks, which `counts` leaves out.
    total_count: u64,
}

impl Checker<'_> {
    /// Measures the pairs outside the excluded windows.
    pub(super) fn measure_delivery(&self, scope: &Scope) -> Delivery {
        self.measure_spans(scope, |span| !span.is_excluded)
    }

    pub(super) fn measure_spans(&self, scope: &Scope, is_included: fn(&Span) -> bool) -> Delivery {
        let mut delivery = Delivery::default();
        for (viewer, spans) in self.select_spans(scope) {
            let mut result = ViewerDelivery {
                peer_index: viewer.peer_index,
                ..ViewerDelivery::default()
            };
            let mut second_end = Time::MIN;
            for chunk in spans
                .into_iter()
                .filter(is_included)
                .flat_map(|span| self.list_chunks(viewer, span.interval))
            {
                let (produced_at, latency) = (chunk.produced_at, viewer.get_latency(chunk));
                let weight = self.source.feeds()[chunk.rendition].ratio().recip();
                if produced_at >= second_end {
                    second_end = get_next_second(produced_at);
                    result.second_count += 1;
                }
                result.weight += weight;
                delivery.verified.add_sample(latency.verified_ms);
                delivery.played.add_sample(latency.played_ms);
                if latency.verified_ms > self.deadline_ms {
                    result.missed_count += 1;
                    result.missed_weight += weight;
                    if result.errored_seconds.last() != Some(&second_end) {
                        result.errored_seconds.push(second_end);
                    }
                }
            }
            if result.weight > 0.0 {
                delivery.viewers.push(result);
            }
        }
        delivery
    }

    /// Returns the milliseconds of the joins in the scope's interval, or without any, of all joins.
    pub(super) fn list_startup_latencies(&self, scope: &Scope) -> Vec<f64> {
        let end_at = convert_to_time(self.plan.scenario.duration_s);
        let mut samples = Vec::new();
        for viewer in self.select_viewers(scope) {
            for session in &self.plan.peers[viewer.peer_index].sessions {
                let interval =
                    session.interval.start..session.interval.end.min(end_at) - END_MARGIN;
                if scope
                    .team
                    .is_none_or(|team| team == viewer.get_team(interval.start + RECOVERY_TIME))
                {
                    let is_long = interval.end - interval.start >= RECOVERY_TIME + SECOND;
                    let latency = self
                        .find_startup_latency(viewer, &interval)
                        .or(is_long.then_some(INFINITE));
                    samples.extend(
                        latency.map(|latency| (scope.interval.contains(&interval.start), latency)),
                    );
                }
            }
        }
        if samples.iter().any(|(is_inside, _)| *is_inside) {
            samples.retain(|(is_inside, _)| *is_inside);
        }
        samples.into_iter().map(|(_, latency)| latency).collect()
    }

    /// Returns the milliseconds from the join until the viewer verifies the first chunk of a whole
    /// second of on-time chunks that were all produced after the join.
    fn find_startup_latency(&self, viewer: &ViewerHistory, interval: &Range<Time>) -> Option<f64> {
        let mut first_on_time = None;
        for chunk in self.list_chunks(viewer, interval.clone()) {
            let first = *first_on_time.get_or_insert(chunk);
            if chunk.produced_at - first.produced_at >= SECOND {
                let waited_ms = (first.produced_at - interval.start).as_millis() as f64;
                return Some(waited_ms + f64::from(viewer.get_latency(first).verified_ms));
            }
            if viewer.get_latency(chunk).verified_ms > self.deadline_ms {
                first_on_time = None;
            }
        }
        None
    }
}

impl Delivery {
    pub fn count_missed_pairs(&self) -> u64 {
        self.viewers.iter().map(|viewer| viewer.missed_count).sum()
    }

    pub fn get_on_time_ratio(&self) -> Option<f64> {
        let sum_weights = |get_weight: fn(&ViewerDelivery) -> f64| {
            self.viewers.iter().map(get_weight).sum::<f64>()
        };
        let weight = sum_weights(|viewer| viewer.weight);
        (weight > 0.0).then(|| (weight - sum_weights(|viewer| viewer.missed_weight)) / weight)
    }

    pub fn get_error_free_ratio(&self) -> Option<f64> {
        let second_count = self.viewers.iter().map(|viewer| viewer.second_count).sum();
        let errored_count: usize = self
            .viewers
            .iter()
            .map(|viewer| viewer.errored_seconds.len())
            .sum();
        divide_counts(second_count - errored_count as u64, second_count)
    }
}

impl ViewerDelivery {
    pub fn get_on_time_ratio(&self) -> f64 {
        (self.weight - self.missed_weight) / self.weight
    }
}

impl Histogram {
    pub fn find_quantile(&self, ratio: f64) -> Option<f64> {
        let rank = find_rank(ratio, self.total_count);
        let mut seen_count = 0;
        let index = self.counts.iter().position(|count| {
            seen_count += count;
            seen_count >= rank
        });
        (self.total_count > 0).then(|| index.map_or(INFINITE, |latency_ms| latency_ms as f64))
    }

    pub fn create_distribution(&self) -> Distribution {
        let mut distribution = Distribution::default();
        for (latency_ms, count) in self.counts.iter().enumerate() {
            distribution.add_samples(latency_ms as f64, *count);
        }
        distribution.add_samples(INFINITE, self.total_count - self.counts.iter().sum::<u64>());
        distribution
    }

    fn add_sample(&mut self, latency_ms: u16) {
        self.total_count += 1;
        if latency_ms != Latency::MISSING.verified_ms {
            let index = usize::from(latency_ms);
            if index >= self.counts.len() {
                self.counts.resize(index + 1, 0);
            }
            self.counts[index] += 1;
        }
    }
}
