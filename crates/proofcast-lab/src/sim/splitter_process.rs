//! The splitter driver in virtual time: one state machine on one [`Endpoint`].

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use proofcast_node::records::{create_archive_events, decode_record};
use proofcast_proto::{ConnectionId, Epoch, PeerId, Time};
use proofcast_server::Splitter;
use proofcast_splitter::{Command, ConnectionEvent, HandshakeRequest, SplitterEvent, StoreEvent};

use super::cache::Cache;
use super::cpu::Work;
use super::endpoint::Endpoint;
use super::heap::Metered;
use super::network::{Notice, Outbox};
use super::server_links::ServerLinks;
use super::store_client::{Spool, StoreClient, convert_to_ban_time};
use super::tcp::{ConnectionKey, TcpEvent};
use super::{Context, ProcessClock, round_deadline};
use crate::attack::{AttackerNotice, SharedCapture};
use crate::authentication::Authority;
use crate::history::Event;
use crate::plan::{Node, Plan};
use crate::random::derive_seed;

/// A real splitter accepts at most 8,000 connections a second. A faster surge queues up, and the state
/// machine sheds it.
const JOIN_SERVICE_TIME: Duration = Duration::from_micros(125);

pub(super) struct SplitterProcess<'a> {
    plan: &'a Plan,
    authority: Option<&'a Authority>,
    cache: &'a Cache,
    host_index: usize,
    pub splitter: Metered<Splitter>,
    pub clock: ProcessClock,
    pub store: StoreClient,
    /// Set while the process considers itself active.
    pub active_epoch: Option<Epoch>,
    pub banned_peers: BTreeSet<PeerId>,
    /// Polled from the state machine, but not carried out yet.
    pub events: Vec<SplitterEvent>,
    server_links: ServerLinks,
    /// Indexed by [`ConnectionId`].
    connection_keys: Vec<ConnectionKey>,
    connection_ids: BTreeMap<ConnectionKey, ConnectionId>,
    attacker_nodes: BTreeMap<PeerId, Node>,
    /// On the process's clock: when a real splitter would have served every join so far.
    joins_served_at: Time,
    timer_at: Time,
}

impl<'a> SplitterProcess<'a> {
    pub fn new(now: Time, context: &'a Context<'a>, host_index: usize, spool: Spool) -> Self {
        let plan = context.plan;
        let create_config = || {
            let mut config = plan.create_splitter_config(host_index);
            config.delivery.experiments_mut().omits_manifests = context.authority.is_some();
            config
        };
        let seed = derive_seed(
            plan.scenario.seed,
            &format!("splitter {host_index}"),
            now.as_micros() as u64,
        );
        Self {
            plan,
            authority: context.authority.as_ref(),
            cache: &context.cache,
            host_index,
            server_links: ServerLinks::new(plan, host_index),
            splitter: Metered::new(context.heap_probe, || {
                let mut splitter = Splitter::new(Time::ZERO, create_config(), seed)
                    .expect("a valid scenario gives a valid configuration");
                for event in create_archive_events(&spool.list_archived_bans()) {
                    splitter.handle_store(Time::ZERO, event);
                }
                let quarantine = StoreEvent::QuarantineRecovered(spool.quarantine.clone());
                splitter.handle_store(Time::ZERO, quarantine);
                for record in spool.records.iter().filter_map(decode_record) {
                    splitter.handle_store(Time::ZERO, StoreEvent::RecordRecovered(record));
                }
                if plan.scenario.deployment.cdn_delay_ms.is_some() {
                    splitter.handle_command(Time::ZERO, Command::EnablePublications);
                }
                Box::new(splitter)
            }),
            clock: ProcessClock { origin: now },
            store: StoreClient::new(now, spool, plan.is_core_host(host_index)),
            active_epoch: None,
            banned_peers: BTreeSet::new(),
            events: Vec::new(),
            connection_keys: Vec::new(),
            connection_ids: BTreeMap::new(),
            attacker_nodes: BTreeMap::new(),
            joins_served_at: Time::ZERO,
            timer_at: now,
        }
    }

