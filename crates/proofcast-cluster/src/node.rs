//! What every process does, whatever its roles: it gets the stream, and passes it on.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use proofcast_proto::wire::decode_message;
use proofcast_proto::{
    BlockId, DeliveryParameters, EpochCertificate, PerRendition, RenditionIndex, StreamId, Time,
    VerifiedEpoch,
};

use crate::block_log::{BlockLog, Source};
use crate::entry_queue::{EntryQueue, ReceivedEntry};
use crate::link_message::{Cursor, LinkMessage, LogEntry, Poll, Status, Subscription};
use crate::outbox::Outbox;
use crate::request_router::{RequestRouter, Requester};
use crate::subscriber_table::SubscriberTable;
use crate::trial::Trial;
use crate::upstream_table::{MAX_HOP_COUNT, UpstreamTable};
use crate::{
    Channel, MessageFilter, MessageId, NodeEntry, NodeReport, NodeTable, RETENTION, SealerMessage,
    StreamEvent, SubscriberMessage,
};

/// After each `handle_*` call, the caller takes the results of the `poll_*` methods.
pub struct Node {
    table: NodeTable,
    delivery: DeliveryParameters,
    log: BlockLog,
    queue: EntryQueue,
    /// While the own sealer leads, the node subscribes only for `trial`. The election settles rivals.
    is_sealing: bool,
    trial: Option<Trial>,
    upstreams: UpstreamTable,
    subscribers: SubscriberTable,
    requests: RequestRouter,
    sealer_requests: VecDeque<(RenditionIndex, SubscriberMessage)>,
    /// What an edge's polls carry.
    own_report: Option<NodeReport>,
    last_candidate_message_id: MessageId,
    candidate_filter: MessageFilter,
    outbox: Outbox,
}

pub struct NodeConfig {
    pub table: NodeTable,
    pub stream: StreamId,
    pub has_tickets: bool,
    pub delivery: DeliveryParameters,
}

/// How the stream reaches a node, for its status.
#[derive(Clone, Debug, Default, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub struct SubscriptionStatus {
    /// The count of links between the node and the sealer, or `None` while it has no path to one.
    pub hop_count: Option<u8>,
    /// The names of the nodes at which it subscribes, best first.
    pub upstream_names: Vec<String>,
    pub subscriber_count: usize,
    /// Whether it refuses the stream, because only one of it and the sealer has `[tickets]`.
    pub has_ticket_mismatch: bool,
    /// Whether this core node lists other renditions than the sealer, which then does not use its feeds.
    pub has_ladder_mismatch: bool,
    /// The sealer, if it is this node or has a link to it.
    pub sealer: Option<NodeEntry>,
    /// Any other group is one of edges.
    pub core_group_names: std::collections::BTreeSet<String>,
}

impl Node {
    /// `process_id` must differ at each start.
    pub fn new(now: Time, config: NodeConfig, process_id: u32) -> Self {
        Self {
            delivery: config.delivery,
            log: BlockLog::new(now, config.stream, config.has_tickets),
            queue: EntryQueue::default(),
            is_sealing: false,
            trial: None,
            upstreams: UpstreamTable::new(&config.table, process_id),
            subscribers: SubscriberTable::new(config.delivery.play_deadline()),
            requests: RequestRouter::default(),
            sealer_requests: VecDeque::new(),
            own_report: None,
            last_candidate_message_id: MessageId::new(process_id),
            candidate_filter: MessageFilter::default(),
            outbox: Outbox::default(),
            table: config.table,
        }
    }

    pub fn table(&self) -> &NodeTable {
        &self.table
    }

    pub fn epoch(&self) -> Option<&VerifiedEpoch> {
        self.log.epoch()
    }

    pub fn newest_block(&self) -> Option<BlockId> {
        self.log.newest_block()
    }

    /// Returns the time since the newest block's seal, or without one since the start.
    pub fn get_block_idle(&self, now: Time) -> Duration {
        self.log.get_block_idle(now)
    }

    pub fn get_status(&self) -> SubscriptionStatus {
        let upstreams = self.upstreams.selected().iter();
        let get_entry = |index| self.table.get_entry(index);
        let sealer_index = match self.get_hop_count() {
            Some(0) => Some(self.table.own_index()),
            Some(1) => self.upstreams.selected().first().copied(),
            _ => None,
        };
        SubscriptionStatus {
            hop_count: self.get_hop_count(),
            upstream_names: (upstreams.filter_map(|index| self.table.get_entry(*index)))
                .map(|entry| entry.name.clone())
                .collect(),
            subscriber_count: self.subscribers.subscriber_count(),
            has_ticket_mismatch: self.log.has_ticket_mismatch(),
            has_ladder_mismatch: false,
            sealer: sealer_index.and_then(get_entry).cloned(),
            core_group_names: (self.table.list_cores().iter())
                .filter_map(|index| Some(get_entry(*index)?.group_name.clone()))
                .collect(),
        }
    }

