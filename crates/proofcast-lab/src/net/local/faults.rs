//! Decides when each server fault starts and which host it hits. That host then applies it.

use std::collections::{BTreeSet, HashSet};
use std::io;

use nix::sys::signal::Signal;
use proofcast_proto::{Epoch, PeerId, Time};

use super::children::Children;
use super::node::Instruction;
use super::store::StoreFiles;
use crate::history::{Event, Record};
use crate::plan::{HostCondition, Node, Plan};
use crate::scenario::{Fault, FaultKind, Trigger};
use crate::time::convert_to_time;

pub struct ServerFaults<'a> {
    plan: &'a Plan,
    store_files: StoreFiles,
    hosts: Vec<HostState>,
    schedule: BTreeSet<(Time, Action)>,
}

#[derive(Clone, Default)]
struct HostState {
    active_epoch: Option<Epoch>,
    banned_peers: HashSet<PeerId>,
    /// The process is stopped until then, with its sockets open.
    stopped_until: Option<Time>,
    armed_indices: Vec<usize>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Action {
    /// A deferred fault reaches its `at_s`.
    Arm,
    CreateBackup {
        fault_index: usize,
    },
    /// For a deferred fault, this is its timeout until the trigger moves it forward.
    Start {
        fault_index: usize,
    },
    Resume {
        host_index: usize,
    },
    SetDraining {
        group_index: usize,
        is_draining: bool,
    },
}

impl<'a> ServerFaults<'a> {
    pub fn new(plan: &'a Plan, store_files: StoreFiles) -> Self {
        let mut schedule = BTreeSet::new();
        for planned in plan.list_server_faults() {
            let fault_index = planned.index;
            schedule.insert((planned.latest_start_at, Action::Start { fault_index }));
            schedule.extend(
                planned
                    .backup_at
                    .map(|at| (at, Action::CreateBackup { fault_index })),
            );
            schedule.extend(
                planned
                    .fault
                    .trigger
                    .map(|_| (convert_to_time(planned.fault.at_s), Action::Arm)),
            );
        }
        Self {
            plan,
            store_files,
            hosts: vec![HostState::default(); plan.hosts.len()],
            schedule,
        }
    }

    pub fn poll_timeout(&self) -> Time {
        self.schedule
            .first()
            .map_or(Time::MAX, |(due_at, _)| *due_at)
    }

    pub fn handle_record(&mut self, record: &Record, children: &mut Children) {
        match (record.node, &record.event) {
            (Node::Host(index), Event::RoleChanged { is_active, epoch }) => {
                return self.hosts[index].active_epoch = is_active.then_some(*epoch);
            }
            (Node::Host(host_index), Event::FaultStarted { fault_index }) => {
                let is_start = |(_, action): &(Time, Action)| {
                    *action
                        == Action::Start {
                            fault_index: *fault_index,
                        }
                };
                if self.schedule.extract_if(.., is_start).next().is_some() {
                    self.expect_effects(record.at, *fault_index, host_index, children);
                }
                let fault = &self.plan.scenario.faults[*fault_index];
                if fault.kind == (FaultKind::SplitterPause {}) {
                    let end = fault.get_interval(record.at).end;
                    self.hosts[host_index].stopped_until = Some(end);
                    self.schedule.insert((end, Action::Resume { host_index }));
                }
                return;
            }
            (Node::Host(index), Event::Banned { peer_id, .. }) => {
                return self.hosts[index].banned_peers.extend([*peer_id]);
            }
            (
                _,
                Event::ForgeryRejected { .. }
                | Event::RosterChanged {
                    is_member: false, ..
                },
            ) => {}
            _ => return,
        }
        let triggered = self.schedule.iter().copied().find(|(_, action)| {
            matches!(action, Action::Start { fault_index } if self.is_triggered(&self.plan.scenario.faults[*fault_index], record, children))
        });
        if let Some((due_at, action)) = triggered {
            self.schedule.remove(&(due_at, action));
            self.schedule.insert((record.at, action));
        }
    }

    /// Returns the records of the faults that no host applies.
    pub fn apply_due_actions(
        &mut self,
        now: Time,
        children: &mut Children,
    ) -> io::Result<Vec<Record>> {
        let mut records = Vec::new();
        while self.poll_timeout() <= now
            && let Some((_, action)) = self.schedule.pop_first()
        {
            match action {
                Action::Arm => {}
                Action::CreateBackup { fault_index } => {
                    self.store_files.create_backup(fault_index)?
                }
                Action::Start { fault_index } => {
                    records.extend(self.start_fault(now, fault_index, children)?)
                }
                Action::Resume { host_index } => {
                    children.send_signal(Node::Host(host_index), Signal::SIGCONT)
                }
                Action::SetDraining {
                    group_index,
                    is_draining,
                } => {
                    for index in self.plan.list_group_hosts(group_index) {
                        children.send_instruction(
                            Node::Host(index),
                            Instruction::SetDraining { is_draining },
                        );
                    }
                }
            }
        }
        self.arm_hosts(now, children);
        Ok(records)
    }

    /// A stopped process cannot exit by itself at the end of the run.
    pub fn kill_stopped_hosts(&self, children: &mut Children) {
        for index in (0..self.hosts.len())
            .filter(|index| self.hosts[*index].stopped_until >= Some(self.plan.end_at))
        {
            children.expect_exit(Node::Host(index));
            children.send_signal(Node::Host(index), Signal::SIGKILL);
        }
    }

