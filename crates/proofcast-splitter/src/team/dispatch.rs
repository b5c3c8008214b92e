//! One block's outstanding relay turns, and what the reporters' receipts say of them.
//!
//! Receipts are only claims, so they decide turns and never membership, and only by majority.

use proofcast_proto::wire::{RECEIPT_INTERVAL, Receipt, Scope, Slice};
use proofcast_proto::{BlockId, ContentKind, ContentSet, SessionId, Slot, Time, iterate_mask};

use super::member::SETTLING_TIME;
use super::neighbor_graph::NeighborGraph;

/// No turn is evaluated on fewer independent receipts.
const MIN_REPORTER_COUNT: usize = 3;

/// A claim counts once one in this many reporters makes it, which 20% liars cannot do alone.
const QUORUM_DIVISOR: usize = 3;

/// A chunk that some members hold reaches the others within this many rounds of receipts.
const SPREADING_ROUND_COUNT: u32 = 1;

pub struct Dispatch {
    block: BlockId,
    /// A redispatch after this time would miss the play deadline.
    expires_at: Time,
    parity_count: usize,
    slices: Vec<SliceState>,
    /// Whether a slice has needed a redispatch, and still lacked data in the last round.
    is_incomplete: bool,
    /// `None` once every turn is evaluated and the block is complete.
    next_round_at: Option<Time>,
    /// Each member's latest receipt, with the latest sending time of the bursts that it covers.
    receipts: Vec<(Slot, Receipt, Time)>,
}

struct SliceState {
    slice: Slice,
    unevaluated: Vec<Assignment>,
    /// The indices that have ever been assigned.
    chunk_mask: u64,
    manifest_mask: u64,
    /// The contents of recent turns, and when each turn is due.
    in_flight: Vec<(ContentSet, Time)>,
    /// The evaluation rounds in which the slice has lacked data.
    incomplete_round_count: u32,
    /// The reporters on one side of a partition.
    far_side: Option<Vec<Slot>>,
}

/// One turn: a manifest, or a chunk with or without it, that a relay is to send to a slice.
#[derive(Clone, Copy, Debug)]
pub struct Assignment {
    pub slot: Slot,
    pub session: SessionId,
    pub kind: ContentKind,
    /// The indices of the chunks, or of the manifest's copy.
    pub index_mask: u64,
    pub slice: Slice,
    /// When the burst should have left the relay's link.
    pub due_at: Time,
    /// Whether the relay is too new to be blamed for a failure.
    pub is_in_grace_period: bool,
    /// Set for a redispatch to the neighbors, and for a relay so new that other members may have no route to its stripe.
    pub reaches_only_neighbors: bool,
}

/// The turns of one slice that fell due since the last round.
pub struct SliceOutcome {
    pub slice: Slice,
    pub turns: Vec<(Assignment, TurnOutcome)>,
    /// The contents that the slice needs again.
    pub missing_contents: ContentSet,
    /// Whether stripes have been lacking in an earlier round too, for another reason than a partition.
    pub is_repeated: bool,
    /// The reporters that cannot decode a block that a quorum of the others can, with what each holds.
    pub cut_off_reporters: Vec<(Slot, ContentSet)>,
    /// What each side of a partition lacks, with its reporters.
    pub split_contents: Vec<(ContentSet, Vec<Slot>)>,
}

#[derive(Clone, Copy)]
pub struct TurnOutcome {
    /// Whether most reporters got the burst.
    pub was_delivered: bool,
    /// The share of reporters that missed it, by their weights.
    pub miss_ratio: f64,
}

struct Reporter {
    slot: Slot,
    receipt: Receipt,
    /// Falls with what the receipt lacks compared to the median one. So a member that blames many relays counts little against each.
    weight: f64,
}

