//! Bounds on the work that a remote party can cause.

use std::time::Duration;

use crate::Time;
use crate::time::millis;

/// A viewer paces at this rate until it has measured its uplink.
pub const INITIAL_UPLINK_KBPS: u32 = 5_000;

/// A slower uplink serves less than half a stream, and its member's own requests would queue behind that.
pub const MIN_SUPPLIER_KBPS: u32 = 1_500;

/// The time constant with which a member's past usage is forgotten.
const USAGE_DECAY_SECONDS: f64 = 3.0;

/// The part of a [`FairBudget`] that its heaviest user must leave for the others.
const MAX_RESERVE_RATIO: f64 = 0.75;

/// A pacer may run this far ahead, so that one wakeup sends several datagrams.
const PACING_QUANTUM: Duration = millis(8);

/// A pacer makes up for a timer that fires this late.
const TIMER_SLACK: Duration = millis(2);

#[derive(Clone, Debug)]
pub struct TokenBucket {
    rate_per_second: f64,
    capacity: f64,
    tokens: f64,
    /// `None` before the first use.
    updated_at: Option<Time>,
}

/// A token bucket shared fairly without a queue: the more a member has used lately, the more
/// tokens it must leave for the others. A flood therefore cannot empty it for a light user.
#[derive(Clone, Debug)]
pub struct FairBudget(TokenBucket);

/// One member's recent use of a [`FairBudget`].
#[derive(Clone, Copy, Debug, Default)]
pub struct Usage {
    amount: f64,
    updated_at: Time,
}

/// Spaces datagrams at a bit rate.
#[derive(Clone, Debug, Default)]
pub struct Pacer {
    /// `None` before the first send.
    idle_at: Option<Time>,
}

impl TokenBucket {
    pub fn new(rate_per_second: f64, capacity: f64) -> Self {
        Self {
            rate_per_second,
            capacity,
            tokens: capacity,
            updated_at: None,
        }
    }

    pub fn try_take(&mut self, now: Time, amount: f64) -> bool {
        self.try_take_above(now, amount, 0.0)
    }

    pub fn set_rate(&mut self, now: Time, rate_per_second: f64, capacity: f64) {
        self.try_take(now, 0.0);
        (self.rate_per_second, self.capacity) = (rate_per_second, capacity);
    }

    /// Takes `amount` even if it is not available. The debt is limited to the capacity.
    pub fn take_with_debt(&mut self, now: Time, amount: f64) {
        self.try_take(now, 0.0);
        self.tokens = (self.tokens - amount).max(-self.capacity);
    }

    pub fn is_full(&mut self, now: Time) -> bool {
        self.try_take_above(now, 0.0, 1.0)
    }

    /// Takes `amount` if that leaves `reserve_ratio` of the capacity.
    pub fn try_take_above(&mut self, now: Time, amount: f64, reserve_ratio: f64) -> bool {
        let elapsed = now - self.updated_at.replace(now).unwrap_or(now);
        let refill = elapsed.as_secs_f64() * self.rate_per_second;
        self.tokens = (self.tokens + refill).min(self.capacity);
        let is_available = self.tokens >= amount + reserve_ratio * self.capacity;
        if is_available {
            self.tokens -= amount;
        }
        is_available
    }
}

impl FairBudget {
    pub fn new(rate_per_second: f64, capacity: f64) -> Self {
        Self(TokenBucket::new(rate_per_second, capacity))
    }

    pub fn set_rate(&mut self, now: Time, rate_per_second: f64, capacity: f64) {
        self.0.set_rate(now, rate_per_second, capacity);
    }

    /// Takes one token for the member that owns `usage`.
    pub fn try_take(&mut self, now: Time, usage: &mut Usage) -> bool {
        usage.amount *= (-(now - usage.updated_at).as_secs_f64() / USAGE_DECAY_SECONDS).exp();
        usage.updated_at = now;
        let capacity = self.0.capacity;
        let reserve_ratio = MAX_RESERVE_RATIO * usage.amount / (usage.amount + capacity / 4.0);
        let is_available = self.0.try_take_above(now, 1.0, reserve_ratio);
        // Refused attempts count too, or flooders would converge to the usage of a light user.
        usage.amount += 1.0;
        is_available
    }

    /// Takes one token, if that leaves more than any member must leave for the others.
    pub fn try_take_surplus(&mut self, now: Time) -> bool {
        self.0
            .try_take_above(now, 1.0, (1.0 + MAX_RESERVE_RATIO) / 2.0)
    }

    /// Returns a token that was taken and not used.
    pub fn refund_token(&mut self) {
        self.0.tokens += 1.0;
    }
}

impl Usage {
    /// Returns the decaying count of attempts, as of the last one.
    pub fn amount(self) -> f64 {
        self.amount
    }
}

impl Pacer {
    pub fn new() -> Self {
        Self::default()
    }

    pub fn can_send(&self, now: Time) -> bool {
        self.idle_at
            .is_none_or(|idle_at| idle_at <= now + PACING_QUANTUM)
    }

    /// Returns when everything sent so far has left at the paced rate. An unused pacer has always been idle.
    pub fn idle_at(&self) -> Time {
        self.idle_at.unwrap_or(Time::MIN)
    }

    pub fn record_send(&mut self, now: Time, byte_count: usize, rate_kbps: u32) {
        self.record_late_send(now, now, byte_count, rate_kbps);
    }

    /// Makes up for the time since `ready_at`, in which the sender had a backlog and did not run.
    pub fn record_late_send(
        &mut self,
        now: Time,
        ready_at: Time,
        byte_count: usize,
        rate_kbps: u32,
    ) {
        let earliest_start = ready_at.min(now - TIMER_SLACK);
        let start = self
            .idle_at
            .map_or(earliest_start, |idle_at| idle_at.max(earliest_start));
        self.idle_at = Some(start + compute_send_duration(byte_count, rate_kbps));
    }
}

/// Returns how long `byte_count` bytes occupy a link of `rate_kbps`.
pub fn compute_send_duration(byte_count: usize, rate_kbps: u32) -> Duration {
    Duration::from_micros(byte_count as u64 * 8_000 / u64::from(rate_kbps.max(1)))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn flood_neither_exceeds_the_rate_nor_starves_a_light_user() {
        let mut budget = FairBudget::new(500.0, 64.0);
        let mut flooders = [Usage::default(); 100];
        let mut light_user = Usage::default();
        let mut granted_count = 0;
        for step in 0..1_000 {
            let now = Time::ZERO + millis(step * 10);
            for flooder in &mut flooders {
                granted_count += u32::from(budget.try_take(now, flooder));
            }
            if step % 100 == 99 {
                assert!(
                    (0..6).all(|_| budget.try_take(now, &mut light_user)),
                    "step {step}"
                );
            }
        }
        assert!((4_000..=5_064).contains(&granted_count), "{granted_count}");
    }
}