    /// `first_ban` and `first_commit` fall inside one step of a host, so that host starts the fault.
    fn arm_hosts(&mut self, now: Time, children: &Children) {
        let mut armed_indices = vec![Vec::new(); self.hosts.len()];
        for (_, action) in &self.schedule {
            if let Action::Start { fault_index } = *action
                && let fault = &self.plan.scenario.faults[fault_index]
                && matches!(
                    fault.trigger,
                    Some(Trigger::FirstBan | Trigger::FirstCommit)
                )
                && now >= convert_to_time(fault.at_s)
                && let Some(host_index) = self.select_host(fault, children)
            {
                armed_indices[host_index].push(fault_index);
            }
        }
        for (index, fault_indices) in armed_indices.into_iter().enumerate() {
            if self.hosts[index].armed_indices != fault_indices {
                self.hosts[index].armed_indices.clone_from(&fault_indices);
                children
                    .send_instruction(Node::Host(index), Instruction::ArmFaults { fault_indices });
            }
        }
    }

    fn is_triggered(&self, fault: &Fault, record: &Record, children: &Children) -> bool {
        let Some(host_index) = self
            .select_host(fault, children)
            .filter(|_| record.at >= convert_to_time(fault.at_s))
        else {
            return false;
        };
        match (fault.trigger, &record.event) {
            (Some(Trigger::FirstRejection), Event::ForgeryRejected { .. }) => true,

            (Some(Trigger::FirstExpulsion), Event::RosterChanged { peer_id, .. }) => {
                self.hosts[host_index].banned_peers.contains(peer_id)
            }
            _ => false,
        }
    }

    fn start_fault(
        &mut self,
        now: Time,
        fault_index: usize,
        children: &mut Children,
    ) -> io::Result<Option<Record>> {
        let fault = &self.plan.scenario.faults[fault_index];
        if matches!(fault.kind, FaultKind::StoreRestore { .. }) {
            self.store_files.restore_backup(fault_index)?;
        }
        let Some(host_index) = self.select_host(fault, children) else {
            return Ok(None);
        };
        if self.plan.get_store_condition(now).fault.is_none() {
            (self.store_files.open_store(self.plan))
                .and_then(|mut store| {
                    (self.plan).run_operator_command(fault_index, host_index, &mut *store)
                })
                .map_err(io::Error::other)?;
        }
        let node = Node::Host(host_index);
        let record = Record {
            at: now,
            node,
            event: Event::FaultStarted { fault_index },
        };
        self.expect_effects(now, fault_index, host_index, children);
        if fault.kind == (FaultKind::StandbyReplacement {}) {
            // Only a replacement starts a process after a power loss, so the disk is lost here.
            self.store_files.remove_spool(host_index)?;
            return Ok(Some(record));
        }
        // A paused process reads no instruction, so its end is carried out from here.
        let is_resumption = |(_, action): &(Time, Action)| *action == Action::Resume { host_index };
        if fault.kind.ends_process() && self.schedule.iter().any(is_resumption) {
            self.schedule.retain(|entry| !is_resumption(entry));
            if fault.kind != (FaultKind::SplitterPowerLoss {}) {
                children.send_signal(node, Signal::SIGKILL);
            }
            return Ok(Some(record));
        }
        children.send_instruction(node, Instruction::StartFault { fault_index });
        Ok(None)
    }

    /// Prepares for what a fault does to the host's process, and schedules its end.
    fn expect_effects(
        &mut self,
        now: Time,
        fault_index: usize,
        host_index: usize,
        children: &mut Children,
    ) {
        let (fault, node) = (
            &self.plan.scenario.faults[fault_index],
            Node::Host(host_index),
        );
        let end = fault.get_interval(now).end;
        match fault.kind {
            FaultKind::StandbyReplacement {} => {
                self.hosts[host_index] = HostState::default();
                children.send_signal(node, Signal::SIGKILL);
                children.cancel_start(node);
                children.schedule_start(now, node);
            }
            FaultKind::SplitterPowerLoss {} => {
                self.hosts[host_index].stopped_until = Some(Time::MAX);
                children.expect_exit(node);
            }
            FaultKind::SplitterCrash {}
            | FaultKind::StandbyCrash {}
            | FaultKind::SplitterTerminate {} => {
                self.hosts[host_index] = HostState::default();
                children.expect_exit(node);
                children.schedule_start(end, node);
            }
            FaultKind::GroupDrain {} => {
                let group_index = self.plan.hosts[host_index].group_index;
                for (due_at, is_draining) in [(now, true), (end, false)] {
                    self.schedule.insert((
                        due_at,
                        Action::SetDraining {
                            group_index,
                            is_draining,
                        },
                    ));
                }
            }
            _ => {}
        }
    }

    fn select_host(&self, fault: &Fault, children: &Children) -> Option<usize> {
        self.plan.select_host(fault, |index| {
            let host = &self.hosts[index];
            if children.is_alive(Node::Host(index)) {
                HostCondition::Running {
                    active_epoch: host.active_epoch,
                }
            } else if host.stopped_until == Some(Time::MAX) {
                HostCondition::Unpowered
            } else {
                HostCondition::Exited
            }
        })
    }
}
