//! The versioned roster of a team's mesh, and how far each member has it.
//!
//! A member first gets the whole log on its control stream. Then it *follows* the bulletins, which its
//! teammates pass on, and its pings acknowledge them. What a ping lacks goes on the control stream again.
//! journal/bulletins.md has the measurements.

use std::collections::VecDeque;
use std::time::Duration;

use proofcast_proto::wire::{
    BanStage, Bulletin, Expulsion, MeshChanges, MeshPosition, RosterEntry, encode_message,
};
use proofcast_proto::{PeerId, Slot, Time, millis};

use crate::slot_map::SlotMap;

/// Each change is in this many consecutive bulletins. If a third of the relays withhold them, a member
/// misses one change in 700.
const REPETITION_COUNT: usize = 6;

/// The ping interval while expulsions await their acknowledgements. It costs fewer packets than their retries would.
const EXPULSION_PING_INTERVAL: Duration = millis(2_000);

/// A member that has not acknowledged an expulsion by then gets it on its control stream. With the wait of a
/// reporter and that for a durable ban, 1.3 s of promise 2 remain.
const EXPULSION_RETRY_DELAY: Duration = EXPULSION_PING_INTERVAL.saturating_add(millis(300));

/// A fifth of the largest team.
const MAX_EXPELLED_COUNT: usize = 200;

/// The versions and the lengths of the lists in [`MeshChanges`].
const CHANGES_HEADER_SIZE: usize = 24;

/// Exceeds the slots of the largest team with its absent members, and bounds the answer to a false claim.
const MAX_SLOT_COUNT: usize = 1_300;

#[derive(Default)]
pub struct MeshLog {
    entries: SlotMap<RosterEntry>,
    /// The last change of each slot and each recent expulsion, by ascending version.
    changes: Vec<(u64, Change)>,
    version: u64,
    /// Of the last removal of an expelled member.
    removal_version: u64,
    /// The latest expelled members, newest first. A ban may be confirmed before it is announced.
    expelled: VecDeque<Expulsion>,
    /// The expulsions that members may lack, oldest first.
    retries: VecDeque<Retry>,
    /// The version at each of the last rounds of bulletins, oldest first.
    round_versions: VecDeque<u64>,
    /// Whether the last round had bulletins for all of its changes.
    is_publishing: bool,
    /// As of the last round for which that held.
    published_version: u64,
    cursors: SlotMap<Cursor>,
}

#[derive(Clone, Copy, PartialEq)]
enum Change {
    Entry(Slot),
    Expulsion(Expulsion),
}

struct Retry {
    due_at: Time,
    version: u64,
    peer_ids: Vec<PeerId>,
}

struct Cursor {
    subscription: u32,
    /// The version at the start of the subscription.
    start_version: u64,
    /// The revisions that the member held then, until it has reached that version.
    held_revisions: Vec<u32>,
    /// The member has acknowledged it, or its control stream carries it.
    sent_version: u64,
    is_following: bool,
}

impl MeshLog {
    pub fn subscriber_count(&self) -> usize {
        self.cursors.len()
    }

    pub fn is_subscribed(&self, slot: Slot) -> bool {
        self.cursors.get(slot).is_some()
    }

    /// Returns whether the member in `slot` has had every bulletin so far, as far as its pings show.
    pub fn is_following(&self, slot: Slot) -> bool {
        (self.cursors.get(slot)).is_some_and(|cursor| cursor.is_following)
    }

    /// Returns whether the member in `slot` needs no changes on its control stream.
    pub fn gets_bulletins(&self, slot: Slot) -> bool {
        self.is_publishing && self.is_following(slot)
    }

    /// Returns whether the member in `slot` lacks entries from before its subscription.
    pub fn is_catching_up(&self, slot: Slot) -> bool {
        (self.cursors.get(slot)).is_some_and(|cursor| cursor.sent_version < cursor.start_version)
    }

    /// Returns how many changes the member in `slot` lacks, or `None` without a subscription.
    pub fn count_lacking_changes(&self, slot: Slot) -> Option<usize> {
        let cursor = self.cursors.get(slot)?;
        let published_version = self.published_version * u64::from(cursor.is_following);
        Some((self.select_changes(cursor.sent_version.max(published_version))).len())
    }

    /// The same without the entries from before its subscription.
    pub fn count_new_changes(&self, slot: Slot) -> Option<usize> {
        let new_count = self
            .select_changes(self.cursors.get(slot)?.start_version)
            .len();
        Some(self.count_lacking_changes(slot)?.min(new_count))
    }

    pub fn set_entry(&mut self, slot: Slot, entry: Option<RosterEntry>) {
        let previous = self.entries.remove(slot);
        if let Some(entry) = entry {
            self.entries.insert(slot, entry);
        }
        if previous != entry {
            self.replace_change(Change::Entry(slot), Change::Entry(slot));
        }
    }

    /// Call it after the entry of the expelled member has been removed.
    pub fn record_removal(&mut self, peer_id: PeerId) {
        self.expelled.truncate(MAX_EXPELLED_COUNT - 1);
        self.expelled.push_front(Expulsion {
            peer_id,
            stage: BanStage::Enforced,
        });
        self.removal_version = self.version;
    }

