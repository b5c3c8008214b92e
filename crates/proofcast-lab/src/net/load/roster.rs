//! All that a load viewer keeps of its roster: enough for a successor to send only differences.

use std::sync::Mutex;

use proofcast_proto::wire::{MeshNotice, MeshPosition, RosterState, RosterUpdate};
use proofcast_proto::{PublicKey, Slot};

use super::bulletins::SharedBulletins;
use crate::sync::lock_mutex;

#[derive(Default)]
pub struct LightRoster {
    state: RosterState,
    /// With the bulletin key.
    position: Option<(PublicKey, MeshPosition)>,
}

impl LightRoster {
    pub fn create_state(&mut self, bulletins: &Mutex<SharedBulletins>) -> RosterState {
        if self.position.is_some() {
            (lock_mutex(bulletins).list_revisions())
                .for_each(|(slot, revision)| self.set_revision(slot, revision));
        }
        self.state.clone()
    }

    /// Returns the position after the bulletins that teammates would have passed on.
    pub fn advance_position(&mut self, bulletins: &Mutex<SharedBulletins>) -> Option<MeshPosition> {
        let (key, position) = self.position.as_mut()?;
        position.version = lock_mutex(bulletins).advance_version(*key, position.version);
        Some(*position)
    }

    pub fn apply_update(&mut self, update: RosterUpdate) {
        if update.is_snapshot {
            *self = Self::default();
        }
        let state = &mut self.state;
        state.own_entry = update.own_entry.or(state.own_entry);
        for (slot, entry) in update.entries {
            state.neighbors.retain(|(neighbor, _)| *neighbor != slot);
            (state.neighbors).extend(entry.map(|entry| (slot, entry.revision)));
        }
    }

    pub fn apply_mesh_notice(&mut self, notice: MeshNotice, bulletins: &Mutex<SharedBulletins>) {
        match notice {
            MeshNotice::Start {
                subscription,
                key,
                removed_slots,
            } => {
                self.position = Some((
                    key,
                    MeshPosition {
                        subscription,
                        version: 0,
                    },
                ));
                (removed_slots.into_iter()).for_each(|slot| self.set_revision(slot, 0));
            }
            MeshNotice::Stop => (self.state.revisions, self.position) = (Vec::new(), None),
            MeshNotice::Changes(changes) => {
                (self.position.iter_mut()).for_each(|(_, position)| {
                    position.version = position.version.max(changes.version)
                });
                for (slot, entry) in changes.entries {
                    self.set_revision(slot, entry.map_or(0, |entry| entry.revision));
                }
            }
            MeshNotice::Turn(bulletin, _) => {
                if let Some(((key, _), changes)) = self.position.zip(bulletin.decode_unverified()) {
                    lock_mutex(bulletins).record_changes(key, &changes);
                }
            }
        }
    }

    fn set_revision(&mut self, slot: Slot, revision: u32) {
        let (revisions, index) = (&mut self.state.revisions, usize::from(slot.0));
        revisions.resize(revisions.len().max(index + 1), 0);
        revisions[index] = revision;
    }
}
