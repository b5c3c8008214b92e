//! How long a member of the mesh waits for a block's bursts before it requests the rest.

use std::time::Duration;

use proofcast_proto::millis;

/// Requests start when this share of a block's bursts has usually arrived. An earlier start fetches
/// chunks that are still on their way.
const QUANTILE: f64 = 0.98;
const STEP: Duration = millis(3);

/// A burst to half a team at 20 Mb/s, and two ordinary paths.
const INITIAL_DELAY: Duration = millis(250);

/// Later arrivals do not move the estimate, so relays that delay on purpose cannot postpone requests.
const MAX_EXCESS: Duration = millis(150);

pub(super) struct BurstDelayEstimator {
    delay: Duration,
}

impl BurstDelayEstimator {
    pub fn new() -> Self {
        Self {
            delay: INITIAL_DELAY,
        }
    }

    pub fn delay(&self) -> Duration {
        self.delay
    }

    /// Relays with graded delays could otherwise walk the estimate up step by step.
    pub fn limit_delay(&mut self, max_delay: Duration) {
        self.delay = self.delay.min(max_delay);
    }

    /// Records a burst that arrived `delay` after its block's seal.
    pub fn record_arrival(&mut self, delay: Duration) {
        if delay <= self.delay {
            self.delay = self.delay.saturating_sub(STEP.mul_f64(1.0 - QUANTILE));
        } else if delay <= self.delay + MAX_EXCESS {
            self.delay += STEP.mul_f64(QUANTILE);
        }
    }
}