    /// Returns whether [`Self::record_removal`] has been called for `peer_id` recently.
    pub fn has_removal(&self, peer_id: PeerId) -> bool {
        (self.expelled.iter()).any(|expulsion| expulsion.peer_id == peer_id)
    }

    /// Announces that the splitter has a proof against `peer_id`.
    pub fn record_proof(&mut self, peer_id: PeerId) {
        if self.is_publishing {
            let change = Change::from_ban(peer_id, BanStage::Proven);
            self.replace_change(change, change);
        }
    }

    /// Announces proven forgers to the members for which [`Self::gets_bulletins`] holds.
    pub fn record_expulsions(&mut self, now: Time, peer_ids: &[PeerId]) {
        if !self.is_publishing {
            return;
        }
        for &peer_id in peer_ids {
            let stage = (self.expelled.iter())
                .find(|other| other.peer_id == peer_id)
                .map_or(BanStage::Enforced, |other| other.stage);
            let change = Change::from_ban(peer_id, stage);
            self.changes.retain(|(_, other)| *other != change);
            self.replace_change(Change::from_ban(peer_id, BanStage::Proven), change);
        }
        self.removal_version = self.version;
        self.retries.push_back(Retry {
            due_at: now + EXPULSION_RETRY_DELAY,
            version: self.version,
            peer_ids: peer_ids.to_vec(),
        });
    }

    /// Announces that the ban of a recently expelled forger is durable.
    pub fn record_confirmation(&mut self, peer_id: PeerId) {
        for expulsion in (self.expelled.iter_mut()).filter(|other| other.peer_id == peer_id) {
            expulsion.stage = BanStage::Confirmed;
        }
        let [unconfirmed, confirmed] =
            [BanStage::Enforced, BanStage::Confirmed].map(|stage| Change::from_ban(peer_id, stage));
        if self.changes.iter().any(|(_, other)| *other == unconfirmed) {
            self.replace_change(unconfirmed, confirmed);
        }
    }

    pub fn limit_ping_interval(&self, interval: Duration) -> Duration {
        match self.retries.is_empty() {
            true => interval,
            false => interval.min(EXPULSION_PING_INTERVAL),
        }
    }

    /// Returns forgers, and the members that have not acknowledged their expulsion in time.
    pub fn poll_retry(&mut self, now: Time) -> Option<(Vec<PeerId>, Vec<Slot>)> {
        let retry = self.retries.pop_front_if(|retry| now >= retry.due_at)?;
        // A confirmation moves an expulsion to a later version, which the member then needs.
        let mut version = retry.version;
        self.changes.retain(|(change_version, change)| {
            let is_retried = matches!(change, Change::Expulsion(expulsion) if retry.peer_ids.contains(&expulsion.peer_id));
            version = version.max(change_version * u64::from(is_retried));
            !is_retried
        });
        let cursors = (self.cursors.iter())
            .filter(|(_, cursor)| cursor.start_version.max(cursor.sent_version) < version);
        Some((retry.peer_ids, cursors.map(|(slot, _)| slot).collect()))
    }

    /// Starts the member in `slot` at version 0. Returns the slots of `held_revisions` that it must empty.
    pub fn subscribe_member(
        &mut self,
        slot: Slot,
        subscription: u32,
        held_revisions: &[u32],
    ) -> Vec<Slot> {
        let mut held_revisions =
            held_revisions[..held_revisions.len().min(MAX_SLOT_COUNT)].to_vec();
        let mut removed_slots = Vec::new();
        for (revision, slot) in held_revisions.iter_mut().zip((0..).map(Slot)) {
            if *revision != 0 && *revision != self.get_revision(slot) {
                *revision = 0;
                removed_slots.push(slot);
            }
        }
        let cursor = Cursor {
            subscription,
            start_version: self.version,
            held_revisions,
            sent_version: 0,
            is_following: false,
        };
        self.cursors.insert(slot, cursor);
        removed_slots
    }

    pub fn unsubscribe_member(&mut self, slot: Slot) {
        self.cursors.remove(slot);
    }

    pub fn clear_subscriptions(&mut self) {
        (self.cursors, self.is_publishing) = (SlotMap::default(), false);
    }

    /// Takes the position in a ping. A false one harms only its sender. `can_follow` is false for a
    /// member that few relays reach.
    pub fn handle_position(
        &mut self,
        slot: Slot,
        position: Option<MeshPosition>,
        can_follow: bool,
    ) {
        let window_start = self.get_window_start();
        if let Some(cursor) = self.cursors.get_mut(slot) {
            let position = position.filter(|position| position.subscription == cursor.subscription);
            if let Some(position) = position.filter(|position| position.version <= self.version) {
                cursor.sent_version = cursor.sent_version.max(position.version);
            }
            cursor.is_following = can_follow
                && position.is_some()
                && cursor.sent_version >= window_start.max(cursor.start_version);
        }
    }

