//! Tells a failure that most relays have in common from the failures of single relays.
//!
//! A common failure is nobody's fault: demotions would leave the team without relays once it ends. It shows
//! only after many turns, while withholders must lose theirs at the first. So each penalty applies at once,
//! and is taken back if the failure turns out to be common.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use proofcast_proto::{SessionId, Slot, Time, millis};

use super::relay_score::RelayScore;

/// In this time, most members of a full team with stripes have had a turn.
const RETENTION: Duration = millis(3_000);

/// The share of a team that may be hostile.
const MAX_HOSTILE_RATIO: f64 = 0.2;

/// Fewer relays can fail together by chance.
const MIN_JUDGED_COUNT: usize = 6;

/// A failure is judged up to this much later than a delivery of the same block. The latest verdicts alone
/// would therefore often be failures only.
const FAILURE_LAG: Duration = millis(300);

#[derive(Default)]
pub struct FailureLog {
    /// Oldest first.
    verdicts: VecDeque<Verdict>,
}

struct Verdict {
    judged_at: Time,
    slot: Slot,
    has_failed: bool,
    /// What would take the penalty back.
    reversal: Option<Box<Reversal>>,
}

/// The score of a relay before it failed.
pub struct Reversal {
    pub slot: Slot,
    pub session: SessionId,
    pub score: RelayScore,
}

impl FailureLog {
    pub fn record_delivery(&mut self, now: Time, slot: Slot) {
        self.push_verdict(now, slot, None);
    }

    /// Call it before the relay's score changes.
    pub fn record_failure(&mut self, now: Time, reversal: Reversal) {
        self.push_verdict(now, reversal.slot, Some(Box::new(reversal)));
    }

    /// If the latest verdicts show a common failure, returns the reversals of its penalties in the order in
    /// which to apply them. `relay_count` of the `member_count` members have turns.
    pub fn detect_common_failure(
        &mut self,
        member_count: usize,
        relay_count: usize,
    ) -> Option<Vec<Reversal>> {
        let max_hostile_count = member_count as f64 * MAX_HOSTILE_RATIO;
        let min_judged_count = MIN_JUDGED_COUNT.max(max_hostile_count as usize);
        let failures = self.verdicts.iter().filter(|verdict| verdict.has_failed);
        if failures.count() * 2 <= min_judged_count {
            return None;
        }
        // Attackers may all be relays, and more than half of the other relays must have failed beside them.
        let min_failed_ratio = (max_hostile_count / relay_count.max(1) as f64).midpoint(1.0);
        let (mut judged, mut failed, mut first_index) = (BTreeSet::new(), BTreeSet::new(), None);
        let mut earlier = self.verdicts.iter().rev().peekable();
        for (index, verdict) in self.verdicts.iter().enumerate().rev() {
            judged.insert(verdict.slot);
            let earliest = verdict.judged_at - FAILURE_LAG;
            while let Some(other) = earlier.next_if(|other| other.judged_at > earliest) {
                judged.extend((!other.has_failed).then_some(other.slot));
            }
            if verdict.has_failed && failed.insert(verdict.slot) {
                let is_common = failed.len() * 2 > member_count
                    || failed.len() as f64 > judged.len() as f64 * min_failed_ratio;
                if is_common && judged.len() >= min_judged_count {
                    first_index = Some(index);
                }
            } else if verdict.has_failed && first_index.is_some() {
                first_index = Some(index);
            }
        }
        let verdicts = self.verdicts.range_mut(first_index?..).rev();
        Some(Vec::from_iter(
            verdicts.filter_map(|verdict| Some(*verdict.reversal.take()?)),
        ))
    }

    fn push_verdict(&mut self, now: Time, slot: Slot, reversal: Option<Box<Reversal>>) {
        let is_expired = |verdict: &mut Verdict| now - verdict.judged_at > RETENTION;
        while self.verdicts.pop_front_if(is_expired).is_some() {}
        self.verdicts.push_back(Verdict {
            judged_at: now,
            slot,
            has_failed: reversal.is_some(),
            reversal,
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Judges the first `relay_count` of 100 members twice, and returns how many penalties are taken back.
    fn count_reversals(relay_count: u16, has_failed: fn(u16) -> bool) -> Option<usize> {
        let mut log = FailureLog::default();
        for number in (0..relay_count).chain(0..relay_count) {
            let (slot, session) = (Slot(number), SessionId(number.into()));
            let score = RelayScore::new(Time::ZERO);
            match has_failed(number) {
                true => log.record_failure(
                    Time::ZERO,
                    Reversal {
                        slot,
                        session,
                        score,
                    },
                ),
                false => log.record_delivery(Time::ZERO, slot),
            }
        }
        Some(log.detect_common_failure(100, relay_count.into())?.len())
    }

    #[test]
    fn failure_of_most_relays_is_common() {
        assert_eq!(count_reversals(40, |_| true), Some(80));
        assert_eq!(count_reversals(100, |number| number % 5 < 3), Some(120));
    }

    #[test]
    fn failure_of_a_fifth_of_the_team_is_not_even_where_they_are_most_relays() {
        assert_eq!(count_reversals(100, |number| number % 5 == 0), None);
        assert_eq!(count_reversals(25, |number| number % 5 != 0), None);
        assert_eq!(count_reversals(20, |_| true), None);
    }

    #[test]
    fn failures_of_half_the_relays_are_not_common_because_they_are_judged_last() {
        let mut log = FailureLog::default();
        (0..11).for_each(|number| log.record_delivery(Time::ZERO, Slot(number)));
        for number in 11..23 {
            let reversal = Reversal {
                slot: Slot(number),
                session: SessionId(number.into()),
                score: RelayScore::new(Time::ZERO),
            };
            log.record_failure(Time::ZERO + millis(160), reversal);
        }
        assert!(log.detect_common_failure(24, 23).is_none());
    }
}
