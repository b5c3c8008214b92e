//! The newcomers of a team with a running mesh, on their way into that mesh.
//!
//! A mesh breaks down if it grows faster than its members learn of the growth. So a newcomer waits
//! outside, where its neighbors supply it. journal/newcomers-and-the-mesh.md has the measurements.

use std::collections::VecDeque;
use std::time::Duration;

use proofcast_proto::{Slot, Time, millis};

use crate::slot_map::SlotMap;

/// Within this time of its entry, a member has exchanged hellos with the mesh.
const GREETING_DURATION: Duration = millis(1_200);

/// Within this time it has also measured its uplink.
const ENTRY_DURATION: Duration = millis(3_000);

#[derive(Default)]
pub struct MeshQueue {
    stages: SlotMap<Stage>,
    /// Oldest first.
    waiting_slots: VecDeque<Slot>,
    /// How many more may enter before the next block, or `None` while no mesh is running.
    allowance: Option<usize>,
}

#[derive(Clone, Copy, PartialEq)]
enum Stage {
    Waiting,
    EnteredAt(Time),
}

impl MeshQueue {
    pub fn waiting_count(&self) -> usize {
        self.waiting_slots.len()
    }

    pub fn is_waiting(&self, slot: Slot) -> bool {
        self.stages.get(slot) == Some(&Stage::Waiting)
    }

    /// Returns whether the member in `slot` waits, or may be unable to relay yet.
    pub fn is_newcomer(&self, now: Time, slot: Slot) -> bool {
        !self.has_entered_by(now - ENTRY_DURATION, slot)
    }

    /// Returns whether every relay should know the member in `slot`.
    pub fn is_known(&self, now: Time, slot: Slot) -> bool {
        self.has_entered_by(now - GREETING_DURATION, slot)
    }

    /// A member with a peer limit never waits, because the mesh does not learn of it.
    pub fn insert_member(&mut self, now: Time, slot: Slot, is_bounded: bool) {
        let stage = match &mut self.allowance {
            None => return,
            Some(_) if is_bounded => Stage::EnteredAt(now),
            Some(0) => return self.enqueue_member(slot),
            Some(allowance) => {
                *allowance -= 1;
                Stage::EnteredAt(now)
            }
        };
        self.stages.insert(slot, stage);
    }

    pub fn enqueue_member(&mut self, slot: Slot) {
        self.stages.insert(slot, Stage::Waiting);
        self.waiting_slots.push_back(slot);
    }

    /// Continues the queue of another splitter, under which the members in `entered_slots` have lately entered.
    pub fn resume_admission(&mut self, now: Time, entered_slots: impl Iterator<Item = Slot>) {
        self.allowance = Some(0);
        for slot in entered_slots {
            if !self.is_waiting(slot) {
                self.stages.insert(slot, Stage::EnteredAt(now));
            }
        }
    }

    /// From now on only [`Self::enqueue_member`] makes a member wait.
    pub fn suspend_admission(&mut self) {
        self.allowance = None;
    }

    pub fn remove_member(&mut self, slot: Slot) {
        if self.stages.remove(slot) == Some(Stage::Waiting) {
            self.waiting_slots.retain(|waiting| *waiting != slot);
        }
    }

    /// Lets up to `allowance` members enter from now until the next call, and returns those that have waited.
    pub fn release_members(&mut self, now: Time, allowance: Option<usize>) -> Vec<Slot> {
        let count = self.waiting_count().min(allowance.unwrap_or(usize::MAX));
        self.allowance = allowance.map(|allowance| allowance - count);
        let slots = Vec::from_iter(self.waiting_slots.drain(..count));
        for slot in &slots {
            self.stages[*slot] = Stage::EnteredAt(now);
        }
        slots
    }

    fn has_entered_by(&self, time: Time, slot: Slot) -> bool {
        (self.stages.get(slot)).is_none_or(
            |stage| matches!(stage, Stage::EnteredAt(entered_at) if *entered_at <= time),
        )
    }
}
