//! The faults that name their host, so that the plan alone says what they do at any time.

use std::time::Duration;

use proofcast_proto::Time;
use rand::Rng;

use super::{Node, Plan};
use crate::random::create_generator;
use crate::scenario::{Direction, FaultKind, HostPartition};
use crate::time::convert_to_time;

impl Plan {
    /// Returns whether a `host_partition` drops the packets from `sender` to `receiver`.
    pub fn is_path_cut(&self, now: Time, sender: Node, receiver: Node) -> bool {
        let is_cut_at = |node, other, direction| {
            let Node::Host(host_index) = node else {
                return false;
            };
            self.list_partitions(now, host_index).any(|partition| {
                [Direction::Both, direction].contains(&partition.direction)
                    && match other {
                        Node::Host(index) => partition.hosts.contains(&index),
                        Node::Peer(index) => (partition.link_classes).contains(
                            &self.scenario.link_classes[self.peers[index].link_class].name,
                        ),
                    }
            })
        };
        is_cut_at(sender, receiver, Direction::Uplink)
            || is_cut_at(receiver, sender, Direction::Downlink)
    }

    pub fn is_store_cut(&self, now: Time, host_index: usize) -> bool {
        self.list_partitions(now, host_index)
            .any(|partition| partition.cuts_store)
    }

    pub fn is_disk_full(&self, now: Time, host_index: usize) -> bool {
        let expected = FaultKind::HostDiskFull { host_index };
        let mut faults = self.list_current_faults(now, |kind| (*kind == expected).then_some(()));
        faults.next().is_some()
    }

    /// Returns when a write of the source reaches the host.
    pub fn get_feed_arrival(&self, written_at: Time, host_index: usize) -> Time {
        let lag_s = self
            .list_impairments(written_at, host_index)
            .map(|(lag_s, _)| lag_s);
        written_at + Duration::from_secs_f64(lag_s.fold(0.0, f64::max))
    }

    pub fn is_write_lost(&self, written_at: Time, write_index: usize, host_index: usize) -> bool {
        let arrived_at = self.get_feed_arrival(written_at, host_index);
        let draw_index = (write_index * self.hosts.len() + host_index) as u64;
        self.list_partitions(arrived_at, host_index)
            .any(|partition| partition.cuts_feed)
            || self
                .list_impairments(written_at, host_index)
                .any(|(_, loss_ratio)| {
                    create_generator(self.scenario.seed, "feed loss", draw_index)
                        .random_bool(loss_ratio)
                })
    }

    fn list_partitions(
        &self,
        now: Time,
        host_index: usize,
    ) -> impl Iterator<Item = &HostPartition> {
        self.list_current_faults(now, move |kind| match kind {
            FaultKind::HostPartition(partition) if partition.host_index == host_index => {
                Some(partition)
            }
            _ => None,
        })
    }

    /// Yields `lag_s` and `loss_ratio`.
    fn list_impairments(&self, now: Time, index: usize) -> impl Iterator<Item = (f64, f64)> {
        self.list_current_faults(now, move |kind| match *kind {
            FaultKind::FeedImpairment {
                host_index,
                lag_s,
                loss_ratio,
            } if host_index == index => Some((lag_s, loss_ratio)),
            _ => None,
        })
    }

    fn list_current_faults<'a, T>(
        &'a self,
        now: Time,
        select_fault: impl Fn(&'a FaultKind) -> Option<T>,
    ) -> impl Iterator<Item = T> {
        self.scenario.faults.iter().filter_map(move |fault| {
            select_fault(&fault.kind).filter(|_| {
                fault
                    .get_interval(convert_to_time(fault.at_s))
                    .contains(&now)
            })
        })
    }
}
