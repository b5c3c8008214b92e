//! Bounds the signature checks that teammates can cause.
//!
//! A *suspect* is a sender whose authenticated content has been rejected, which never happens to an
//! honest one. The check that a forgery needs is reserved before a suspect's content is read, so an
//! empty budget leaves content unread and never leaves a rejection unchecked.

use std::collections::VecDeque;
use std::time::Duration;

use litemap::LiteMap;
use proofcast_proto::rate_limit::{FairBudget, Usage};
use proofcast_proto::{ChunkNumber, PeerId, Time, millis};

/// 5% of a core, at 65 us for one check.
const CHECKS_PER_SECOND: f64 = 750.0;

/// Redundant content may use an eighth of the burst, which then exceeds one block interval of the rate.
const CHECK_BURST: f64 = 2.0 * CHECKS_PER_SECOND;

/// A sender that is idle for this long is forgotten, so an identity causes at most one unbudgeted
/// rejection in this time.
const SENDER_RETENTION: Duration = millis(60_000);

/// Exceeds the turns of one relay in a block of a full team.
const REJECTED_NUMBER_COUNT: usize = 16;

pub(super) struct SignatureBudget {
    budget: FairBudget,
    senders: LiteMap<PeerId, SenderState>,
    /// A bit for the first byte of each suspect's ID, which spares most chunks the lookup in `senders`.
    suspect_filter: [u64; 4],
}

#[derive(Default)]
struct SenderState {
    usage: Usage,
    /// Newest first. The sender is a suspect if there is one.
    rejected_numbers: VecDeque<ChunkNumber>,
    active_at: Time,
}

impl SignatureBudget {
    pub fn new() -> Self {
        Self {
            budget: FairBudget::new(CHECKS_PER_SECOND, CHECK_BURST),
            senders: LiteMap::new(),
            suspect_filter: [0; _],
        }
    }

    /// Returns whether content of `sender` may be read, and its signature checked if it is forged.
    /// `is_held` says that the viewer already has the genuine content of `number`.
    pub fn reserve_check(
        &mut self,
        now: Time,
        sender: PeerId,
        number: ChunkNumber,
        is_held: bool,
    ) -> bool {
        !self.is_suspect(sender) || self.take_check(now, sender, number, is_held)
    }

    /// Undoes [`Self::reserve_check`] for content that was genuine.
    pub fn release_check(&mut self, sender: PeerId) {
        if self.is_suspect(sender) {
            self.budget.refund_token();
        }
    }

    /// Takes one check, whether or not `sender` is a suspect. Light users come first. Redundant
    /// content comes last: a number that the viewer holds, or that this sender has forged before.
    pub fn take_check(
        &mut self,
        now: Time,
        sender: PeerId,
        number: ChunkNumber,
        is_held: bool,
    ) -> bool {
        let state = refresh_sender(&mut self.senders, now, sender);
        if is_held || state.rejected_numbers.contains(&number) {
            self.budget.try_take_surplus(now)
        } else {
            self.budget.try_take(now, &mut state.usage)
        }
    }

    pub fn record_rejection(&mut self, now: Time, sender: PeerId, number: ChunkNumber) {
        let numbers = &mut refresh_sender(&mut self.senders, now, sender).rejected_numbers;
        let is_new_suspect = numbers.is_empty();
        if !numbers.contains(&number) {
            numbers.truncate(REJECTED_NUMBER_COUNT - 1);
            numbers.push_front(number);
        }
        if is_new_suspect {
            self.suspect_filter = [0; _];
            for (index, bit) in self.senders.keys().map(locate_filter_bit) {
                self.suspect_filter[index] |= bit;
            }
        }
    }

    fn is_suspect(&self, sender: PeerId) -> bool {
        let (index, bit) = locate_filter_bit(&sender);
        self.suspect_filter[index] & bit != 0
            && (self.senders.get(&sender)).is_some_and(|state| !state.rejected_numbers.is_empty())
    }
}

fn locate_filter_bit(sender: &PeerId) -> (usize, u64) {
    (usize::from(sender.0[0] / 64), 1 << (sender.0[0] % 64))
}

fn refresh_sender(
    senders: &mut LiteMap<PeerId, SenderState>,
    now: Time,
    sender: PeerId,
) -> &mut SenderState {
    if !senders.contains_key(&sender) {
        senders.retain(|_, state| now - state.active_at < SENDER_RETENTION);
    }
    let state = senders.entry(sender).or_default();
    state.active_at = now;
    state
}

#[cfg(test)]
mod tests {
    use super::*;
    use proofcast_proto::PublicKey;

    #[test]
    fn flood_of_100_suspects_stays_within_the_rate_and_blocks_no_other_sender() {
        let mut budget = SignatureBudget::new();
        let [honest, low_rate_sender] = [200, 201].map(|byte| PublicKey([byte; 32]));
        budget.record_rejection(Time::ZERO, low_rate_sender, ChunkNumber(0));
        let mut check_count = 0.0;
        for step in 0..1_000 {
            let (now, number) = (Time::ZERO + millis(step * 10), ChunkNumber(step));
            for flooder in (0..100).map(|byte| PublicKey([byte; 32])) {
                if budget.reserve_check(now, flooder, number, false) {
                    budget.record_rejection(now, flooder, number);
                    check_count += 1.0;
                }
            }
            assert!((0..100).all(|_| budget.reserve_check(now, honest, number, true)));
            assert!(step % 10 != 9 || budget.reserve_check(now, low_rate_sender, number, false));
        }
        let expected = 10.0 * CHECKS_PER_SECOND;
        assert!(
            (expected..expected + CHECK_BURST).contains(&check_count),
            "{check_count}"
        );
    }

    #[test]
    fn redundant_and_genuine_content_leave_the_budget_to_new_numbers() {
        let mut budget = SignatureBudget::new();
        let (now, suspect) = (Time::ZERO, PublicKey([1; 32]));
        budget.record_rejection(now, suspect, ChunkNumber(0));
        for number in (1..10_000).map(ChunkNumber) {
            budget.reserve_check(now, suspect, ChunkNumber(0), false);
            budget.reserve_check(now, suspect, number, true);
            assert!(budget.reserve_check(now, suspect, number, false));
            budget.release_check(suspect);
        }
        assert!(!budget.reserve_check(now, suspect, ChunkNumber(0), false));
    }
}
