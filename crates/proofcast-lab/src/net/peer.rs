//! Runs every session of one planned peer on the production driver.

use std::io;
use std::ops::RangeInclusive;
use std::sync::Arc;

use proofcast_node::Clock;
use proofcast_node::viewer::{DriverOptions, ViewerDriver};
use proofcast_proto::Time;
use proofcast_proto::wire::Refusal;
use proofcast_viewer::lab::get_address_range;
use proofcast_viewer::{ViewerConfig, ViewerEvent, ViewerProtocol};
use tokio::sync::mpsc;

use super::clock::StreamClock;
use super::history_file::{Entry, HistoryWriter};
use super::peer_protocol::PeerProtocol;
use super::prefetch::prefetch_range;
use super::shaping::{AccessLink, CacheProxy, ExternalServers, ShapedNetwork, Transport};
use super::swarm::{Broadcast, create_shared_source};
use super::throttle::Throttle;
use crate::attack::{AttackerNotice, Coalition};
use crate::history::{Event, ViewerRecorder};
use crate::machine::PeerMachine;
use crate::plan::{Exit, Lifecycle, Node, Plan, Transition};
use crate::scenario::{AfterExpulsion, BehaviorKind, FaultKind};
use crate::source::Source;
use crate::time::get_next_second;

/// Bounds the startup time. An attacker that is expelled more often is a stranger to the others.
const MAX_KNOWN_GENERATION: u32 = 64;

/// What the peers of one process share.
pub struct PeerContext {
    pub plan: Arc<Plan>,
    pub clock: StreamClock,
    pub history: HistoryWriter,
    /// Set if the lab does not run the splitters.
    pub broadcast: Option<Broadcast>,
    source: Source,
    coalition: Arc<Coalition>,
}

struct Peer<'a, T> {
    context: &'a PeerContext,
    index: usize,
    network: ShapedNetwork<T>,
    cache_proxy: Option<CacheProxy>,
    /// The state machine's clock, which like a real viewer's knows nothing of the stream.
    local_clock: Clock,
    lifecycle: Lifecycle<'a>,
    throttle: Throttle,
    notices: mpsc::UnboundedReceiver<AttackerNotice>,
}

type Driver<'a, T> = ViewerDriver<PeerProtocol<'a>, ShapedNetwork<T>>;

impl PeerContext {
    pub fn new(
        plan: Arc<Plan>,
        clock: StreamClock,
        history: HistoryWriter,
        broadcast: Option<Broadcast>,
    ) -> Self {
        Self {
            source: match broadcast {
                Some(_) => create_shared_source(&plan),
                None => Source::new(&plan.scenario, plan.end_at),
            },
            coalition: Arc::new(plan.create_coalition()),
            plan,
            clock,
            history,
            broadcast,
        }
    }

    /// Tells this process's attackers the keys with which attackers in any process may rejoin.
    pub fn share_replacement_identities(&self) {
        for index in 0..self.plan.peers.len() {
            for generation in list_known_generations(&self.plan, index).skip(1) {
                let identity = match &self.broadcast {
                    Some(broadcast) => broadcast.create_identity(&self.plan, index, generation),
                    None => self.plan.create_identity(index, generation),
                };
                let peer_id = identity.public_key();
                self.coalition
                    .insert_peer(peer_id, self.plan.create_profile(index, Time::MIN));
            }
        }
    }

    /// Returns after the peer's last session, or at the end of the run.
    pub async fn run_peer(
        &self,
        index: usize,
        transport: impl Transport,
        notices: mpsc::UnboundedReceiver<AttackerNotice>,
    ) -> io::Result<()> {
        let planned = &self.plan.peers[index];
        let pauses = planned
            .faults
            .iter()
            .filter(|fault| fault.kind == FaultKind::ViewerPause {});
        let mut peer = Peer {
            context: self,
            index,
            network: ShapedNetwork {
                link: AccessLink::new(&self.plan, Node::Peer(index), self.clock),
                transport,
            },
            cache_proxy: None,
            local_clock: Clock::default(),
            lifecycle: Lifecycle::new(&self.plan, index),
            throttle: Throttle {
                clock: self.clock,
                cpu_limit_cores: self.plan.scenario.link_classes[planned.link_class]
                    .cpu_limit_cores,
                pauses: pauses
                    .map(|fault| fault.interval.start..fault.interval.end.min(self.plan.end_at))
                    .collect(),
            },
            notices,
        };
        if let Some(Broadcast {
            all_splitters,
            cache,
            ..
        }) = &self.broadcast
        {
            peer.network.link.lock_state().external_servers = ExternalServers {
                splitters: all_splitters.clone(),
                cache: cache.as_ref().map(|cache| cache.address),
            };
            peer.cache_proxy = (cache.as_ref())
                .map(|cache| cache.start_proxy(peer.network.clone()))
                .transpose()?;
        }
        let mut previous = None;
        while peer.lifecycle.poll_timeout() < self.plan.end_at
            && self.clock.now() < self.plan.end_at
        {
            self.clock.sleep_until(peer.lifecycle.poll_timeout()).await;
            if let Some(Transition::Start { generation }) =
                peer.lifecycle.poll_transition(self.clock.now())
            {
                let mut driver = peer.start_session(generation, previous.take())?;
                let exit = peer.run_session(&mut driver).await;
                previous = Some(peer.end_session(driver, exit).await);
            }
        }
        Ok(())
    }

