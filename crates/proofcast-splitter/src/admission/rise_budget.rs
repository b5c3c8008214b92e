//! Keeps members that switch up again and again from using up a team's moves.

use std::collections::HashMap;
use std::time::Duration;

use proofcast_proto::rate_limit::TokenBucket;
use proofcast_proto::{Time, millis};

use crate::expiring_map::ExpiringMap;
use crate::team::SETTLING_TIME;

/// An up-switch within this time of the member's last one is a repetition.
const REPETITION_INTERVAL: Duration = millis(15_000);

#[derive(Default)]
pub struct RiseBudget {
    /// By placement hash, so a rejoin changes nothing.
    rise_times: ExpiringMap<u64, Time>,
    /// By team index.
    repetitions: HashMap<usize, TokenBucket>,
}

impl RiseBudget {
    /// Returns whether the member may ask for one of the moves of a team of `member_count`. A team takes a
    /// quarter of its size in [`SETTLING_TIME`], and repetitions get at most three quarters of that.
    pub fn take_token(
        &mut self,
        now: Time,
        placement_hash: u64,
        team_index: usize,
        member_count: usize,
    ) -> bool {
        if self.rise_times.get(&placement_hash) < Some(&(now - REPETITION_INTERVAL)) {
            return true;
        }
        let capacity = (member_count / 8).max(2) as f64;
        let rate = capacity / 2.0 / SETTLING_TIME.as_secs_f64();
        let bucket =
            (self.repetitions.entry(team_index)).or_insert(TokenBucket::new(rate, capacity));
        bucket.set_rate(now, rate, capacity);
        bucket.try_take(now, 1.0)
    }

    pub fn record_rise(&mut self, now: Time, placement_hash: u64) {
        self.rise_times.insert(now, placement_hash, now);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn repetitions_leave_a_quarter_of_the_moves_to_other_members() {
        for (member_count, move_count) in [(10, 4), (400, 100)] {
            let mut budget = RiseBudget::default();
            (0..1_000).for_each(|hash| budget.record_rise(Time::ZERO, hash));
            let times =
                (0..1_000).map(|hash| (hash, Time::ZERO + SETTLING_TIME * hash as u32 / 1_000));
            let granted_count = times
                .filter(|(hash, now)| budget.take_token(*now, *hash, 0, member_count))
                .count();
            assert!(
                (move_count / 2..=move_count * 3 / 4).contains(&granted_count),
                "{granted_count}"
            );
            let now = Time::ZERO + SETTLING_TIME;
            assert!((1_000..2_000).all(|hash| budget.take_token(now, hash, 0, member_count)));
        }
    }
}
