//! Carries messages between groups. Edge nodes of different groups have no link, so the core forwards theirs.
//!
//! A core node forwards only what it has heard from its origin, so nothing circles. However many groups
//! there are, it sends each node one batch of reports and at most one of queries an interval.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use proofcast_cluster::{Channel, NodeEntry, NodeTable};
use proofcast_proto::rate_limit::TokenBucket;
use proofcast_proto::{Time, millis};
use serde::{Deserialize, Serialize};

use super::{GroupRecord, LOSS_TIMEOUT};
use crate::admission::PUBLISH_INTERVAL;
use crate::admission::remote_sessions::{AccountMessage, AccountQuery, MAX_QUERIES_PER_MESSAGE};
use crate::move_claim::GroupId;
use crate::outbox::Outbox;

const REPORT_INTERVAL: Duration = millis(100);

/// For each interval of publication, a core node forwards about this many records in which only figures have changed.
const REFRESHED_RECORD_COUNT: usize = 8;

/// Several times the record of the largest group. It is also what an edge may publish in a second.
pub const MAX_EDGE_RECORD_SIZE: usize = 32 * 1024;

/// The queries and answers that a core node forwards for one edge. It is the join rate of the whole broadcast.
const ACCOUNT_ENTRIES_PER_SECOND: f64 = 10_000.0;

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
    /// From a core node: the queries of edge groups for every other group.
    Queries(Vec<(GroupId, Vec<AccountQuery>)>),
}

#[derive(Clone, Serialize, Deserialize)]
pub struct GroupReport {
    pub group: GroupId,
    /// The time since a process that holds the group's sessions has reported.
    pub silence: Duration,
    /// Whether that process was stopping without a successor.
    pub is_leaving: bool,
    /// What the group has published since the sender's last reports.
    pub record: RecordUpdate,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub enum RecordUpdate {
    #[default]
    None,
    /// An encoded [`GroupRecord`].
    Whole(Bytes),
    /// A record that differs from the last only in figures on which no decision depends.
    Equivalent,
}

pub struct Exchange {
    own_group: GroupId,
    is_core: bool,
    /// By node index: the nodes that share a link with this one, if either is a core node.
    nodes: BTreeMap<usize, LinkedNode>,
    /// The last report of each group on itself, with the time from which its silence counts.
    reports: BTreeMap<GroupId, (Time, GroupReport)>,
    /// For each of `reports`, the last record that was sent whole.
    sent_records: BTreeMap<GroupId, SentRecord>,
    next_report_at: Time,
    /// By source.
    unforwarded_queries: BTreeMap<GroupId, Vec<AccountQuery>>,
    next_forward_at: Time,
}

struct SentRecord {
    bytes: Bytes,
    digest: Option<blake3::Hash>,
    sent_at: Time,
}

struct LinkedNode {
    group: GroupId,
    is_core: bool,
    heard_at: Time,
    /// Whether it has been silent, and so may lack the records that [`RecordUpdate::Equivalent`] refers to.
    needs_records: bool,
    record_budget: TokenBucket,
    account_budget: TokenBucket,
}

impl Exchange {
    pub fn new(table: &NodeTable) -> Self {
        let own = table.own_entry();
        let mut exchange = Self {
            own_group: GroupId::from_name(&own.group_name),
            is_core: own.is_core,
            nodes: BTreeMap::new(),
            reports: BTreeMap::new(),
            sent_records: BTreeMap::new(),
            next_report_at: Time::MIN,
            unforwarded_queries: BTreeMap::new(),
            next_forward_at: Time::MIN,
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
                needs_records: false,
                record_budget: TokenBucket::new(
                    MAX_EDGE_RECORD_SIZE as f64,
                    MAX_EDGE_RECORD_SIZE as f64,
                ),
                account_budget: TokenBucket::new(
                    ACCOUNT_ENTRIES_PER_SECOND,
                    ACCOUNT_ENTRIES_PER_SECOND,
                ),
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
            record: record.map_or(RecordUpdate::None, RecordUpdate::Whole),
        };
        self.store_report(now, report);
    }

