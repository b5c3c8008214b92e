//! One viewer's machine: it starts, pauses and stops the viewer process as the plan says.

use std::time::Duration;

use proofcast_proto::wire::Refusal;
use proofcast_proto::{PeerId, Time};
use proofcast_viewer::{ViewerEvent, ViewerState};
use rand::Rng;

use super::cpu::DEFAULT_PERIOD;
use super::endpoint::Endpoint;
use super::network::{Notice, Outbox, Packet};
use super::viewer_process::ViewerProcess;
use super::{Context, catch_exit};
use crate::history::{Event, Record};
use crate::plan::{Exit, Lifecycle, Node, PeerFault, Transition};
use crate::random::create_generator;
use crate::scenario::{FaultKind, Trigger};

/// The datagrams that fit the production driver's 1 MiB socket buffer.
const SOCKET_CAPACITY: usize = 900;

/// The wakeups of an idle viewer cost this much.
const MIN_MEAN_CORES: f64 = 0.001;

pub(super) struct Peer<'a> {
    context: &'a Context<'a>,
    index: usize,
    endpoint: Endpoint<'a>,
    lifecycle: Lifecycle<'a>,
    faults: &'a [PeerFault],
    process: Option<ViewerProcess<'a>>,
    /// An attacker between two sessions.
    stopped_attacker: Option<ViewerProcess<'a>>,
    events: Vec<ViewerEvent>,
    pub records: Vec<Record>,
    /// The `cpu_ratio` and `period_ms` that the CPU's budget follows, or `None` before the first step.
    applied_shortage: Option<Option<(f64, f64)>>,
    /// The time of the last step.
    now: Time,
}

impl<'a> Peer<'a> {
    pub fn new(context: &'a Context<'a>, index: usize) -> Self {
        Self {
            context,
            index,
            endpoint: Endpoint::new(context, Node::Peer(index), SOCKET_CAPACITY),
            lifecycle: Lifecycle::new(context.plan, index),
            faults: &context.plan.peers[index].faults,
            process: None,
            stopped_attacker: None,
            events: Vec::new(),
            records: Vec::new(),
            applied_shortage: None,
            now: Time::MIN,
        }
    }

    pub fn accept_packet(&mut self, packet: Packet) {
        self.endpoint.accept_packet(packet);
    }

    pub fn run_until(&mut self, end: Time, outbox: &mut Outbox) {
        while let Some(now) = Some(self.poll_timeout()).filter(|at| *at < end) {
            self.now = now;
            if let Err(exit) = catch_exit(|| self.run_step(outbox)) {
                outbox.push_record(now, self.endpoint.node, exit);
                self.stop_process(Exit::PowerLoss, outbox);
            }
        }
    }

    pub fn finish_run(&mut self, outbox: &mut Outbox) {
        self.now = self.context.plan.end_at;
        self.stop_process(Exit::PowerLoss, outbox);
        self.endpoint.finish_run(outbox);
    }

    pub fn poll_timeout(&self) -> Time {
        let process_at = match &self.process {
            Some(process) if !self.is_paused() => (self.endpoint.cpu.get_throttle_end())
                .unwrap_or_else(|| process.poll_timeout(&self.endpoint)),
            _ => self.endpoint.poll_arrival(),
        };
        let fault_times = self
            .faults
            .iter()
            .flat_map(|fault| [fault.interval.start, fault.interval.end]);
        let fault_at = fault_times
            .filter(|at| *at > self.now)
            .min()
            .unwrap_or(Time::MAX);
        // A stopped state machine has no timer, but its socket must not grow without bound.
        let drain_at = self.endpoint.poll_arrival() + crate::time::SECOND;
        process_at
            .min(fault_at)
            .min(
                self.endpoint
                    .poll_timeout()
                    .map_or(drain_at, |at| at.min(drain_at)),
            )
            .min(self.lifecycle.poll_timeout())
            .max(self.now)
    }

    fn run_step(&mut self, outbox: &mut Outbox) {
        let now = self.now;
        self.endpoint.receive_packets(now, outbox);
        for notice in self.endpoint.notices.drain(..) {
            if let (Notice::Attacker(notice), Some(process)) = (notice, &mut self.process) {
                process.handle_notice(now, notice, &mut self.lifecycle);
            }
        }
        if self
            .faults
            .iter()
            .any(|fault| fault.kind == FaultKind::NatRebinding {} && fault.interval.start == now)
        {
            self.endpoint.tcp.rebind_connections();
        }
        while let Some(transition) = self.lifecycle.poll_transition(now) {
            match transition {
                Transition::Start { generation } => self.start_process(generation, outbox),
                Transition::Stop(exit) => self.stop_process(exit, outbox),
            }
        }
        self.update_cpu_budget();
        if !self.is_paused()
            && self.endpoint.cpu.get_throttle_end().is_none()
            && let Some(process) = &mut self.process
        {
            process.run_step(now, &mut self.endpoint, &mut self.events, outbox);
            while let Some(event) = self.events.pop() {
                self.handle_event(event, outbox);
            }
        }
        self.endpoint.send_segments(now, outbox);
    }

