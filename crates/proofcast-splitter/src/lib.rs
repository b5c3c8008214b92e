//! The splitter state machine: one process that hosts many teams, as the active splitter or a standby.
//!
//! docs/architecture.md shows which part owns which state.

mod admission;
mod block_archive;
mod cluster;
mod config;
mod coordinator;
mod delivery_config;
mod durable;
mod epoch_range;
mod event;
mod experiments;
mod fallback_budget;
mod group_addresses;
mod ingest;
mod match_tracker;
mod message;
mod outbox;
mod rate_meter;
mod record;
mod server_message;
mod shard;
mod slot_map;
mod status;
mod team;
#[cfg(test)]
mod test_support;
mod tick;

use std::net::SocketAddr;

use proofcast_proto::{ConnectionId, DatagramOutcome, PACKET_SIZE, Time};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

pub use crate::admission::{compute_team_index, decode_group_status, get_address_prefix};
use crate::cluster::Beacon;
pub use crate::config::{ConfigError, Limits, MAX_STREAM_KBPS, SplitterConfig, TicketVerifier};
use crate::coordinator::Coordinator;
pub use crate::delivery_config::DeliveryConfig;
pub use crate::durable::BanSet;
pub use crate::event::{
    Ban, BanKey, Command, ConnectionEvent, DurableRecord, FeedEvent, Publication, ServerEvent,
    SplitterEvent, StoreEvent,
};
#[cfg(feature = "lab")]
pub use crate::experiments::{Experiments, Schedule};
pub use crate::match_tracker::MatchState;
pub use crate::server_message::MAX_SERVER_MESSAGE_SIZE;
use crate::shard::{Shard, Source};
pub use crate::status::{
    GroupStatus, ProcessState, ProcessStatus, Readiness, SplitterCounters, SplitterRole,
    SplitterStatus, StaleGroup, TeamStatus,
};

/// The bytes that a splitter sends in the TCP and TLS handshakes.
const HANDSHAKE_SIZE: usize = 1_000;

/// Runs the coordinator and one shard on the caller's thread, and passes the messages between them.
///
/// The documentation of [`proofcast_proto`] gives the call order.
pub struct Splitter {
    coordinator: Coordinator,
    shard: Shard,
}

impl Splitter {
    /// `seed` must be unpredictable outside a simulation.
    pub fn new(now: Time, config: SplitterConfig, seed: [u8; 32]) -> Result<Self, ConfigError> {
        config.validate()?;
        let mut random = StdRng::from_seed(seed);
        Ok(Self {
            shard: Shard::new(now, &config, random.random()),
            coordinator: Coordinator::new(now, config, &mut random),
        })
    }

    /// # Panics
    /// If the media is not a whole number of MPEG-TS packets.
    pub fn handle_feed(&mut self, now: Time, event: FeedEvent) {
        if let FeedEvent::Media { packets, .. } = &event {
            assert!(
                packets.len().is_multiple_of(PACKET_SIZE),
                "packets must be whole MPEG-TS packets"
            );
        }
        self.update_coordinator(now, |coordinator| coordinator.handle_feed(now, event));
    }

    pub fn handle_connection(&mut self, now: Time, id: ConnectionId, event: ConnectionEvent) {
        if matches!(event, ConnectionEvent::Opened { .. }) {
            self.shard.record_other_traffic(HANDSHAKE_SIZE);
        }
        self.update_coordinator(now, |coordinator| {
            coordinator.handle_connection(now, id, event)
        });
    }

    /// Handles an event of the link to the process at `server_index`.
    pub fn handle_server(&mut self, now: Time, server_index: usize, event: ServerEvent) {
        self.update_coordinator(now, |coordinator| {
            coordinator.handle_server(now, server_index, event)
        });
    }

    pub fn handle_store(&mut self, now: Time, event: StoreEvent) {
        self.update_coordinator(now, |coordinator| coordinator.handle_store(now, event));
    }

    pub fn handle_command(&mut self, now: Time, command: Command) {
        self.update_coordinator(now, |coordinator| coordinator.handle_command(now, command));
    }

    pub fn handle_datagram(
        &mut self,
        now: Time,
        source: SocketAddr,
        datagram: &[u8],
    ) -> DatagramOutcome {
        if let Some(beacon) = Beacon::parse(datagram) {
            return match self.coordinator.handle_beacon(now, &beacon) {
                true => DatagramOutcome::Accepted,
                false => DatagramOutcome::Ignored,
            };
        }
        let outcome = self
            .shard
            .handle_datagram(now, Source::Udp(source), datagram);
        self.exchange_messages(now);
        outcome
    }

    pub fn handle_timeout(&mut self, now: Time) {
        self.shard.handle_timeout(now);
        self.exchange_messages(now);
        self.update_coordinator(now, |coordinator| coordinator.handle_timeout(now));
    }

    /// Returns when to call `handle_timeout` and `poll_transmit` again.
    pub fn poll_timeout(&self) -> Time {
        let deadlines = [self.coordinator.poll_timeout(), self.shard.poll_timeout()];
        deadlines
            .into_iter()
            .flatten()
            .min()
            .expect("the tick timer never stops")
    }

    /// Replaces `datagram` with the next datagram and returns its destination.
    pub fn poll_transmit(&mut self, now: Time, datagram: &mut Vec<u8>) -> Option<SocketAddr> {
        (self.coordinator.poll_beacon(datagram)).or_else(|| self.shard.poll_transmit(now, datagram))
    }

    pub fn poll_event(&mut self) -> Option<SplitterEvent> {
        let event = self.coordinator.poll_event();
        match &event {
            Some(SplitterEvent::SendServer { message, .. }) => {
                self.shard.record_other_traffic(message.len())
            }
            Some(SplitterEvent::Publish(Publication::Block { block, .. })) => {
                self.shard.record_publication(block)
            }
            _ => {}
        }
        event.or_else(|| self.shard.poll_event())
    }

    pub fn get_status(&self, now: Time) -> SplitterStatus {
        self.coordinator
            .get_status(now, &self.shard.get_status(now))
    }

    /// Returns whether a splitter that is shutting down has handed over, and the driver may stop.
    pub fn is_shutdown_complete(&self, now: Time) -> bool {
        self.coordinator.is_shutdown_complete(now)
    }

    /// Such a splitter shuts down by itself.
    pub fn is_own_key_revoked(&self) -> bool {
        self.coordinator.is_own_key_revoked()
    }

    fn update_coordinator(&mut self, now: Time, update: impl FnOnce(&mut Coordinator)) {
        self.coordinator.detect_pause(now);
        update(&mut self.coordinator);
        self.exchange_messages(now);
    }

    fn exchange_messages(&mut self, now: Time) {
        loop {
            if let Some(input) = self.coordinator.poll_shard_input() {
                self.shard.handle_input(now, input);
            } else if let Some(output) = self.shard.poll_output() {
                self.coordinator.handle_shard_output(now, output);
            } else {
                return;
            }
        }
    }
}
