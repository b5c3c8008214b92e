//! A team's roster as each member sees it, and how far each has been told.
//!
//! A member sees its neighbors. The members without a peer limit also see each other. That takes
//! the square of the team's size in entries, so they are sent within a budget, after the neighbors,
//! and only while the team can use a mesh and the splitter's uplink can pay for it.

use std::collections::BTreeSet;
use std::time::Duration;

use proofcast_proto::wire::{
    AccountSeal, MAX_NEIGHBOR_COUNT, RosterEntry, RosterState, RosterUpdate,
};
use proofcast_proto::{ControlStream, Slot, Time, Urgency, millis};

use super::block_plan::{MIN_MESH_RATIO, TeamLoad};
use super::mesh_budget::MeshBudget;
use super::mesh_queue::MeshQueue;
use super::neighbor_graph::{EdgeChange, NeighborGraph};
use crate::slot_map::SlotMap;

/// With IPv6 addresses, this many entries take just over half of [`ControlStream::MAX_MESSAGE_SIZE`],
/// and their account seals most of the rest.
const MAX_ENTRIES_PER_DELTA: usize = 120;

/// A team whose mesh takes longer to send with all its spare uplink has none. Joins and expulsions
/// cost a datagram to every member of a mesh, and that uplink could not keep up with them either.
const MAX_MESH_SECONDS: f64 = 10.0;

/// The wire size of an entry with an IPv4 address.
const ENTRY_SIZE: f64 = 57.0;

/// The changes within these intervals share one delta, so that a wave of joins costs each member a few
/// packets a second. The first is just below that of the visits of a full team, and the second is for new neighbors.
const DELTA_INTERVAL: Duration = millis(400);
const URGENT_DELTA_INTERVAL: Duration = millis(100);

/// Newcomers enter a running mesh until its typical member lacks this part of what a relay may lack.
/// The member whose visit is next lacks twice as much.
const MAX_TYPICAL_LAG_RATIO: f64 = 0.4;

/// Exceeds the slots of the largest team with its absent members, and bounds the answer to a false claim.
const MAX_SLOT_COUNT: usize = 1_300;

pub struct RosterLog {
    mesh_budget: MeshBudget,
    /// Whether the members without a peer limit are to see each other.
    has_mesh: bool,
    entries: SlotMap<RosterEntry>,
    queue: MeshQueue,
    /// The version at which each slot of the mesh last changed, in ascending order.
    mesh_changes: Vec<(u64, Slot)>,
    mesh_version: u64,
    expulsion_version: u64,
    /// Of the members that have been sent a snapshot.
    cursors: SlotMap<Cursor>,
    /// The members whose next delta must not wait for their visit.
    urgent_slots: BTreeSet<Slot>,
}

struct Cursor {
    is_bounded: bool,
    /// `None` for a member that sees only its neighbors.
    sent_mesh_version: Option<u64>,
    /// The current and former neighbors whose changes have not been sent.
    changed_neighbors: Vec<Slot>,
    /// The slots that the member lacks of the mesh, or still holds of a mesh that has ended.
    deferred_slots: Vec<Slot>,
    is_urgent: bool,
    delta_sent_at: Time,
}

impl Default for RosterLog {
    fn default() -> Self {
        Self {
            mesh_budget: MeshBudget::default(),
            has_mesh: true,
            entries: SlotMap::default(),
            queue: MeshQueue::default(),
            mesh_changes: Vec::new(),
            mesh_version: 0,
            expulsion_version: 0,
            cursors: SlotMap::default(),
            urgent_slots: BTreeSet::new(),
        }
    }
}

impl RosterLog {
    /// Sets the budget for the entries of the mesh, and decides whether the team has one.
    pub fn set_load(&mut self, now: Time, load: TeamLoad) {
        let has_seals = self
            .entries
            .values()
            .any(|entry| entry.account_seal.is_some());
        let entry_size = ENTRY_SIZE + (usize::from(has_seals) * AccountSeal::WIRE_SIZE) as f64;
        let entry_rate = load.compute_spare_kbps() * 125.0 / entry_size;
        self.mesh_budget.set_load(now, load, entry_size);
        let mesh_size = self
            .entries
            .values()
            .filter(|entry| !entry.is_bounded)
            .count() as f64;
        // Each change costs the whole mesh, so it is kept within wider limits than it is started in.
        let margin = if self.has_mesh { 0.75 } else { 1.0 };
        self.has_mesh = mesh_size >= self.entries.len() as f64 * MIN_MESH_RATIO * margin
            && mesh_size.powi(2) * margin <= entry_rate * MAX_MESH_SECONDS;
    }

