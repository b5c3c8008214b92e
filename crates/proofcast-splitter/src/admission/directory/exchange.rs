//! Carries messages between groups. Edge nodes of different groups have no link, so the core forwards theirs.
//!
//! A core node forwards only what it has heard from its origin, so nothing circles.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use proofcast_cluster::{Channel, NodeEntry, NodeTable};
use proofcast_proto::{Time, millis};
use serde::{Deserialize, Serialize};

use super::LOSS_TIMEOUT;
use crate::admission::remote_sessions::AccountMessage;
use crate::move_claim::GroupId;
use crate::outbox::Outbox;

const REPORT_INTERVAL: Duration = millis(100);

#[derive(Serialize, Deserialize)]
pub enum DirectoryMessage {
    /// On the sender's group and, from a core node, on each group that has reported to it.
    Reports(Vec<GroupReport>),
    Account {
        source: GroupId,
        /// `None` for every other group.
        target: Option<GroupId>,
        /// Asks a core node to pass the message on to the edge nodes.
        needs_forwarding: bool,
        message: AccountMessage,
    },
}

#[derive(Clone, Serialize, Deserialize)]
pub struct GroupReport {
    pub group: GroupId,
    /// The time since a process that holds the group's sessions has reported.
    pub silence: Duration,
    /// Whether that process was stopping without a successor.
    pub is_leaving: bool,
    /// An encoded [`super::GroupRecord`] that is new since the sender's last reports.
    pub record: Option<Bytes>,
}

pub struct Exchange {
    own_group: GroupId,
    is_core: bool,
    /// By node index: the nodes that share a link with this one, if either is a core node.
    nodes: BTreeMap<usize, LinkedNode>,
    /// The last report of each group on itself, with the time from which its silence counts.
    reports: BTreeMap<GroupId, (Time, GroupReport)>,
    next_report_at: Time,
}

struct LinkedNode {
    group: GroupId,
    is_core: bool,
    heard_at: Time,
}

impl Exchange {
    pub fn new(table: &NodeTable) -> Self {
        let own = table.own_entry();
        let mut exchange = Self {
            own_group: GroupId::from_name(&own.group_name),
            is_core: own.is_core,
            nodes: BTreeMap::new(),
            reports: BTreeMap::new(),
            next_report_at: Time::MIN,
        };
        for index in (0..table.node_count()).filter(|index| *index != table.own_index()) {
            exchange.add_node(
                index,
                table.get_entry(index).expect("the index is in range"),
            );
        }
        exchange
    }

    pub fn is_core(&self) -> bool {
        self.is_core
    }

    /// Returns when a node of another group was last heard. On an edge, that is a core node.
    pub fn get_contact_time(&self) -> Time {
        let nodes = (self.nodes.values()).filter(|node| node.group != self.own_group);
        nodes.map(|node| node.heard_at).max().unwrap_or(Time::MIN)
    }

    fn has_other_groups(&self) -> bool {
        (self.nodes.values()).any(|node| node.group != self.own_group)
    }

    pub fn add_node(&mut self, node_index: usize, entry: &NodeEntry) {
        if self.is_core || entry.is_core {
            self.nodes.entry(node_index).or_insert(LinkedNode {
                group: GroupId::from_name(&entry.group_name),
                is_core: entry.is_core,
                heard_at: Time::MIN,
            });
        }
    }

    /// Notes that this process holds the sessions of its group. A `record` or `is_leaving` goes out at once.
    pub fn report_own_group(&mut self, now: Time, is_leaving: bool, record: Option<Bytes>) {
        let was_leaving =
            (self.reports.get(&self.own_group)).is_some_and(|(_, report)| report.is_leaving);
        if is_leaving != was_leaving {
            self.next_report_at = now;
        }
        let report = GroupReport {
            group: self.own_group,
            silence: Duration::ZERO,
            is_leaving,
            record,
        };
        self.store_report(now, report);
    }

