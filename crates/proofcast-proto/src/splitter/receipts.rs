//! Judges each block's relay turns by the receipts of the sampled members.
//!
//! Receipts are only claims, so they decide turns and never membership, and only by majority.

use std::collections::BTreeMap;
use std::time::Duration;

use super::dispatch::Dispatcher;
use super::member::TurnVerdict;
use super::schedule::Plan;
use super::team::Team;
use super::{Splitter, SplitterEvent};
use crate::time::millis;
use crate::wire::{Receipt, Slice};
use crate::{BlockId, ContentKind, SessionId, Slot, Time};

/// A member's clock lags by its path from the splitter, and its receipt has to travel back.
const RECEIPT_ALLOWANCE: Duration = millis(130);

/// No turn is judged on fewer independent receipts.
const MIN_WITNESS_COUNT: usize = 3;

/// The weight of one block in the team's loss estimate.
const LOSS_GAIN: f64 = 0.15;

/// When more than this share of a block's relays fail, they have defected or crashed together.
/// They are demoted without a second chance, because each further block would be short too.
const MASS_FAILURE_RATIO: f64 = 0.2;
const MIN_MASS_FAILURE_COUNT: usize = 4;

pub(super) struct Dispatch {
    block: BlockId,
    judge_at: Time,
    assignments: Vec<Assignment>,
    parity_count: usize,
    receipts: BTreeMap<Slot, Receipt>,
}

pub(super) struct Assignment {
    pub slot: Slot,
    pub session: SessionId,
    pub kind: ContentKind,
    pub index: usize,
    pub slice: Slice,
    /// When the burst should have left the relay.
    pub finish_at: Time,
    /// False if the turn queues behind others, as in a backlog, so that receipts say nothing of it.
    pub is_due: bool,
    /// Whether the relay is too new to be blamed for a failure.
    pub is_excused: bool,
}

/// For each relay of a block, 1 for each delivered turn less 2 for each failed one. A member's turns
/// share one verdict, because one outage can take them all.
type Verdicts = BTreeMap<(Slot, SessionId), i32>;

impl Dispatch {
    pub fn new(
        block: BlockId,
        receipts_due_at: Time,
        assignments: Vec<Assignment>,
        parity_count: usize,
    ) -> Self {
        Self {
            block,
            judge_at: receipts_due_at + RECEIPT_ALLOWANCE,
            assignments,
            parity_count,
            receipts: BTreeMap::new(),
        }
    }

    /// Returns the receipts from `slice`, without those that miss far more than the others: their
    /// senders have an outage of their own, or lie.
    fn select_witnesses(&self, slice: Slice) -> Vec<(Slot, Receipt)> {
        // Only assigned bursts count, or liars could outbid every honest receipt with unsent ones.
        let [chunk_mask, manifest_mask] = [ContentKind::Chunk, ContentKind::Manifest].map(|kind| {
            self.assignments
                .iter()
                .filter(|assignment| (assignment.slice, assignment.kind) == (slice, kind))
                .fold(0u64, |mask, assignment| mask | 1 << assignment.index)
        });
        let count_arrivals = |receipt: &Receipt| {
            (receipt.chunk_mask & chunk_mask).count_ones()
                + (u64::from(receipt.manifest_mask) & manifest_mask).count_ones()
        };
        let mut witnesses: Vec<_> = self
            .receipts
            .iter()
            .map(|(slot, receipt)| (*slot, *receipt))
            .filter(|(slot, _)| slice.contains(*slot))
            .collect();
        witnesses.sort_by_key(|(_, receipt)| count_arrivals(receipt));
        let upper_quartile = witnesses
            .get(witnesses.len() * 3 / 4)
            .map_or(0, |(_, receipt)| count_arrivals(receipt));
        witnesses.retain(|(_, receipt)| count_arrivals(receipt) * 3 > upper_quartile);
        witnesses
    }
}

impl Assignment {
    /// Returns the share of the witnesses that missed the burst, if there are enough of them.
    fn compute_miss_ratio(&self, witnesses: &[(Slot, Receipt)]) -> Option<f64> {
        let (mut witness_count, mut miss_count) = (0, 0);
        for (_, receipt) in witnesses.iter().filter(|(slot, _)| *slot != self.slot) {
            let mask = match self.kind {
                ContentKind::Chunk => receipt.chunk_mask,
                ContentKind::Manifest => receipt.manifest_mask.into(),
            };
            witness_count += 1;
            miss_count += usize::from(mask >> self.index & 1 == 0);
        }
        let is_conclusive = witness_count >= MIN_WITNESS_COUNT
            && (miss_count * 2 <= witness_count || miss_count >= MIN_WITNESS_COUNT);
        is_conclusive.then(|| miss_count as f64 / witness_count as f64)
    }
}

impl Team {
    /// Samples are drawn at pings, so a member that stops pinging must not stay in one.
    pub fn add_receipt(&mut self, now: Time, slot: Slot, receipt: Receipt) -> Option<()> {
        self.get_member(slot)
            .filter(|member| member.is_sampled && !member.is_silent(now))?;
        self.dispatches
            .iter_mut()
            .find(|dispatch| dispatch.block == receipt.block)?
            .receipts
            .insert(slot, receipt);
        Some(())
    }
}

impl Splitter {
    pub(super) fn judge_blocks(&mut self, now: Time) {
        for team_index in 0..self.members.teams.len() {
            while let Some(dispatch) = self.members.teams[team_index]
                .dispatches
                .pop_front_if(|dispatch| now >= dispatch.judge_at)
            {
                self.judge_block(now, team_index, &dispatch);
            }
        }
    }