    /// Lets waiting members into the mesh as fast as its members learn of them, or all unless `is_mesh_running`.
    pub fn admit_newcomers(&mut self, now: Time, is_mesh_running: bool) {
        let allowance = is_mesh_running.then(|| {
            let cursors =
                (self.cursors.values()).filter(|cursor| cursor.sent_mesh_version.is_some());
            let mut lags = Vec::from_iter(
                cursors.map(|cursor| cursor.select_unsent(&self.mesh_changes).len()),
            );
            let mesh_size = lags.len();
            // Otherwise entries are waiting for the budget.
            if mesh_size == 0 || self.mesh_budget.is_in_demand(now) {
                return 0;
            }
            let window = (compute_max_lag(mesh_size) as f64 * MAX_TYPICAL_LAG_RATIO) as usize;
            window.saturating_sub(*lags.select_nth_unstable(mesh_size / 2).1)
        });
        for slot in self.queue.release_members(now, allowance) {
            if self.entries.get(slot).is_some() {
                self.record_mesh_change(slot);
            }
            self.urgent_slots.insert(slot);
        }
    }

    pub fn queue(&self) -> &MeshQueue {
        &self.queue
    }

    /// Call it before the first [`Self::set_entry`] of a member.
    pub fn insert_member(&mut self, now: Time, slot: Slot, is_bounded: bool) {
        self.queue.insert_member(now, slot, is_bounded);
    }

    /// Lets the member in `slot`, which has just been inserted, enter the mesh at once.
    pub fn skip_queue(&mut self, slot: Slot) {
        let was_waiting = self.queue.is_waiting(slot);
        self.queue.remove_member(slot);
        if was_waiting && self.entries.get(slot).is_some() {
            self.record_mesh_change(slot);
        }
    }

    /// Returns whether the member in `slot` lacks too much of the mesh to relay to it.
    pub fn is_lagging(&self, slot: Slot) -> bool {
        let is_lagging = |cursor: &Cursor| {
            let unsent_count =
                cursor.deferred_slots.len() + cursor.select_unsent(&self.mesh_changes).len();
            cursor.sent_mesh_version.is_none() || unsent_count > compute_max_lag(self.entries.len())
        };
        !self.has_mesh || self.cursors.get(slot).is_some_and(is_lagging)
    }

    /// Returns the neighbors that `resume` claims, and whose current revision it knows. Revisions are
    /// random, so a false claim reveals no address.
    pub fn list_claimed_neighbors(&self, resume: &RosterState) -> Vec<Slot> {
        Vec::from_iter(resume.neighbors.iter().copied().filter(|slot| {
            let revision = resume.revisions.get(usize::from(slot.0));
            self.entries
                .get(*slot)
                .is_some_and(|entry| revision == Some(&entry.revision))
        }))
    }

    /// Returns whether the member in `slot` is known to see only its current neighbors.
    pub fn sees_only_neighbors(&self, slot: Slot) -> bool {
        (self.cursors.get(slot)).is_some_and(|cursor| {
            cursor.sent_mesh_version.is_none() && cursor.deferred_slots.is_empty()
        })
    }

    pub fn set_entry(&mut self, slot: Slot, entry: Option<RosterEntry>, graph: &NeighborGraph) {
        let previous = self.entries.remove(slot);
        if let Some(entry) = entry {
            self.entries.insert(slot, entry);
        }
        if previous == entry {
            return;
        }
        if previous.iter().chain(&entry).any(|entry| !entry.is_bounded)
            && !self.queue.is_waiting(slot)
        {
            self.record_mesh_change(slot);
        }
        for neighbor in graph.list_neighbors(slot) {
            self.record_neighbor_change(neighbor, slot, true);
        }
    }

    pub fn record_edge_change(
        &mut self,
        EdgeChange {
            ends: [left, right],
            is_urgent,
        }: EdgeChange,
    ) {
        self.record_neighbor_change(left, right, is_urgent);
        self.record_neighbor_change(right, left, is_urgent);
    }

    pub fn remove_member(&mut self, slot: Slot, is_expelled: bool, graph: &NeighborGraph) {
        self.cursors.remove(slot);
        self.set_entry(slot, None, graph);
        self.queue.remove_member(slot);
        if is_expelled {
            self.expulsion_version = self.mesh_version;
        }
    }

