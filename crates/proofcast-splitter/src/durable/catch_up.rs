//! Whether a process that has just started may lack records that only another host holds.
//!
//! A ban that was made during an outage of the store is only in its group's spools. The wait has
//! no limit for a host that may hold one, and a timeout for the others, which may never be started.

use std::collections::BTreeMap;
use std::time::Duration;

use proofcast_proto::{PublicKey, RevocationList, Time};

use super::holder_tracker::HolderTracker;
use crate::config::SplitterConfig;

/// A waiting process counts as healthy for this long. Otherwise a deployment that starts each host once
/// the previous one is healthy would never start the awaited one.
const GRACE_PERIOD: Duration = Duration::from_secs(5);

/// A running process of the group has dialed this one within this time.
const SNAPSHOT_TIMEOUT: Duration = Duration::from_millis(1_500);

pub struct CatchUp {
    other_server_indices: Vec<usize>,
    timeout: Duration,
    /// The processes that may hold a ban and have not sent their records.
    awaited_indices: Vec<usize>,
    /// The key of each process that has sent all of its records, by server index.
    sender_keys: BTreeMap<usize, PublicKey>,
    /// Those of them that had caught up themselves.
    current_keys: BTreeMap<usize, PublicKey>,
    /// `None` until the store has been read, because the host may be cut off from everything.
    deadline: Option<Time>,
    overdue_at: Option<Time>,
    is_complete: bool,
    is_announced: bool,
}

impl CatchUp {
    pub fn new(config: &SplitterConfig) -> Self {
        Self {
            other_server_indices: config.list_other_servers().collect(),
            timeout: Duration::from_secs(config.limits.catch_up_timeout_s.into()),
            awaited_indices: Vec::new(),
            sender_keys: BTreeMap::new(),
            current_keys: BTreeMap::new(),
            deadline: None,
            overdue_at: None,
            is_complete: false,
            is_announced: false,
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

    /// Returns the other processes once the wait has ended, because they may be waiting too.
    pub fn poll_completion(&mut self, now: Time) -> Vec<usize> {
        match self.is_complete(now) && !std::mem::replace(&mut self.is_announced, true) {
            true => self.other_server_indices.clone(),
            false => Vec::new(),
        }
    }

    /// Call it after each read of the store.
    pub fn handle_loaded(
        &mut self,
        now: Time,
        holders: &HolderTracker,
        revocations: &RevocationList,
    ) {
        if self.deadline.is_none() {
            self.awaited_indices = self.other_server_indices.clone();
        }
        self.awaited_indices
            .retain(|index| holders.may_hold_bans(*index));
        self.deadline.get_or_insert(now + self.timeout);
        self.update_completion(revocations);
    }

    pub fn record_snapshot(
        &mut self,
        server_index: usize,
        sender: PublicKey,
        is_current: bool,
        revocations: &RevocationList,
    ) {
        self.sender_keys.insert(server_index, sender);
        (self.current_keys).extend(is_current.then_some((server_index, sender)));
        self.update_completion(revocations);
    }

    /// A snapshot counts only once the store has shown that its sender is not revoked.
    fn update_completion(&mut self, revocations: &RevocationList) {
        let count_trusted = |keys: &BTreeMap<usize, PublicKey>| {
            (keys.values())
                .filter(|key| !revocations.contains_key(**key))
                .count()
        };
        self.is_complete |= self.deadline.is_some()
            && (count_trusted(&self.current_keys) > 0
                || count_trusted(&self.sender_keys) >= self.other_server_indices.len());
        self.awaited_indices.retain(|index| {
            !self.is_complete
                && (self.sender_keys.get(index)).is_none_or(|key| revocations.contains_key(*key))
        });
    }
}
