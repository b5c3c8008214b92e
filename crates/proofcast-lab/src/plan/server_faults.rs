//! When each server fault is due, which host it hits, and the store's condition over time.

use std::cmp::Reverse;
use std::time::Duration;

use proofcast_proto::{Epoch, Time};
use proofcast_store::Fault as StoreFault;

use super::Plan;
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
    /// failed host of that group or else of any.
    pub fn select_host(
        &self,
        fault: &Fault,
        get_condition: impl Fn(usize) -> HostCondition,
    ) -> Option<usize> {
        let is_replacement = fault.kind == FaultKind::StandbyReplacement {};
        self.list_group_hosts(self.get_team_group(fault.team_index))
            .chain((0..self.hosts.len()).filter(|_| is_replacement))
            .filter(|index| {
                matches!(get_condition(*index), HostCondition::Running { .. }) != is_replacement
            })
            .min_by_key(|index| Reverse(get_condition(*index)))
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