    /// Stops the deltas to every member until its next snapshot.
    pub fn clear_cursors(&mut self) {
        self.cursors = SlotMap::default();
        self.admit_newcomers(Time::MIN, false);
        self.urgent_slots.clear();
    }

    /// Returns the roster of the member with the slot and nonce `own_entry`, or only its differences
    /// from `resume`.
    pub fn create_snapshot(
        &mut self,
        now: Time,
        own_entry: (Slot, u32),
        is_bounded: bool,
        resume: Option<&RosterState>,
        graph: &NeighborGraph,
    ) -> RosterUpdate {
        let sees_mesh = self.has_mesh && !is_bounded && !self.queue.is_waiting(own_entry.0);
        let cursor = Cursor {
            is_bounded,
            sent_mesh_version: sees_mesh.then_some(self.mesh_version),
            changed_neighbors: Vec::new(),
            deferred_slots: Vec::new(),
            is_urgent: false,
            delta_sent_at: Time::MIN,
        };
        self.cursors.insert(own_entry.0, cursor);
        let revisions = resume.map_or(&[][..], |resume| &resume.revisions);
        let neighbors = resume.map_or(&[][..], |resume| &resume.neighbors);
        // The member may know of slots that the previous splitter filled and never replicated.
        let slot_count = self
            .entries
            .slot_count()
            .max(revisions.len().min(MAX_SLOT_COUNT));
        let entries = (0..slot_count).filter_map(|index| {
            let slot = Slot(index as u16);
            let entry = self.get_visible_entry(own_entry.0, slot, graph);
            let known = (
                revisions.get(index).copied().unwrap_or(0),
                neighbors
                    .iter()
                    .take(MAX_NEIGHBOR_COUNT)
                    .any(|neighbor| *neighbor == slot),
            );
            (entry.map_or((0, false), |entry| (entry.revision, entry.quotas.is_some())) != known)
                .then_some((slot, entry))
        });
        let mut entries = Vec::from_iter(entries);
        if sees_mesh
            && (entries.len() > MAX_ENTRIES_PER_DELTA
                || !self.mesh_budget.try_take(now, entries.len()))
        {
            let deferred_slots = &mut self.cursors[own_entry.0].deferred_slots;
            entries.retain_mut(|(slot, entry)| {
                let is_deferred = entry.take_if(|entry| entry.quotas.is_none()).is_some();
                deferred_slots.extend(is_deferred.then_some(*slot));
                // The previous occupant is removed at once, because it may have been expelled.
                !is_deferred || revisions.get(usize::from(slot.0)) > Some(&0)
            });
        }
        RosterUpdate {
            own_entry: Some(own_entry),
            is_snapshot: resume.is_none(),
            entries,
        }
    }

    /// Returns whether the member in `slot` has been sent a snapshot on its current stream.
    pub fn has_snapshot(&self, slot: Slot) -> bool {
        self.cursors.get(slot).is_some()
    }

    /// Returns whether the member in `slot` is to get a delta as soon as its stream has capacity.
    pub fn is_delta_due(&self, slot: Slot) -> bool {
        (self.cursors.get(slot))
            .is_some_and(|cursor| cursor.is_urgent || !cursor.deferred_slots.is_empty())
    }

    /// Stops the deltas to the member in `slot` until its next snapshot.
    pub fn clear_cursor(&mut self, slot: Slot) {
        self.cursors.remove(slot);
    }

    /// Returns a member for which [`Self::poll_delta`] is due now.
    pub fn poll_urgent_slot(&mut self, now: Time) -> Option<Slot> {
        let slot = *self
            .urgent_slots
            .iter()
            .find(|slot| self.is_delta_allowed(now, **slot))?;
        self.urgent_slots.take(&slot)
    }

    /// Returns whether the last delta to the member in `slot` is old enough for another.
    pub fn is_delta_allowed(&self, now: Time, slot: Slot) -> bool {
        self.cursors.get(slot).is_none_or(|cursor| {
            let interval = match self.urgent_slots.contains(&slot) {
                true => URGENT_DELTA_INTERVAL,
                false => DELTA_INTERVAL,
            };
            cursor.delta_sent_at <= now - interval || !cursor.deferred_slots.is_empty()
        })
    }

