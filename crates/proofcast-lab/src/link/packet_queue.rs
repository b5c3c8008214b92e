//! A tail-drop queue in front of a device that forwards a fixed count of packets a second.

use proofcast_proto::Time;

/// Times inside are fractional microseconds.
pub struct PacketQueue {
    micros_per_packet: f64,
    max_backlog: f64,
    drained_at: f64,
}

impl PacketQueue {
    pub fn new(packets_per_s: f64, queue_ms: f64) -> Self {
        Self {
            micros_per_packet: 1e6 / packets_per_s,
            max_backlog: queue_ms * 1e3,
            drained_at: f64::MIN,
        }
    }

    /// Returns when a packet of any size leaves the queue, or `None` if it is dropped.
    pub fn transmit_packet(&mut self, now: Time) -> Option<Time> {
        let micros = now.as_micros() as f64;
        (self.drained_at - micros <= self.max_backlog).then(|| {
            self.drained_at = self.drained_at.max(micros) + self.micros_per_packet;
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
