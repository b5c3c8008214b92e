//! The viewer driver in virtual time: one state machine on one [`Endpoint`].

use std::collections::BTreeMap;
use std::time::Duration;

use proofcast_proto::cache::CachePath;
use proofcast_proto::wire::{Join, ViewerMessage, encode_message};
use proofcast_proto::{ConnectionId, PeerId, Time};
use proofcast_viewer::{ControlEvent, ViewerEvent, ViewerStatus};

use super::cpu::Work;
use super::endpoint::Endpoint;
use super::heap::Metered;
use super::host::START_UNIX_SECONDS;
use super::network::Outbox;
use super::protocol::Protocol;
use super::tcp::{ConnectionKey, TcpEvent};
use super::{Context, ProcessClock, round_deadline};
use crate::attack::{Attacker, AttackerNotice};
use crate::authentication::Gate;
use crate::history::{Event, ViewerRecorder};
use crate::machine::PeerMachine;
use crate::plan::{Lifecycle, Node, Plan};
use crate::random::derive_seed;
use crate::time::convert_to_seconds;

/// As in the production driver, datagrams wait in the socket for the next timer, except for this
/// long after a start, a join or a flood.
const WAKEUP_DURATION: Duration = Duration::from_secs(2);
const FLOOD_DATAGRAM_COUNT: usize = 90;

pub(super) struct ViewerProcess<'a> {
    plan: &'a Plan,
    peer_index: usize,
    protocol: Metered<Protocol<'a>>,
    pub peer_id: PeerId,
    /// Set for an honest viewer.
    pub recorder: Option<ViewerRecorder<'a>>,
    clock: ProcessClock,
    connections: BTreeMap<ConnectionId, ConnectionKey>,
    timer_at: Time,
    wakes_per_datagram_until: Time,
}

impl<'a> ViewerProcess<'a> {
    pub fn new(now: Time, context: &'a Context<'a>, peer_index: usize, generation: u32) -> Self {
        let (plan, clock) = (context.plan, ProcessClock { origin: now });

        let seed = derive_seed(
            plan.scenario.seed,
            &format!("viewer {peer_index}"),
            now.as_micros() as u64,
        );
        let attack =
            plan.create_attacker_config(peer_index, &context.coalition, clock.to_local(Time::ZERO));
        Self {
            plan,
            peer_index,
            peer_id: plan.create_identity(peer_index, generation).public_key(),
            recorder: attack
                .is_none()
                .then(|| ViewerRecorder::new(plan, context.source, peer_index)),
            protocol: Metered::new(context.heap_probe.filter(|_| attack.is_none()), || {
                let mut config = plan.create_viewer_config(peer_index, generation);
                // The `direct_feed` misreport makes an attacker request the stream from the splitter as well.
                config.has_cache = plan.scenario.deployment.cdn_delay_ms.is_some();
                let machine = PeerMachine::new(Time::ZERO, config, attack, seed);
                Box::new(Protocol {
                    machine,
                    gate: context.authority.as_ref().map(Gate::new),
                })
            }),
            clock,
            connections: BTreeMap::new(),
            timer_at: now,
            wakes_per_datagram_until: now + WAKEUP_DURATION,
        }
    }

    /// Restarts an attacker with its identity and with what it has captured.
    pub fn restart_attacker(&mut self, now: Time) {
        let local_now = self.clock.to_local(now);
        self.call_attacker(|attacker| attacker.restart(local_now));
        self.connections.clear();
        self.timer_at = now;
    }

    pub fn handle_notice(&mut self, now: Time, notice: AttackerNotice, lifecycle: &mut Lifecycle) {
        let local_now = self.clock.to_local(now);
        self.protocol
            .call(|protocol| protocol.machine.handle_notice(local_now, notice, lifecycle));
    }

    /// Opens a connection to every host, on which [`Self::read_control`] then sends a join.
    pub fn probe_hosts(&self, now: Time, endpoint: &mut Endpoint) {
        for index in 0..self.plan.hosts.len() {
            endpoint
                .tcp
                .open_connection(now, Node::Host(index), self.peer_id);
        }
    }

