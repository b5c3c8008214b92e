//! The hosts, their store and the schedule of server faults. They share the store, so they run on
//! one thread in one time order.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::time::Duration;

use proofcast_node::records::{convert_key, read_state_records};
use proofcast_proto::{Proof, Time};
use proofcast_splitter::Command;
use proofcast_store::{Fault as StoreFault, MemoryBackup, MemoryStore, Store};

use super::host::Host;
use super::host_capacity::HostLimiter;
use super::network::{Outbox, Packet};
use super::store_client::list_new_bans;
use super::{Context, START_AT, catch_exit};
use crate::history::Event;
use crate::plan::{HostCondition, Node, Plan, ServerFault};
use crate::scenario::{Direction, Fault, FaultKind, Trigger};
use crate::time::convert_to_time;

pub(super) struct Servers<'a> {
    plan: &'a Plan,
    hosts: Vec<Host<'a>>,
    limiter: HostLimiter<'a>,
    store: MemoryStore,
    /// What a partitioned host sees in place of the store.
    unreachable_store: MemoryStore,
    sync_latency: Duration,
    /// By fault index.
    backups: BTreeMap<usize, MemoryBackup>,
    /// Latest first, each with its fault index.
    schedule: Vec<(Time, Action, usize)>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Action {
    CreateBackup,
    /// For a deferred fault, this is its timeout.
    Start,
    End,
}

impl<'a> Servers<'a> {
    pub fn new(context: &'a Context<'a>) -> Self {
        let plan = context.plan;
        let (mut store, unreachable_store) = (MemoryStore::new(), MemoryStore::new());
        plan.prepare_store(&mut store)
            .expect("a new memory store has no fault");
        unreachable_store.set_fault(Some(StoreFault::Down));
        let mut schedule = Vec::new();
        for ServerFault {
            index,
            fault,
            latest_start_at,
            backup_at,
        } in plan.list_server_faults()
        {
            let interval = fault.get_interval(latest_start_at);
            schedule.extend([
                (interval.start, Action::Start, index),
                (interval.end, Action::End, index),
            ]);
            schedule.extend(backup_at.map(|at| (at.max(START_AT), Action::CreateBackup, index)));
        }
        schedule.sort_by_key(|entry| Reverse(*entry));
        Self {
            plan,
            hosts: (0..plan.hosts.len())
                .map(|index| Host::new(context, index))
                .collect(),
            limiter: HostLimiter::new(plan),
            store,
            unreachable_store,
            sync_latency: Duration::ZERO,
            backups: BTreeMap::new(),
            schedule,
        }
    }

    pub fn accept_packet(&mut self, host_index: usize, packet: Packet) {
        self.hosts[host_index].endpoint.accept_packet(packet);
    }

    pub fn run_until(&mut self, end: Time, outbox: &mut Outbox) {
        loop {
            let timeouts = self.hosts.iter().map(Host::poll_timeout).zip(0..);
            let (now, host_index) = timeouts.min().expect("a plan has a host");
            let limit_at = self.limiter.poll_timeout();
            if let Some((at, action, fault_index)) = self
                .schedule
                .pop_if(|(at, ..)| *at <= now.min(limit_at) && *at < end)
            {
                self.apply_action(at, action, fault_index, outbox);
            } else if limit_at <= now && limit_at < end {
                self.limiter.handle_timeout(&mut self.hosts, outbox);
            } else if now >= end {
                return;
            } else if let Err(exit) = catch_exit(|| self.run_host(now, host_index, outbox)) {
                outbox.push_record(now, Node::Host(host_index), exit);
                self.hosts[host_index].process = None;
                self.hosts[host_index].endpoint.tcp.reset_connections();
            }
        }
    }