    fn create_viewer_config(&self, index: usize, generation: u32) -> ViewerConfig {
        match &self.broadcast {
            Some(broadcast) => broadcast.create_viewer_config(&self.plan, index, generation),
            None => self.plan.create_viewer_config(index, generation),
        }
    }

    fn record_traffic(&self, link: &AccessLink) {
        let records = {
            let mut state = link.lock_state();
            [
                state.take_splitter_traffic(),
                Some(state.take_traffic(self.clock.now())),
            ]
        };
        self.history
            .write_entries(records.into_iter().flatten().map(Entry::Record));
    }
}

impl<'a, T: Transport> Peer<'a, T> {
    fn start_session(
        &self,
        generation: u32,
        previous: Option<PeerProtocol<'a>>,
    ) -> io::Result<Driver<'a, T>> {
        let (context, node) = (self.context, Node::Peer(self.index));
        let mut config = context.create_viewer_config(self.index, generation);
        config.cdn_url = self.cache_proxy.as_ref().map(|proxy| proxy.url.clone());
        config.has_cache = config.cdn_url.is_some();
        let peer_id = config.identity.public_key();
        let options = DriverOptions::new(self.local_clock, &config);
        let (now, local_now) = (context.clock.now(), self.local_clock.now());
        let stream_started_at = Time::from_micros(local_now.as_micros() - now.as_micros());
        let previous = previous
            .filter(|previous| previous.peer_id == peer_id)
            .map(|previous| previous.machine);
        let attack =
            context
                .plan
                .create_attacker_config(self.index, &context.coalition, stream_started_at);
        let recorder = attack
            .is_none()
            .then(|| ViewerRecorder::new(&context.plan, &context.source, self.index));
        let machine = match previous {
            Some(PeerMachine::Hostile(mut attacker)) => {
                attacker.restart(local_now);
                PeerMachine::Hostile(attacker)
            }
            _ => PeerMachine::new(local_now, config, attack, rand::random()),
        };
        context.record_traffic(&self.network.link);
        context
            .history
            .write_event(now, node, Event::Started { peer_id });
        let protocol = PeerProtocol {
            context,
            node,
            peer_id,
            link: self.network.link.clone(),
            machine,
            recorder,
            events: Default::default(),
            joins: Default::default(),
        };
        ViewerDriver::new(protocol, self.network.clone(), options)
    }

    async fn run_session(&mut self, driver: &mut Driver<'a, T>) -> Exit {
        let (clock, end_at) = (self.context.clock, self.context.plan.end_at);
        let (link, driver_range) = (self.network.link.clone(), get_address_range(driver));
        let session = async {
            loop {
                let receive_ban = async {
                    while driver.receive_event().await != ViewerEvent::Refused(Refusal::Banned) {}
                };
                let due_at = get_next_second(clock.now())
                    .min(self.lifecycle.poll_timeout())
                    .min(end_at);
                tokio::select! {
                    biased;
                    () = clock.sleep_until(due_at) => {}
                    Some(notice) = self.notices.recv() => {
                        let machine = &mut driver.protocol_mut().machine;
                        machine.handle_notice(self.local_clock.now(), notice, &mut self.lifecycle);
                    }
                    () = receive_ban => self.lifecycle.handle_ban(clock.now()),
                }
                driver.protocol_mut().flush_records();
                self.context.record_traffic(&self.network.link);
                match self.lifecycle.poll_transition(clock.now()) {
                    Some(Transition::Stop(exit)) => return exit,
                    _ if clock.now() >= end_at => return Exit::Leave,
                    _ => {}
                }
            }
        };
        let mut session = std::pin::pin!(session);
        let session_range = get_address_range(&*session);
        let prefetching_session = std::future::poll_fn(|context| {
            prefetch_range(session_range.clone());
            prefetch_range(driver_range.clone());
            link.prefetch_state();
            session.as_mut().poll(context)
        });
        self.throttle.run_future(prefetching_session).await
    }

    async fn end_session(&self, mut driver: Driver<'a, T>, exit: Exit) -> PeerProtocol<'a> {
        let (now, link) = (self.context.clock.now(), &self.network.link);
        let write_event = |event| {
            self.context
                .history
                .write_event(now, Node::Peer(self.index), event)
        };
        write_event(Event::Stopped);
        write_event(link.lock_state().take_drop_counts());
        if self.context.plan.peers[self.index].is_honest() {
            write_event(Event::from_counters(
                "viewer",
                &driver.protocol().get_status().counters,
            ));
        }
        match exit {
            Exit::Leave => driver.leave().await,
            Exit::Crash => {}
            Exit::PowerLoss => link.lock_state().connection_loss_times.push(now),
        }
        driver.into_protocol()
    }
}

/// Returns the generations of the peer at `index` whose identities are derived before the run.
pub fn list_known_generations(plan: &Plan, index: usize) -> RangeInclusive<u32> {
    let replaces_identity = plan.get_attacker_group(index).is_some_and(|group| {
        group.after_expulsion == AfterExpulsion::RejoinNewIdentity
            || (group.behaviors.iter()).any(|behavior| behavior.kind == BehaviorKind::SelectTeam)
    });
    0..=MAX_KNOWN_GENERATION * u32::from(replaces_identity)
}