    pub fn add_node(&mut self, entry: NodeEntry) {
        self.table.add_node(entry);
    }

    pub fn handle_refusal(&mut self, now: Time, node_index: usize) {
        self.upstreams.handle_refusal(node_index);
        self.update_subscriptions(now, false);
    }

    pub fn is_sealing(&self) -> bool {
        self.is_sealing
    }

    /// The node seals from its own sealer's [`SealerMessage::EpochStarted`] until this call.
    pub fn stop_sealing(&mut self) {
        self.is_sealing = false;
        self.set_trial(None);
    }

    /// Measures the stream of the candidate at `candidate_index`, while the own sealer leads.
    pub fn set_trial(&mut self, candidate_index: Option<usize>) {
        let node_index =
            candidate_index.and_then(|index| self.table.list_cores().get(index).copied());
        if let Some(trial) = (self.trial).take_if(|trial| Some(trial.node_index) != node_index) {
            // Its entries were discarded.
            self.upstreams.restart_subscription(trial.node_index);
        }
        self.trial = self.trial.take().or(node_index.map(Trial::new));
    }

    /// Returns for how long the blocks of the trial have arrived in time.
    pub fn get_trial_duration(&self, now: Time) -> Duration {
        (self.trial.as_ref()).map_or(Duration::ZERO, |trial| trial.get_timely_duration(now))
    }

    /// Takes for each rendition whether the own feed has a block's media by the time that the block arrives.
    pub fn set_feed_copies(&mut self, has_copies: PerRendition<bool>) {
        self.queue.set_copies(has_copies);
    }

    /// Returns the positions of the media that [`Self::handle_feed_media`] must supply next.
    pub fn find_awaited_media(&self) -> Option<(RenditionIndex, Range<u64>)> {
        let entry = self.queue.get_first()?;
        Some((
            entry.rendition,
            entry.get_block_data()?.find_omitted_positions()?,
        ))
    }

    /// Takes what the own feed has at those positions. Media that the manifest does not list is fetched.
    pub fn handle_feed_media(&mut self, now: Time, media: Bytes) {
        if let Some(mut received) = self.queue.pop_entry() {
            received.entry.set_media(media);
            match self.append_entry(received) {
                true => self.append_complete_entries(now),
                false => self.fetch_omitted_media(now),
            }
        }
    }

    /// Forgets the stream, because its epoch's certifier is revoked.
    pub fn clear_epochs(&mut self) {
        self.log.clear_epochs();
    }

    /// Call it every [`crate::TICK_INTERVAL`].
    pub fn handle_tick(&mut self, now: Time, own_report: NodeReport) {
        self.own_report = Some(own_report).filter(|_| !self.table.own_entry().is_core);
        while let Some(requester) = self.requests.take_expired_request(now) {
            self.answer_request(requester, None);
        }
        self.subscribers.expire_subscribers(now);
        if self.queue.is_overdue(now) {
            self.fetch_omitted_media(now);
        }
        self.update_subscriptions(now, !self.is_sealing);
    }

    pub fn handle_sealer_message(
        &mut self,
        now: Time,
        rendition: RenditionIndex,
        message: SealerMessage,
    ) {
        if let SealerMessage::Attestation(id, proof) = message {
            if let Some(requester) = self.requests.take_request(id, None) {
                self.answer_request(requester, proof);
            }
            return;
        }
        let is_start = matches!(message, SealerMessage::EpochStarted(_));
        self.is_sealing |= is_start;
        while is_start && self.queue.pop_entry().is_some() {}
        self.log.append_own_message(now, rendition, message);
        self.forward_entries(now);
        if is_start && rendition == RenditionIndex::LOWEST {
            let own_index = self.table.own_index();
            for node_index in (0..self.table.node_count()).filter(|index| *index != own_index) {
                self.send_status(now, node_index, None);
            }
        }
    }

    /// Takes a request of the own coordinator. [`StreamEvent::Attestation`] answers it.
    pub fn handle_request(
        &mut self,
        now: Time,
        rendition: RenditionIndex,
        message: SubscriberMessage,
    ) {
        self.route_request(now, None, 0, rendition, message);
    }

