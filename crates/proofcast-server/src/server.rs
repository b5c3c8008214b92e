//! One process's sealer, node and coordinator, and the messages between them.

use proofcast_cluster::records::Sender;
use proofcast_cluster::{
    BLOCK_TIMEOUT, Channel, ControlInput, ControlOutput, Node, NodeConfig, NodeReport, SealerInput,
    SealerOutput, SubscriptionStatus,
};
use proofcast_proto::wire::decode_message;
use proofcast_proto::{ConnectionId, PublicKey, RenditionIndex, Time};
use proofcast_sealer::{FeedEvent, Sealer, SealerConfig};
use proofcast_splitter::{
    Command, ConfigError, ConnectionEvent, Coordinator, HandshakeDecision, HandshakeRequest,
    ServerEvent, ShardInput, ShardOutput, ShardStatus, SplitterConfig, SplitterEvent,
    SplitterStatus, StoreEvent,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

/// Everything of a process but its shards. After each call, a driver passes the results of
/// [`Self::poll_shard_input`] to the shards, and only then carries out those of [`Self::poll_event`].
pub struct Server {
    /// `None` on an edge.
    sealer: Option<Sealer>,
    node: Node,
    coordinator: Coordinator,
}

impl Server {
    /// `shard_count` must be a power of two, and `seed` unpredictable outside a simulation.
    pub fn new(
        now: Time,
        config: SplitterConfig,
        shard_count: usize,
        seed: [u8; 32],
    ) -> Result<Self, ConfigError> {
        let mut random = StdRng::from_seed(seed);
        config.validate()?;
        let table = config.create_node_table();
        let candidate_index = table.find_candidate_index(table.own_index());
        let sealer_config = candidate_index.map(|candidate_index| SealerConfig {
            stream: config.stream,
            key: config.key.clone(),
            certificate: config.certificate.clone(),
            has_tickets: config.ticket_verifier.is_some(),
            ladder: config.ladder.clone(),
            candidate_index,
            candidate_count: table.list_cores().len(),
            candidate_digest: table.compute_core_digest(),
            is_single_group: (table.list_cores().iter()).all(|index| table.is_in_own_group(*index)),
            group_index: (table.list_cores().iter())
                .position(|index| table.is_in_own_group(*index))
                .unwrap_or(candidate_index),
            first_block_sequence: config.first_block_sequence,
            blocks: config.delivery.get_block_config(),
        });
        let node_config = NodeConfig {
            table,
            stream: config.stream,
            has_tickets: config.ticket_verifier.is_some(),
            delivery: config.delivery.parameters(),
        };
        Ok(Self {
            coordinator: Coordinator::new(now, config, shard_count, random.random())?,
            sealer: sealer_config.map(|config| Sealer::new(now, config, random.random())),
            node: Node::new(now, node_config, random.random()),
        })
    }

    /// The figures of the teams are those of `shards`, or else as of the last tick.
    pub fn get_status(&self, now: Time, shards: Option<&ShardStatus>) -> SplitterStatus {
        let status = match shards {
            Some(shards) => self.coordinator.get_status_with(now, shards),
            None => self.coordinator.get_status(now),
        };
        SplitterStatus {
            is_core: self.sealer.is_some(),
            is_sealer: self.node.is_sealing(),
            subscription: SubscriptionStatus {
                has_ladder_mismatch: self
                    .sealer
                    .as_ref()
                    .is_some_and(Sealer::has_ladder_mismatch),
                ..self.node.get_status()
            },
            ..status
        }
    }

    /// For the state of a shutdown.
    pub fn coordinator(&self) -> &Coordinator {
        &self.coordinator
    }

    /// See [`Sealer::handle_feed`].
    pub fn handle_feed(&mut self, now: Time, rendition: RenditionIndex, event: FeedEvent) {
        if let Some(sealer) = &mut self.sealer {
            sealer.handle_feed(now, rendition, event);
        }
        self.exchange_messages(now);
    }

    /// See [`Coordinator::request_handshake`].
    pub fn request_handshake(&mut self, now: Time, request: HandshakeRequest) -> HandshakeDecision {
        self.coordinator.request_handshake(now, request)
    }

    pub fn handle_connection(&mut self, now: Time, id: ConnectionId, event: ConnectionEvent) {
        self.coordinator.handle_connection(now, id, event);
        self.exchange_messages(now);
    }

    /// Handles an event of the link to the process at `node_index`.
    pub fn handle_server(&mut self, now: Time, node_index: usize, event: ServerEvent) {
        let candidate_index = self.node.table().find_candidate_index(node_index);
        match (&event, candidate_index) {
            (ServerEvent::Added(entry), _) => self.node.add_node(entry.clone()),
            (ServerEvent::Opened, Some(_)) => self.control_sealer(now, ControlInput::LinkOpened),
            (ServerEvent::Refused, Some(index)) => {
                self.node.handle_refusal(now, node_index);
                self.control_sealer(now, ControlInput::CandidateStopped(index))
            }
            _ => {}
        }
        match event {
            ServerEvent::Message { key, bytes } => {
                self.handle_envelope(now, node_index, key, bytes)
            }
            event => self.coordinator.handle_server(now, node_index, event),
        }
        self.exchange_messages(now);
    }

    pub fn handle_store(&mut self, now: Time, event: StoreEvent) {
        self.coordinator.handle_store(now, event);
        self.exchange_messages(now);
    }

    pub fn handle_command(&mut self, now: Time, command: Command) {
        self.coordinator.handle_command(now, command);
        self.exchange_messages(now);
    }

    pub fn handle_shard_output(&mut self, now: Time, shard_index: usize, output: ShardOutput) {
        self.coordinator
            .handle_shard_output(now, shard_index, output);
        self.exchange_messages(now);
    }

    /// The sealer runs first, so that the coordinator decides the role on this tick's status.
    pub fn handle_timeout(&mut self, now: Time) {
        if let Some(sealer) = &mut self.sealer {
            sealer.handle_timeout(now);
        }
        self.exchange_messages(now);
        if now >= self.coordinator.poll_timeout() {
            self.tick_node(now);
        }
        self.coordinator.handle_timeout(now);
        self.exchange_messages(now);
    }

    pub fn poll_timeout(&self) -> Time {
        (self.sealer.iter().map(Sealer::poll_timeout))
            .fold(self.coordinator.poll_timeout(), Time::min)
    }

    /// Returns the next input with the index of its shard.
    pub fn poll_shard_input(&mut self) -> Option<(usize, ShardInput)> {
        self.coordinator.poll_shard_input()
    }

    pub fn poll_event(&mut self) -> Option<SplitterEvent> {
        self.coordinator.poll_event()
    }

    fn tick_node(&mut self, now: Time) {
        let certifier = (self.node.epoch()).map(|epoch| epoch.certificate().splitter.subject);
        if certifier.is_some_and(|key| self.coordinator.is_key_revoked(key))
            && !self.node.is_sealing()
        {
            self.node.clear_epochs();
        }
        let mut report = NodeReport {
            created_at: now,
            newest_block: self.node.newest_block(),
            block_idle: self.node.get_block_idle(now),
            ..self.coordinator.create_node_report(now)
        };
        if report.block_idle >= BLOCK_TIMEOUT && report.later_epoch.is_none() {
            report.later_epoch =
                (self.node.epoch()).map(|epoch| Box::new(epoch.certificate().clone()));
        }
        if let Some(sealer) = &mut self.sealer {
            sealer.handle_own_report(&report, self.node.get_trial_duration(now));
            self.node.set_trial(sealer.trial_index());
            self.node.set_feed_copies(sealer.list_feed_copies(now));
        }
        self.node.handle_tick(now, report);
    }

    fn handle_envelope(&mut self, now: Time, node_index: usize, key: PublicKey, envelope: &[u8]) {
        let Some((channel, bytes)) = Channel::split_envelope(envelope) else {
            return;
        };
        match channel {
            Channel::Group => (self.coordinator).handle_server(
                now,
                node_index,
                ServerEvent::Message { key, bytes },
            ),
            Channel::Candidate if self.coordinator.is_key_trusted(key) => {
                if let Some((index, message)) = self.node.open_candidate_message(node_index, bytes)
                {
                    self.control_sealer(now, ControlInput::Received(index, message));
                }
            }
            Channel::Records => {
                if let Some(entry) = self.node.table().get_entry(node_index)
                    && let Ok(message) = decode_message(bytes)
                {
                    let sender = Sender {
                        node_index,
                        group_name: entry.group_name.clone(),
                        key,
                        is_core: entry.is_core,
                    };
                    self.coordinator.handle_record_message(now, sender, message);
                }
            }
            Channel::Subscription if !self.coordinator.is_key_revoked(key) => {
                let is_trusted = |certificate: &_| self.coordinator.is_epoch_trusted(certificate);
                let report =
                    (self.node).handle_subscription_message(now, node_index, bytes, is_trusted);
                if let Some((sealer, mut report)) = self.sealer.as_mut().zip(report) {
                    report.later_epoch.take_if(|certificate| {
                        self.coordinator
                            .is_key_revoked(certificate.splitter.subject)
                    });
                    sealer.handle_edge_report(now, node_index, report);
                }
            }
            Channel::Directory if self.coordinator.is_key_trusted(key) => {
                (self.coordinator).handle_directory_message(now, node_index, bytes)
            }
            Channel::Candidate | Channel::Subscription | Channel::Directory => {}
        }
    }

    fn control_sealer(&mut self, now: Time, input: ControlInput) {
        if let Some(sealer) = &mut self.sealer {
            sealer.handle_input(now, SealerInput::Control(input));
        }
    }

    /// Passes messages between the parts until none is left.
    fn exchange_messages(&mut self, now: Time) {
        loop {
            if let Some(input) = self.coordinator.poll_sealer_input() {
                match input {
                    SealerInput::Subscriber(rendition, message) => {
                        (self.node).handle_request(now, rendition, message)
                    }
                    SealerInput::Control(input) => self.control_sealer(now, input),
                }
            } else if let Some((rendition, event)) = self.node.poll_stream_event() {
                if let Some(sealer) = &mut self.sealer {
                    sealer.handle_stream_event(now, rendition, &event);
                }
                self.coordinator.handle_stream_event(now, rendition, event);
            } else if let Some((rendition, positions)) = self.node.find_awaited_media()
                && let Some(sealer) = &self.sealer
                && let Some(media) = sealer.find_feed_media(rendition, positions)
            {
                self.node.handle_feed_media(now, media);
            } else if let Some((node_index, envelope)) = self.node.poll_transmit() {
                self.coordinator.send_envelope(node_index, envelope);
            } else if let Some(sealer) = &mut self.sealer
                && let Some((rendition, message)) = self.node.poll_sealer_request()
            {
                sealer.handle_input(now, SealerInput::Subscriber(rendition, message));
            } else if let Some(output) = self.sealer.as_mut().and_then(Sealer::poll_output) {
                self.handle_sealer_output(now, output);
            } else {
                if !self.sealer.as_ref().is_some_and(Sealer::is_sealing) {
                    self.node.stop_sealing();
                }
                return;
            }
        }
    }

    fn handle_sealer_output(&mut self, now: Time, output: SealerOutput) {
        match output {
            SealerOutput::Control(ControlOutput::Send(indices, message)) => {
                self.node.send_to_candidates(&indices, message)
            }
            SealerOutput::Subscription(rendition, message) => {
                self.node.handle_sealer_message(now, rendition, message)
            }
            output => self.coordinator.handle_sealer_output(now, output),
        }
    }
}