    pub fn get_status(&self) -> ViewerStatus {
        self.protocol.machine.as_dyn().get_status()
    }

    pub fn finish_measurement(self) -> impl Iterator<Item = Event> {
        let counters = self
            .protocol
            .gate
            .as_ref()
            .map(|gate| Event::from_counters("authentication", &gate.get_counters()));
        self.protocol.finish_measurement().chain(counters)
    }

    pub fn poll_timeout(&self, endpoint: &Endpoint) -> Time {
        let arrival =
            Some(endpoint.poll_arrival()).filter(|at| *at < self.wakes_per_datagram_until);
        arrival.map_or(self.timer_at, |at| at.min(self.timer_at))
    }

    /// Runs one iteration of the driver's loop, if anything wakes it.
    /// Events that are not about connections or media go to `events`.
    pub fn run_step(
        &mut self,
        now: Time,
        endpoint: &mut Endpoint,
        events: &mut Vec<ViewerEvent>,
        outbox: &mut Outbox,
    ) {
        let local_now = self.clock.to_local(now);
        let has_control = endpoint.tcp.is_readable()
            && self.protocol.machine.as_dyn().is_reading_control(local_now);
        if has_control {
            self.read_control(now, endpoint);
        } else if now < self.timer_at
            && !endpoint.cache.has_responses()
            && !(now < self.wakes_per_datagram_until && endpoint.has_datagrams())
        {
            return;
        }
        self.read_datagrams(now, endpoint, outbox);
        endpoint.cpu.charge_work(Work::Wakeup);
        while let Some((request, body)) = endpoint.cache.poll_response() {
            let unix_time_s = (START_UNIX_SECONDS + convert_to_seconds(now)) as u64;
            let unix_time_s = self.plan.read_peer_clock(now, self.peer_index, unix_time_s);
            self.protocol.call(|protocol| {
                protocol
                    .machine
                    .as_dyn_mut()
                    .handle_fetch(local_now, request, body, unix_time_s)
            });
        }
        let timeout = self.protocol.machine.as_dyn().poll_timeout();
        if timeout.is_some_and(|timeout| local_now >= timeout) {
            self.protocol
                .call(|protocol| protocol.handle_timeout(local_now));
        }
        self.send_datagrams(now, endpoint, outbox);
        self.handle_events(now, endpoint, events);
        if let Some(capture) = self.call_attacker(Attacker::poll_capture).flatten() {
            endpoint.share_capture(now, &capture, outbox);
        }
        if let Some(sample) = self.protocol.poll_sample(now) {
            outbox.push_record(now, endpoint.node, sample);
        }
        let timeout = self.protocol.machine.as_dyn().poll_timeout();
        self.timer_at = timeout.map_or(Time::MAX, |timeout| {
            round_deadline(now, self.clock.to_global(timeout))
        });
    }

    pub fn leave_team(&mut self, now: Time, endpoint: &mut Endpoint, outbox: &mut Outbox) {
        self.protocol.call(|protocol| {
            protocol
                .machine
                .as_dyn_mut()
                .leave(self.clock.to_local(now))
        });
        self.send_datagrams(now, endpoint, outbox);
        self.handle_events(now, endpoint, &mut Vec::new());
    }

    /// Returns `None` for an honest viewer.
    fn call_attacker<R>(&mut self, function: impl FnOnce(&mut Attacker) -> R) -> Option<R> {
        self.protocol.call(|protocol| match &mut protocol.machine {
            PeerMachine::Hostile(attacker) => Some(function(attacker)),
            PeerMachine::Honest(_) => None,
        })
    }