    /// Takes a message of [`Channel::Subscription`], and returns an edge's report if it has one.
    /// `is_trusted` says whether an epoch's certifier is neither revoked nor expired.
    pub fn handle_subscription_message(
        &mut self,
        now: Time,
        node_index: usize,
        bytes: &[u8],
        is_trusted: impl Fn(&EpochCertificate) -> bool,
    ) -> Option<NodeReport> {
        match decode_message(bytes).ok()? {
            LinkMessage::Poll(poll) => return self.handle_poll(now, node_index, poll),
            LinkMessage::Status(status) => {
                self.upstreams.insert_node(node_index, &self.table);
                self.upstreams.handle_status(now, node_index, &status);
                self.update_subscriptions(now, false);
                if let Some(route) = status.route
                    && self.upstreams.selected().first() == Some(&node_index)
                    && route.hop_count.is_some()
                {
                    self.log.add_clock_sample(now, route, status.poll_sent_at);
                }
            }
            LinkMessage::Entry(cursor, sent_at, entry) => {
                self.handle_entry(now, node_index, (cursor, sent_at, *entry), is_trusted)
            }
            LinkMessage::Request(hop_count, rendition, message) => {
                self.route_request(now, Some(node_index), hop_count, rendition, message)
            }
            LinkMessage::Attestation(id, proof) => {
                let requester = self.requests.take_request(id, Some(node_index))?;
                self.answer_request(requester, proof);
            }
        }
        None
    }

    pub fn send_to_candidates(&mut self, candidate_indices: &[usize], message: Bytes) {
        let id = self.last_candidate_message_id.advance_sequence();
        let envelope = Channel::Candidate.encode(&(message, id));
        let cores = self.table.list_cores();
        for node_index in (candidate_indices.iter()).filter_map(|index| cores.get(*index)) {
            self.outbox.send_envelope(*node_index, envelope.clone());
        }
    }

    /// Returns the sender's candidate index and its message, unless it is an edge or the message was overtaken.
    pub fn open_candidate_message(
        &mut self,
        node_index: usize,
        bytes: &[u8],
    ) -> Option<(usize, Bytes)> {
        let candidate_index = self.table.find_candidate_index(node_index)?;
        let (message, id) = decode_message(bytes).ok()?;
        (self.candidate_filter.record_message(node_index, id)).then_some((candidate_index, message))
    }

    /// Returns the next envelope with the index of its node.
    pub fn poll_transmit(&mut self) -> Option<(usize, Bytes)> {
        self.outbox.poll_transmit()
    }

    pub fn poll_stream_event(&mut self) -> Option<(RenditionIndex, StreamEvent)> {
        self.log.poll_event()
    }

    /// Returns the next request for the own sealer.
    pub fn poll_sealer_request(&mut self) -> Option<(RenditionIndex, SubscriberMessage)> {
        self.sealer_requests.pop_front()
    }

    fn get_hop_count(&self) -> Option<u8> {
        (self.is_sealing.then_some(0)).or(self.upstreams.hop_count())
    }

    fn update_subscriptions(&mut self, now: Time, is_probing: bool) {
        let log = Some(&self.log).filter(|_| !self.is_sealing);
        let trial_index = self.trial.as_ref().map(|trial| trial.node_index);
        self.upstreams.select_nodes(now, log, trial_index);
        for (node_index, cursor) in self.upstreams.take_due_polls(now, is_probing) {
            let poll = Poll {
                sent_at: now,
                subscription: cursor.map(|cursor| Subscription {
                    cursor,
                    next_blocks: log.map(BlockLog::list_next_blocks).unwrap_or_default(),
                    has_copies: match log.is_some() && self.table.is_core(node_index) {
                        true => self.queue.list_copies(now),
                        false => PerRendition::default(),
                    },
                    is_trial: log.is_none(),
                }),
                report: (self.own_report.clone()).filter(|_| self.table.is_core(node_index)),
            };
            self.outbox
                .send_message(node_index, &LinkMessage::Poll(poll));
        }
    }

    fn handle_poll(&mut self, now: Time, node_index: usize, poll: Poll) -> Option<NodeReport> {
        // A candidate aligns its feed to the blocks, and an edge only serves them.
        let backlog = match self.table.is_core(node_index) {
            true => RETENTION,
            false => self.delivery.get_block_retention(),
        };
        self.upstreams.insert_node(node_index, &self.table);
        let subscription = (poll.subscription).filter(|subscription| {
            self.table.is_core(node_index)
                || self.subscribers.admit_edge(now, node_index, subscription)
        });
        (self.subscribers).handle_poll(now, node_index, subscription, backlog);
        self.send_status(now, node_index, Some(poll.sent_at));
        (self.subscribers).send_entries(now, node_index..=node_index, &self.log, &mut self.outbox);
        poll.report
    }

