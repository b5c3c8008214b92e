//! All that a load viewer keeps of its roster: enough for a successor to send only differences.

use proofcast_proto::wire::{RosterState, RosterUpdate};

#[derive(Default)]
pub struct LightRoster(RosterState);

impl LightRoster {
    pub fn state(&self) -> &RosterState {
        &self.0
    }

    pub fn apply_update(&mut self, update: RosterUpdate) {
        let state = &mut self.0;
        if update.is_snapshot {
            *state = RosterState::default();
        }
        state.own_entry = update.own_entry.or(state.own_entry);
        for (slot, entry) in update.entries {
            let index = usize::from(slot.0);
            (state.revisions).resize(state.revisions.len().max(index + 1), 0);
            state.revisions[index] = entry.map_or(0, |entry| entry.revision);
            state.neighbors.retain(|neighbor| *neighbor != slot);
            (state.neighbors).extend(entry.and_then(|entry| entry.quotas).map(|_| slot));
        }
    }
}
