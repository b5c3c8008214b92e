//! Lends the idle uplink of some shards to those whose members' standing requests exceed their share.
//!
//! The shares count teams. But the viewers that need pushes gather in the teams of few renditions.

use std::time::Duration;

use proofcast_proto::Time;

/// A lender keeps this multiple of its peak rate, so its traffic can grow until the next report.
const HEADROOM: f64 = 1.5;

/// The time constant with which that peak is forgotten.
const PEAK_DECAY: Duration = Duration::from_secs(4);

/// Measures what one shard sends beside its pushes.
pub struct UplinkUsage {
    byte_count: u64,
    measured_at: Time,
    peak_kbps: f64,
}

impl UplinkUsage {
    pub fn new(now: Time) -> Self {
        Self {
            byte_count: 0,
            measured_at: now,
            peak_kbps: 0.0,
        }
    }

    /// `byte_count` is the total so far, and `pushed_kbps` the current rate of the pushes.
    pub fn record_sample(&mut self, now: Time, byte_count: u64, pushed_kbps: f64) {
        let elapsed = now - std::mem::replace(&mut self.measured_at, now);
        let size = byte_count - std::mem::replace(&mut self.byte_count, byte_count);
        let rate_kbps = size as f64 / 125.0 / elapsed.as_secs_f64().max(1e-3) - pushed_kbps;
        self.peak_kbps =
            rate_kbps.max(self.peak_kbps * (-elapsed.div_duration_f64(PEAK_DECAY)).exp());
    }

    /// Returns what a shard with `share_kbps` can lend, or if negative, lacks for standing requests that
    /// need `standing_kbps`.
    pub fn compute_surplus(&self, share_kbps: f64, standing_kbps: f64) -> i32 {
        (share_kbps - self.peak_kbps * HEADROOM - standing_kbps).max(-standing_kbps) as i32
    }
}

/// Returns what each shard gains, or if negative, gives up. The sum is at most 0.
pub fn compute_loans(surpluses_kbps: &[i32]) -> Vec<i32> {
    let sum_rates = |sign: i64| -> i64 {
        (surpluses_kbps
            .iter()
            .map(|rate| (i64::from(*rate) * sign).max(0)))
        .sum()
    };
    let (offered_kbps, needed_kbps) = (sum_rates(1), sum_rates(-1));
    let lent_kbps = offered_kbps.min(needed_kbps);
    Vec::from_iter(surpluses_kbps.iter().map(|&surplus_kbps| {
        let total_kbps = if surplus_kbps > 0 {
            offered_kbps
        } else {
            needed_kbps
        };
        (-i64::from(surplus_kbps) * lent_kbps).div_euclid(total_kbps.max(1)) as i32
    }))
}

#[cfg(test)]
mod tests {
    use proofcast_proto::millis;

    use super::*;

    #[test]
    fn loans_cover_the_deficits_as_far_as_the_surpluses_allow() {
        assert_eq!(compute_loans(&[300, 100, 0]), [0, 0, 0]);
        assert_eq!(compute_loans(&[300, 100, -200]), [-150, -50, 200]);
        assert_eq!(compute_loans(&[100, -100, -200]), [-100, 33, 66]);
    }

    #[test]
    fn shard_lends_only_beyond_its_headroom_and_borrows_only_for_standing_requests() {
        let mut usage = UplinkUsage::new(Time::ZERO);
        usage.record_sample(Time::ZERO + millis(1_000), 125 * 3_000, 1_000.0);
        let surpluses = [(10_000.0, 0.0), (10_000.0, 9_000.0), (2_000.0, 0.0)]
            .map(|(share_kbps, standing_kbps)| usage.compute_surplus(share_kbps, standing_kbps));
        assert_eq!(surpluses, [7_000, -2_000, 0]);
    }
}
