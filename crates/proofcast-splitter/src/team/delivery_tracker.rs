//! Follows a team's recent blocks through their receipts: which relays failed, and what is missing.

use std::collections::BTreeMap;
use std::time::Duration;

use proofcast_proto::wire::{RECEIPT_INTERVAL, Receipt};
use proofcast_proto::{BlockId, ContentKind, SessionId, Slot, Time};

use super::dispatch::{Assignment, Dispatch, SliceOutcome};
use super::neighbor_graph::NeighborGraph;
use super::relay_score::TurnResult;

/// The weight of one turn in the team's loss estimate, which thus spans about six blocks.
const LOSS_GAIN: f64 = 0.003;

/// The same in the estimate that shows a mass failure within one block.
const RECENT_LOSS_GAIN: f64 = 0.03;

/// When more than this share of the evaluated relays fail, they have defected or crashed together.
/// They are demoted at the first failure, because each further block would be incomplete too.
const MASS_FAILURE_RATIO: f64 = 0.3;
const MIN_MASS_FAILURE_COUNT: usize = 4;

#[derive(Default)]
pub struct DeliveryTracker {
    /// Oldest first.
    dispatches: Vec<Dispatch>,
    loss_ratio: f64,
    recent_loss_ratio: f64,
    /// The turns that have been evaluated.
    turn_count: u32,
}

/// The result of one evaluation round of one block.
pub struct Evaluation {
    pub block: BlockId,
    /// The session tells a relay from a later occupant of its slot.
    pub relays: Vec<(Slot, SessionId, TurnResult)>,
    pub slices: Vec<SliceOutcome>,
}

impl DeliveryTracker {
    /// The share of a block's bursts that a typical member misses.
    pub fn loss_ratio(&self) -> f64 {
        match self.has_mass_failure() {
            true => self.loss_ratio.max(self.recent_loss_ratio),
            false => self.loss_ratio,
        }
    }

    /// Returns whether more of the latest turns have failed than any parity covers.
    pub fn has_mass_failure(&self) -> bool {
        self.recent_loss_ratio > MASS_FAILURE_RATIO
    }

    /// Returns whether enough turns have been evaluated for [`Self::loss_ratio`], which they have not after a takeover.
    pub fn is_loss_measured(&self) -> bool {
        f64::from(self.turn_count) * LOSS_GAIN >= 0.5
    }

    /// Returns the oldest block that the team lacked at last report.
    pub fn find_incomplete_block(&self) -> Option<BlockId> {
        let mut dispatches = self.dispatches.iter();
        Some(
            dispatches
                .find(|dispatch| dispatch.is_incomplete())?
                .block(),
        )
    }

    pub fn add_dispatch(&mut self, dispatch: Dispatch) {
        self.dispatches.push(dispatch);
    }

    pub fn add_assignment(&mut self, block: BlockId, assignment: Assignment) {
        if let Some(dispatch) = self
            .dispatches
            .iter_mut()
            .rfind(|dispatch| dispatch.block() == block)
        {
            dispatch.add_assignment(assignment);
        }
    }

    /// Takes the receipts of the member in `slot`, which cover the bursts sent by `covered_until`.
    pub fn add_receipts(&mut self, slot: Slot, receipts: &[Receipt], covered_until: Time) {
        for dispatch in &mut self.dispatches {
            dispatch.add_receipt(slot, receipts, covered_until);
        }
    }

    /// Evaluates the turns on which most reporters have had the time to report.
    pub fn evaluate_blocks(
        &mut self,
        now: Time,
        median_round_trip: Duration,
        graph: &NeighborGraph,
    ) -> Vec<Evaluation> {
        let covered_until = now - (RECEIPT_INTERVAL + median_round_trip * 3 / 2);
        let evaluations = Vec::from_iter(self.dispatches.iter_mut().filter_map(|dispatch| {
            let slices = dispatch.evaluate_assignments(covered_until, graph)?;
            Some(Evaluation {
                block: dispatch.block(),
                relays: evaluate_relays(&slices),
                slices,
            })
        }));
        for outcome in evaluations.iter().flat_map(|evaluation| &evaluation.slices) {
            for (assignment, turn) in &outcome.turns {
                if assignment.kind == ContentKind::Chunk {
                    self.turn_count = self.turn_count.saturating_add(1);
                    let loss = f64::from(!turn.was_delivered);
                    self.loss_ratio += (loss - self.loss_ratio) * LOSS_GAIN;
                    self.recent_loss_ratio += (loss - self.recent_loss_ratio) * RECENT_LOSS_GAIN;
                }
            }
        }
        evaluations
    }

    /// Call it after the redispatches of a round, whose turns keep their blocks open.
    pub fn remove_finished(&mut self, now: Time) {
        self.dispatches
            .retain(|dispatch| !dispatch.is_finished(now));
    }

    pub fn clear_dispatches(&mut self) {
        self.dispatches.clear();
    }
}

/// A member's turns in one round share one result, because one outage can take them all.
fn evaluate_relays(outcomes: &[SliceOutcome]) -> Vec<(Slot, SessionId, TurnResult)> {
    let mut balances = BTreeMap::<(Slot, SessionId), i32>::new();
    let turns = outcomes.iter().flat_map(|outcome| &outcome.turns);
    for (turn, outcome) in turns.filter(|(turn, _)| !turn.is_in_grace_period) {
        *balances.entry((turn.slot, turn.session)).or_default() +=
            if outcome.was_delivered { 1 } else { -2 };
    }
    let failed_count = balances.values().filter(|balance| **balance <= 0).count();
    let is_mass_failure = failed_count >= MIN_MASS_FAILURE_COUNT
        && failed_count as f64 > balances.len() as f64 * MASS_FAILURE_RATIO;
    Vec::from_iter(balances.into_iter().map(|((slot, session), balance)| {
        let result = match balance > 0 {
            true => TurnResult::Delivered,
            false if is_mass_failure => TurnResult::FailedWithOthers,
            false => TurnResult::Failed,
        };
        (slot, session, result)
    }))
}

