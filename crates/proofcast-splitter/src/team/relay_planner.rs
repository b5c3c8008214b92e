//! Holds a team's current plan, and issues its turns in weighted round-robin order.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use proofcast_proto::Slot;
use rand::Rng;
use rand::seq::SliceRandom;

use super::block_plan::BlockPlan;
use crate::slot_map::SlotMap;

/// A turn advances its member's virtual time by this over its weight.
const STRIDE_SCALE: f64 = 1e9;

/// A stride scheduler. Positions persist across plans, so a relay with less than one turn per block
/// still gets its share.
#[derive(Default)]
pub struct RelayPlanner {
    plan: BlockPlan,
    virtual_time: u64,
    /// The virtual time of each member's next turn.
    next_turns: SlotMap<u64>,
    /// The next turn, the slot and the stride of each relay in use.
    queue: BinaryHeap<Reverse<(u64, Slot, u64)>>,
    /// The members that still await a probe, in random order.
    probe_queue: Vec<Slot>,
}

impl RelayPlanner {
    pub fn plan(&self) -> &BlockPlan {
        &self.plan
    }

    pub fn set_plan(&mut self, plan: BlockPlan, random: &mut impl Rng) {
        let now = self.virtual_time;
        let turns = plan.relays.iter().map(|&(slot, weight)| {
            let stride = (STRIDE_SCALE / weight) as u64;
            // A new relay enters at a random point of the cycle, so the order is secret.
            let next_turn = (self.next_turns.get(slot).copied())
                .filter(|next_turn| (now..=now + stride * 2).contains(next_turn))
                .unwrap_or_else(|| now + random.random_range(0..=stride));
            self.next_turns.insert(slot, next_turn);
            Reverse((next_turn, slot, stride))
        });
        self.queue = turns.collect();
        self.probe_queue.clone_from(&plan.probe_slots);
        self.probe_queue.shuffle(random);
        self.plan = plan;
    }

    pub fn remove_member(&mut self, slot: Slot) {
        self.next_turns.remove(slot);
    }

    /// Until the next plan, uses only the selected relays, unless they are no more than `min_count`.
    pub fn prefer_relays(&mut self, min_count: usize, is_selected: impl Fn(Slot) -> bool) {
        let is_selected = |Reverse((_, slot, _)): &Reverse<(u64, Slot, u64)>| is_selected(*slot);
        if self.queue.iter().filter(|turn| is_selected(turn)).count() > min_count {
            self.queue.retain(is_selected);
        }
    }

    /// Returns the relay of the next turn.
    pub fn take_turn(&mut self) -> Option<Slot> {
        let mut first = self.queue.peek_mut()?;
        let Reverse((next_turn, slot, stride)) = &mut *first;
        self.virtual_time = *next_turn;
        *next_turn += *stride;
        self.next_turns.insert(*slot, *next_turn);
        Some(*slot)
    }

    pub fn take_probe(&mut self) -> Option<Slot> {
        self.probe_queue.pop()
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    /// Returns the turns of relays with weights 1:2:5 , in 800 blocks of one turn.
    fn count_turns(preferred_slots: &[Slot]) -> [usize; 3] {
        let (mut planner, mut random) = (RelayPlanner::default(), StdRng::seed_from_u64(1));
        let relays = vec![(Slot(0), 1_000.0), (Slot(1), 2_000.0), (Slot(2), 5_000.0)];
        let plan = BlockPlan {
            relays,

            ..BlockPlan::default()
        };
        let mut counts = [0; 3];
        for _ in 0..800 {
            planner.set_plan(plan.clone(), &mut random);
            planner.prefer_relays(1, |slot| preferred_slots.contains(&slot));
            counts[usize::from(planner.take_turn().unwrap().0)] += 1;
        }
        counts
    }

    #[test]
    fn turns_follow_the_weights_across_plans() {
        assert_eq!(count_turns(&[]), [100, 200, 500]);
    }

    #[test]
    fn preference_applies_only_if_it_leaves_enough_relays() {
        assert_eq!(count_turns(&[Slot(0), Slot(1)])[2], 0);
        assert_eq!(count_turns(&[Slot(0)])[2], 500);
    }
}
