//! Exponential backoff with jitter, for everything that a client repeats toward a server.

use std::time::Duration;

use rand::Rng;

use crate::Time;

/// Spaces the attempts that follow a refusal or a silence, so that failure lowers a server's load.
///
/// The nominal delay doubles with each consecutive failure, from `initial_delay` to `max_delay`.
/// The actual delay is uniform between the nominal delay and 1.5 times that, so clients that
/// failed together do not return together.
#[derive(Clone, Debug)]
pub struct Backoff {
    initial_delay: Duration,
    max_delay: Duration,
    failure_count: u32,
    retry_at: Time,
}

impl Backoff {
    pub const fn new(initial_delay: Duration, max_delay: Duration) -> Self {
        Self {
            initial_delay,
            max_delay,
            failure_count: 0,
            retry_at: Time::MIN,
        }
    }

    /// Records a silence or an error, and returns the delay until the next attempt.
    pub fn record_failure(&mut self, now: Time, rng: &mut impl Rng) -> Duration {
        self.record_refusal(now, Duration::ZERO, rng)
    }

    /// Records a refusal, and returns the delay until the next attempt. It is at least the
    /// server's `retry_after`, even above `max_delay`, so bound that value if it is untrusted.
    pub fn record_refusal(
        &mut self,
        now: Time,
        retry_after: Duration,
        rng: &mut impl Rng,
    ) -> Duration {
        let factor = 2u32.saturating_pow(self.failure_count);
        let nominal_delay = (self.initial_delay.saturating_mul(factor))
            .min(self.max_delay)
            .max(retry_after);
        let delay = nominal_delay.saturating_add(nominal_delay.mul_f64(rng.random::<f64>() / 2.0));
        self.failure_count = self.failure_count.saturating_add(1);
        self.retry_at = now + delay;
        delay
    }

    /// Records a success: the next attempt may start at once, and its failure waits `initial_delay`.
    pub fn reset(&mut self) {
        *self = Self::new(self.initial_delay, self.max_delay);
    }

    pub fn is_ready(&self, now: Time) -> bool {
        now >= self.retry_at
    }

    /// Returns [`Time::MIN`] if there has been no failure since the last success.
    pub fn retry_at(&self) -> Time {
        self.retry_at
    }

    /// Returns the number of failures since the last success.
    pub fn failure_count(&self) -> u32 {
        self.failure_count
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;
    use crate::millis;

    #[test]
    fn delay_doubles_up_to_the_maximum_and_restarts_after_a_success() {
        let mut rng = StdRng::seed_from_u64(1);
        let mut backoff = Backoff::new(millis(100), millis(500));
        for nominal_ms in [100, 200, 400].into_iter().chain([500; 100]) {
            let delay = backoff.record_failure(Time::ZERO, &mut rng);
            assert!((millis(nominal_ms)..=millis(nominal_ms * 3 / 2)).contains(&delay));
            assert!(!backoff.is_ready(Time::ZERO + (delay - millis(1))));
            assert!(backoff.is_ready(Time::ZERO + delay));
        }
        backoff.reset();
        assert!(backoff.is_ready(Time::ZERO));
        assert!(backoff.record_failure(Time::ZERO, &mut rng) <= millis(150));
    }

    #[test]
    fn clients_refused_together_return_spread_out_after_the_retry_time() {
        let mut rng = StdRng::seed_from_u64(1);
        let mut counts_per_100_ms = [0; 10];
        for _ in 0..1_000 {
            let mut backoff = Backoff::new(millis(100), millis(500));
            let delay = backoff.record_refusal(Time::ZERO, millis(2_000), &mut rng);
            counts_per_100_ms[(delay - millis(2_000)).as_millis() as usize / 100] += 1;
        }
        assert!(
            counts_per_100_ms.iter().all(|count| *count < 150),
            "{counts_per_100_ms:?}"
        );
    }
}
