//! Decides when each server fault starts and which host it hits. That host then applies it.

use std::cmp::Reverse;
use std::collections::{BTreeSet, HashSet};
use std::io;

use nix::sys::signal::Signal;
use proofcast_proto::{Epoch, PeerId, Time};

use super::children::Children;
use super::node::Instruction;
use super::store::StoreFiles;
use crate::history::{Event, Record};
use crate::plan::{Node, Plan};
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
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Action {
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
        for (fault_index, fault) in plan
            .scenario
            .faults
            .iter()
            .enumerate()
            .filter(|(_, fault)| !fault.kind.is_viewer_fault())
        {
            let delay_s = fault
                .trigger
                .map_or(0.0, |_| fault.trigger_timeout_s.unwrap_or(f64::INFINITY));
            schedule.insert((
                convert_to_time(fault.at_s + delay_s),
                Action::Start { fault_index },
            ));
            if let FaultKind::StoreRestore { backup_age_s } = fault.kind {
                schedule.insert((
                    convert_to_time(fault.at_s - backup_age_s),
                    Action::CreateBackup { fault_index },
                ));
            }
        }
        Self {
            plan,
            store_files,
            hosts: vec![HostState::default(); plan.hosts.len()],
            schedule,
        }
    }

    /// These triggers name an instant inside one step of a host. Here the fault follows that step.
    pub fn list_unsupported_fields(&self) -> impl Iterator<Item = String> {
        (self.plan.scenario.faults.iter().enumerate())
            .filter(|(_, fault)| {
                matches!(
                    fault.trigger,
                    Some(Trigger::FirstBan | Trigger::FirstCommit)
                )
            })
            .map(|(index, _)| format!("faults[{index}].trigger"))
    }

    pub fn poll_timeout(&self) -> Time {
        self.schedule
            .first()
            .map_or(Time::MAX, |(due_at, _)| *due_at)
    }

    pub fn handle_record(&mut self, record: &Record, children: &Children) {
        match (record.node, &record.event) {
            (Node::Host(index), Event::RoleChanged { is_active, epoch }) => {
                return self.hosts[index].active_epoch = is_active.then_some(*epoch);
            }
            (Node::Host(host_index), Event::FaultStarted { fault_index }) => {
                let fault = &self.plan.scenario.faults[*fault_index];
                if fault.kind == (FaultKind::SplitterPause {}) {
                    let end = fault.get_interval(record.at).end;
                    self.hosts[host_index].stopped_until = Some(end);
                    self.schedule.insert((end, Action::Resume { host_index }));
                }
                return;
            }
            (Node::Host(index), Event::Banned { peer_id, .. }) => {
                self.hosts[index].banned_peers.insert(*peer_id);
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

    fn is_triggered(&self, fault: &Fault, record: &Record, children: &Children) -> bool {
        let Some(host_index) = self
            .select_host(fault, children)
            .filter(|_| record.at >= convert_to_time(fault.at_s))
        else {
            return false;
        };
        match (fault.trigger, &record.event) {
            (Some(Trigger::FirstRejection), Event::ForgeryRejected { .. }) => true,
            (Some(Trigger::FirstBan | Trigger::FirstCommit), Event::Banned { .. }) => {
                record.node == Node::Host(host_index)
            }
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
        let end = fault.get_interval(now).end;
        if matches!(fault.kind, FaultKind::StoreRestore { .. }) {
            self.store_files.restore_backup(fault_index)?;
        }
        let Some(host_index) = self.select_host(fault, children) else {
            return Ok(None);
        };
        let node = Node::Host(host_index);
        match fault.kind {
            FaultKind::StandbyReplacement {} => {
                self.hosts[host_index] = HostState::default();
                children.send_signal(node, Signal::SIGKILL);
                children.cancel_start(node);
                children.schedule_start(now, node);
                return Ok(Some(Record {
                    at: now,
                    node,
                    event: Event::FaultStarted { fault_index },
                }));
            }
            FaultKind::SplitterPowerLoss {} => {
                self.hosts[host_index].stopped_until = Some(Time::MAX);
                children.expect_exit(node);
            }
            FaultKind::SplitterCrash {} | FaultKind::SplitterTerminate {} => {
                self.hosts[host_index] = HostState::default();
                children.expect_exit(node);
                children.schedule_start(end, node);
            }
            FaultKind::GroupDrain {} => {
                let group_index = self.plan.hosts[host_index].group_index;
                self.schedule
                    .extend([(now, true), (end, false)].map(|(due_at, is_draining)| {
                        (
                            due_at,
                            Action::SetDraining {
                                group_index,
                                is_draining,
                            },
                        )
                    }));
            }
            _ => {}
        }
        // A paused process reads no instruction, so its end is carried out from here.
        let is_resumption = |(_, action): &(Time, Action)| *action == Action::Resume { host_index };
        if fault.kind.ends_process() && self.schedule.iter().any(is_resumption) {
            self.schedule.retain(|entry| !is_resumption(entry));
            if fault.kind != (FaultKind::SplitterPowerLoss {}) {
                children.send_signal(node, Signal::SIGKILL);
            }
            return Ok(Some(Record {
                at: now,
                node,
                event: Event::FaultStarted { fault_index },
            }));
        }
        children.send_instruction(node, Instruction::StartFault { fault_index });
        Ok(None)
    }

    /// Returns the live host with the newest epoch in the fault's group, or for a replacement, a
    /// failed host of that group or else of any.
    fn select_host(&self, fault: &Fault, children: &Children) -> Option<usize> {
        let group = self
            .plan
            .list_group_hosts(self.plan.get_team_group(fault.team_index));
        let is_alive = |index: &usize| children.is_alive(Node::Host(*index));
        if fault.kind == (FaultKind::StandbyReplacement {}) {
            let failed = group
                .chain(0..self.hosts.len())
                .filter(|index| !is_alive(index));
            return failed.min_by_key(|index| Reverse(self.hosts[*index].stopped_until));
        }
        group
            .filter(is_alive)
            .min_by_key(|index| Reverse(self.hosts[*index].active_epoch))
    }
}
