//! Promise 5: a standby resumes in time, and no chunk number is used twice.

use std::collections::HashMap;
use std::ops::Range;
use std::time::Duration;

use proofcast_proto::{PerRendition, Time};

use super::audience::{Chunk, NO_TEAM};
use super::{Checker, Scope, find_quantile};
use crate::history::{Event, Latency, Record};
use crate::plan::{Node, Plan};

/// A longer pause in the source's output is the source's own, and is not charged to the splitter.
const MAX_FRAME_INTERVAL: Duration = Duration::from_millis(100);

/// A fault that could interrupt one group's service.
pub(super) struct ServerFault {
    pub interval: Range<Time>,
    pub has_excluded_window: bool,
    group_index: usize,
}

pub(super) fn list_server_faults(plan: &Plan, records: &[Record]) -> Vec<ServerFault> {
    let convert_record = |record: &Record| {
        let (Node::Host(host_index), Event::FaultStarted { fault_index }) =
            (record.node, &record.event)
        else {
            return None;
        };
        let fault = &plan.scenario.faults[*fault_index];
        let group_index = plan.hosts[host_index].group_index;
        let last_role = (records.iter())
            .filter(|earlier| earlier.node == record.node && earlier.at <= record.at)
            .rev()
            .find_map(|earlier| match earlier.event {
                Event::RoleChanged { is_active, .. } => Some(is_active),
                _ => None,
            });
        // A region's power loss also takes standbys, which served nobody.
        let has_served = fault.region.is_none() || last_role == Some(true);
        (fault.kind.is_failover_fault() && has_served).then(|| ServerFault {
            interval: fault.get_interval(record.at),
            has_excluded_window: fault.kind.has_excluded_window(),
            group_index,
        })
    };
    records.iter().filter_map(convert_record).collect()
}

/// Counts the numbers that two different manifests of one rendition cover. An empty block counts as one number.
pub(super) fn count_reused_numbers(records: &[Record]) -> u64 {
    let mut blocks = HashMap::new();
    let mut reused_count = 0;
    for record in records {
        if let Event::BlockSealed {
            rendition,
            block,
            chunk_count,
            manifest_hash,
        } = record.event
        {
            let (first_hash, first_count) = *blocks
                .entry((rendition, block))
                .or_insert((manifest_hash, chunk_count));
            if first_hash != manifest_hash {
                reused_count += u64::from(first_count.min(chunk_count).max(1));
            }
        }
    }
    reused_count
}

impl ServerFault {
    pub fn affects_team(&self, plan: &Plan, team: usize) -> bool {
        team != NO_TEAM && plan.get_team_group(team) == self.group_index
    }
}