    fn judge_block(&mut self, now: Time, team_index: usize, dispatch: &Dispatch) {
        let mut verdicts = Verdicts::new();
        let count = dispatch
            .assignments
            .first()
            .map_or(0, |assignment| assignment.slice.count);
        let short_slices: Vec<_> = (0..count)
            .filter_map(|index| {
                let slice = Slice { index, count };
                Some((
                    slice,
                    self.judge_slice(team_index, dispatch, slice, &mut verdicts)?,
                ))
            })
            .collect();
        let failed_count = verdicts.values().filter(|balance| **balance <= 0).count();
        let is_mass_failure = failed_count >= MIN_MASS_FAILURE_COUNT
            && failed_count as f64 > verdicts.len() as f64 * MASS_FAILURE_RATIO;
        for (&(_, session), balance) in &verdicts {
            let verdict = match *balance > 0 || !self.config.delivery.demotion {
                true => TurnVerdict::Delivered,
                false if is_mass_failure => TurnVerdict::FailedWithOthers,
                false => TurnVerdict::Failed,
            };
            self.apply_verdict(now, session, verdict);
        }
        for (slice, mut indices) in short_slices {
            let has_failed = |assignment: &Assignment| {
                verdicts
                    .get(&(assignment.slot, assignment.session))
                    .is_some_and(|balance| *balance <= 0)
            };
            let queued = dispatch.assignments.iter().filter(|assignment| {
                (assignment.slice, assignment.kind) == (slice, ContentKind::Chunk)
                    && !assignment.is_due
                    && has_failed(assignment)
            });
            indices.extend(queued.map(|assignment| assignment.index));
            if !is_mass_failure {
                indices.truncate((indices.len() + 1).saturating_sub(dispatch.parity_count));
            }
            self.redispatch_chunks(now, team_index, dispatch.block, slice, &indices, &verdicts);
        }
    }

    /// Adds the slice's turns to `verdicts`. If the slice is short of the block, returns the indices of
    /// the chunks that failed.
    fn judge_slice(
        &mut self,
        team_index: usize,
        dispatch: &Dispatch,
        slice: Slice,
        verdicts: &mut Verdicts,
    ) -> Option<Vec<usize>> {
        let witnesses = dispatch.select_witnesses(slice);
        let mut failed_indices = Vec::new();
        let mut judged_count = 0;
        for assignment in (dispatch.assignments.iter())
            .filter(|assignment| assignment.slice == slice && assignment.is_due)
        {
            let Some(miss_ratio) = assignment.compute_miss_ratio(&witnesses) else {
                continue;
            };
            let has_failed = miss_ratio > 0.5;
            let is_chunk = assignment.kind == ContentKind::Chunk;
            failed_indices.extend((has_failed && is_chunk).then_some(assignment.index));
            judged_count += u32::from(is_chunk);
            if !assignment.is_excused {
                *verdicts
                    .entry((assignment.slot, assignment.session))
                    .or_default() += if has_failed { -2 } else { 1 };
            }
        }
        if judged_count > 0 {
            let team = &mut self.members.teams[team_index];
            team.loss_ratio += (failed_indices.len() as f64 / f64::from(judged_count)
                - team.loss_ratio)
                * LOSS_GAIN;
        }
        let short_count = witnesses
            .iter()
            .filter(|(_, receipt)| receipt.is_short)
            .count();
        (short_count * 2 > witnesses.len() && self.config.delivery.redispatch)
            .then_some(failed_indices)
    }

    fn redispatch_chunks(
        &mut self,
        now: Time,
        team_index: usize,
        block: BlockId,
        slice: Slice,
        indices: &[usize],
        verdicts: &Verdicts,
    ) -> Option<()> {
        let tenure = self.tenure.as_ref()?;
        let block = tenure.get_block(block).filter(|_| !indices.is_empty())?;
        let team = &mut self.members.teams[team_index];
        let mut plan = Plan::new(
            now,
            team,
            &self.config.delivery,
            self.feed.rate_kbps(),
            &mut self.random,
        );
        // There is no time for a third attempt, so the relays that have just delivered carry this one.
        plan.prefer_relays(|slot| {
            team.get_member(slot)
                .is_some_and(|member| verdicts.get(&(slot, member.record.session)) > Some(&0))
        });
        self.output.counters.redispatched_chunk_count += indices.len() as u64;
        let mut dispatcher = Dispatcher {
            now,
            key_prefix: tenure.epoch.get_key_prefix(),
            team,
            plan,
            output: &mut self.output,
        };
        for index in indices {
            dispatcher.assign_turn(&block.chunks[*index], slice);
        }
        Some(())
    }

    fn apply_verdict(&mut self, now: Time, session: SessionId, verdict: TurnVerdict) -> Option<()> {
        let location = self.members.get_location(session)?;
        let team = &mut self.members.teams[location.team_index];
        let member = team.get_member_mut(location.slot)?;
        let previous_standing = member.record.standing;
        let is_demoted = member.record_turn(now, verdict);
        if is_demoted {
            self.output.counters.demotion_count += 1;
            self.output.events.push_back(SplitterEvent::Demoted {
                peer_id: member.record.peer_id,
            });
        }
        if is_demoted || member.record.standing != previous_standing {
            team.unreplicated_slots.insert(location.slot);
        }
        Some(())
    }
}
