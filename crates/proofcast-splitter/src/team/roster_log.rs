//! A team's roster as each member sees it, and how far each has been told.
//!
//! A member sees its neighbors. The members without a peer limit also see each other, in the [`MeshLog`].
//! That takes the square of the team's size in entries, so they are sent within a budget, after the
//! neighbors, and only while the team can use a mesh and the splitter's uplink can pay for it.

use std::collections::BTreeSet;
use std::time::Duration;

use proofcast_proto::rate_limit::compute_send_duration;
use proofcast_proto::wire::{
    AccountSeal, MAX_NEIGHBOR_COUNT, MeshNotice, Notice, RosterEntry, RosterState, RosterUpdate,
};
use proofcast_proto::{ControlStream, PeerId, PublicKey, Slot, Time, Urgency, millis};

use super::block_plan::{MIN_MESH_RATIO, TeamLoad};
use super::mesh_budget::MeshBudget;
use super::mesh_log::MeshLog;
use super::mesh_queue::MeshQueue;
use super::neighbor_graph::{EdgeChange, NeighborGraph};
use crate::slot_map::SlotMap;

/// With IPv6 addresses, this many entries take just over half of [`ControlStream::MAX_MESSAGE_SIZE`],
/// and their account seals most of the rest.
const MAX_ENTRIES_PER_DELTA: usize = 120;

/// A team whose mesh takes longer to send with all its spare uplink has none.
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

/// What a takeover costs for each member: the announcements, the pongs, and its part of the backlog's turns.
const TAKEOVER_SIZE: usize = 1_500;

/// Assumed until the first plan: eight streams of 0.6 Mb/s.
const LOWEST_UPLINK_KBPS: u32 = 5_000;

/// After a takeover of 3 s, this still leaves an expulsion time within promise 2.
const MAX_EXPULSION_DELAY: Duration = millis(1_200);

/// Notices that share their segments, and how soon their loss must be detected.
pub type RosterDelta = (Vec<Notice>, Urgency);

pub struct RosterLog {
    mesh_budget: MeshBudget,
    /// Whether the members without a peer limit are to see each other.
    has_mesh: bool,
    entries: SlotMap<RosterEntry>,
    queue: MeshQueue,
    mesh: MeshLog,
    bulletin_key: PublicKey,
    /// It starts at a random value, so that the subscriptions of two splitters differ.
    last_subscription: u32,
    /// Of the members that have been sent a snapshot.
    cursors: SlotMap<Cursor>,
    /// The members whose next delta must not wait for their visit.
    urgent_slots: BTreeSet<Slot>,
    /// The team's share, as of the last plan.
    uplink_kbps: u32,
    /// Proven forgers, and when the members without a snapshot are told of them.
    deferred_expulsions: Vec<(Time, Vec<PeerId>)>,
}

struct Cursor {
    is_bounded: bool,
    /// The neighbors that the member holds, each with the revision of its entry.
    sent_neighbors: Vec<(Slot, u32)>,
    /// The current and former neighbors whose changes have not been sent.
    changed_neighbors: Vec<Slot>,
    is_urgent: bool,
    delta_sent_at: Time,
}

impl RosterLog {
    /// `bulletin_key` must be random.
    pub fn new(bulletin_key: PublicKey) -> Self {
        Self {
            mesh_budget: MeshBudget::default(),
            has_mesh: true,
            entries: SlotMap::default(),
            queue: MeshQueue::default(),
            mesh: MeshLog::default(),
            bulletin_key,
            last_subscription: u32::from_le_bytes(std::array::from_fn(|index| {
                bulletin_key.0[index]
            })),
            cursors: SlotMap::default(),
            urgent_slots: BTreeSet::new(),
            uplink_kbps: LOWEST_UPLINK_KBPS,
            deferred_expulsions: Vec::new(),
        }
    }

    pub fn mesh(&self) -> &MeshLog {
        &self.mesh
    }

    pub fn mesh_mut(&mut self) -> &mut MeshLog {
        &mut self.mesh
    }

