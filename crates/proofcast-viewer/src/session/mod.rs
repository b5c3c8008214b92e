//! The viewer's session with its splitters. This file has its state and routes its inputs. Each of
//! `join`, `welcome`, `notices`, `liveness`, `cached_stream`, `termination` and `transmission` has one job.

mod cached_stream;
mod connector;
mod control_channel;
mod epoch_follower;
mod events;
mod generation_follower;
mod join;
mod join_prober;
mod liveness;
mod media_connections;
mod mtu_probe;
mod notices;
mod path_delay;
mod paths;
mod played_match;
mod rendition_switch;
mod team_move;
mod termination;
mod ticket_renewal;
mod transmission;
mod welcome;
mod welcome_verifier;

use std::collections::VecDeque;
use std::net::SocketAddr;

use rand::rngs::StdRng;

use proofcast_proto::wire::{Datagram, GroupKey, Message, Signal, SplitterMessage, decode_message};
use proofcast_proto::{
    Certificate, ConnectionId, DatagramOutcome, DeliveryParameters, StreamId, Time,
};

use crate::api::{PeerTransport, ServiceState, ViewerConfig, ViewerEvent, ViewerState};
use crate::epoch_table::EpochTable;
use crate::messages::{PingUrgency, Recipient, StreamUpdate};
use crate::peers::PeerTable;
use crate::stream_view::StreamView;
use connector::Connector;
use control_channel::ControlChannel;
use epoch_follower::EpochFollower;
pub(crate) use events::{ResumeState, SessionEvent};
use generation_follower::GenerationFollower;
use join_prober::JoinProber;
use media_connections::MediaConnections;
pub(crate) use paths::{PingReport, SplitterPaths};
use played_match::PlayedMatch;
use rendition_switch::RenditionSwitch;
use team_move::TeamMove;
use ticket_renewal::TicketRenewal;
use welcome_verifier::WelcomeVerifier;

/// The viewer's relation to its splitters. Call [`Self::poll_event`] after each input.
pub(crate) struct SplitterSession {
    monitor_credential: Option<Certificate>,
    peer_id: proofcast_proto::PeerId,
    ticket: Option<String>,
    ticket_renewal: TicketRenewal,
    /// `None` if the connections themselves authenticate the splitter.
    welcome_verifier: Option<Box<WelcomeVerifier>>,
    /// The key at the other end of each joining connection.
    connection_keys: Vec<(proofcast_proto::ConnectionId, proofcast_proto::PublicKey)>,
    max_peer_count: Option<u16>,
    uses_udp: bool,
    connector: Connector,
    /// `None` without UDP, and once the viewer has been admitted.
    join_prober: Option<Box<JoinProber>>,
    media_connections: MediaConnections,
    service: ServiceState,
    /// `None` before the first admission and after the session has stopped.
    paths: Option<SplitterPaths>,
    prober: paths::AddressProber,
    generations: GenerationFollower,
    team_move: TeamMove,
    switch: RenditionSwitch,
    follower: EpochFollower,
    played_match: PlayedMatch,
    channel: ControlChannel,
    stop_reason: Option<StopReason>,
    /// Whether an active splitter has answered a join.
    has_join_answer: bool,
    is_cache_check_finished: bool,
    /// Since when the cache is known to have been reachable, while no manifest has arrived.
    idle_cache_since: Option<Time>,
    /// These precede the events that `connector` holds.
    events: VecDeque<SessionEvent>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum StopReason {
    Left,
    Refused,
    MatchEnded,
}

impl SplitterSession {
    pub fn new(now: Time, config: &ViewerConfig) -> Self {
        // A monitor belongs in any group with a vacancy, which a probe does not tell.
        let may_probe = config.probes_before_join
            && config.peer_transport == PeerTransport::Udp
            && config.monitor_credential.is_none();
        let group_key = GroupKey::from_peer_id(config.identity.public_key());
        Self {
            monitor_credential: config.monitor_credential.clone(),
            peer_id: config.identity.public_key(),
            ticket: config.ticket.clone(),
            ticket_renewal: TicketRenewal::default(),
            welcome_verifier: None,
            connection_keys: Vec::new(),
            connector: Connector::new(now, config.splitters.clone())
                .with_probes(may_probe)
                .with_identity(config.identity.public_key()),
            join_prober: may_probe.then(|| Box::new(JoinProber::new(group_key))),
            max_peer_count: config
                .max_peer_count
                .and_then(|count| count.try_into().ok()),
            uses_udp: config.peer_transport != PeerTransport::None,
            media_connections: MediaConnections::default(),
            service: ServiceState::default(),
            paths: None,
            prober: paths::AddressProber::default(),
            generations: GenerationFollower::default(),
            team_move: TeamMove::default(),
            switch: RenditionSwitch::new(config.max_rendition),
            follower: EpochFollower::new(config),
            played_match: PlayedMatch::default(),
            channel: ControlChannel::default(),
            stop_reason: None,
            has_join_answer: false,
            is_cache_check_finished: !config.has_cache,
            idle_cache_since: None,
            events: VecDeque::new(),
        }
    }

    pub fn paths(&self) -> Option<&SplitterPaths> {
        self.paths.as_ref()
    }

    pub fn epochs(&self) -> &EpochTable {
        self.follower.epochs()
    }

    /// The stream of the current rendition.
    pub fn stream(&self) -> StreamId {
        self.follower.stream()
    }

