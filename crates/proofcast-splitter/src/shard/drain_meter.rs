//! Measures how fast the driver takes datagrams when it, and not the pacer, is the limit.
//!
//! A shard that lacks CPU sends far less than its configured uplink. Queues and shares that were computed
//! from that uplink would then let rosters hold back the turns unnoticed.

use std::time::Duration;

use proofcast_proto::{Time, millis};

/// Exceeds the time in which a shard with spare CPU sends the turns of a block.
const MIN_BUSY_DURATION: Duration = millis(50);

#[derive(Default)]
pub struct DrainMeter {
    /// Since when every poll has found a datagram.
    busy_since: Option<Time>,
    busy_duration: Duration,
    /// Since then.
    datagram_count: u32,
}

impl DrainMeter {
    pub fn record_poll(&mut self, now: Time, has_datagram: bool) {
        if has_datagram {
            self.busy_duration = now - *self.busy_since.get_or_insert(now);
            self.datagram_count = self.datagram_count.saturating_add(1);
        } else {
            *self = Self::default();
        }
    }

    /// Returns for how long the driver has been behind, or zero within [`MIN_BUSY_DURATION`].
    pub fn get_lag(&self) -> Duration {
        self.busy_duration * u32::from(self.busy_duration >= MIN_BUSY_DURATION)
    }

    /// Returns how long the driver takes for `datagram_count` more. One pause of its thread gives a very
    /// low rate, so the result is at most the lag.
    pub fn estimate_backlog(&self, datagram_count: usize) -> Duration {
        let ratio = datagram_count as f64 / f64::from(self.datagram_count.max(1));
        self.get_lag().mul_f64(ratio.min(1.0))
    }

    /// While the driver is behind, returns the index of the next datagram in a cycle of `length`.
    pub fn get_cycle_index(&self, length: u32) -> Option<u32> {
        (!self.get_lag().is_zero()).then_some(self.datagram_count % length)
    }
}