    /// Returns the next changes for the member in `slot`. However often a slot has changed, it
    /// appears once.
    pub fn poll_delta(
        &mut self,
        now: Time,
        slot: Slot,
        graph: &NeighborGraph,
    ) -> Option<(RosterUpdate, Urgency)> {
        let cursor = self.cursors.get_mut(slot)?;
        let sees_mesh = self.has_mesh && !cursor.is_bounded && !self.queue.is_waiting(slot);
        if cursor.sent_mesh_version.is_some() != sees_mesh {
            cursor.sent_mesh_version = sees_mesh.then_some(self.mesh_version);
            // The member gets no more expulsions once it has been sent the removals.
            cursor.is_urgent = true;
            cursor.deferred_slots = Vec::from_iter(self.mesh_changes.iter().map(|(_, slot)| *slot));
        }
        let neighbor_count = cursor.changed_neighbors.len().min(MAX_ENTRIES_PER_DELTA);
        let mut slots = BTreeSet::from_iter(cursor.changed_neighbors.drain(..neighbor_count));
        cursor.is_urgent = false;
        // A lost edge is one of many, and the next ping shows the loss. So only an expulsion is acknowledged.
        let mut is_urgent = false;
        let changes = cursor.select_unsent(&self.mesh_changes);
        let mesh_count = (cursor.deferred_slots.len() + changes.len())
            .min(MAX_ENTRIES_PER_DELTA - neighbor_count);
        if mesh_count > 0 && (!self.has_mesh || self.mesh_budget.try_take(now, mesh_count)) {
            is_urgent |= cursor.sent_mesh_version < Some(self.expulsion_version);
            for (version, changed) in changes.iter().take(mesh_count) {
                cursor.sent_mesh_version = Some(*version);
                slots.insert(*changed);
            }
            slots.extend(
                cursor
                    .deferred_slots
                    .drain(..mesh_count.saturating_sub(changes.len())),
            );
        }
        if cursor.deferred_slots.is_empty() {
            cursor.deferred_slots.shrink_to_fit();
        }
        if slots.is_empty() {
            return None;
        }
        cursor.delta_sent_at = now;
        self.urgent_slots.remove(&slot);
        let delta = RosterUpdate {
            own_entry: None,
            is_snapshot: false,
            entries: Vec::from_iter(
                slots
                    .into_iter()
                    .map(|other| (other, self.get_visible_entry(slot, other, graph))),
            ),
        };
        Some((
            delta,
            if is_urgent {
                Urgency::Urgent(ControlStream::DEFAULT_TIMEOUT)
            } else {
                Urgency::Routine
            },
        ))
    }

    /// Returns the entry of `other` as the member in `slot` sees it.
    fn get_visible_entry(
        &self,
        slot: Slot,
        other: Slot,
        graph: &NeighborGraph,
    ) -> Option<RosterEntry> {
        let (entry, quotas) = (self.entries.get(other)?, graph.get_quotas(slot, other));
        let cursor = self.cursors.get(slot)?;
        let is_bounded = entry.is_bounded || cursor.is_bounded;
        let is_in_mesh =
            !is_bounded && cursor.sent_mesh_version.is_some() && !self.queue.is_waiting(other);
        (is_in_mesh || quotas.is_some()).then_some(RosterEntry {
            is_bounded,
            quotas,
            ..*entry
        })
    }

    fn record_mesh_change(&mut self, slot: Slot) {
        self.mesh_version += 1;
        self.mesh_changes.retain(|(_, changed)| *changed != slot);
        self.mesh_changes.push((self.mesh_version, slot));
    }

    fn record_neighbor_change(&mut self, slot: Slot, neighbor: Slot, is_urgent: bool) {
        if let Some(cursor) = self.cursors.get_mut(slot) {
            if !cursor.changed_neighbors.contains(&neighbor) {
                cursor.changed_neighbors.push(neighbor);
            }
            cursor.is_urgent |= is_urgent;
            self.urgent_slots.extend(is_urgent.then_some(slot));
        }
    }
}

impl Cursor {
    fn select_unsent<'a>(&self, mesh_changes: &'a [(u64, Slot)]) -> &'a [(u64, Slot)] {
        let sent_version = self.sent_mesh_version.unwrap_or(u64::MAX);
        &mesh_changes[mesh_changes.partition_point(|(version, _)| *version <= sent_version)..]
    }
}

/// Returns how many of `entry_count` entries a relay may lack.
fn compute_max_lag(entry_count: usize) -> usize {
    MAX_NEIGHBOR_COUNT.max(entry_count / 5)
}

