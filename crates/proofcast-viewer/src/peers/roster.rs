//! The two sources of a viewer's teammates: its neighbors, and the versioned roster of the mesh.
//!
//! Neighbors come in order on the control stream. Changes of the mesh also come from teammates, in any
//! order. Each has its own table, and a neighbor's entry overrides that of the mesh.

use std::collections::BTreeSet;

use litemap::LiteMap;
use proofcast_proto::wire::{
    Bulletin, Expulsion, MeshChanges, MeshNotice, MeshPosition, RosterEntry, RosterState,
    RosterUpdate, Slice,
};
use proofcast_proto::{DatagramOutcome, PublicKey, Slot, StreamId};

/// The bulletins that wait for an earlier one. It exceeds two rounds at the highest stream rate.
const MAX_PENDING_COUNT: usize = 24;

/// No entry has this revision, so a splitter replaces one that is claimed with it.
const INVALID_REVISION: u32 = u32::MAX;

pub(crate) struct Roster {
    stream: StreamId,
    own_entry: Option<(Slot, u32)>,
    neighbors: LiteMap<Slot, RosterEntry>,
    /// Indexed by slot.
    mesh: Vec<Option<RosterEntry>>,
    subscription: Option<Subscription>,
    bulletin_state: BulletinState,
}

/// Whose bulletins the teammates have passed on.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum BulletinState {
    None,
    FormerSplitter,
    CurrentSplitter,
}

struct Subscription {
    key: PublicKey,
    position: MeshPosition,
    /// Set from a [`RosterState`] to the next notice, so that the mesh stays as claimed.
    is_frozen: bool,
    /// Verified changes that follow a gap, by their ranges of versions.
    pending: LiteMap<(u64, u64), MeshChanges>,
    /// The teammates that have sent a bulletin with an invalid signature.
    muted_slots: BTreeSet<Slot>,
}

/// What a message changes for the viewer.
#[derive(Debug, Default, PartialEq)]
pub(crate) struct RosterEffects {
    /// Apply them first.
    pub expulsions: Vec<Expulsion>,
    /// The resulting entries of both tables together.
    pub update: RosterUpdate,
    /// A bulletin to send to a slice of the mesh.
    pub turn: Option<(Bulletin, Slice)>,
}

impl Roster {
    pub fn new(stream: StreamId) -> Self {
        Self {
            stream,
            own_entry: None,
            neighbors: LiteMap::new(),
            mesh: Vec::new(),
            subscription: None,
            bulletin_state: BulletinState::None,
        }
    }

    pub fn get_position(&self) -> Option<MeshPosition> {
        Some(self.subscription.as_ref()?.position)
    }

    pub fn bulletin_state(&self) -> BulletinState {
        self.bulletin_state
    }

    /// A new splitter has no bulletins until most members have compared their rosters with it.
    pub fn interrupt_bulletins(&mut self) {
        if self.bulletin_state == BulletinState::CurrentSplitter {
            self.bulletin_state = BulletinState::FormerSplitter;
        }
    }

    /// Returns the members of the mesh, who alone may read its bulletins.
    pub fn list_mesh_slots(&self) -> impl Iterator<Item = Slot> {
        (self.mesh.iter().zip(0..=u16::MAX)).filter_map(|(entry, index)| entry.map(|_| Slot(index)))
    }

    /// Returns the claim for a new control stream. A slot for which `is_in_use` is false has been emptied
    /// by the viewer itself, so the splitter is to send it again.
    pub fn create_state(&mut self, is_in_use: impl Fn(Slot) -> bool) -> RosterState {
        if let Some(subscription) = &mut self.subscription {
            subscription.is_frozen = true;
        }
        let get_claim = |slot, entry: &RosterEntry| match is_in_use(slot) {
            true => entry.revision,
            false if self.own_entry.is_some_and(|(own, _)| own == slot) => entry.revision,
            false => INVALID_REVISION,
        };
        RosterState {
            own_entry: self.own_entry,
            revisions: (self.mesh.iter().zip(0..=u16::MAX))
                .map(|(entry, index)| entry.map_or(0, |entry| get_claim(Slot(index), &entry)))
                .collect(),
            neighbors: (self.neighbors.iter())
                .map(|(slot, entry)| (*slot, get_claim(*slot, entry)))
                .collect(),
        }
    }

    /// Takes the next change of the neighbors.
    pub fn handle_update(&mut self, mut update: RosterUpdate) -> RosterEffects {
        if update.is_snapshot {
            *self = Self::new(self.stream);
        }
        self.own_entry = update.own_entry.or(self.own_entry);
        for (slot, entry) in &mut update.entries {
            match entry {
                Some(entry) => _ = self.neighbors.insert(*slot, *entry),
                None => {
                    self.neighbors.remove(slot);
                    *entry = self.mesh.get(usize::from(slot.0)).copied().flatten();
                }
            }
        }
        for (slot, quotas) in std::mem::take(&mut update.quotas) {
            if let Some(entry) = self.neighbors.get_mut(&slot) {
                entry.quotas = Some(quotas);
                update.entries.push((slot, Some(*entry)));
            }
        }
        RosterEffects {
            update,
            ..RosterEffects::default()
        }
    }

