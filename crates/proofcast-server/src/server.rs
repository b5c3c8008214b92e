//! One process's sealer and coordinator, and the subscription between them.

use proofcast_proto::{ConnectionId, Time};
use proofcast_sealer::{FeedEvent, Sealer, SealerConfig};
use proofcast_splitter::{
    Command, ConfigError, ConnectionEvent, Coordinator, HandshakeDecision, HandshakeRequest,
    ServerEvent, ShardInput, ShardOutput, SplitterConfig, SplitterEvent, StoreEvent,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

/// Everything of a process but its shards. After each call, a driver passes the results of
/// [`Self::poll_shard_input`] to the shards, and only then carries out those of [`Self::poll_event`].
pub struct Server {
    sealer: Sealer,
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
        let sealer_config = SealerConfig {
            stream: config.stream,
            key: config.key.clone(),
            certificate: config.certificate.clone(),
            key_schedule: config.create_key_schedule(),
            server_index: config.server_index,
            server_count: config.servers.len(),
            first_block_sequence: config.first_block_sequence,
            blocks: config.delivery.get_block_config(),
        };
        Ok(Self {
            coordinator: Coordinator::new(now, config, shard_count, random.random())?,
            sealer: Sealer::new(now, sealer_config, random.random()),
        })
    }

    /// For the status, and for the state of a shutdown.
    pub fn coordinator(&self) -> &Coordinator {
        &self.coordinator
    }

    /// See [`Sealer::handle_feed`].
    pub fn handle_feed(&mut self, now: Time, event: FeedEvent) {
        self.sealer.handle_feed(now, event);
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

    /// Handles an event of the link to the process at `server_index`.
    pub fn handle_server(&mut self, now: Time, server_index: usize, event: ServerEvent) {
        self.coordinator.handle_server(now, server_index, event);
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
        self.sealer.handle_timeout(now);
        self.exchange_messages(now);
        self.coordinator.handle_timeout(now);
        self.exchange_messages(now);
    }

    pub fn poll_timeout(&self) -> Time {
        self.sealer
            .poll_timeout()
            .min(self.coordinator.poll_timeout())
    }

    /// Returns the next input with the index of its shard.
    pub fn poll_shard_input(&mut self) -> Option<(usize, ShardInput)> {
        self.coordinator.poll_shard_input()
    }

    pub fn poll_event(&mut self) -> Option<SplitterEvent> {
        self.coordinator.poll_event()
    }

    fn exchange_messages(&mut self, now: Time) {
        loop {
            while let Some(input) = self.coordinator.poll_sealer_input() {
                self.sealer.handle_input(now, input);
            }
            let Some(output) = self.sealer.poll_output() else {
                return;
            };
            self.coordinator.handle_sealer_output(now, output);
        }
    }
}