#[cfg(test)]
mod tests {
    use proofcast_proto::wire::Notice;
    use proofcast_proto::{PublicKey, millis};
    use rand::rngs::StdRng;
    use rand::{Rng, SeedableRng};

    use super::*;

    const OWN_ENTRY: (Slot, u32) = (Slot(0), 0);

    /// Returns an entry with the largest encoding.
    fn create_entry(revision: u32) -> RosterEntry {
        RosterEntry {
            account_seal: Some(
                proofcast_proto::wire::AccountSealKey::new(
                    &proofcast_proto::SecretKey::from_bytes(&[0; 32]),
                )
                .seal_account(
                    proofcast_proto::PublicKey([0; 32]),
                    proofcast_proto::AccountId([0; 32]),
                ),
            ),
            peer_id: PublicKey([1; 32]),
            nonce: u32::MAX,
            revision: u32::MAX - revision,
            address: "[2001:db8::1]:65535".parse().unwrap(),
            needs_small_datagrams: false,
            is_offline: false,
            is_bounded: false,
            is_receive_only: false,
            quotas: None,
        }
    }

    #[test]
    fn deltas_and_partial_snapshots_reproduce_the_roster() {
        let mut random = StdRng::seed_from_u64(1);
        let (mut log, graph) = (RosterLog::default(), &NeighborGraph::default());
        let (mut expected, mut replica) = (vec![None; 400], vec![None::<RosterEntry>; 400]);

        for round in 0..60 {
            for _ in 0..random.random_range(0..500) {
                let index = random.random_range(0..expected.len());
                expected[index] = random.random_bool(0.8).then(|| create_entry(round));
                log.set_entry(Slot(index as u16), expected[index], graph);
            }
            let mut entries = Vec::new();
            let now = Time::ZERO + millis(2_000) * round;
            // Every second snapshot finds the budget spent.
            if round % 20 == 10 {
                while log.mesh_budget.try_take(now, 1) {}
            }
            if round % 10 == 0 {
                let revisions = replica
                    .iter()
                    .map(|entry| entry.map_or(0, |entry| entry.revision));
                let resume = RosterState {
                    revisions: revisions.collect(),
                    ..RosterState::default()
                };
                let update = log.create_snapshot(now, OWN_ENTRY, false, Some(&resume), graph);
                entries.extend(&update.entries);
                assert!(
                    proofcast_proto::wire::encode_message(&Notice::Roster(update)).len()
                        <= ControlStream::MAX_MESSAGE_SIZE
                );
            }
            while let Some((delta, _)) = log.poll_delta(now + millis(1_000), Slot(0), graph) {
                entries.extend(&delta.entries);
                assert!(
                    proofcast_proto::wire::encode_message(&Notice::Roster(delta)).len()
                        <= ControlStream::MAX_MESSAGE_SIZE
                );
            }
            for (slot, entry) in entries {
                replica[usize::from(slot.0)] = entry;
            }
            assert_eq!(replica, expected, "round {round}");
        }
    }

    #[test]
    fn answer_to_the_largest_claim_fits_one_message() {
        let (mut log, graph) = (RosterLog::default(), &NeighborGraph::default());
        let resume = RosterState {
            revisions: vec![1; 16_000],
            ..RosterState::default()
        };
        let update = log.create_snapshot(Time::ZERO, OWN_ENTRY, true, Some(&resume), graph);
        assert!(
            proofcast_proto::wire::encode_message(&Notice::Roster(update)).len()
                <= ControlStream::MAX_MESSAGE_SIZE
        );
    }

    #[test]
    fn deltas_wait_for_the_snapshot_and_only_an_expulsion_is_urgent() {
        let (mut log, graph) = (RosterLog::default(), &NeighborGraph::default());
        log.set_entry(Slot(1), Some(create_entry(0)), graph);
        assert!(log.poll_delta(Time::ZERO, Slot(0), graph).is_none());
        log.create_snapshot(Time::ZERO, OWN_ENTRY, false, None, graph);
        log.set_entry(Slot(1), Some(create_entry(1)), graph);
        assert!(matches!(
            log.poll_delta(Time::ZERO, Slot(0), graph),
            Some((_, Urgency::Routine))
        ));
        log.remove_member(Slot(1), true, graph);
        assert!(matches!(
            log.poll_delta(Time::ZERO, Slot(0), graph),
            Some((_, Urgency::Urgent(_)))
        ));
    }
}
