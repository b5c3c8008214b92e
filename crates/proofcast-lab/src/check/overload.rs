//! The load on the hosts, and the viewers that no fault acts on.

use std::collections::{HashMap, HashSet};
use std::ops::Range;

use proofcast_proto::Time;

use super::audience::{RECOVERY_TIME, ViewerHistory};
use super::{Checker, Scope};
use crate::history::{Event, HostLoad, Record};
use crate::plan::{Node, Plan};
use crate::report::HostTimelineEntry;
use crate::scenario::FaultKind;
use crate::time::{SECOND, convert_to_seconds, convert_to_time};

/// The load is periodic in the keyframe interval, which is usually this many seconds.
const LOAD_WINDOW_SECONDS: usize = 2;

/// A viewer depends on the HTTP cache if it takes more than this share of the stream from it.
const MIN_CACHE_SHARE: f64 = 0.05;

/// The hosts' records, by host index and second of the stream.
pub(super) struct LoadLog(Vec<Vec<HostTimelineEntry>>);

impl LoadLog {
    /// `records` must be in time order.
    pub fn new(plan: &Plan, records: &[Record]) -> Self {
        let get_second = |record: &Record| convert_to_seconds(record.at).floor() as i64;
        let (mut peer_indices, mut admissions) = (HashMap::new(), HashSet::new());
        for record in records {
            match (record.node, &record.event) {
                (Node::Peer(index), Event::Started { peer_id }) => {
                    peer_indices.insert(peer_id, index);
                }
                (host, Event::Admitted { peer_id, .. }) => admissions.extend(
                    (peer_indices.get(peer_id)).map(|index| (host, *index, get_second(record))),
                ),
                _ => {}
            }
        }
        let second_count = plan.scenario.duration_s as usize;
        let mut log = vec![Vec::new(); plan.hosts.len()];
        for record in records {
            let (Node::Host(index), Event::HostLoad(load)) = (record.node, &record.event) else {
                continue;
            };
            let second = get_second(record);
            let is_joining = |peer_index| {
                (second - 1..=second + 1)
                    .any(|second| admissions.contains(&(record.node, peer_index, second)))
            };
            log[index].resize(second_count, HostTimelineEntry::default());
            if let Some(entry) =
                (usize::try_from(second).ok()).and_then(|at| log[index].get_mut(at))
            {
                *entry = summarize_load(load, is_joining);
            }
        }
        Self(log)
    }

    /// Returns one entry for each host, or none if the runner does not record their load.
    pub fn list_entries(&self, second: usize) -> Vec<HostTimelineEntry> {
        Vec::from_iter(self.0.iter().filter_map(|log| log.get(second).cloned()))
    }
}

impl Checker<'_> {
    /// Returns the highest rate of packets from each online honest viewer to one host, over their
    /// rate to all hosts from the end of the warmup to the start of `scope`.
    pub(super) fn measure_splitter_load(&self, scope: &Scope) -> Option<f64> {
        let measure_rate = |log: &[HostTimelineEntry], seconds: Range<usize>| {
            let entries = log.get(seconds.clone()).unwrap_or_default();
            let packet_count: u64 = entries.iter().map(|entry| entry.viewer_packet_count).sum();
            let online_counts = seconds.map(|second| self.count_honest_viewers(second));
            packet_count as f64 / online_counts.sum::<usize>().max(1) as f64
        };
        let start = convert_to_seconds(scope.interval.start).floor() as usize;
        let end = convert_to_seconds(scope.interval.end).ceil() as usize;
        let steady_seconds = self.plan.scenario.warmup_s.ceil() as usize..start;
        let steady_rate: f64 = (self.load.0.iter())
            .map(|log| measure_rate(log, steady_seconds.clone()))
            .sum();
        if steady_rate == 0.0 {
            return None;
        }
        let rates = self.load.0.iter().flat_map(|log| {
            (start + LOAD_WINDOW_SECONDS..=end.min(log.len()))
                .map(|end| measure_rate(log, end - LOAD_WINDOW_SECONDS..end))
        });
        rates.reduce(f64::max).map(|rate| rate / steady_rate)
    }

    /// Returns whether a fault or a population event acts on `viewer`, or precedes its join.
    pub(super) fn is_affected(&self, viewer: &ViewerHistory) -> bool {
        let (plan, peer) = (self.plan, &self.plan.peers[viewer.peer_index]);
        let fault_times = plan.scenario.faults.iter().map(|fault| fault.at_s);
        let event_times = (plan.scenario.population.events.iter()).map(|event| event.at_s);
        let is_newcomer = (fault_times.chain(event_times)).any(|at_s| {
            (peer.sessions.iter()).any(|session| session.interval.start >= convert_to_time(at_s))
        });
        let has_lost_host = (self.server_faults.iter())
            .any(|fault| fault.affects_team(plan, viewer.get_team(fault.interval.start)));
        let has_lost_cache = (plan.scenario.faults.iter())
            .filter(|fault| fault.kind == FaultKind::CacheOutage {})
            .any(|fault| {
                let start = convert_to_time(fault.at_s);
                let interval = start - RECOVERY_TIME..start;
                let traffic =
                    (self.traffic).sum_traffic([Node::Peer(viewer.peer_index)], &interval);
                traffic.cache_bytes as f64
                    > MIN_CACHE_SHARE * self.count_stream_bytes(viewer.peer_index, interval) as f64
            });
        peer.is_fault_target || is_newcomer || has_lost_host || has_lost_cache
    }

    /// Counts those that are online during any part of `second`.
    fn count_honest_viewers(&self, second: usize) -> usize {
        let start = Time::ZERO + SECOND * second as u32;
        let is_online = |due: &Range<Time>| due.start < start + SECOND && due.end > start;
        (self.viewers.iter())
            .filter(|viewer| (self.traffic.due_intervals[viewer.peer_index].iter()).any(is_online))
            .count()
    }
}

/// `is_joining` says whether the peer at an index was admitted within a second of `load`.
fn summarize_load(load: &HostLoad, is_joining: impl Fn(usize) -> bool) -> HostTimelineEntry {
    let segment_counts = (load.viewer_segment_counts.iter())
        .filter_map(|(peer_index, count)| (!is_joining(*peer_index)).then_some(count));
    HostTimelineEntry {
        packet_count: load.packet_count,
        viewer_packet_count: load.viewer_datagram_count + segment_counts.sum::<u64>(),
        received_kbps: load.received_bytes / 125,
        dropped_count: load.dropped_count,
        queue_delay_ms: load.max_queue_delay.as_millis() as u64,
        feed_delay_ms: load.max_feed_delay.as_millis() as u64,
        cpu_cores: load.cpu_seconds,
    }
}