    pub fn handle_notice(&mut self, notice: MeshNotice) -> RosterEffects {
        let mut effects = RosterEffects::default();
        if let Some(subscription) = &mut self.subscription {
            subscription.is_frozen = false;
        }
        match notice {
            MeshNotice::Start {
                subscription,
                key,
                removed_slots,
            } => {
                self.interrupt_bulletins();
                self.subscription = Some(Subscription {
                    key,
                    position: MeshPosition {
                        subscription,
                        version: 0,
                    },
                    is_frozen: false,
                    pending: LiteMap::new(),
                    muted_slots: BTreeSet::new(),
                });
                for slot in removed_slots {
                    self.set_mesh_entry(slot, None, &mut effects);
                }
            }
            MeshNotice::Stop => {
                for slot in Vec::from_iter(self.list_mesh_slots()) {
                    self.set_mesh_entry(slot, None, &mut effects);
                }
                (self.mesh, self.subscription) = (Vec::new(), None);
                self.bulletin_state = BulletinState::None;
            }
            MeshNotice::Changes(changes) => self.apply_changes(changes, &mut effects),
            MeshNotice::Turn(bulletin, slice) => {
                let Some(changes) = bulletin.decode_unverified() else {
                    return effects;
                };
                let version = changes.version;
                self.apply_changes(changes, &mut effects);
                // After a gap, the viewer might send it to a member that has left. A later one is stale.
                effects.turn = (self.get_position())
                    .filter(|position| position.version >= version)
                    .map(|_| (bulletin, slice));
            }
        }
        effects
    }

    /// Takes a bulletin from the teammate in `sender`. Each costs at most one signature check, and so
    /// do all forgeries of one teammate together.
    pub fn handle_bulletin(
        &mut self,
        sender: Slot,
        bulletin: &Bulletin,
    ) -> Result<RosterEffects, DatagramOutcome> {
        let subscription = (self.subscription.as_mut())
            .filter(|subscription| {
                bulletin.names_key(subscription.key)
                    && !subscription.is_frozen
                    && !subscription.muted_slots.contains(&sender)
            })
            .ok_or(DatagramOutcome::Ignored)?;
        let changes = (bulletin.decode_unverified()).ok_or(DatagramOutcome::Malformed)?;
        if !subscription.is_new(&changes) {
            return Err(DatagramOutcome::Duplicate);
        }
        if !bulletin.is_signed_by(self.stream, subscription.key) {
            subscription.muted_slots.insert(sender);
            return Err(DatagramOutcome::Unauthenticated);
        }
        self.bulletin_state = BulletinState::CurrentSplitter;
        let mut effects = RosterEffects::default();
        self.apply_changes(changes, &mut effects);
        Ok(effects)
    }

    fn apply_changes(&mut self, mut changes: MeshChanges, effects: &mut RosterEffects) {
        effects.expulsions = std::mem::take(&mut changes.expulsions);
        let Some(mut subscription) = self.subscription.take() else {
            return;
        };
        let (pending, position) = (&mut subscription.pending, &mut subscription.position);
        pending.insert((changes.after_version, changes.version), changes);
        while let Some((&versions, _)) = pending.first()
            && versions.0 <= position.version
            && let Some(changes) = pending.remove(&versions)
        {
            if changes.version > position.version {
                position.version = changes.version;
                for (slot, entry) in changes.entries {
                    if self.set_mesh_entry(slot, entry, effects) {
                        subscription.muted_slots.remove(&slot);
                    }
                }
            }
        }
        if pending.len() > MAX_PENDING_COUNT
            && let Some((&oldest, _)) = pending.first()
        {
            pending.remove(&oldest);
        }
        self.subscription = Some(subscription);
    }

    /// Returns whether the slot has changed.
    fn set_mesh_entry(
        &mut self,
        slot: Slot,
        entry: Option<RosterEntry>,
        effects: &mut RosterEffects,
    ) -> bool {
        let index = usize::from(slot.0);
        (self.mesh).resize(self.mesh.len().max(index + 1), None);
        let is_changed = std::mem::replace(&mut self.mesh[index], entry) != entry;
        if is_changed && !self.neighbors.contains_key(&slot) {
            effects.update.entries.push((slot, entry));
        }
        is_changed
    }
}