    /// Returns the next changes for the control stream of the member in `slot`, and whether they remove
    /// an expelled member. `take_budget` gets their count, which is at most `max_count`.
    pub fn poll_changes(
        &mut self,
        slot: Slot,
        max_count: usize,
        take_budget: impl FnOnce(usize) -> bool,
    ) -> Option<(MeshChanges, bool)> {
        let cursor = (self.cursors.get(slot))
            .filter(|cursor| cursor.sent_version < self.version && !self.gets_bulletins(slot))?;
        // A bulletin from before the subscription, late or replayed, can fill a slot that is empty now.
        let is_needed = |(version, change): &&(u64, Change)| {
            *version > cursor.start_version
                || matches!(*change, Change::Entry(other) if self.entries.get(other).is_none()
                    || Some(&self.get_revision(other)) != cursor.held_revisions.get(usize::from(other.0)))
        };
        let needed = self
            .select_changes(cursor.sent_version)
            .iter()
            .filter(is_needed);
        let count = needed.clone().take(max_count + 1).count();
        if count > 0 && !take_budget(count.min(max_count)) {
            return None;
        }
        let mut changes = create_empty_changes(cursor.sent_version);
        needed
            .take(max_count)
            .for_each(|change| self.append_change(&mut changes, *change));
        if count <= max_count {
            changes.version = self.version;
        }
        let is_urgent = cursor.sent_version.max(cursor.start_version) < self.removal_version;
        let cursor = &mut self.cursors[slot];
        cursor.sent_version = changes.version;
        if cursor.sent_version >= cursor.start_version {
            cursor.held_revisions = Vec::new();
        }
        Some((changes, is_urgent))
    }

    /// Returns the bodies of the next round of bulletins. If they exceed `max_count`, it returns none, and
    /// every member gets the changes on its control stream until a later round fits.
    pub fn publish_round(&mut self, max_count: usize) -> Vec<MeshChanges> {
        if self.round_versions.len() > REPETITION_COUNT {
            self.round_versions.pop_front();
        }
        self.round_versions.push_back(self.version);
        let window_start = self.get_window_start();
        // No expulsion replaces the proof against a forger that has left.
        self.changes.retain(|(version, change)| {
            *version > window_start
                || !matches!(change, Change::Expulsion(expulsion) if expulsion.stage == BanStage::Proven)
        });
        let bodies = (max_count > 0).then(|| self.split_changes(window_start));
        let Some(bodies) = bodies.filter(|bodies| bodies.len() <= max_count) else {
            self.is_publishing = false;
            return Vec::new();
        };
        if !self.is_publishing && self.published_version < window_start {
            for cursor in self.cursors.values_mut() {
                cursor.is_following &= cursor.sent_version >= window_start;
            }
        }
        (self.is_publishing, self.published_version) = (true, self.version);
        bodies
    }

    /// The bulletins of the last round have the changes after this version.
    fn get_window_start(&self) -> u64 {
        self.round_versions.front().copied().unwrap_or(0)
    }

    fn split_changes(&self, after_version: u64) -> Vec<MeshChanges> {
        let (mut bodies, mut size) = (Vec::<MeshChanges>::new(), Bulletin::MAX_BODY_SIZE);
        for &(version, change) in self.select_changes(after_version) {
            let change_size = match change {
                Change::Entry(slot) => encode_message(&(slot, self.entries.get(slot))).len(),
                Change::Expulsion(expulsion) => encode_message(&expulsion).len(),
            };
            if size + change_size > Bulletin::MAX_BODY_SIZE {
                let after_version = bodies.last().map_or(after_version, |body| body.version);
                bodies.push(create_empty_changes(after_version));
                size = CHANGES_HEADER_SIZE;
            }
            size += change_size;
            let body = bodies.last_mut().expect("the first change starts a body");
            self.append_change(body, (version, change));
        }
        bodies
    }

    fn append_change(&self, changes: &mut MeshChanges, (version, change): (u64, Change)) {
        changes.version = version;
        match change {
            Change::Entry(slot) => (changes.entries).push((slot, self.entries.get(slot).copied())),
            Change::Expulsion(expulsion) => changes.expulsions.push(expulsion),
        }
    }

    fn replace_change(&mut self, previous: Change, change: Change) {
        self.version += 1;
        self.changes.retain(|(_, other)| *other != previous);
        self.changes.push((self.version, change));
    }

    fn select_changes(&self, after_version: u64) -> &[(u64, Change)] {
        &self.changes[(self.changes).partition_point(|(version, _)| *version <= after_version)..]
    }

    fn get_revision(&self, slot: Slot) -> u32 {
        self.entries.get(slot).map_or(0, |entry| entry.revision)
    }
}

impl Change {
    fn from_ban(peer_id: PeerId, stage: BanStage) -> Self {
        Self::Expulsion(Expulsion { peer_id, stage })
    }
}

fn create_empty_changes(after_version: u64) -> MeshChanges {
    MeshChanges {
        after_version,
        version: after_version,
        ..MeshChanges::default()
    }
}
