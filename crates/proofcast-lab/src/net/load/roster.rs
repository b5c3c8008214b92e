//! All that a load viewer keeps of its roster: enough for a successor to send only differences.

use proofcast_proto::Slot;
use proofcast_proto::wire::{MeshNotice, MeshPosition, RosterState, RosterUpdate};

#[derive(Default)]
pub struct LightRoster {
    state: RosterState,
    position: Option<MeshPosition>,
}

impl LightRoster {
    pub fn state(&self) -> &RosterState {
        &self.state
    }

    /// Load viewers pass no bulletins on, so the splitter repairs each change as it would after a partition.
    pub fn position(&self) -> Option<MeshPosition> {
        self.position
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

    pub fn apply_mesh_notice(&mut self, notice: MeshNotice) {
        match notice {
            MeshNotice::Start {
                subscription,
                removed_slots,
                ..
            } => {
                self.position = Some(MeshPosition {
                    subscription,
                    version: 0,
                });
                (removed_slots.into_iter()).for_each(|slot| self.set_revision(slot, 0));
            }
            MeshNotice::Stop => (self.state.revisions, self.position) = (Vec::new(), None),
            MeshNotice::Changes(changes) => {
                (self.position.iter_mut()).for_each(|position| position.version = changes.version);
                for (slot, entry) in changes.entries {
                    self.set_revision(slot, entry.map_or(0, |entry| entry.revision));
                }
            }
            MeshNotice::Turn(..) => {}
        }
    }

    fn set_revision(&mut self, slot: Slot, revision: u32) {
        let (revisions, index) = (&mut self.state.revisions, usize::from(slot.0));
        revisions.resize(revisions.len().max(index + 1), 0);
        revisions[index] = revision;
    }
}
