//! A whole splitter on one thread, for simulations and tests.

use std::net::SocketAddr;

use proofcast_proto::{ConnectionId, DatagramOutcome, RenditionIndex, Route, Time};
use proofcast_sealer::FeedEvent;
use proofcast_splitter::{
    Command, ConfigError, ConnectionEvent, DurableRecord, HandshakeDecision, HandshakeRequest,
    ServerEvent, Shard, ShardInput, ShardStatus, SplitterConfig, SplitterEvent, SplitterStatus,
    StoreEvent,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use crate::server::Server;

/// Enough that every scenario with several teams moves members between shards.
const DEFAULT_SHARD_COUNT: u32 = 2;

/// Runs a [`Server`] and its [`Shard`]s on the caller's thread, and passes the messages between them.
///
/// The documentation of [`proofcast_proto`] gives the call order.
pub struct Splitter {
    server: Server,
    shards: Vec<Shard>,
    /// The shard that gets no input and no timeout.
    stalled_index: Option<usize>,
    stalled_inputs: Vec<ShardInput>,
}

impl Splitter {
    /// `seed` must be unpredictable outside a simulation.
    pub fn new(now: Time, config: SplitterConfig, seed: [u8; 32]) -> Result<Self, ConfigError> {
        let mut random = StdRng::from_seed(seed);
        let count = config.limits.shard_count.unwrap_or(DEFAULT_SHARD_COUNT) as usize;
        config.validate()?;
        Ok(Self {
            shards: Vec::from_iter(
                (0..count).map(|index| Shard::new(now, &config, (index, count), random.random())),
            ),
            server: Server::new(now, config, count, random.random())?,
            stalled_index: None,
            stalled_inputs: Vec::new(),
        })
    }

    /// For a stream with one rendition.
    pub fn handle_feed(&mut self, now: Time, event: FeedEvent) {
        self.handle_rendition_feed(now, RenditionIndex::LOWEST, event);
    }

    pub fn handle_rendition_feed(
        &mut self,
        now: Time,
        rendition: RenditionIndex,
        event: FeedEvent,
    ) {
        self.server.handle_feed(now, rendition, event);
        self.exchange_messages(now);
    }

    /// See [`Server::request_handshake`].
    pub fn request_handshake(&mut self, now: Time, request: HandshakeRequest) -> HandshakeDecision {
        self.server.request_handshake(now, request)
    }

    pub fn handle_connection(&mut self, now: Time, id: ConnectionId, event: ConnectionEvent) {
        self.server.handle_connection(now, id, event);
        self.exchange_messages(now);
    }

    /// Handles an event of the link to the process at `node_index`.
    pub fn handle_server(&mut self, now: Time, node_index: usize, event: ServerEvent) {
        self.server.handle_server(now, node_index, event);
        self.exchange_messages(now);
    }

    pub fn handle_store(&mut self, now: Time, event: StoreEvent) {
        self.server.handle_store(now, event);
        self.exchange_messages(now);
    }

    pub fn handle_command(&mut self, now: Time, command: Command) {
        self.server.handle_command(now, command);
        self.exchange_messages(now);
    }

    pub fn handle_datagram(
        &mut self,
        now: Time,
        source: SocketAddr,
        datagram: &[u8],
    ) -> DatagramOutcome {
        let route = datagram.get(Route::DATAGRAM_OFFSET).copied().unwrap_or(0);
        let index = usize::from(route) % self.shards.len();
        if self.stalled_index == Some(index) {
            return DatagramOutcome::Ignored;
        }
        let outcome = self.shards[index].handle_datagram(now, source, datagram);
        self.exchange_messages(now);
        outcome
    }

    pub fn handle_timeout(&mut self, now: Time) {
        self.list_running_shards()
            .for_each(|(_, shard)| shard.handle_timeout(now));
        self.exchange_messages(now);
        self.server.handle_timeout(now);
        self.exchange_messages(now);
    }

    /// Returns when to call `handle_timeout` and `poll_transmit` again.
    pub fn poll_timeout(&self) -> Time {
        (self.shards.iter().filter_map(Shard::poll_timeout))
            .fold(self.server.poll_timeout(), Time::min)
    }

    /// Replaces `datagram` with the next datagram and returns its destination.
    pub fn poll_transmit(&mut self, now: Time, datagram: &mut Vec<u8>) -> Option<SocketAddr> {
        let destination =
            (self.list_running_shards()).find_map(|(_, shard)| shard.poll_transmit(now, datagram));
        self.exchange_messages(now);
        destination
    }

    pub fn poll_event(&mut self) -> Option<SplitterEvent> {
        self.server.poll_event()
    }

    pub fn get_status(&self, now: Time) -> SplitterStatus {
        let statuses = Vec::from_iter(self.shards.iter().map(Shard::get_status));
        self.server
            .get_status(now, Some(&ShardStatus::merge_all(&statuses)))
    }

    /// See [`proofcast_splitter::Coordinator::is_shutdown_complete`].
    pub fn is_shutdown_complete(&self, now: Time) -> bool {
        self.server.coordinator().is_shutdown_complete(now)
    }

    /// See [`proofcast_splitter::Coordinator::create_exit_record`].
    pub fn create_exit_record(&self, now: Time) -> Option<DurableRecord> {
        self.server.coordinator().create_exit_record(now)
    }

    /// See [`proofcast_splitter::Coordinator::is_own_key_revoked`].
    pub fn is_own_key_revoked(&self) -> bool {
        self.server.coordinator().is_own_key_revoked()
    }

    /// Stops the shard at `index` as a descheduled thread would, and resumes the one that was stopped.
    pub fn set_stalled_shard(&mut self, now: Time, index: Option<usize>) {
        if let Some(resumed_index) = std::mem::replace(&mut self.stalled_index, index) {
            for input in self.stalled_inputs.drain(..) {
                self.shards[resumed_index].handle_input(now, input);
            }
        }
        self.exchange_messages(now);
    }

    fn list_running_shards(&mut self) -> impl Iterator<Item = (usize, &mut Shard)> {
        (self.shards.iter_mut().enumerate()).filter(|(index, _)| self.stalled_index != Some(*index))
    }

    fn exchange_messages(&mut self, now: Time) {
        loop {
            while let Some((index, input)) = self.server.poll_shard_input() {
                match self.stalled_index == Some(index) {
                    true => self.stalled_inputs.push(input),
                    false => self.shards[index].handle_input(now, input),
                }
            }
            let output = (self.list_running_shards())
                .find_map(|(index, shard)| Some((index, shard.poll_output()?)));
            let Some((index, output)) = output else {
                return;
            };
            self.server.handle_shard_output(now, index, output);
        }
    }
}
