//! A tail-drop queue in front of a device that forwards a fixed count of units a second: packets or bytes.

use proofcast_proto::Time;

/// Times inside are fractional microseconds.
pub struct PacketQueue {
    micros_per_unit: f64,
    max_backlog: f64,
    drained_at: f64,
}

impl PacketQueue {
    pub fn new(units_per_s: f64, queue_ms: f64) -> Self {
        Self {
            micros_per_unit: 1e6 / units_per_s,
            max_backlog: queue_ms * 1e3,
            drained_at: f64::MIN,
        }
    }

    /// As [`Self::transmit_units`], where the unit is a packet.
    pub fn transmit_packet(&mut self, now: Time) -> Option<Time> {
        self.transmit_units(now, 1)
    }

    /// Returns when a packet of `unit_count` units leaves the queue, or `None` if it is dropped.
    pub fn transmit_units(&mut self, now: Time, unit_count: usize) -> Option<Time> {
        let micros = now.as_micros() as f64;
        (self.drained_at - micros <= self.max_backlog).then(|| {
            self.drained_at =
                self.drained_at.max(micros) + unit_count as f64 * self.micros_per_unit;
            Time::from_micros(self.drained_at as i64)
        })
    }
}

#[cfg(test)]
mod tests {
    use proofcast_proto::millis;

    use super::*;

    #[test]
    fn burst_leaves_at_the_packet_rate_and_its_excess_is_dropped() {
        let mut queue = PacketQueue::new(100.0, 50.0);
        let times = Vec::from_iter((0..10).filter_map(|_| queue.transmit_packet(Time::ZERO)));
        let expected = (1..=6).map(|count| Time::ZERO + millis(10 * count));
        assert_eq!(times, Vec::from_iter(expected));
        let later = Time::ZERO + millis(100);
        assert_eq!(queue.transmit_packet(later), Some(later + millis(10)));
    }
}