    pub fn poll_timeout(&self) -> Time {
        self.timer_at.min(self.store.poll_timeout())
    }

    /// Passes what the sockets hold to the state machine, and runs its timer.
    pub fn handle_inputs(&mut self, now: Time, endpoint: &mut Endpoint, outbox: &mut Outbox) {
        let local_now = self.clock.to_local(now);
        while let Some((key, event)) = endpoint.tcp.poll_event(now) {
            match key.client {
                Node::Host(_) => {
                    self.server_links
                        .handle_event(now, local_now, (key, event), &mut self.splitter)
                }
                Node::Peer(_) => self.handle_control(now, key, event, endpoint),
            }
        }
        while let Some(datagram) = endpoint.poll_datagram() {
            let bytes = self.authority.map_or(&datagram.bytes[..], |authority| {
                authority.unwrap_datagram(&datagram.bytes)
            });
            self.splitter
                .call(|splitter| splitter.handle_datagram(local_now, datagram.source, bytes));
            outbox.recycle_datagram(datagram);
        }
        if local_now >= self.splitter.poll_timeout() {
            self.splitter
                .call(|splitter| splitter.handle_timeout(local_now));
            self.server_links.handle_timeout(now, &mut endpoint.tcp);
        }
        self.poll_events();
    }

    /// `unix_seconds` is the host's wall clock.
    pub fn send_outputs(
        &mut self,
        now: Time,
        unix_seconds: f64,
        endpoint: &mut Endpoint,
        outbox: &mut Outbox,
    ) {
        let command = Command::SetUnixTime {
            seconds: unix_seconds as u64,
        };
        self.splitter
            .call(|splitter| splitter.handle_command(self.clock.to_local(now), command));
        let command = Command::SetWallClock {
            unix_ms: convert_to_ban_time(unix_seconds),
        };
        self.splitter
            .call(|splitter| splitter.handle_command(self.clock.to_local(now), command));
        let mut datagram = outbox.allocate_datagram();
        while let Some(destination) = self
            .splitter
            .poll_transmit(&mut datagram.bytes, |splitter, bytes| {
                splitter.poll_transmit(self.clock.to_local(now), bytes)
            })
        {
            datagram.destination = destination;
            if let Some(authority) = self.authority {
                authority.wrap_datagram(&mut datagram.bytes);
            }
            endpoint.send_datagram(now, datagram, None, outbox);
            datagram = outbox.allocate_datagram();
        }
        outbox.recycle_datagram(datagram);
        self.poll_events();
        for event in std::mem::take(&mut self.events) {
            self.record_event(now, &event, endpoint, outbox);
            match event {
                SplitterEvent::SendControl {
                    connection,
                    message,
                } => {
                    endpoint
                        .tcp
                        .send_message(self.connection_keys[connection.0 as usize], message);
                }
                SplitterEvent::Disconnect { connection } => {
                    let key = self.connection_keys[connection.0 as usize];
                    self.connection_ids.remove(&key);
                    endpoint.tcp.close_connection(now, key);
                }
                SplitterEvent::SendServer {
                    server_index,
                    message,
                } => self
                    .server_links
                    .send_message(server_index, message, &mut endpoint.tcp),
                SplitterEvent::Publish(publication) => {
                    self.cache
                        .insert_publication(now, endpoint.node, publication)
                }
                SplitterEvent::SpoolQuarantine(bytes) => self.store.spool_quarantine(bytes),
                SplitterEvent::ReleaseSpool => self.store.release_spool(),
                SplitterEvent::ReserveEpochs { .. }
                | SplitterEvent::CommitBan(_)
                | SplitterEvent::MergeRecord(_)
                | SplitterEvent::PublishGroup { .. } => {
                    self.store.push_request(now, event, unix_seconds);
                }
                _ => {}
            }
        }
        self.timer_at = round_deadline(now, self.clock.to_global(self.splitter.poll_timeout()));
        if let Some(sample) = self.splitter.poll_sample(now) {
            outbox.push_record(now, endpoint.node, sample);
        }
    }