#[cfg(test)]
mod tests {
    use proofcast_proto::wire::Slice;
    use proofcast_proto::{ContentSet, millis};

    use super::TurnResult::{Delivered, Failed, FailedWithOthers};
    use super::*;

    const BLOCK: BlockId = BlockId(7);
    const ALL_CHUNKS: u64 = 0x3ff;

    /// Relays 0 to 9 get one chunk each, two of them parity, and relay 10 the manifest. Each group
    /// is a count of reporters and their chunk mask.
    fn evaluate_receipts(groups: &[(usize, u64)]) -> (DeliveryTracker, Evaluation) {
        let mut tracker = DeliveryTracker::default();
        tracker.add_dispatch(Dispatch::new(
            BLOCK,
            Time::ZERO + millis(1_500),
            [Slice::WHOLE_MESH].into_iter(),
            2,
        ));
        for number in 0..=10 {
            let assignment = Assignment {
                slot: Slot(number),
                session: SessionId(number.into()),
                kind: [ContentKind::Chunk, ContentKind::Manifest][usize::from(number / 10)],
                index_mask: 1 << (number % 10),
                slice: Slice::WHOLE_MESH,
                due_at: Time::ZERO,
                is_in_grace_period: false,
                reaches_only_neighbors: false,
            };
            tracker.add_assignment(BLOCK, assignment);
        }
        let masks = groups.iter().flat_map(|&(count, mask)| vec![mask; count]);
        for (chunk_mask, number) in masks.zip(100..) {
            let receipt = Receipt {
                block: BLOCK,
                chunk_mask,
                manifest_mask: (chunk_mask != 0).into(),
                held: if chunk_mask == 0 {
                    ContentSet::EMPTY
                } else {
                    ContentSet::from_chunks(chunk_mask) | ContentSet::MANIFEST
                },
                is_incomplete: chunk_mask.count_ones() < 8,
            };
            tracker.add_receipts(Slot(number), &[receipt], Time::ZERO);
        }
        assert!(
            tracker
                .evaluate_blocks(Time::ZERO, Duration::ZERO, &NeighborGraph::default())
                .is_empty()
        );
        let evaluation = tracker
            .evaluate_blocks(
                Time::ZERO + RECEIPT_INTERVAL,
                Duration::ZERO,
                &NeighborGraph::default(),
            )
            .remove(0);
        (tracker, evaluation)
    }

    fn list_failures(evaluation: &Evaluation) -> Vec<(u16, TurnResult)> {
        let results = evaluation
            .relays
            .iter()
            .map(|&(slot, _, result)| (slot.0, result));
        results.filter(|(_, result)| *result != Delivered).collect()
    }

    #[test]
    fn minority_of_liars_neither_frames_nor_covers_a_relay() {
        for false_mask in [0, ALL_CHUNKS ^ 0b110, ALL_CHUNKS, u64::MAX] {
            let (tracker, evaluation) = evaluate_receipts(&[(6, ALL_CHUNKS ^ 1), (4, false_mask)]);
            assert_eq!(list_failures(&evaluation), [(0, Failed)]);
            assert_eq!(evaluation.slices[0].missing_contents, ContentSet::EMPTY);
            assert_eq!(tracker.find_incomplete_block(), None);
        }
    }

    #[test]
    fn starved_minority_counts_fully_and_a_reporter_that_blames_many_counts_less() {
        let get_miss_ratio = |minority_mask| {
            let (_, evaluation) = evaluate_receipts(&[(6, ALL_CHUNKS), (4, minority_mask)]);
            let (_, outcome) = evaluation.slices[0].turns[0];
            assert!(outcome.was_delivered);
            outcome.miss_ratio
        };
        assert!(get_miss_ratio(ALL_CHUNKS ^ 1) > 0.35);
        assert!(get_miss_ratio(ALL_CHUNKS ^ 0b11111) < 0.2);
    }

    #[test]
    fn reporters_count_as_cut_off_only_while_a_quorum_has_the_block() {
        for (complete_count, expected) in [(4, 6), (1, 0)] {
            let (_, evaluation) = evaluate_receipts(&[(complete_count, ALL_CHUNKS), (6, 0b1111)]);
            assert_eq!(evaluation.slices[0].cut_off_reporters.len(), expected);
        }
    }

    #[test]
    fn two_reporters_decide_nothing() {
        assert_eq!(evaluate_receipts(&[(2, 1)]).1.relays, []);
    }

    #[test]
    fn mass_failure_beyond_parity_is_redispatched_with_one_chunk_to_spare() {
        let (tracker, evaluation) = evaluate_receipts(&[(5, ALL_CHUNKS ^ 0b1111)]);
        assert_eq!(
            list_failures(&evaluation),
            [0, 1, 2, 3].map(|slot| (slot, FailedWithOthers))
        );
        assert_eq!(
            evaluation.slices[0].missing_contents,
            ContentSet::from_chunks(0b111)
        );
        assert_eq!(tracker.find_incomplete_block(), Some(BLOCK));
        assert!(tracker.loss_ratio() > 0.01);
    }

    #[test]
    fn missing_manifest_blames_only_its_relay() {
        let (_, evaluation) = evaluate_receipts(&[(5, 0)]);
        assert_eq!(list_failures(&evaluation), [(10, Failed)]);
        assert_eq!(evaluation.slices[0].missing_contents, ContentSet::MANIFEST);
    }
}