    fn send_status(&mut self, now: Time, node_index: usize, poll_sent_at: Option<Time>) {
        let status = Status {
            poll_sent_at,
            cursor: self.subscribers.get_cursor(node_index),
            route: self.log.create_route(now, self.get_hop_count()),
        };
        (self.outbox).send_message(node_index, &LinkMessage::Status(status));
    }

    fn handle_entry(
        &mut self,
        now: Time,
        node_index: usize,
        (cursor, sent_at, entry): (Cursor, Time, LogEntry),
        is_trusted: impl Fn(&EpochCertificate) -> bool,
    ) {
        if !self.upstreams.accept_entry(node_index, cursor) {
            return;
        }
        if self.is_sealing {
            return (self.trial.iter_mut())
                .filter(|trial| trial.node_index == node_index && entry.is_block())
                .for_each(|trial| trial.record_block(now, sent_at));
        }
        let certificate = match &entry.message {
            SealerMessage::EpochStarted(start) => Some(&start.certificate),
            SealerMessage::NextEpoch(certificate) => Some(&**certificate),
            _ => None,
        };
        if certificate.is_some_and(|certificate| !is_trusted(certificate)) {
            return;
        }
        let source = match self.table.is_core(node_index) {
            true => Source::Core,
            false => Source::Edge,
        };
        // The log follows a rival's epoch only later, and then needs it from the start.
        if let SealerMessage::EpochStarted(start) = &entry.message
            && Some(start.certificate.epoch) > self.log.epoch().map(VerifiedEpoch::number)
            && !(self.log).accepts_epoch(now, start.certificate.epoch, sent_at - start.sent_at)
        {
            return self.upstreams.restart_subscription(node_index);
        }
        // An edge is never asked to omit media, and could otherwise hold up the other entries.
        if source == Source::Core
            || entry
                .get_block_data()
                .is_none_or(|data| data.find_omitted_positions().is_none())
        {
            self.queue.push_entry(ReceivedEntry {
                entry,
                source,
                sent_at,
                arrived_at: now,
            });
            self.append_complete_entries(now);
        }
    }

    fn append_complete_entries(&mut self, now: Time) {
        while !(self.find_awaited_media().is_some()
            && (self.queue.get_first()).is_some_and(|entry| self.log.is_new(entry)))
            && let Some(received) = self.queue.pop_entry()
        {
            self.append_entry(received);
        }
        self.forward_entries(now);
    }

    fn append_entry(&mut self, received: ReceivedEntry) -> bool {
        (self.log).append_entry(
            received.arrived_at,
            received.sent_at,
            received.entry,
            received.source,
        )
    }

    fn fetch_omitted_media(&mut self, now: Time) {
        self.queue.record_failure(now);
        self.upstreams.restart_subscriptions();
        self.update_subscriptions(now, false);
    }

    fn forward_entries(&mut self, now: Time) {
        self.log.expire_entries(now);
        (self.subscribers).send_entries(now, .., &self.log, &mut self.outbox);
    }

    fn route_request(
        &mut self,
        now: Time,
        node_index: Option<usize>,
        hop_count: u8,
        rendition: RenditionIndex,
        message: SubscriberMessage,
    ) {
        let SubscriberMessage::Accusation(id, accusation) = message;
        let requester = Requester {
            node_index,
            rendition,
            id,
        };
        let upstream_index =
            (self.upstreams.selected().first().copied()).filter(|_| !self.is_sealing);
        let has_route = self.is_sealing || (upstream_index.is_some() && hop_count < MAX_HOP_COUNT);
        let Some(id) = has_route
            .then(|| self.requests.insert_request(now, requester, upstream_index))
            .flatten()
        else {
            return self.answer_request(requester, None);
        };
        let message = SubscriberMessage::Accusation(id, accusation);
        match upstream_index {
            Some(index) => (self.outbox).send_message(
                index,
                &LinkMessage::Request(hop_count + 1, rendition, message),
            ),
            None => self.sealer_requests.push_back((rendition, message)),
        }
    }

    fn answer_request(&mut self, requester: Requester, proof: Option<Bytes>) {
        match requester.node_index {
            Some(index) => {
                (self.outbox).send_message(index, &LinkMessage::Attestation(requester.id, proof))
            }
            None => (self.log).push_event(
                requester.rendition,
                StreamEvent::Attestation(requester.id, proof),
            ),
        }
    }
}
