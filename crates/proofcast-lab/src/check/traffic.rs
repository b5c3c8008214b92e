//! Bytes on the wire, compared with the bytes of the stream.

use std::collections::{BTreeMap, HashMap};
use std::ops::Range;

use proofcast_proto::Time;

use super::delivery::Delivery;
use super::{Checker, divide_counts, intersect_ranges};
use crate::attack::PeerRole;
use crate::history::{Event, Record, Traffic};
use crate::plan::{Node, Plan};
use crate::time::{convert_to_seconds, convert_to_time};

pub(super) struct TrafficLog {
    /// In time order.
    samples: BTreeMap<Node, Vec<(Time, Traffic)>>,
    /// For each peer, when the stream was due to it: while online and not banned.
    pub due_intervals: Vec<Vec<Range<Time>>>,
}

impl TrafficLog {
    /// `records` must be in time order.
    pub fn new(plan: &Plan, records: &[Record]) -> Self {
        let mut log = Self {
            samples: BTreeMap::new(),
            due_intervals: vec![Vec::new(); plan.peers.len()],
        };
        // The owner of each identity, until it is banned.
        let mut owners = HashMap::new();
        for record in records {
            match (record.node, &record.event) {
                (node, Event::Traffic(traffic)) => log
                    .samples
                    .entry(node)
                    .or_default()
                    .push((record.at, *traffic)),
                (Node::Peer(index), Event::Started { peer_id }) => {
                    log.end_interval(index, record.at);
                    if owners.entry(*peer_id).or_insert(Some(index)).is_some()
                        && let Some(session) = plan.peers[index].find_session(record.at)
                    {
                        log.due_intervals[index].push(record.at..session.interval.end);
                    }
                }
                (Node::Peer(index), Event::Stopped) => log.end_interval(index, record.at),
                (_, Event::Banned { peer_id, .. }) => {
                    if let Some(index) = owners.insert(*peer_id, None).flatten() {
                        log.end_interval(index, record.at);
                    }
                }
                _ => {}
            }
        }
        log
    }

    /// Sums the whole seconds that overlap `interval`.
    pub fn sum_traffic(
        &self,
        nodes: impl IntoIterator<Item = Node>,
        interval: &Range<Time>,
    ) -> Traffic {
        let interval = widen_to_seconds(interval);
        let selected = nodes
            .into_iter()
            .filter_map(|node| self.samples.get(&node))
            .flat_map(|samples| {
                let later = &samples[samples.partition_point(|(at, _)| *at < interval.start)..];
                later.iter().take_while(|(at, _)| *at < interval.end)
            });
        selected.map(|(_, traffic)| *traffic).sum()
    }

    fn end_interval(&mut self, peer_index: usize, at: Time) {
        if let Some(interval) = self.due_intervals[peer_index].last_mut() {
            interval.end = interval.end.min(at);
        }
    }
}

impl Checker<'_> {
    pub(super) fn measure_offload(&self, interval: &Range<Time>) -> Option<f64> {
        let sent_size = self.sum_host_traffic(interval).count_sent_bytes()
            + self.count_monitor_bytes(interval)
            + self.count_cache_bytes(interval);
        let due_size = (0..self.plan.peers.len())
            .map(|index| self.count_due_bytes(index, interval))
            .sum();
        divide_counts(sent_size, due_size).map(|ratio| 1.0 - ratio)
    }

    pub(super) fn sum_host_traffic(&self, interval: &Range<Time>) -> Traffic {
        self.traffic
            .sum_traffic((0..self.plan.hosts.len()).map(Node::Host), interval)
    }

    pub(super) fn count_cache_bytes(&self, interval: &Range<Time>) -> u64 {
        let nodes = self.traffic.samples.keys().copied();
        self.traffic.sum_traffic(nodes, interval).cache_bytes
    }

    pub(super) fn count_monitor_bytes(&self, interval: &Range<Time>) -> u64 {
        let monitors = (0..self.plan.peers.len())
            .filter(|index| self.plan.peers[*index].role == PeerRole::Monitor);
        self.traffic
            .sum_traffic(monitors.map(Node::Peer), interval)
            .count_sent_bytes()
    }

    /// Returns the mean upload and download ratios of the viewers in `delivery`.
    pub(super) fn measure_viewer_traffic(
        &self,
        delivery: &Delivery,
        interval: &Range<Time>,
    ) -> Option<(f64, f64)> {
        let ratios = delivery.viewers.iter().map(|viewer| {
            let traffic = self
                .traffic
                .sum_traffic([Node::Peer(viewer.peer_index)], interval);
            let divisor = self.count_due_bytes(viewer.peer_index, interval).max(1) as f64
                * delivery.viewers.len() as f64;
            (
                traffic.count_sent_bytes() as f64 / divisor,
                traffic.received_bytes as f64 / divisor,
            )
        });
        ratios.reduce(|a, b| (a.0 + b.0, a.1 + b.1))
    }

    /// Returns the share of the bytes from peers that the viewers in `delivery` got from their own region.
    pub(super) fn measure_locality(
        &self,
        delivery: &Delivery,
        interval: &Range<Time>,
    ) -> Option<f64> {
        let nodes = (delivery.viewers.iter()).map(|viewer| Node::Peer(viewer.peer_index));
        let traffic = self.traffic.sum_traffic(nodes, interval);
        divide_counts(traffic.local_peer_bytes, traffic.peer_bytes)
    }

    fn count_due_bytes(&self, peer_index: usize, interval: &Range<Time>) -> u64 {
        let interval = widen_to_seconds(interval);
        self.traffic.due_intervals[peer_index]
            .iter()
            .map(|due| self.count_stream_bytes(peer_index, intersect_ranges(due, &interval)))
            .sum()
    }
}

fn widen_to_seconds(interval: &Range<Time>) -> Range<Time> {
    convert_to_time(convert_to_seconds(interval.start).floor())
        ..convert_to_time(convert_to_seconds(interval.end).ceil())
}