impl Subscription {
    /// Returns whether `changes` would be applied or kept.
    fn is_new(&self, changes: &MeshChanges) -> bool {
        let range = (changes.after_version, changes.version);
        let is_displaced = changes.after_version > self.position.version
            && self.pending.len() >= MAX_PENDING_COUNT
            && self.pending.keys().next() > Some(&range);
        changes.version > self.position.version
            && !self.pending.contains_key(&range)
            && !is_displaced
    }
}

#[cfg(test)]
mod tests {
    use proofcast_proto::SecretKey;
    use proofcast_proto::wire::{BanStage, EdgeQuotas};

    use super::*;
    use crate::test_support::create_snapshot;

    const SENDER: Slot = Slot(9);

    fn create_key(seed: u8) -> SecretKey {
        SecretKey::from_bytes(&[seed; 32])
    }

    fn create_roster() -> Roster {
        let mut roster = Roster::new(StreamId::new(
            create_key(0).public_key(),
            Default::default(),
        ));
        roster.handle_notice(MeshNotice::Start {
            subscription: 1,
            key: create_key(1).public_key(),
            removed_slots: Vec::new(),
        });
        roster
    }

    fn create_entry(revision: u32) -> RosterEntry {
        RosterEntry {
            revision,
            quotas: None,
            ..create_snapshot(1).entries[0].1.unwrap()
        }
    }

    /// Returns the bulletin that gives slot 1 the revision `version`, and expels a peer.
    fn create_bulletin(roster: &Roster, version: u32) -> Bulletin {
        let changes = MeshChanges {
            after_version: u64::from(version) - 1,
            version: version.into(),
            entries: vec![(Slot(1), Some(create_entry(version)))],
            expulsions: vec![Expulsion {
                peer_id: create_key(2).public_key(),
                stage: BanStage::Enforced,
            }],
        };
        Bulletin::sign(&changes, roster.stream, &create_key(1))
    }

    fn receive_bulletin(
        roster: &mut Roster,
        version: u32,
    ) -> Result<RosterEffects, DatagramOutcome> {
        roster.handle_bulletin(SENDER, &create_bulletin(roster, version))
    }

    #[test]
    fn bulletin_after_a_gap_expels_at_once_and_its_entries_wait() {
        let mut roster = create_roster();
        let effects = receive_bulletin(&mut roster, 2).unwrap();
        assert_eq!(
            (effects.expulsions.len(), effects.update.entries),
            (1, vec![])
        );
        assert_eq!(
            receive_bulletin(&mut roster, 2),
            Err(DatagramOutcome::Duplicate)
        );
        let entries = receive_bulletin(&mut roster, 1).unwrap().update.entries;
        assert_eq!(entries.last(), Some(&(Slot(1), Some(create_entry(2)))));
        assert_eq!(
            receive_bulletin(&mut roster, 1),
            Err(DatagramOutcome::Duplicate)
        );
    }

    #[test]
    fn forged_bulletin_changes_nothing_and_mutes_only_its_sender() {
        let mut roster = create_roster();
        let genuine = create_bulletin(&roster, 1);
        let mut bytes = proofcast_proto::wire::encode_message(&genuine).to_vec();
        *bytes.iter_mut().nth_back(1).unwrap() ^= 1;
        let forged = proofcast_proto::wire::decode_message(&bytes).unwrap();
        assert_eq!(
            roster.handle_bulletin(SENDER, &forged),
            Err(DatagramOutcome::Unauthenticated)
        );
        assert_eq!(
            roster.handle_bulletin(SENDER, &genuine),
            Err(DatagramOutcome::Ignored)
        );
        assert_eq!(roster.get_position().unwrap().version, 0);
        assert!(roster.handle_bulletin(Slot(8), &genuine).is_ok());
    }

    #[test]
    fn former_neighbor_has_the_latest_entry_of_the_mesh() {
        let mut roster = create_roster();
        let neighbor = RosterEntry {
            quotas: Some(EdgeQuotas {
                download_percent: 1,
                upload_percent: 1,
            }),
            ..create_entry(7)
        };
        let create_update = |entry| RosterUpdate {
            entries: vec![(Slot(1), entry)],
            ..RosterUpdate::default()
        };
        roster.handle_update(create_update(Some(neighbor)));
        assert_eq!(receive_bulletin(&mut roster, 1).unwrap().update.entries, []);
        assert_eq!(
            roster.handle_update(create_update(None)).update,
            create_update(Some(create_entry(1)))
        );
    }

    #[test]
    fn mesh_stays_as_claimed_until_the_successor_answers() {
        let mut roster = create_roster();
        receive_bulletin(&mut roster, 1).unwrap();
        assert_eq!(roster.create_state(|_| true).revisions, [0, 1]);
        assert_eq!(
            receive_bulletin(&mut roster, 2),
            Err(DatagramOutcome::Ignored)
        );
    }
}