    /// Applies the budget of the link class, or of the `cpu_shortage` that holds now.
    fn update_cpu_budget(&mut self) {
        let shortage = self.faults.iter().find_map(|fault| match fault.kind {
            FaultKind::CpuShortage {
                cpu_ratio,
                period_ms,
            } if fault.interval.contains(&self.now) => Some((cpu_ratio, period_ms)),
            _ => None,
        });
        if self.applied_shortage.replace(shortage) == Some(shortage) {
            return;
        }
        let (plan, cpu) = (self.context.plan, &mut self.endpoint.cpu);
        let peer = &plan.peers[self.index];
        let Some((cpu_ratio, period_ms)) = shortage else {
            let cores = plan.scenario.link_classes[peer.link_class].cpu_budget_cores;
            return cpu.set_budget(self.now, cores, DEFAULT_PERIOD);
        };
        let online_s = (self.now - peer.sessions[0].interval.start).as_secs_f64();
        let mean_cores = (cpu.get_total_seconds() / online_s).max(MIN_MEAN_CORES);
        let period = Duration::from_secs_f64(period_ms / 1e3);
        cpu.set_budget(self.now, Some(cpu_ratio * mean_cores), period);
        // The periods of different machines are not aligned.
        let mut random = create_generator(plan.scenario.seed, "period phase", self.index as u64);
        cpu.shorten_period(period.mul_f64(random.random()));
    }

    fn is_paused(&self) -> bool {
        self.faults.iter().any(|fault| {
            fault.kind == FaultKind::ViewerPause {} && fault.interval.contains(&self.now)
        })
    }

    fn start_process(&mut self, generation: u32, outbox: &mut Outbox) {
        let peer_id = self
            .context
            .plan
            .create_identity(self.index, generation)
            .public_key();
        if generation > 0 {
            // Other attackers meet the key only after its join, so the order of threads has no effect.
            let profile = self.context.plan.create_profile(self.index, self.now);
            self.context.coalition.insert_peer(peer_id, profile);
        }
        let process = match self
            .stopped_attacker
            .take()
            .filter(|attacker| attacker.peer_id == peer_id)
        {
            Some(mut attacker) => {
                attacker.restart_attacker(self.now);
                attacker
            }
            None => ViewerProcess::new(self.now, self.context, self.index, generation),
        };
        self.endpoint.is_powered = true;
        self.endpoint.clear_socket();
        if self.lifecycle.is_banned() {
            process.probe_hosts(self.now, &mut self.endpoint);
        }
        outbox.push_record(self.now, self.endpoint.node, Event::Started { peer_id });
        self.process = Some(process);
    }

    fn stop_process(&mut self, exit: Exit, outbox: &mut Outbox) {
        let Some(mut process) = self.process.take() else {
            return;
        };
        outbox.push_record(self.now, self.endpoint.node, Event::Stopped);
        let status = process.get_status();
        if exit == Exit::Leave {
            process.leave_team(self.now, &mut self.endpoint, outbox);
        }
        self.endpoint.cache.close_connections();
        match exit {
            Exit::PowerLoss => self.endpoint.cut_power(),
            Exit::Leave | Exit::Crash => self.endpoint.tcp.reset_connections(),
        }
        let Some(recorder) = &mut process.recorder else {
            self.stopped_attacker = Some(process);
            return;
        };
        outbox.records.extend(recorder.take_records(self.now));
        for event in process.finish_measurement() {
            outbox.push_record(self.now, self.endpoint.node, event);
        }
        outbox.push_record(
            self.now,
            self.endpoint.node,
            Event::from_counters("viewer", &status.counters),
        );
        if !matches!(status.state, ViewerState::Connecting | ViewerState::Stopped) {
            let name = format!("viewer.final_path.{:?}", status.path).to_lowercase();
            outbox.push_record(
                self.now,
                self.endpoint.node,
                Event::from_counters(&name, &1),
            );
        }
    }

    fn handle_event(&mut self, event: ViewerEvent, outbox: &mut Outbox) {
        let plan = self.context.plan;
        match (event, plan.peers[self.index].is_honest()) {
            (ViewerEvent::Refused(Refusal::MatchEnded), true) => {
                self.stop_process(Exit::Leave, outbox)
            }
            (ViewerEvent::Refused(refusal), true)
                if refusal.is_permanent() && self.process.is_some() =>
            {
                outbox.push_record(
                    self.now,
                    self.endpoint.node,
                    Event::UnscheduledExit {
                        reason: refusal.to_string(),
                    },
                );
                self.stop_process(Exit::Crash, outbox);
            }
            (ViewerEvent::Refused(Refusal::Banned), false) => self.lifecycle.handle_ban(self.now),
            (ViewerEvent::ForgeryRejected { peer_id, .. }, true) => {
                self.notify_hosts(Trigger::FirstRejection, peer_id, outbox)
            }
            (ViewerEvent::PeerRemoved { peer_id }, true) => {
                self.notify_hosts(Trigger::FirstExpulsion, peer_id, outbox)
            }
            _ => {}
        }
    }

    fn notify_hosts(&mut self, trigger: Trigger, peer_id: PeerId, outbox: &mut Outbox) {
        let plan = self.context.plan;
        if plan
            .scenario
            .faults
            .iter()
            .any(|fault| fault.trigger == Some(trigger))
        {
            for index in 0..plan.hosts.len() {
                self.endpoint.send_notice(
                    self.now,
                    Node::Host(index),
                    Notice::Observed(trigger, peer_id),
                    outbox,
                );
            }
        }
    }
}