    fn read_control(&mut self, now: Time, endpoint: &mut Endpoint) {
        while let Some((key, event)) = endpoint.tcp.poll_event(now) {
            let Some((&id, _)) = self
                .connections
                .iter()
                .find(|(_, candidate)| **candidate == key)
            else {
                if matches!(event, TcpEvent::Opened(_)) {
                    let join = Join::default();
                    endpoint
                        .tcp
                        .send_message(key, encode_message(&ViewerMessage::Join(join)));
                }
                continue;
            };
            let event = match &event {
                TcpEvent::Opened(_) => ControlEvent::Opened,
                TcpEvent::Message(message) => ControlEvent::Message(message),
                TcpEvent::Hello(_) => continue,
                &TcpEvent::Refused(retry_after) => {
                    self.connections.remove(&id);
                    ControlEvent::Refused { retry_after }
                }
                TcpEvent::Closed { .. } => {
                    self.connections.remove(&id);
                    ControlEvent::Closed
                }
            };
            self.protocol
                .call(|protocol| protocol.handle_control(self.clock.to_local(now), id, event));
        }
    }

    fn read_datagrams(&mut self, now: Time, endpoint: &mut Endpoint, outbox: &mut Outbox) {
        let mut datagram_count = 0;
        while let Some(datagram) = endpoint.poll_datagram() {
            if let (Some(recorder), Some((forger, number))) = (&mut self.recorder, datagram.forgery)
            {
                recorder.handle_forgery(now, forger, number);
            }
            self.protocol.call(|protocol| {
                protocol.handle_datagram(self.clock.to_local(now), datagram.source, &datagram.bytes)
            });
            outbox.recycle_datagram(datagram);
            datagram_count += 1;
        }
        if datagram_count > FLOOD_DATAGRAM_COUNT {
            self.wakes_per_datagram_until = now + WAKEUP_DURATION;
        }
    }

    fn send_datagrams(&mut self, now: Time, endpoint: &mut Endpoint, outbox: &mut Outbox) {
        loop {
            let mut datagram = outbox.allocate_datagram();
            let Some(destination) = self
                .protocol
                .poll_transmit(&mut datagram.bytes, |protocol, bytes| {
                    protocol.poll_transmit(self.clock.to_local(now), bytes)
                })
            else {
                return outbox.recycle_datagram(datagram);
            };
            datagram.destination = destination;
            let mut spoofed_source = None;
            if let PeerMachine::Hostile(attacker) = &self.protocol.machine {
                datagram.forgery = attacker
                    .forged_number()
                    .map(|number| (self.peer_id, number));
                spoofed_source = attacker.spoofed_source();
            }
            endpoint.send_datagram(now, datagram, spoofed_source, outbox);
        }
    }

    fn handle_events(&mut self, now: Time, endpoint: &mut Endpoint, events: &mut Vec<ViewerEvent>) {
        while let Some(event) = self
            .protocol
            .poll_event(|protocol| protocol.machine.as_dyn_mut().poll_event())
        {
            if let Some(recorder) = &mut self.recorder {
                recorder.handle_event(now, &event);
            }
            match event {
                ViewerEvent::Connect {
                    connection,
                    address,
                } => {
                    let key = self
                        .plan
                        .find_node(address)
                        .map(|node| endpoint.tcp.open_connection(now, node, self.peer_id));
                    if let Some(key) = key {
                        let session = self.protocol.machine.as_dyn().get_session_id();
                        endpoint.tcp.claim_session(key, session);
                        self.connections.insert(connection, key);
                    }
                }
                ViewerEvent::SendControl {
                    connection,
                    message,
                } => {
                    if let Some(key) = self.connections.get(&connection) {
                        endpoint.tcp.send_message(*key, message);
                    }
                }
                ViewerEvent::Disconnect { connection } => {
                    if let Some(key) = self.connections.remove(&connection) {
                        endpoint.tcp.close_connection(now, key);
                    }
                }
                ViewerEvent::Fetch {
                    request,
                    path,
                    range,
                } => {
                    let path = CachePath::parse_any_rendition(self.plan.stream, &path)
                        .expect("a viewer requests only valid paths");
                    endpoint.cache.send_request(now, request, path, range);
                }
                ViewerEvent::Joined { .. } => self.wakes_per_datagram_until = now + WAKEUP_DURATION,
                ViewerEvent::ChunkVerified { .. } | ViewerEvent::Play { .. } => {}
                event => events.push(event),
            }
        }
    }
}