    pub fn send_reports(&mut self, now: Time, outbox: &mut Outbox) {
        if now < self.next_report_at || !self.has_other_groups() {
            return;
        }
        self.next_report_at = now + REPORT_INTERVAL;
        // A receiver has drawn its conclusion from a longer silence.
        (self.reports).retain(|_, (heard_at, _)| now - *heard_at < LOSS_TIMEOUT);
        let reports = (self.reports.values_mut()).map(|(heard_at, report)| GroupReport {
            silence: now - *heard_at,
            record: report.record.take(),
            ..*report
        });
        let message = DirectoryMessage::Reports(reports.collect());
        send_message(self.nodes.keys().copied(), &message, outbox);
    }

    /// Returns those of `reports` that the node at `node_index` may make about other groups than this one.
    pub fn handle_reports(
        &mut self,
        now: Time,
        node_index: usize,
        mut reports: Vec<GroupReport>,
    ) -> Vec<GroupReport> {
        let Some(node) = self.nodes.get_mut(&node_index) else {
            return Vec::new();
        };
        node.heard_at = now;
        let (sender, is_core) = (node.group, node.is_core);
        reports.retain(|report| {
            report.group != self.own_group
                && report.silence < LOSS_TIMEOUT
                && (is_core || report.group == sender)
        });
        if self.is_core
            && let Some(report) = reports.iter().find(|report| report.group == sender)
        {
            if report.is_leaving {
                self.next_report_at = now;
            }
            self.store_report(now - report.silence, report.clone());
        }
        reports
    }

    /// Sends `message` to the group `target`, or to all others.
    pub fn send_account_message(
        &self,
        target: Option<GroupId>,
        message: AccountMessage,
        outbox: &mut Outbox,
    ) {
        let forwarder = (self.nodes.iter().filter(|_| !self.is_core))
            .max_by_key(|(_, node)| node.heard_at)
            .map(|(index, _)| *index);
        let recipients = (self.list_nodes(self.own_group, target))
            .map(|(index, _)| index)
            .filter(|index| Some(*index) != forwarder);
        for (indices, needs_forwarding) in [
            (Vec::from_iter(recipients), false),
            (Vec::from_iter(forwarder), true),
        ] {
            let message = DirectoryMessage::Account {
                source: self.own_group,
                target,
                needs_forwarding,
                message: message.clone(),
            };
            send_message(indices, &message, outbox);
        }
    }

    /// Forwards an account message as its sender asks. Returns whether it is also for this group.
    pub fn route_account_message(
        &self,
        node_index: usize,
        (source, target, needs_forwarding): (GroupId, Option<GroupId>, bool),
        message: &AccountMessage,
        outbox: &mut Outbox,
    ) -> bool {
        if !(self.nodes.get(&node_index)).is_some_and(|node| node.is_core || node.group == source) {
            return false;
        }
        if needs_forwarding && self.is_core {
            let edges = (self.list_nodes(source, target)).filter(|(_, node)| !node.is_core);
            let message = DirectoryMessage::Account {
                source,
                target,
                needs_forwarding: false,
                message: message.clone(),
            };
            send_message(edges.map(|(index, _)| index), &message, outbox);
        }
        target.is_none_or(|target| target == self.own_group)
    }

    /// Yields the nodes of `target`, or of every group but `source`.
    fn list_nodes(
        &self,
        source: GroupId,
        target: Option<GroupId>,
    ) -> impl Iterator<Item = (usize, &LinkedNode)> {
        (self.nodes.iter().map(|(index, node)| (*index, node))).filter(move |(_, node)| {
            node.group != source && target.is_none_or(|target| node.group == target)
        })
    }

    fn store_report(&mut self, heard_at: Time, mut report: GroupReport) {
        let previous = self.reports.remove(&report.group);
        let previous_at = previous.as_ref().map(|(heard_at, _)| *heard_at);
        report.record = (report.record).or(previous.and_then(|(_, previous)| previous.record));
        let heard_at = previous_at.map_or(heard_at, |previous_at| previous_at.max(heard_at));
        self.reports.insert(report.group, (heard_at, report));
    }
}

fn send_message(
    node_indices: impl IntoIterator<Item = usize>,
    message: &DirectoryMessage,
    outbox: &mut Outbox,
) {
    let envelope = Channel::Directory.encode(message);
    for node_index in node_indices {
        outbox.send_envelope(node_index, envelope.clone());
    }
}