    fn poll_events(&mut self) {
        while let Some(mut event) = self.splitter.poll_event(Splitter::poll_event) {
            match (self.authority, &mut event) {
                (Some(authority), SplitterEvent::BlockSealed { manifest, .. }) => {
                    _ = authority.sign_block(manifest)
                }
                (Some(authority), SplitterEvent::SendControl { message, .. }) => {
                    authority.wrap_control(message)
                }
                _ => {}
            }
            self.events.push(event);
        }
    }

    fn handle_control(
        &mut self,
        now: Time,
        key: ConnectionKey,
        event: TcpEvent,
        endpoint: &mut Endpoint,
    ) {
        let local_now = self.clock.to_local(now);
        let queue_delay = (self.joins_served_at - local_now).max(endpoint.cpu.get_join_delay());
        match (event, self.connection_ids.get(&key).copied()) {
            (TcpEvent::Hello(session), _) => {
                let request = HandshakeRequest {
                    address: Some(endpoint.get_address(key.client).ip()),
                    session,
                    queue_delay,
                };
                let result =
                    (self.splitter).call(|splitter| splitter.request_handshake(local_now, request));
                if result.is_ok() {
                    self.joins_served_at = self.joins_served_at.max(local_now) + JOIN_SERVICE_TIME;
                    endpoint.cpu.charge_work(Work::Handshake);
                }
                endpoint.tcp.answer_hello(now, key, result.map(drop));
            }
            (TcpEvent::Opened(Some(peer_id)), _) => {
                let id = ConnectionId(self.connection_keys.len() as u64);
                self.connection_keys.push(key);
                self.connection_ids.insert(key, id);
                if !self.plan.is_honest(&peer_id) {
                    self.attacker_nodes.insert(peer_id, key.client);
                }
                let address = endpoint.get_address(key.client);
                self.splitter.call(|splitter| {
                    splitter.handle_connection(
                        local_now,
                        id,
                        ConnectionEvent::Opened {
                            address,
                            peer_id,
                            queue_delay,
                        },
                    )
                });
            }
            (TcpEvent::Message(message), Some(id)) => self.splitter.call(|splitter| {
                splitter.handle_connection(local_now, id, ConnectionEvent::Message(&message))
            }),
            (TcpEvent::Closed { .. }, Some(id)) => {
                self.connection_ids.remove(&key);
                self.splitter.call(|splitter| {
                    splitter.handle_connection(local_now, id, ConnectionEvent::Closed)
                });
            }
            _ => {}
        }
    }

    fn record_event(
        &mut self,
        now: Time,
        event: &SplitterEvent,
        endpoint: &mut Endpoint,
        outbox: &mut Outbox,
    ) {
        if let SplitterEvent::CommitBan(ban) = event {
            let dated_ban = (ban.key, ban.banned_at_unix_ms.unwrap_or(0));
            outbox.push_record(now, endpoint.node, Event::BanDated(Box::new(dated_ban)));
        }
        let Some(event) = Event::from_splitter_event(self.plan, self.host_index, event) else {
            return;
        };
        match event {
            Event::RoleChanged { is_active, epoch } => {
                self.active_epoch = is_active.then_some(epoch)
            }
            Event::Admitted { .. } => endpoint.cpu.charge_work(Work::Admission),
            Event::Banned { peer_id, ref proof } if self.banned_peers.insert(peer_id) => {
                endpoint.share_capture(now, &SharedCapture::Proof(proof.clone()), outbox)
            }
            _ => {}
        }
        if let Some((peer_id, team_index)) = event.get_team_assignment()
            && let Some(node) = self.attacker_nodes.get(&peer_id)
        {
            endpoint.send_notice(
                now,
                *node,
                Notice::Attacker(AttackerNotice::TeamAssigned(team_index)),
                outbox,
            );
        }
        outbox.push_record(now, endpoint.node, event);
    }
}
