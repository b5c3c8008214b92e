//! When each server fault is due, which host it hits, and the store's condition over time.

use std::cmp::Reverse;
use std::time::Duration;

use proofcast_node::records::{read_match_state, write_record};
use proofcast_proto::{Epoch, PublicKey, Revocation, Time};
use proofcast_splitter::DurableRecord;
use proofcast_store::{Fault as StoreFault, Store, StoreError};

use super::Plan;
use crate::random::derive_seed;
use crate::scenario::{Fault, FaultKind};
use crate::time::convert_to_time;

/// A fault that acts on a host or the store.
pub struct ServerFault<'a> {
    /// In the scenario's `faults`.
    pub index: usize,
    pub fault: &'a Fault,
    /// For a deferred fault, this is its timeout.
    pub latest_start_at: Time,
    /// When to copy the store for a `store_restore`.
    pub backup_at: Option<Time>,
}

/// A fault prefers the greatest: the newest active epoch, or for a replacement, a power loss.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum HostCondition {
    Exited,
    Unpowered,
    Running { active_epoch: Option<Epoch> },
}

#[derive(Default)]
pub struct StoreCondition {
    pub fault: Option<StoreFault>,
    pub sync_latency: Duration,
}

impl Plan {
    pub fn list_server_faults(&self) -> impl Iterator<Item = ServerFault<'_>> {
        let faults = self.scenario.faults.iter().enumerate();
        faults
            .filter(|(_, fault)| !fault.kind.is_viewer_fault())
            .map(|(index, fault)| {
                let delay_s = fault
                    .trigger
                    .map_or(0.0, |_| fault.trigger_timeout_s.unwrap_or(f64::INFINITY));
                ServerFault {
                    index,
                    fault,
                    latest_start_at: convert_to_time(fault.at_s + delay_s),
                    backup_at: match fault.kind {
                        FaultKind::StoreRestore { backup_age_s } => {
                            Some(convert_to_time(fault.at_s - backup_age_s))
                        }
                        _ => None,
                    },
                }
            })
    }

    /// Returns the running host with the newest epoch in the fault's group, or for a replacement, a
    /// failed host of that group or else of any. A standby's fault selects the running host with the oldest.
    pub fn select_host(
        &self,
        fault: &Fault,
        get_condition: impl Fn(usize) -> HostCondition,
    ) -> Option<usize> {
        if let index @ Some(_) = fault.kind.get_host_index() {
            return index;
        }
        let is_replacement = fault.kind == FaultKind::StandbyReplacement {};
        let hosts = self
            .list_group_hosts(self.get_team_group(fault.team_index))
            .chain((0..self.hosts.len()).filter(|_| is_replacement))
            .filter(|index| {
                matches!(get_condition(*index), HostCondition::Running { .. }) != is_replacement
            });
        match fault.kind {
            FaultKind::StandbyCrash {} => hosts.min_by_key(|index| get_condition(*index)),
            _ => hosts.min_by_key(|index| Reverse(get_condition(*index))),
        }
    }

    /// Writes the record of a fault that is an operator's command, and ignores any other fault.
    pub fn run_operator_command(
        &self,
        fault_index: usize,
        host_index: usize,
        store: &mut dyn Store,
    ) -> Result<(), StoreError> {
        let record = match self.scenario.faults[fault_index].kind {
            FaultKind::KeyRevocation { is_key_in_use } => {
                let key = match is_key_in_use {
                    true => self.create_splitter_config(host_index).key.public_key(),
                    false => PublicKey(derive_seed(
                        self.scenario.seed,
                        "retired key",
                        fault_index as u64,
                    )),
                };
                DurableRecord::Revocation(Revocation::issue(&self.root_key, key))
            }
            FaultKind::MatchEnd {} => DurableRecord::Match(read_match_state(store)?.into_ended()),
            FaultKind::MatchStart {} => {
                DurableRecord::Match(read_match_state(store)?.into_started())
            }
            _ => return Ok(()),
        };
        write_record(store, record)
    }

    pub fn get_store_condition(&self, now: Time) -> StoreCondition {
        let mut condition = StoreCondition::default();
        let is_active = |fault: &&Fault| {
            fault
                .get_interval(convert_to_time(fault.at_s))
                .contains(&now)
        };
        for fault in self.scenario.faults.iter().filter(is_active) {
            match fault.kind {
                FaultKind::StoreOutage {} => condition.fault = Some(StoreFault::Down),
                FaultKind::StoreFull {} => {
                    condition.fault = condition.fault.or(Some(StoreFault::Full))
                }
                FaultKind::SplitterDiskLatency { sync_latency_ms } => {
                    condition.sync_latency = condition
                        .sync_latency
                        .max(Duration::from_secs_f64(sync_latency_ms / 1e3));
                }
                _ => {}
            }
        }
        condition
    }
}
