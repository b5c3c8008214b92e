//! Heartbeats, snapshots, and which sender may say what.

use proofcast_proto::Time;

use super::command_log::{CommandEffect, DatedCommand};
use super::core_exchange::create_offer;
use super::link::Link;
use super::message::{Heartbeat, RecordBody, RecordMessage, Sender};
use super::record::DurableRecord;
use super::{RecordOutput, RecordSet};

impl RecordSet {
    pub(super) fn handle_message(&mut self, now: Time, sender: Sender, message: RecordMessage) {
        let node_index = sender.node_index;
        if self.trust.revocations().contains_key(sender.key) {
            return;
        }
        let link = (self.links.entry(node_index))
            .or_insert_with(|| Link::new(sender.is_core, self.process_id));
        let is_complete = link.record_message(now, &message);
        match (self.is_core(), sender.is_core) {
            (true, true) => self.handle_core_message(now, sender, message.body, is_complete),
            (true, false) => self.handle_edge_message(now, sender, message.body),
            (false, true) => {
                self.handle_upstream_message(now, node_index, message.body, is_complete)
            }
            (false, false) => {
                if let RecordBody::Records { mut records, .. } = message.body
                    && self.config.table.is_in_own_group(node_index)
                {
                    records.retain(|record| self.is_own_drain(record));
                    self.merge_records(records);
                }
            }
        }
        self.update_links(now, Some(node_index));
    }

    /// Sends the snapshots, log entries and heartbeats that are due. After a message from `sender_index`, the
    /// other links need that only if the log has grown.
    pub(super) fn update_links(&mut self, now: Time, sender_index: Option<usize>) {
        // Nodes that resume together would otherwise answer each message with a heartbeat to all others.
        if self.is_paused {
            return;
        }
        let is_flush_due = self.ban_pacer.poll_flush(now, self.log.len());
        let (mut next_index, end_index) = (sender_index.filter(|_| !is_flush_due))
            .map_or((0, usize::MAX), |index| (index, index + 1));
        while let Some((&node_index, link)) = self.links.range_mut(next_index..end_index).next() {
            next_index = node_index + 1;
            let is_core = link.is_core;
            if link.poll_snapshot(now) {
                self.send_snapshot(node_index, is_core);
            }
            if self.is_core() && !is_core {
                self.send_log(now, node_index);
            }
            self.send_heartbeat(now, node_index);
        }
    }

    pub(super) fn announce_records(&mut self, records: &[DurableRecord]) {
        for is_core in [true, false] {
            if let Some(body) = self.select_records(records.iter().cloned(), is_core) {
                self.send_to_all(&body, |link| link.is_core == is_core);
            }
        }
    }

    pub(super) fn is_own_drain(&self, record: &DurableRecord) -> bool {
        matches!(record, DurableRecord::Command(DatedCommand {
            effect: CommandEffect::Drain { group_hash, .. },
            ..
        }) if *group_hash == self.config.get_group_hash())
    }

    pub(super) fn send_body(&mut self, node_index: usize, body: RecordBody) {
        if let Some(link) = self.links.get_mut(&node_index) {
            (self.outputs).push_back(RecordOutput::Send(node_index, link.create_message(body)));
        }
    }

    pub(super) fn send_to_all(&mut self, body: &RecordBody, is_receiver: impl Fn(&Link) -> bool) {
        for (node_index, link) in self.links.iter_mut().filter(|(_, link)| is_receiver(link)) {
            let message = link.create_message(body.clone());
            (self.outputs).push_back(RecordOutput::Send(*node_index, message));
        }
    }

    /// Revocations come first, so that the receiver accepts no proof under a revoked key.
    fn send_snapshot(&mut self, node_index: usize, is_receiver_core: bool) {
        let revocations = self.trust.revocations().list_revocations();
        let commands = self.commands.commands().iter().copied();
        let records = (revocations.map(DurableRecord::Revocation))
            .chain(commands.map(DurableRecord::Command))
            .chain(self.seal_keys.iter().copied().map(DurableRecord::SealKey))
            .chain([
                DurableRecord::Match(self.match_state),
                DurableRecord::Epoch(self.highest_epoch),
            ]);
        let mut bodies = Vec::from_iter(self.select_records(records, is_receiver_core));
        bodies.extend(match (self.is_core(), is_receiver_core) {
            (true, true) => self.create_core_snapshot(),
            (true, false) => self.start_edge_snapshot(node_index),
            (false, true) => self.list_submissions(),
            (false, false) => Vec::new(),
        });
        for body in bodies {
            self.send_body(node_index, body);
        }
    }

    /// Returns the message with those of `records` that such a receiver takes from this node.
    fn select_records(
        &self,
        records: impl Iterator<Item = DurableRecord>,
        is_receiver_core: bool,
    ) -> Option<RecordBody> {
        let is_taken = |record: &DurableRecord| match (self.is_core(), is_receiver_core) {
            (true, true) => true,
            (true, false) => is_for_edges(record),
            (false, true) => false,
            (false, false) => self.is_own_drain(record),
        };
        let records = Vec::from_iter(records.filter(is_taken));
        (!records.is_empty()).then(|| create_offer(records))
    }

    fn send_heartbeat(&mut self, now: Time, node_index: usize) {
        if let Some(link) = self.links.get_mut(&node_index)
            && let Some(request_id) = link.poll_heartbeat(now)
        {
            let read_position = link.read_position;
            let heartbeat = Heartbeat {
                request_id,
                log_position: match self.is_core() {
                    true => self.get_log_position(self.log.len()),
                    false => read_position,
                },
                is_current: !self.is_stale(now),
                store_idle_time: self.get_store_idle_time(now),
            };
            self.send_body(node_index, RecordBody::Heartbeat(heartbeat));
        }
    }
}

/// Bans reach an edge through the log.
pub(super) fn is_for_edges(record: &DurableRecord) -> bool {
    matches!(
        record,
        DurableRecord::Revocation(_) | DurableRecord::Match(_) | DurableRecord::Command(_)
    )
}
