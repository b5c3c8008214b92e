//! A sealer's subscription to a rival's stream, which only measures whether that stream arrives in time.

use std::time::Duration;

use proofcast_proto::{ClockOffset, Time};

use crate::BLOCK_TIMEOUT;

pub struct Trial {
    pub node_index: usize,
    clock: ClockOffset,
    /// When the newest block would have arrived over an empty path.
    block_at: Time,
    /// The end of the last interval of [`BLOCK_TIMEOUT`] without a timely block.
    timely_since: Time,
}

impl Trial {
    pub fn new(node_index: usize) -> Self {
        Self {
            node_index,
            clock: ClockOffset::default(),
            block_at: Time::MIN,
            timely_since: Time::MIN,
        }
    }

    /// `sent_at` is on the rival's clock.
    pub fn record_block(&mut self, now: Time, sent_at: Time) {
        if now - self.block_at >= BLOCK_TIMEOUT {
            self.timely_since = now;
        }
        self.clock.add_sample(sent_at, now);
        self.block_at = self.clock.convert_time(sent_at);
    }

    /// Returns for how long a follower on this path would have had no reason to take over.
    pub fn get_timely_duration(&self, now: Time) -> Duration {
        match now - self.block_at < BLOCK_TIMEOUT {
            true => now - self.timely_since,
            false => Duration::ZERO,
        }
    }
}

#[cfg(test)]
mod tests {
    use proofcast_proto::millis;

    use super::*;

    /// Block `index` is sent at `100 * index` ms. Returns the timely duration at the arrival of the 50th.
    fn measure_trial(get_delay_ms: fn(u64) -> u64) -> Duration {
        let (mut trial, mut now) = (Trial::new(0), Time::ZERO);
        for index in 0..=50 {
            let sent_at = Time::ZERO + millis(100 * index);
            now = now.max(sent_at + millis(get_delay_ms(index)));
            trial.record_block(now, sent_at);
        }
        trial.get_timely_duration(now)
    }

    #[test]
    fn distance_is_timely_and_a_stall_or_a_growing_queue_is_not() {
        assert_eq!(measure_trial(|_| 500), millis(5_000));
        assert!(measure_trial(|index| if index == 40 { 400 } else { 0 }) < millis(700));
        assert_eq!(measure_trial(|index| index * 20), Duration::ZERO);
    }
}