    pub fn send_reports(&mut self, now: Time, outbox: &mut Outbox) {
        self.forward_queries(now, outbox);
        if now < self.next_report_at || !self.has_other_groups() {
            return;
        }
        self.next_report_at = now + REPORT_INTERVAL;
        // A receiver has drawn its conclusion from a longer silence.
        (self.reports).retain(|_, (heard_at, _)| now - *heard_at < LOSS_TIMEOUT);
        (self.sent_records).retain(|group, _| self.reports.contains_key(group));
        let refresh_interval =
            PUBLISH_INTERVAL * (self.reports.len() / REFRESHED_RECORD_COUNT) as u32;
        let mut reports = Vec::new();
        for (group, (heard_at, report)) in &mut self.reports {
            let mut record = std::mem::take(&mut report.record);
            if let RecordUpdate::Whole(bytes) = &record {
                let sent = SentRecord {
                    bytes: bytes.clone(),
                    digest: GroupRecord::decode(bytes)
                        .map(|record| record.compute_routing_digest()),
                    sent_at: now,
                };
                // The other core nodes get this group's figures in no other way.
                match self
                    .sent_records
                    .get(group)
                    .filter(|_| *group != self.own_group)
                {
                    Some(last)
                        if last.digest == sent.digest && now - last.sent_at < refresh_interval =>
                    {
                        record = RecordUpdate::Equivalent
                    }
                    _ => _ = self.sent_records.insert(*group, sent),
                }
            }
            reports.push(GroupReport {
                silence: now - *heard_at,
                record,
                ..*report
            });
        }
        let (returned_indices, other_indices): (Vec<_>, Vec<_>) = (self.nodes.iter_mut())
            .map(|(index, node)| (*index, std::mem::take(&mut node.needs_records)))
            .partition(|(_, needs_records)| *needs_records && !refresh_interval.is_zero());
        if !returned_indices.is_empty() {
            let reports = reports.iter().map(|report| GroupReport {
                record: (self.sent_records.get(&report.group)).map_or(RecordUpdate::None, |sent| {
                    RecordUpdate::Whole(sent.bytes.clone())
                }),
                ..*report
            });
            let message = DirectoryMessage::Reports(reports.collect());
            send_message(
                returned_indices.into_iter().map(|(index, _)| index),
                &message,
                outbox,
            );
        }
        let message = DirectoryMessage::Reports(reports);
        send_message(
            other_indices.into_iter().map(|(index, _)| index),
            &message,
            outbox,
        );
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
        node.needs_records |= now - node.heard_at > 2 * REPORT_INTERVAL;
        node.heard_at = now;
        let (sender, is_core) = (node.group, node.is_core);
        reports.retain(|report| {
            report.group != self.own_group
                && report.silence < LOSS_TIMEOUT
                && (is_core || report.group == sender)
        });
        if !is_core {
            reports.truncate(1);
            for report in &mut reports {
                if !matches!(&report.record, RecordUpdate::Whole(bytes)
                    if node.record_budget.try_take(now, bytes.len() as f64))
                {
                    report.record = RecordUpdate::None;
                }
            }
        }
        if self.is_core
            && let Some(report) = reports.iter().find(|report| report.group == sender)
        {
            // Only the first report of a departure is urgent.
            if report.is_leaving
                && !(self.reports.get(&sender)).is_some_and(|(_, known)| known.is_leaving)
            {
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
        &mut self,
        now: Time,
        node_index: usize,
        (source, target, needs_forwarding): (GroupId, Option<GroupId>, bool),
        message: &AccountMessage,
        outbox: &mut Outbox,
    ) -> bool {
        let is_allowed = |node: &mut LinkedNode| {
            let entry_count = message.count_entries() as f64;
            node.is_core || (node.group == source && node.account_budget.try_take(now, entry_count))
        };
        if !self.nodes.get_mut(&node_index).is_some_and(is_allowed) {
            return false;
        }
        match (needs_forwarding && self.is_core, target, message) {
            (true, None, AccountMessage::Queries(queries)) => {
                (self.unforwarded_queries.entry(source).or_default()).extend(queries)
            }
            (true, Some(_), _) => {
                let edges = (self.list_nodes(source, target)).filter(|(_, node)| !node.is_core);
                let message = DirectoryMessage::Account {
                    source,
                    target,
                    needs_forwarding: false,
                    message: message.clone(),
                };
                send_message(edges.map(|(index, _)| index), &message, outbox);
            }
            _ => {}
        }
        target.is_none_or(|target| target == self.own_group)
    }

    pub fn has_edges(&self) -> bool {
        self.nodes.values().any(|node| !node.is_core)
    }

    pub fn is_core_group(&self, group: GroupId) -> bool {
        (self.nodes.values()).any(|node| node.is_core && node.group == group)
    }

    pub fn is_core_node(&self, node_index: usize) -> bool {
        (self.nodes.get(&node_index)).is_some_and(|node| node.is_core)
    }

    fn forward_queries(&mut self, now: Time, outbox: &mut Outbox) {
        if now < self.next_forward_at || self.unforwarded_queries.is_empty() {
            return;
        }
        self.next_forward_at = now + REPORT_INTERVAL;
        let (mut batches, mut query_count) = (Vec::<Vec<_>>::new(), usize::MAX);
        for (source, queries) in std::mem::take(&mut self.unforwarded_queries) {
            for chunk in queries.chunks(MAX_QUERIES_PER_MESSAGE) {
                if query_count >= MAX_QUERIES_PER_MESSAGE {
                    batches.push(Vec::new());
                    query_count = 0;
                }
                query_count += chunk.len();
                batches
                    .last_mut()
                    .expect("one has been pushed")
                    .push((source, chunk.to_vec()));
            }
        }
        for batch in batches {
            let edges = (self.nodes.iter()).filter(|(_, node)| !node.is_core);
            send_message(
                edges.map(|(index, _)| *index),
                &DirectoryMessage::Queries(batch),
                outbox,
            );
        }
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
        if let (RecordUpdate::None, Some((_, previous))) = (&report.record, previous) {
            report.record = previous.record;
        }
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

#[cfg(test)]
#[path = "exchange_tests.rs"]
mod tests;