impl Checker<'_> {
    /// Returns the longest interruption that a fault in the scope's interval caused in any team,
    /// or `None` if no chunk was due after any such fault.
    pub(super) fn measure_failover_latency(&self, scope: &Scope) -> Option<Duration> {
        let mut latency = None;
        for team in (0..self.plan.scenario.deployment.max_team_count)
            .filter(|team| scope.team.is_none_or(|only| only == *team))
        {
            let is_relevant = |fault: &&ServerFault| {
                fault.affects_team(self.plan, team)
                    && scope.interval.contains(&fault.interval.start)
            };
            let mut faults = self.server_faults.iter().filter(is_relevant).peekable();
            if faults.peek().is_some() {
                let progress = self.trace_progress(&Scope {
                    interval: Time::MIN..Time::MAX,
                    team: Some(team),
                    ..scope.clone()
                });
                latency = faults
                    .map(|fault| measure_interruption(&fault.interval, &progress))
                    .fold(latency, Option::max);
            }
        }
        latency
    }

    /// Returns the 99th percentile of the recovery latencies, over faults and affected viewers.
    pub(super) fn measure_viewer_recovery(&self, scope: &Scope) -> Option<f64> {
        let latencies = (self.server_faults.iter())
            .filter(|fault| scope.interval.contains(&fault.interval.start))
            .flat_map(|fault| self.list_recovery_latencies(scope, fault));
        find_quantile(latencies, 0.99)
    }

    /// Returns, for each affected viewer, the milliseconds from `fault` until it verifies a chunk that
    /// was produced after it.
    pub(super) fn list_recovery_latencies(&self, scope: &Scope, fault: &ServerFault) -> Vec<f64> {
        let start = fault.interval.start;
        let scope = Scope {
            interval: start..Time::MAX,
            ..scope.clone()
        };
        let mut samples = Vec::new();
        for (viewer, spans) in self.select_spans(&scope) {
            let mut chunks = (spans.into_iter())
                .flat_map(|span| self.list_chunks(viewer, span.interval))
                .peekable();
            if let Some(first_chunk) = self.list_chunks(viewer, scope.interval.clone()).next()
                && chunks.peek() == Some(&first_chunk)
                && fault.affects_team(self.plan, viewer.get_team(start))
            {
                let verified_times = chunks.filter_map(|chunk| {
                    let latency = Some(viewer.get_latency(chunk))
                        .filter(|latency| *latency != Latency::MISSING)?;
                    Some(chunk.produced_at + Duration::from_millis(latency.verified_ms.into()))
                });
                let recovered_at = verified_times.min().unwrap_or(self.plan.end_at);
                samples.push(
                    (recovered_at - start.max(first_chunk.produced_at - MAX_FRAME_INTERVAL))
                        .as_millis() as f64,
                );
            }
        }
        samples
    }

    /// Returns, for each chunk that is due in `scope`, when it was produced and when the first viewer
    /// verified it or a later chunk.
    fn trace_progress(&self, scope: &Scope) -> Vec<(Time, Time)> {
        let feeds = self.source.feeds().values();
        let mut first_times = PerRendition::from_iter(
            feeds
                .clone()
                .map(|feed| vec![None; feed.chunk_times().len()]),
        );
        for (viewer, spans) in self.select_spans(scope) {
            let get_verified_time = |chunk: Chunk| {
                let latency =
                    Some(viewer.get_latency(chunk)).filter(|it| *it != Latency::MISSING)?;
                Some(chunk.produced_at + Duration::from_millis(latency.verified_ms.into()))
            };
            for span in spans {
                // A viewer that leaves the team, as by a switch, verifies its next chunk in another.
                let mut later = self.list_chunks(viewer, span.interval.end..Time::MAX);
                let continued_at = later.find_map(get_verified_time).unwrap_or(Time::MAX);
                for chunk in self.list_chunks(viewer, span.interval) {
                    let first_at =
                        first_times[chunk.rendition][chunk.index].get_or_insert(self.plan.end_at);
                    *first_at = get_verified_time(chunk)
                        .unwrap_or(continued_at)
                        .min(*first_at);
                }
            }
        }
        let mut progress: Vec<_> = (feeds.flat_map(|feed| feed.chunk_times()))
            .zip(first_times.into_iter().flatten())
            .filter_map(|(at, first_at)| Some((*at, first_at?)))
            .collect();
        progress.sort_by_key(|(produced_at, _)| *produced_at);
        for index in (1..progress.len()).rev() {
            progress[index - 1].1 = progress[index - 1].1.min(progress[index].1);
        }
        progress
    }
}

fn measure_interruption(fault: &Range<Time>, progress: &[(Time, Time)]) -> Option<Duration> {
    let measure_wait = |since: Time, (produced_at, reached_at): (Time, Time)| {
        reached_at - since.max(produced_at - MAX_FRAME_INTERVAL)
    };
    let first_after = progress
        .iter()
        .find(|(produced_at, _)| *produced_at > fault.start);
    let resumption = first_after.map(|chunk| measure_wait(fault.start, *chunk));
    let gaps = progress
        .array_windows()
        .filter(|[previous, _]| fault.contains(&previous.1));
    gaps.map(|[previous, next]| measure_wait(previous.1, *next))
        .chain(resumption)
        .max()
}