impl Dispatch {
    /// `slices` must partition the team, in index order.
    pub fn new(
        block: BlockId,
        expires_at: Time,
        slices: impl Iterator<Item = Slice>,
        parity_count: usize,
    ) -> Self {
        let create_state = |slice| SliceState {
            slice,
            unevaluated: Vec::new(),
            chunk_mask: 0,
            manifest_mask: 0,
            in_flight: Vec::new(),
            incomplete_round_count: 0,
            far_side: None,
        };
        Self {
            block,
            expires_at,
            parity_count,
            slices: slices.map(create_state).collect(),
            is_incomplete: false,
            next_round_at: None,
            receipts: Vec::new(),
        }
    }

    pub fn block(&self) -> BlockId {
        self.block
    }

    pub fn is_incomplete(&self) -> bool {
        self.is_incomplete
    }

    pub fn is_finished(&self, now: Time) -> bool {
        self.next_round_at.is_none() || now >= self.expires_at
    }

    pub fn add_assignment(&mut self, assignment: Assignment) {
        let Assignment {
            due_at, index_mask, ..
        } = assignment;
        self.next_round_at = Some(self.next_round_at.map_or(due_at, |time| time.min(due_at)));
        let slice_index = usize::from(assignment.slice.index) % self.slices.len();
        let state = &mut self.slices[slice_index];
        let (mask, contents) = match assignment.kind {
            ContentKind::Chunk => (&mut state.chunk_mask, ContentSet::from_chunks(index_mask)),
            ContentKind::Manifest => (&mut state.manifest_mask, ContentSet::MANIFEST),
        };
        *mask |= index_mask;
        state.in_flight.push((contents, due_at));
        state.unevaluated.push(assignment);
    }

    /// Takes this block's entry of `receipts`, which cover the bursts sent by `covered_until`.
    pub fn add_receipt(&mut self, slot: Slot, receipts: &[Receipt], covered_until: Time) {
        if self.is_round_due(covered_until)
            && let Some(receipt) = receipts.iter().find(|receipt| receipt.block == self.block)
        {
            self.receipts.retain(|(other, ..)| *other != slot);
            self.receipts.push((slot, *receipt, covered_until));
        }
    }

    /// Evaluates the turns that were due by `covered_until`, which a typical member's latest receipt
    /// covers. So a fast relay's failure is known without waiting for the slowest burst of the block.
    pub fn evaluate_assignments(
        &mut self,
        covered_until: Time,
        graph: &NeighborGraph,
    ) -> Option<Vec<SliceOutcome>> {
        if !self.is_round_due(covered_until) {
            return None;
        }
        let mut needs_round = false;
        let outcomes = self.slices.iter_mut().map(|state| {
            let receipts = (self.receipts.iter())
                .filter(|(slot, _, time)| state.slice.contains(*slot) && *time >= covered_until);
            let mut reporters = Vec::from_iter(receipts.map(|&(slot, receipt, _)| Reporter {
                slot,
                receipt,
                weight: 1.0,
            }));
            let holdings = (reporters.iter())
                .filter(|reporter| reporter.receipt.is_incomplete)
                .map(|reporter| (reporter.slot, reporter.receipt.held));
            let incomplete_reporters = Vec::from_iter(holdings);
            let holdings = Vec::from_iter(incomplete_reporters.iter().map(|(_, held)| *held));
            // In a mesh, what a majority holds is one request away for the others.
            let divisor = if state.slice.scope == Scope::Mesh {
                2
            } else {
                QUORUM_DIVISOR
            };
            let is_incomplete =
                holdings.len() >= MIN_REPORTER_COUNT && holdings.len() * divisor > reporters.len();
            let is_split = (reporters.len() - holdings.len()) * QUORUM_DIVISOR >= reporters.len();
            let cut_off_reporters = if is_split {
                incomplete_reporters
            } else {
                Vec::new()
            };
            needs_round |= is_incomplete;
            state.incomplete_round_count += u32::from(is_incomplete);
            state
                .in_flight
                .retain(|(_, due_at)| *due_at > covered_until);
            let split_contents = (is_incomplete)
                .then(|| state.find_split_contents(&reporters, self.parity_count))
                .flatten();
            let missing_contents = match &split_contents {
                Some(sides) => sides.iter().map(|(contents, _)| *contents).collect(),
                None if is_incomplete => state.find_missing_contents(&holdings, self.parity_count),
                None => ContentSet::EMPTY,
            };
            self.is_incomplete |= !missing_contents.is_empty();
            SliceOutcome {
                slice: state.slice,
                turns: state.evaluate_turns(&mut reporters, covered_until, graph),
                missing_contents,
                is_repeated: state.slice.scope != Scope::Mesh
                    && split_contents.is_none()
                    && state.incomplete_round_count > 1,
                cut_off_reporters,
                split_contents: split_contents.unwrap_or_default(),
            }
        });
        let outcomes = outcomes.collect();
        self.is_incomplete &= needs_round;
        let assignments = self.slices.iter().flat_map(|slice| &slice.unevaluated);
        self.next_round_at = (assignments.map(|assignment| assignment.due_at))
            .chain(needs_round.then_some(covered_until))
            .min()
            .map(|due_at| due_at.max(covered_until + RECEIPT_INTERVAL));
        Some(outcomes)
    }