    /// Sets the budget for the entries of the mesh, and decides whether the team has one.
    pub fn set_load(&mut self, now: Time, load: TeamLoad) {
        self.uplink_kbps = load.uplink_kbps as u32;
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
    /// Returns their slots.
    pub fn admit_newcomers(&mut self, now: Time, is_mesh_running: bool) -> Vec<Slot> {
        let allowance = is_mesh_running.then(|| {
            let mut lags = Vec::from_iter(
                (self.cursors.iter()).filter_map(|(slot, _)| self.mesh.count_new_changes(slot)),
            );
            let mesh_size = lags.len();
            // Otherwise entries are waiting for the budget.
            if mesh_size == 0 || self.mesh_budget.is_in_demand(now) {
                return 0;
            }
            let window = (compute_max_lag(mesh_size) as f64 * MAX_TYPICAL_LAG_RATIO) as usize;
            window.saturating_sub(*lags.select_nth_unstable(mesh_size / 2).1)
        });
        let slots = self.queue.release_members(now, allowance);
        for slot in &slots {
            self.update_mesh_entry(*slot);
            self.urgent_slots.insert(*slot);
        }
        slots
    }

    pub fn queue(&self) -> &MeshQueue {
        &self.queue
    }

    /// A member that is to wait must be queued before its first [`Self::set_entry`].
    pub fn queue_mut(&mut self) -> &mut MeshQueue {
        &mut self.queue
    }

    /// Lets the member in `slot`, which has just been inserted, enter the mesh at once.
    pub fn skip_queue(&mut self, slot: Slot) {
        self.queue.remove_member(slot);
        self.update_mesh_entry(slot);
    }

    /// Returns whether the member in `slot` lacks too much of the mesh to relay to it.
    pub fn is_lagging(&self, slot: Slot) -> bool {
        !self.has_mesh
            || (self.has_snapshot(slot)
                && (self.mesh.count_lacking_changes(slot))
                    .is_none_or(|count| count > compute_max_lag(self.entries.len())))
    }

    /// Returns the neighbors that `resume` claims, and whose current revision it knows. Revisions are
    /// random, so a false claim reveals no address.
    pub fn list_claimed_neighbors(&self, resume: &RosterState) -> Vec<Slot> {
        let claims = resume.neighbors.iter().filter(|(slot, revision)| {
            (self.entries.get(*slot)).is_some_and(|entry| entry.revision == *revision)
        });
        claims.map(|(slot, _)| *slot).collect()
    }

    /// Returns whether the member in `slot` is known to see only its current neighbors.
    pub fn sees_only_neighbors(&self, slot: Slot) -> bool {
        self.has_snapshot(slot) && !self.mesh.is_subscribed(slot)
    }

    /// A member without a snapshot has just been taken over, and the answer to its roster state removes the forgers
    /// anyway. Returns for how long their announcement to such members waits behind the takeover's traffic.
    pub fn defer_expulsions(
        &mut self,
        now: Time,
        peer_ids: &[PeerId],
        member_count: usize,
    ) -> Duration {
        let waiting_count = member_count.saturating_sub(self.cursors.len());
        let duration = compute_send_duration(waiting_count * TAKEOVER_SIZE, self.uplink_kbps);
        if duration <= ControlStream::DEFAULT_TIMEOUT {
            return Duration::ZERO;
        }
        let delay = duration.min(MAX_EXPULSION_DELAY);
        (self.deferred_expulsions).push((now + delay, peer_ids.to_vec()));
        delay
    }

    pub fn poll_deferred_expulsions(&mut self, now: Time) -> Option<Vec<PeerId>> {
        let mut due = (self.deferred_expulsions).extract_if(.., |(due_at, _)| now >= *due_at);
        Some(due.next()?.1)
    }

    pub fn set_entry(&mut self, slot: Slot, entry: Option<RosterEntry>, graph: &NeighborGraph) {
        let previous = self.entries.remove(slot);
        if let Some(entry) = entry {
            self.entries.insert(slot, entry);
        }
        if previous == entry {
            return;
        }
        self.update_mesh_entry(slot);
        if let (Some(cursor), None) = (self.cursors.get_mut(slot), previous) {
            cursor.is_urgent = true;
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

    pub fn remove_member(&mut self, slot: Slot, graph: &NeighborGraph) {
        self.clear_cursor(slot);
        self.set_entry(slot, None, graph);
        self.queue.remove_member(slot);
    }

    /// Stops the deltas to every member until its next snapshot.
    pub fn clear_cursors(&mut self) {
        self.cursors = SlotMap::default();
        self.mesh.clear_subscriptions();
        self.queue.suspend_admission();
        self.urgent_slots.clear();
    }

    /// Returns the neighbors of the member with the slot and nonce `own_entry`, or only their differences
    /// from `resume`. The deltas that follow have the mesh.
    pub fn create_snapshot(
        &mut self,
        own_entry: (Slot, u32),
        is_bounded: bool,
        resume: Option<&RosterState>,
        graph: &NeighborGraph,
    ) -> Vec<Notice> {
        let slot = own_entry.0;
        let claims = resume.iter().flat_map(|resume| &resume.neighbors);
        let sent_neighbors = Vec::from_iter(claims.copied().take(MAX_NEIGHBOR_COUNT));
        let is_unchanged = |other: &Slot| {
            let revision = self.entries.get(*other).map(|entry| entry.revision);
            graph.get_quotas(slot, *other).is_some()
                && revision.is_some_and(|revision| sent_neighbors.contains(&(*other, revision)))
        };
        let slots =
            (sent_neighbors.iter().map(|(other, _)| *other)).chain(graph.list_neighbors(slot));
        let changed_slots = BTreeSet::from_iter(slots.filter(|other| !is_unchanged(other)));
        let cursor = Cursor {
            is_bounded,
            sent_neighbors,
            changed_neighbors: Vec::from_iter(changed_slots),
            is_urgent: false,
            delta_sent_at: Time::MIN,
        };
        self.cursors.insert(slot, cursor);
        self.mesh.unsubscribe_member(slot);
        let update = RosterUpdate {
            own_entry: Some(own_entry),
            is_snapshot: resume.is_none(),
            ..self.take_neighbor_changes(slot, graph)
        };
        let revisions = resume.map_or(&[][..], |resume| &resume.revisions);
        let mesh_notice = match self.sees_mesh(slot, !revisions.is_empty()) {
            true => Some(self.subscribe_member(slot, revisions)),
            false => (!revisions.is_empty()).then_some(MeshNotice::Stop),
        };
        Vec::from_iter(std::iter::once(Notice::Roster(update)).chain(mesh_notice.map(Notice::Mesh)))
    }

    /// Returns whether the member in `slot` has been sent a snapshot on its current stream.
    pub fn has_snapshot(&self, slot: Slot) -> bool {
        self.cursors.get(slot).is_some()
    }

    /// Returns whether the member in `slot` is to get a delta as soon as its stream has capacity.
    pub fn is_delta_due(&self, slot: Slot) -> bool {
        (self.cursors.get(slot)).is_some_and(|cursor| cursor.is_urgent)
            || self.mesh.is_catching_up(slot)
    }

    /// Stops the deltas to the member in `slot` until its next snapshot.
    pub fn clear_cursor(&mut self, slot: Slot) {
        self.cursors.remove(slot);
        self.mesh.unsubscribe_member(slot);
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
            cursor.delta_sent_at <= now - interval || self.mesh.is_catching_up(slot)
        })
    }

    /// Returns the next changes for the member in `slot`. However often a slot has changed, it
    /// appears once.
    pub fn poll_delta(
        &mut self,
        now: Time,
        slot: Slot,
        graph: &NeighborGraph,
    ) -> Option<RosterDelta> {
        self.cursors.get_mut(slot)?.is_urgent = false;
        let update = self.take_neighbor_changes(slot, graph);
        let max_count = MAX_ENTRIES_PER_DELTA - update.entries.len();
        let mut notices =
            Vec::from_iter((update != RosterUpdate::default()).then_some(Notice::Roster(update)));
        // A lost edge is one of many, and the next ping shows the loss. So only an expulsion is acknowledged.
        let mut is_urgent = false;
        let is_subscribed = self.mesh.is_subscribed(slot);
        match (self.sees_mesh(slot, is_subscribed), is_subscribed) {
            (true, false) => notices.push(Notice::Mesh(self.subscribe_member(slot, &[]))),
            (false, true) => {
                self.mesh.unsubscribe_member(slot);
                notices.push(Notice::Mesh(MeshNotice::Stop));
                // The member gets no more expulsions of the mesh.
                is_urgent = true;
            }
            _ => {}
        }
        let take_budget = |count| self.mesh_budget.try_take(now, count);
        if let Some((changes, has_expulsion)) = self.mesh.poll_changes(slot, max_count, take_budget)
        {
            notices.push(Notice::Mesh(MeshNotice::Changes(changes)));
            is_urgent |= has_expulsion;
        }
        if notices.is_empty() {
            return None;
        }
        self.cursors[slot].delta_sent_at = now;
        self.urgent_slots.remove(&slot);
        Some(match is_urgent {
            true => (notices, Urgency::Urgent(ControlStream::DEFAULT_TIMEOUT)),
            false => (notices, Urgency::Routine),
        })
    }

    /// A member without a proven address has no use for the mesh, but keeps one that it holds.
    fn sees_mesh(&self, slot: Slot, holds_mesh: bool) -> bool {
        self.has_mesh
            && !self.cursors[slot].is_bounded
            && !self.queue.is_waiting(slot)
            && (holds_mesh || self.entries.get(slot).is_some())
    }

    fn subscribe_member(&mut self, slot: Slot, held_revisions: &[u32]) -> MeshNotice {
        self.last_subscription = self.last_subscription.wrapping_add(1);
        MeshNotice::Start {
            subscription: self.last_subscription,
            key: self.bulletin_key,
            removed_slots: (self.mesh).subscribe_member(
                slot,
                self.last_subscription,
                held_revisions,
            ),
        }
    }

    /// A neighbor whose entry the member in `slot` holds takes 4 bytes, and one that came and went none.
    fn take_neighbor_changes(&mut self, slot: Slot, graph: &NeighborGraph) -> RosterUpdate {
        let (cursor, mut update) = (&mut self.cursors[slot], RosterUpdate::default());
        // Removals come first, so that the member never holds more than its limit.
        (cursor.changed_neighbors).sort_by_key(|other| graph.get_quotas(slot, *other).is_some());
        for other in cursor.changed_neighbors.drain(..) {
            let sent = (cursor.sent_neighbors).extract_if(.., |(sent, _)| *sent == other);
            let sent_revision = sent.last().map(|(_, revision)| revision);
            let Some((entry, quotas)) = self.entries.get(other).zip(graph.get_quotas(slot, other))
            else {
                update.entries.extend(sent_revision.map(|_| (other, None)));
                continue;
            };
            cursor.sent_neighbors.push((other, entry.revision));
            if sent_revision == Some(entry.revision) {
                update.quotas.push((other, quotas));
            } else {
                let entry = RosterEntry {
                    is_bounded: entry.is_bounded || cursor.is_bounded,
                    quotas: Some(quotas),
                    ..*entry
                };
                update.entries.push((other, Some(entry)));
            }
        }
        update
    }

    fn update_mesh_entry(&mut self, slot: Slot) {
        let entry = (self.entries.get(slot))
            .filter(|entry| !entry.is_bounded && !self.queue.is_waiting(slot));
        self.mesh.set_entry(slot, entry.copied());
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

/// Returns how many of `entry_count` entries a relay may lack.
fn compute_max_lag(entry_count: usize) -> usize {
    MAX_NEIGHBOR_COUNT.max(entry_count / 5)
}

#[cfg(test)]
mod tests;