    pub fn finish_run(&mut self, outbox: &mut Outbox) {
        let end_at = self.plan.end_at;
        for host in &mut self.hosts {
            host.stop_process(end_at, outbox);
            host.endpoint.finish_run(outbox);
        }
        let banned_peers = list_new_bans(&self.store.list_all_bans()).collect();
        outbox.push_record(end_at, Node::Host(0), Event::StoreListed { banned_peers });
        self.store.set_fault(None);
        let records = read_state_records(&mut self.store).expect("the store has no fault");
        outbox.push_record(end_at, Node::Host(0), Event::StateRecordsListed(records));
        let proven_bans = self.store.list_all_bans().into_iter().filter_map(|key| {
            let proof = Proof::from_bytes(&self.store.get_proof(&key.peer_id).ok()??).ok()?;
            let is_valid = proof.verify(self.plan.stream).ok()?.guilty_peer.0 == key.peer_id;
            is_valid.then(|| (convert_key(&key), key.banned_at_unix_ms))
        });
        outbox.push_record(
            end_at,
            Node::Host(0),
            Event::ProvenBansListed(proven_bans.collect()),
        );
    }

    fn run_host(&mut self, now: Time, host_index: usize, outbox: &mut Outbox) {
        let host = &mut self.hosts[host_index];
        let store = if host.endpoint.link.is_partitioned(now, Direction::Both)
            || self.plan.is_store_cut(now, host_index)
        {
            &mut self.unreachable_store.clone()
        } else {
            &mut self.store.clone()
        };
        for trigger in host.handle_inputs(now, store, self.sync_latency, outbox) {
            self.start_deferred_fault(now, host_index, trigger, outbox);
        }
        self.hosts[host_index].send_outputs(now, store, outbox);
    }

    fn start_deferred_fault(
        &mut self,
        now: Time,
        host_index: usize,
        trigger: Trigger,
        outbox: &mut Outbox,
    ) {
        let is_triggered = |(_, action, index): &(Time, Action, usize)| {
            let fault = &self.plan.scenario.faults[*index];
            *action == Action::Start
                && fault.trigger == Some(trigger)
                && now >= convert_to_time(fault.at_s)
                && self.select_host(fault) == Some(host_index)
        };
        if let Some(position) = self.schedule.iter().rposition(is_triggered) {
            let (.., fault_index) = self.schedule.remove(position);
            self.hosts[host_index].apply_fault(now, fault_index, outbox);
        }
    }

    fn apply_action(&mut self, now: Time, action: Action, fault_index: usize, outbox: &mut Outbox) {
        let fault = &self.plan.scenario.faults[fault_index];
        match action {
            Action::CreateBackup => {
                drop(self.backups.insert(fault_index, self.store.create_backup()))
            }
            Action::Start => {
                if let Some(backup) = self.backups.remove(&fault_index) {
                    self.store.restore_backup(&backup);
                }
                if let Some(region) = &fault.region {
                    for host_index in self.plan.list_region_hosts(region) {
                        self.hosts[host_index].apply_fault(now, fault_index, outbox);
                    }
                } else if let Some(host_index) = self.select_host(fault) {
                    // During a fault of the store, the command fails and is not repeated.
                    let _ =
                        (self.plan).run_operator_command(fault_index, host_index, &mut self.store);
                    self.hosts[host_index].apply_fault(now, fault_index, outbox);
                }
            }
            Action::End => {}
        }
        if fault.kind == (FaultKind::GroupDrain {}) {
            for index in self
                .plan
                .list_group_hosts(self.plan.get_team_group(fault.team_index))
            {
                if let Some(process) = &mut self.hosts[index].process {
                    let local_now = process.clock.to_local(now);
                    process.splitter.call(|splitter| {
                        splitter.handle_command(
                            local_now,
                            Command::SetDraining(action == Action::Start),
                        )
                    });
                }
            }
        }
        let condition = self.plan.get_store_condition(now);
        self.store.set_fault(condition.fault);
        self.sync_latency = condition.sync_latency;
    }

    fn select_host(&self, fault: &Fault) -> Option<usize> {
        self.plan
            .select_host(fault, |index| match &self.hosts[index].process {
                Some(process) => HostCondition::Running {
                    active_epoch: process.active_epoch,
                },
                None if self.hosts[index].endpoint.is_powered => HostCondition::Exited,
                None => HostCondition::Unpowered,
            })
    }
}