    fn is_round_due(&self, covered_until: Time) -> bool {
        self.next_round_at.is_some_and(|time| covered_until >= time)
    }
}

impl SliceState {
    /// Returns what each side of a partition lacks, with its reporters, or `None` without a partition.
    fn find_split_contents(
        &mut self,
        reporters: &[Reporter],
        parity_count: usize,
    ) -> Option<Vec<(ContentSet, Vec<Slot>)>> {
        let is_new = self.far_side.is_none() && self.incomplete_round_count > SPREADING_ROUND_COUNT;
        if is_new {
            self.far_side = find_far_side(reporters);
        }
        let far_side = self.far_side.as_ref()?;
        let in_flight: ContentSet = self
            .in_flight
            .iter()
            .map(|(contents, _)| *contents)
            .collect();
        let sides = [false, true].into_iter().filter_map(|is_far| {
            let side = reporters
                .iter()
                .filter(|reporter| far_side.contains(&reporter.slot) == is_far);
            let incomplete = Vec::from_iter(
                side.clone()
                    .filter(|reporter| reporter.receipt.is_incomplete),
            );
            // A side that its own relays do not reach consists of isolated members.
            let is_reached = (incomplete.iter()).any(|Reporter { receipt, .. }| {
                receipt.chunk_mask != 0 || receipt.manifest_mask != 0
            });
            if incomplete.len() < MIN_REPORTER_COUNT
                || incomplete.len() * QUORUM_DIVISOR <= side.count()
                || !(is_reached || is_new)
            {
                return None;
            }
            let is_lacking = |index: &Option<usize>| {
                let content = ContentSet::from_index(*index);
                let holders = incomplete
                    .iter()
                    .filter(|reporter| reporter.receipt.held.intersects(content));
                holders.count() * 2 < incomplete.len()
            };
            // Earlier turns may be on the other side, but those of a redispatch are not.
            let expected = if is_new { ContentSet::EMPTY } else { in_flight };
            let chunks = (ContentSet::from_chunks(self.chunk_mask) - expected)
                .iter()
                .filter(is_lacking);
            let spare_count = parity_count.saturating_sub(1) / 2;
            let manifest = (ContentSet::MANIFEST - expected).iter().filter(is_lacking);
            let contents: ContentSet = manifest.chain(chunks.skip(spare_count)).collect();
            let slots = incomplete.iter().map(|reporter| reporter.slot).collect();
            Some((contents, slots))
        });
        Some(sides.collect())
    }