    pub fn delivery(&self) -> DeliveryParameters {
        self.follower.delivery()
    }

    pub fn create_view<'a>(&'a self, now: Time, peers: &'a PeerTable) -> StreamView<'a> {
        StreamView {
            now,
            delivery: self.follower.delivery(),
            epochs: self.follower.epochs(),
            peers,
        }
    }

    pub fn is_stopped(&self) -> bool {
        self.stop_reason.is_some()
    }

    pub fn get_state(&self, now: Time, is_playing: bool) -> ViewerState {
        match (&self.paths, self.stop_reason) {
            (_, None) if is_playing => ViewerState::Watching,
            (Some(paths), _) if paths.is_healthy(now) => ViewerState::Waiting,
            (Some(_), _) => ViewerState::Reconnecting,
            (None, Some(StopReason::MatchEnded)) => ViewerState::Ended,
            (None, Some(_)) => ViewerState::Stopped,
            (None, None) => ViewerState::Connecting,
        }
    }

    pub fn service(&self) -> ServiceState {
        self.service
    }

    pub fn control_connection(&self) -> Option<ConnectionId> {
        self.connector.current_id()
    }

    pub fn is_searching(&self) -> bool {
        self.connector.is_searching()
    }

    /// Returns when the session next needs a tick, or `None` if it may need every tick.
    pub fn get_idle_deadline(&self) -> Option<Time> {
        let paths = self.paths.as_ref()?;
        let is_busy = self.is_searching()
            || paths.is_tunneled()
            || self.channel.has_pending_work()
            || self.team_move.is_busy()
            || self.needs_switch();
        (!is_busy).then(|| paths.get_next_deadline())
    }

    pub fn poll_event(&mut self) -> Option<SessionEvent> {
        (self.events.pop_front()).or_else(|| self.connector.poll_event().map(SessionEvent::Driver))
    }

    pub fn set_unix_time(&mut self, unix_time_s: u64) {
        self.follower.set_unix_time(unix_time_s);
    }

    pub fn handle_control_message(&mut self, now: Time, connection: ConnectionId, bytes: &[u8]) {
        let Ok(message) = decode_message(bytes) else {
            return;
        };
        if self.connector.is_joining(connection) {
            return self.handle_join_reply(now, connection, message);
        }
        match message {
            SplitterMessage::Tunnel(bytes) => {
                self.media_connections.record_message(now, connection);
                self.push_event(SessionEvent::TunneledDatagram(connection, bytes))
            }
            _ if !self.connector.is_current(connection) => {}
            SplitterMessage::OpenStream {
                id,
                needs_roster_state,
            } => {
                let due_at = self.team_move.get_assembly_time(now);
                (self.channel).open_stream(id, needs_roster_state.then_some(due_at));
                // The address proof may have overtaken it.
                self.request_ping(PingUrgency::Immediate);
            }
            SplitterMessage::Refusal(refusal) => self.handle_removal(now, Some(refusal)),
            SplitterMessage::StreamHistory(history) => {
                self.push_events(self.follower.verify_history(&history))
            }
            _ => {}
        }
    }

    /// Handles a splitter's signal. `source` is `None` for the control connection.
    pub fn handle_signal(
        &mut self,
        now: Time,
        source: Option<SocketAddr>,
        signal: Signal,
        random: &mut StdRng,
    ) -> DatagramOutcome {
        match signal {
            Signal::Pong(pong) => self.handle_pong(now, source.is_none(), &pong),
            Signal::Segment(segment) => self.handle_segment(now, source, segment, random),
            Signal::Revocation(revocation) => self.handle_revocation(now, *revocation, random),
            Signal::Offer => self.handle_offer(source),
            Signal::Removed { stream_id, refusal }
                if self.channel.stream_id() == Some(stream_id) =>
            {
                self.handle_removal(now, refusal);
                DatagramOutcome::Accepted
            }
            Signal::PingRequest => {
                self.request_ping(PingUrgency::Immediate);
                DatagramOutcome::Accepted
            }
            _ => DatagramOutcome::Ignored,
        }
    }

    /// `datagram` is parsed from `bytes`.
    pub fn open_datagram(
        &mut self,
        datagram: Datagram,
        bytes: &[u8],
    ) -> Result<Message, DatagramOutcome> {
        if let Some(prober) = &mut self.join_prober {
            prober.hold_datagram(bytes);
            return Err(DatagramOutcome::Ignored);
        }
        let paths = (self.paths.as_mut()).ok_or(DatagramOutcome::Unauthenticated)?;
        paths.open_datagram(self.follower.stream(), datagram)
    }

    fn update_stream(&mut self, update: StreamUpdate) {
        self.push_event(SessionEvent::Stream(update));
    }

    fn send_signal(&mut self, recipient: Recipient, signal: Signal) {
        self.push_event(SessionEvent::Signal((recipient, signal)));
    }

    fn notify_driver(&mut self, event: ViewerEvent) {
        self.push_event(SessionEvent::Driver(event));
    }

    fn push_event(&mut self, event: SessionEvent) {
        self.push_events([event]);
    }

    /// Queues `events` after the events that the connector has produced so far.
    fn push_events(&mut self, events: impl IntoIterator<Item = SessionEvent>) {
        while let Some(earlier) = self.connector.poll_event() {
            self.events.push_back(SessionEvent::Driver(earlier));
        }
        self.events.extend(events);
    }
}

#[cfg(test)]
mod tests;
