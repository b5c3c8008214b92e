//! Whether a core node that has just started may lack records that only another host holds.
//!
//! A ban that was made during an outage of the store is only in the spools. The wait has no limit for a
//! core host that may hold one, and a timeout for the rest of the own group, which may never be started.

use std::collections::BTreeMap;
use std::time::Duration;

use proofcast_proto::{PublicKey, RevocationList, Time};

use super::RecordConfig;
use super::holder_tracker::HolderTracker;

/// A waiting process counts as healthy for this long. Otherwise a deployment that starts each host once
/// the previous one is healthy would never start the awaited one.
const GRACE_PERIOD: Duration = Duration::from_secs(5);

/// A running core node has dialed this one within this time.
pub const SNAPSHOT_TIMEOUT: Duration = Duration::from_millis(1_500);

pub struct CatchUp {
    /// The other core nodes of the config.
    core_indices: Vec<usize>,
    /// Those of them in the own group.
    group_indices: Vec<usize>,
    timeout: Duration,
    /// The processes that may hold a ban and have not sent their records.
    awaited_indices: Vec<usize>,
    /// The key of each process that has sent all of its records, by node index.
    sender_keys: BTreeMap<usize, PublicKey>,
    /// Those of them that had caught up themselves.
    current_keys: BTreeMap<usize, PublicKey>,
    /// `None` until the store has been read, because the host may be cut off from everything.
    deadline: Option<Time>,
    overdue_at: Option<Time>,
    is_complete: bool,
}

impl CatchUp {
    pub fn new(config: &RecordConfig) -> Self {
        let table = &config.table;
        let cores = table.list_cores().iter().copied();
        let cores = cores.filter(|index| *index != table.own_index());
        Self {
            core_indices: cores.clone().collect(),
            group_indices: (cores.filter(|index| table.is_in_own_group(*index))).collect(),
            timeout: config.catch_up_timeout,
            awaited_indices: Vec::new(),
            sender_keys: BTreeMap::new(),
            current_keys: BTreeMap::new(),
            deadline: None,
            overdue_at: None,
            is_complete: false,
        }
    }

    pub fn is_complete(&self, now: Time) -> bool {
        self.is_complete
            || (self.awaited_indices.is_empty()
                && self.deadline.is_some_and(|deadline| now >= deadline))
    }

    pub fn is_overdue(&self, now: Time) -> bool {
        !self.is_complete(now) && self.overdue_at.is_some_and(|overdue_at| now >= overdue_at)
    }

    pub fn are_snapshots_overdue(&self, now: Time) -> bool {
        (self.deadline).is_some_and(|deadline| now >= deadline - self.timeout + SNAPSHOT_TIMEOUT)
    }

    pub fn start_grace_period(&mut self, now: Time) {
        self.overdue_at.get_or_insert(now + GRACE_PERIOD);
    }

    pub fn awaited_indices(&self) -> &[usize] {
        &self.awaited_indices
    }

    /// Call it after each read of the store.
    pub fn handle_loaded(
        &mut self,
        now: Time,
        holders: &HolderTracker,
        revocations: &RevocationList,
    ) {
        if self.deadline.is_none() {
            self.awaited_indices = self.core_indices.clone();
        }
        self.awaited_indices
            .retain(|index| holders.may_hold_bans(*index));
        self.deadline.get_or_insert(now + self.timeout);
        self.update_completion(revocations);
    }

    pub fn record_snapshot(
        &mut self,
        node_index: usize,
        sender: PublicKey,
        is_current: bool,
        revocations: &RevocationList,
    ) {
        if self.is_complete {
            return;
        }
        self.sender_keys.insert(node_index, sender);
        (self.current_keys).extend(is_current.then_some((node_index, sender)));
        self.update_completion(revocations);
    }

    /// A snapshot counts only once the store has shown that its sender is not revoked.
    fn update_completion(&mut self, revocations: &RevocationList) {
        let is_trusted = |key: &PublicKey| !revocations.contains_key(*key);
        let has_sent = |index: &usize| self.sender_keys.get(index).is_some_and(is_trusted);
        self.awaited_indices.retain(|index| !has_sent(index));
        self.is_complete |= self.deadline.is_some()
            && (self.current_keys.values().any(is_trusted)
                || (self.awaited_indices.is_empty() && self.group_indices.iter().all(has_sent)));
        if self.is_complete {
            self.awaited_indices.clear();
        }
    }
}