    /// Returns the rarest contents, as far as the members with the incomplete `holdings` need them
    /// beyond what they can request from each other.
    fn find_missing_contents(&self, holdings: &[ContentSet], parity_count: usize) -> ContentSet {
        let in_flight: ContentSet = self
            .in_flight
            .iter()
            .map(|(contents, _)| *contents)
            .collect();
        let count_holders = |index| {
            let content = ContentSet::from_index(index);
            holdings
                .iter()
                .filter(|held| held.intersects(content))
                .count()
        };
        // A viewer holds chunks only once their manifest has arrived.
        if self.manifest_mask != 0 && count_holders(None) * 2 < holdings.len() {
            return ContentSet::MANIFEST - in_flight;
        }
        let mut chunks = Vec::from_iter(
            iterate_mask(self.chunk_mask).map(|index| (count_holders(Some(index)), index)),
        );
        chunks.sort_unstable();
        let max_count = chunks.last().map_or(0, |(count, _)| *count);
        // A chunk that has had the time to spread and still reaches only some lies beyond a partition.
        let max_rare_count = max_count
            * if self.incomplete_round_count > SPREADING_ROUND_COUNT {
                2
            } else {
                1
            };
        chunks.retain(|(count, index)| {
            count * QUORUM_DIVISOR <= max_rare_count && in_flight.chunk_mask() >> index & 1 == 0
        });
        // One parity chunk is left for each viewer's own loss.
        chunks.truncate((chunks.len() + 1).saturating_sub(parity_count));
        chunks.into_iter().map(|(_, index)| Some(index)).collect()
    }

    fn evaluate_turns(
        &mut self,
        reporters: &mut Vec<Reporter>,
        covered_until: Time,
        graph: &NeighborGraph,
    ) -> Vec<(Assignment, TurnOutcome)> {
        let lacks_manifest = self.weigh_reporters(reporters) == 0;
        let mut turns = Vec::new();
        self.unevaluated.retain(|assignment| {
            let is_due = assignment.due_at <= covered_until
                && (!lacks_manifest || assignment.kind == ContentKind::Manifest);
            let result = is_due
                .then(|| assignment.check_delivery(reporters, graph))
                .flatten();
            turns.extend(result.map(|outcome| (*assignment, outcome)));
            result.is_none()
        });
        turns
    }

    /// Removes the reporters that miss far more than the others: they have an outage of their own,
    /// or lie. Returns the bursts that the median reporter got.
    fn weigh_reporters(&self, reporters: &mut Vec<Reporter>) -> u32 {
        // Only assigned bursts count, or liars could exceed every honest receipt with unsent ones.
        let count_arrivals = |Reporter { receipt, .. }: &Reporter| {
            (receipt.chunk_mask & self.chunk_mask).count_ones()
                + (u64::from(receipt.manifest_mask) & self.manifest_mask).count_ones()
        };
        reporters.sort_by_key(count_arrivals);
        let median = reporters.get(reporters.len() / 2).map_or(0, count_arrivals);
        reporters.retain(|reporter| count_arrivals(reporter) * 3 >= median);
        for reporter in reporters {
            let ratio = f64::from(count_arrivals(reporter) + 1) / f64::from(median + 1);
            reporter.weight = ratio.min(1.0).powi(2);
        }
        median
    }
}

/// Returns the reporters that hold none of the chunks of a typical one, if they are more than liars can be.
/// Each chunk has had one relay, and so has reached only one side of a partition.
fn find_far_side(reporters: &[Reporter]) -> Option<Vec<Slot>> {
    let incomplete = reporters
        .iter()
        .filter(|reporter| reporter.receipt.is_incomplete);
    let masks = incomplete
        .clone()
        .map(|reporter| reporter.receipt.held.chunk_mask());
    let mut masks = Vec::from_iter(masks.filter(|mask| *mask != 0));
    masks.sort_unstable_by_key(|mask| mask.count_ones());
    let typical_mask = *masks.get(masks.len() * 3 / 4)?;
    let far_side =
        incomplete.filter(|reporter| reporter.receipt.held.chunk_mask() & typical_mask == 0);
    let slots = Vec::from_iter(far_side.map(|reporter| reporter.slot));
    (slots.len() >= MIN_REPORTER_COUNT && slots.len() * 4 > reporters.len()).then_some(slots)
}

