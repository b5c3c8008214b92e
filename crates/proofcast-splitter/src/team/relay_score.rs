//! Whether a member's bursts arrive, and for how long it loses its turns if they do not.

use std::time::Duration;

use proofcast_proto::{Time, millis};

use crate::record::RelayState;

/// Each further demotion lasts twice as long.
const FIRST_DEMOTION_DURATION: Duration = millis(8_000);
const MAX_DEMOTION_LEVEL: u8 = 8;

/// A failed turn adds this to the score and a delivered one subtracts 1. So a member is demoted
/// after two failures in a row, or when more than a quarter of its turns keep failing.
const FAILURE_WEIGHT: u8 = 3;
const DEMOTION_SCORE: u8 = 6;

/// This many delivered turns lower the demotion level by one.
const TURNS_PER_LEVEL: u32 = 200;

/// The weight of one turn in the miss rate.
const MISS_RATE_GAIN: f64 = 0.15;

/// A lower miss rate is ordinary loss, and is not kept for a rejoin.
const MIN_PENALIZED_MISS_RATE: f64 = 0.1;

#[derive(Clone)]
pub struct RelayScore {
    /// The moving average of the share of reporters that missed a turn.
    miss_rate: f64,
    state: RelayState,
    demotion_level: u8,
    demoted_at: Time,
    failure_score: u8,
    delivered_turn_count: u32,
}

/// The result of a member's turns in one evaluation round.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TurnResult {
    Delivered,
    Failed,
    /// Many relays of the block failed.
    FailedWithOthers,
}

impl RelayScore {
    pub fn new(now: Time) -> Self {
        Self {
            state: RelayState::Unproven,
            miss_rate: 0.0,
            demotion_level: 0,
            demoted_at: now,
            failure_score: 0,
            delivered_turn_count: 0,
        }
    }

    pub fn state(&self) -> RelayState {
        self.state
    }

    pub fn demotion_level(&self) -> u8 {
        self.demotion_level
    }

    pub fn miss_rate(&self) -> f64 {
        self.miss_rate
    }

    pub fn record_miss_ratio(&mut self, miss_ratio: f64) {
        self.miss_rate += (miss_ratio - self.miss_rate) * MISS_RATE_GAIN;
    }

    /// Returns the score with which a rejoin starts, unless that is a new member's. Proof does not carry over.
    pub fn into_penalty(mut self) -> Option<Self> {
        if self.state == RelayState::Proven {
            self.state = RelayState::Unproven;
        }
        (self.demotion_level > 0 || self.miss_rate >= MIN_PENALIZED_MISS_RATE).then_some(self)
    }

    /// Takes the penalty of another session of the account or identity, unless the own one is worse.
    pub fn merge_penalty(&mut self, other: Self) {
        if (other.demotion_level, other.miss_rate) >= (self.demotion_level, self.miss_rate) {
            *self = other;
        }
    }

    /// Takes over the active splitter's values.
    pub fn replicate_state(&mut self, now: Time, state: RelayState, demotion_level: u8) {
        if demotion_level > self.demotion_level {
            self.demoted_at = now;
        }
        (self.state, self.demotion_level) = (state, demotion_level);
    }

    /// Returns whether one delivered turn would make the member a proven relay.
    pub fn awaits_probe(&self, now: Time) -> bool {
        let factor = 1 << self.demotion_level.min(MAX_DEMOTION_LEVEL) >> 1;

        self.state != RelayState::Proven
            && now - self.demoted_at >= FIRST_DEMOTION_DURATION * factor
    }

    /// Returns whether `result` demotes the member.
    pub fn record_result(&mut self, now: Time, result: TurnResult) -> bool {
        if self.state == RelayState::Demoted && !self.awaits_probe(now) {
            return false;
        }
        if result == TurnResult::Delivered {
            self.state = RelayState::Proven;
            self.failure_score = self.failure_score.saturating_sub(1);
            self.delivered_turn_count += 1;
            if self.delivered_turn_count.is_multiple_of(TURNS_PER_LEVEL) {
                self.demotion_level = self.demotion_level.saturating_sub(1);
            }
            return false;
        }
        self.failure_score += FAILURE_WEIGHT;
        if result == TurnResult::Failed
            && self.failure_score < DEMOTION_SCORE
            && self.state == RelayState::Proven
        {
            return false;
        }

        self.failure_score = 0;
        self.state = RelayState::Demoted;
        self.demotion_level += u8::from(self.demotion_level < MAX_DEMOTION_LEVEL);
        self.demoted_at = now;
        true
    }
}

#[cfg(test)]
mod tests {
    use super::TurnResult::{Delivered, Failed, FailedWithOthers};
    use super::*;

    fn find_demotion_index(results: impl IntoIterator<Item = TurnResult>) -> Option<usize> {
        let mut score = RelayScore::new(Time::ZERO);
        (results.into_iter()).position(|result| score.record_result(Time::ZERO, result))
    }

    #[test]
    fn only_a_proven_relay_survives_one_isolated_failure() {
        assert_eq!(find_demotion_index([Failed]), Some(0));
        assert_eq!(find_demotion_index([Delivered, FailedWithOthers]), Some(1));
        assert_eq!(find_demotion_index([Delivered, Failed, Failed]), Some(2));
    }

    #[test]
    fn relay_is_demoted_when_more_than_a_quarter_of_its_turns_fail() {
        let fail_every = |period| {
            (1..1_000).map(move |turn| {
                if turn % period == 0 {
                    Failed
                } else {
                    Delivered
                }
            })
        };
        assert_eq!(find_demotion_index(fail_every(4)), None);
        assert!(find_demotion_index(fail_every(3)).is_some_and(|index| index < 15));
    }

    #[test]
    fn demotions_double() {
        let (mut score, mut now) = (RelayScore::new(Time::ZERO), Time::ZERO);
        for duration_s in [8, 16, 32, 64, 128] {
            assert!(score.record_result(now, Failed));
            now = now + Duration::from_secs(duration_s);
            score.record_result(now - millis(1), Delivered);
            assert_eq!(score.state(), RelayState::Demoted);
            assert!(score.awaits_probe(now));
        }
    }
}