impl Assignment {
    /// Returns `None` if there are too few reporters.
    fn check_delivery(&self, reporters: &[Reporter], graph: &NeighborGraph) -> Option<TurnOutcome> {
        let reporters = reporters.iter().filter(|Reporter { slot, .. }| {
            self.slice.contains(*slot)
                && match self.reaches_only_neighbors {
                    false => *slot != self.slot,
                    true => graph.has_edge_since(self.slot, *slot, self.due_at - SETTLING_TIME * 2),
                }
        });
        let misses = reporters.clone().filter(|Reporter { receipt, .. }| {
            let mask = match self.kind {
                ContentKind::Chunk => receipt.chunk_mask,
                ContentKind::Manifest => receipt.manifest_mask.into(),
            };
            mask & self.index_mask == 0
        });
        let add_reporter =
            |(count, weight), reporter: &Reporter| (count + 1, weight + reporter.weight);
        let (reporter_count, total_weight) = reporters.fold((0, 0.0), add_reporter);
        let (miss_count, miss_weight) = misses.fold((0, 0.0), add_reporter);
        let was_delivered = miss_count * 2 <= reporter_count;
        (reporter_count >= MIN_REPORTER_COUNT
            && (was_delivered || miss_count >= MIN_REPORTER_COUNT))
            .then(|| TurnOutcome {
                was_delivered,
                miss_ratio: miss_weight / total_weight,
            })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const ALL_CHUNKS: u64 = 0x3ff;

    /// Returns the outcomes of the second and third round for a block of ten chunks without parity. Each
    /// group is a count of reporters and the bursts that they got. Those without any lack the manifest too.
    fn evaluate_groups(groups: &[(u16, u64)]) -> Vec<SliceOutcome> {
        let slices = std::iter::once(Slice::WHOLE_MESH);
        let mut dispatch = Dispatch::new(BlockId(7), Time::MAX, slices, 0);
        dispatch.slices[0].chunk_mask = ALL_CHUNKS;
        dispatch.next_round_at = Some(Time::ZERO);
        let outcomes = (0..3).map(|round| {
            let now = Time::ZERO + RECEIPT_INTERVAL * round;
            let masks = (groups.iter()).flat_map(|&(count, mask)| vec![mask; count.into()]);
            for (chunk_mask, index) in masks.zip(0..) {
                let receipt = Receipt {
                    block: BlockId(7),
                    chunk_mask,
                    manifest_mask: (chunk_mask != 0).into(),
                    held: match chunk_mask {
                        0 => ContentSet::EMPTY,
                        mask => ContentSet::from_chunks(mask) | ContentSet::MANIFEST,
                    },
                    is_incomplete: chunk_mask != ALL_CHUNKS,
                };
                dispatch.add_receipt(Slot(index), &[receipt], now);
            }
            (dispatch.evaluate_assignments(now, &NeighborGraph::default()))
                .unwrap()
                .remove(0)
        });
        Vec::from_iter(outcomes).split_off(1)
    }

    fn list_sides(outcome: &SliceOutcome) -> Vec<(u64, usize)> {
        let sides = outcome.split_contents.iter();
        let mut sides =
            Vec::from_iter(sides.map(|(contents, slots)| (contents.chunk_mask(), slots.len())));
        sides.sort_unstable();
        sides
    }

    #[test]
    fn each_side_of_a_partition_gets_all_that_it_lacks_through_its_own_reporters() {
        let outcomes = evaluate_groups(&[(11, 0x00f), (9, 0x0f0), (4, ALL_CHUNKS)]);
        assert_eq!(list_sides(&outcomes[0]), [(0x30f, 9), (0x3f0, 11)]);
    }

    #[test]
    fn isolated_members_get_one_attempt_and_hide_nothing_that_the_others_lack() {
        let outcomes = evaluate_groups(&[(10, 0x01f), (12, 0)]);
        assert_eq!(list_sides(&outcomes[0]), [(0x3e0, 10), (ALL_CHUNKS, 12)]);
        assert_eq!(list_sides(&outcomes[1]), [(0x3e0, 10)]);
    }

    #[test]
    fn fifth_of_the_reporters_cannot_claim_a_partition() {
        let outcomes = evaluate_groups(&[(20, 0x0ff), (5, 0x300)]);
        assert!(outcomes[0].split_contents.is_empty());
    }
}
