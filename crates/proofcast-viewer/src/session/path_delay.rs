//! Splits the one-way delays to and from the active splitter into the route's and the queues'.
//!
//! The smallest delay so far is the route's, but routes also grow. A queue fills and drains with the
//! traffic, or is full and drops pings. So an excess that stays constant without loss is taken for a
//! longer route. If it was a queue after all, the first shorter sample corrects that.

use std::collections::VecDeque;
use std::time::Duration;

use proofcast_proto::{ClockOffset, Time, millis};

/// The estimators of both links take a smaller excess for jitter.
pub(super) const MIN_ROUTE_STEP: Duration = millis(30);

/// Samples are equal if they differ by at most this plus an eighth of the smallest.
const JITTER_TOLERANCE: Duration = millis(20);

/// How long an excess must be constant. The queues of two directions rarely stand still together.
const MIN_TWO_WAY_DURATION: Duration = millis(600);
const MIN_ONE_WAY_DURATION: Duration = millis(3_000);

const MIN_SAMPLE_COUNT: usize = 4;

/// At one ping in 200 ms, these span twice `MIN_ONE_WAY_DURATION`.
const MAX_SAMPLE_COUNT: usize = 32;

#[derive(Default)]
pub(super) struct PathDelayEstimator {
    uplink: OneWayDelay,
    downlink: OneWayDelay,
    lost_ping_sent_at: Option<Time>,
}

/// The timestamps of one ping and its pong. The middle two are in the splitter's clock.
#[derive(Clone, Copy)]
pub(super) struct PingTimes {
    pub ping_sent_at: Time,
    pub ping_received_at: Time,
    pub pong_sent_at: Time,
    pub pong_received_at: Time,
    /// When the newest earlier ping that has no pong was sent.
    pub lost_ping_sent_at: Option<Time>,
}

#[derive(Debug, PartialEq)]
pub(super) struct PathDelays {
    pub uplink: Duration,
    pub downlink: Duration,
    /// The round trip without both queues.
    pub round_trip: Duration,
    /// Whether the excess of the last samples has turned out to be the route's.
    pub has_route_grown: bool,
}

#[derive(Default)]
struct OneWayDelay {
    clock: ClockOffset,
    /// The departure time and the excess of the latest samples, back to the last one below `MIN_ROUTE_STEP`.
    excesses: VecDeque<(Time, Duration)>,
}

impl PathDelayEstimator {
    pub fn add_sample(&mut self, times: PingTimes) -> PathDelays {
        (self.downlink.clock).detect_step(times.ping_received_at, times.ping_sent_at);
        (self.uplink.clock).detect_step(times.pong_received_at, times.ping_received_at);
        if times.lost_ping_sent_at > self.lost_ping_sent_at {
            self.lost_ping_sent_at = times.lost_ping_sent_at;
            self.uplink.excesses.clear();
            self.downlink.excesses.clear();
        }
        let mut directions = [
            (&mut self.uplink, times.ping_sent_at, times.ping_received_at),
            (
                &mut self.downlink,
                times.pong_sent_at,
                times.pong_received_at,
            ),
        ];
        let mut excesses = (directions.each_mut())
            .map(|(delay, sent_at, received_at)| delay.add_sample(*sent_at, *received_at));
        let is_two_way =
            (directions.iter()).all(|(delay, ..)| delay.find_step(MIN_TWO_WAY_DURATION).is_some());
        let min_duration = match is_two_way {
            true => MIN_TWO_WAY_DURATION,
            false => MIN_ONE_WAY_DURATION,
        };
        let mut has_route_grown = false;
        for ((delay, sent_at, received_at), excess) in directions.into_iter().zip(&mut excesses) {
            if let Some(step) = delay.find_step(min_duration) {
                *excess -= step;
                has_route_grown = true;
                *delay = OneWayDelay::default();
                delay.add_sample(sent_at, received_at - *excess);
            }
        }
        PathDelays {
            uplink: excesses[0],
            downlink: excesses[1],
            round_trip: (times.pong_received_at - times.ping_sent_at).saturating_sub(
                excesses[0] + excesses[1] + (times.pong_sent_at - times.ping_received_at),
            ),
            has_route_grown,
        }
    }
}

impl OneWayDelay {
    /// Returns the sample's excess over the route's delay.
    fn add_sample(&mut self, sent_at: Time, received_at: Time) -> Duration {
        let excess = self.clock.add_sample(sent_at, received_at);
        if excess < MIN_ROUTE_STEP {
            self.excesses.clear();
        } else {
            self.excesses.truncate(MAX_SAMPLE_COUNT - 1);
            self.excesses.push_front((sent_at, excess));
        }
        excess
    }

    /// Returns the smallest excess, if the samples span `min_duration` and two thirds of them equal it.
    /// The others may have waited behind the viewer's own traffic.
    fn find_step(&self, min_duration: Duration) -> Option<Duration> {
        let excesses = self.excesses.iter().map(|(_, excess)| *excess);
        let step = excesses.clone().min()?;
        let equal_count = excesses
            .filter(|excess| *excess <= step + step / 8 + JITTER_TOLERANCE)
            .count();
        let duration = self.excesses.front()?.0 - self.excesses.back()?.0;
        (duration >= min_duration
            && equal_count >= MIN_SAMPLE_COUNT
            && equal_count * 3 >= self.excesses.len() * 2)
            .then_some(step)
    }
}

#[cfg(test)]
mod tests {
    use rand::Rng;

    use super::*;
    use crate::test_support::{create_random, get_time};

    /// Pings every 200 ms for 20 s, on a path of 5 ms with 15 ms of jitter. From 2 s on, the uplink and
    /// the downlink add `get_excesses_ms` of the time since then. Returns each sample with that time.
    fn run_pings(
        seed: u64,
        loss_period_ms: u64,
        get_excesses_ms: impl Fn(u64) -> [u64; 2],
    ) -> Vec<(u64, PathDelays)> {
        let (mut estimator, mut random) = (PathDelayEstimator::default(), create_random(seed));
        let samples = (0..20_000u64).step_by(200).filter_map(|time_ms| {
            let elapsed_ms = time_ms.checked_sub(2_000);
            let [uplink_ms, downlink_ms] = (elapsed_ms.map_or([0; 2], &get_excesses_ms))
                .map(|excess_ms| excess_ms + random.random_range(5..20));
            let splitter_time = get_time(777_000 + time_ms + uplink_ms);
            let delays = estimator.add_sample(PingTimes {
                ping_sent_at: get_time(time_ms),
                ping_received_at: splitter_time,
                pong_sent_at: splitter_time,
                pong_received_at: get_time(time_ms + uplink_ms + downlink_ms),
                lost_ping_sent_at: Some(get_time(time_ms / loss_period_ms * loss_period_ms)),
            });
            Some((elapsed_ms?, delays))
        });
        samples.collect()
    }

    #[test]
    fn longer_route_stops_counting_as_a_queue() {
        for (steps_ms, max_elapsed_ms) in [
            ([145, 145], 1_000),
            ([60, 400], 1_000),
            ([145, 0], 3_400),
            ([0, 145], 3_400),
        ] {
            for seed in 0..50 {
                let samples = run_pings(seed, u64::MAX, |_| steps_ms);
                for (elapsed_ms, delays) in &samples {
                    assert!(
                        *elapsed_ms < max_elapsed_ms
                            || delays.uplink.max(delays.downlink) < MIN_ROUTE_STEP,
                        "{steps_ms:?}, seed {seed}, after {elapsed_ms} ms: {delays:?}"
                    );
                }
                let expected = millis(steps_ms[0] + steps_ms[1] + 10);
                assert!(samples.last().unwrap().1.round_trip.abs_diff(expected) < millis(15));
            }
        }
    }

    #[test]
    fn full_queue_that_drops_pings_remains_a_queue() {
        for (_, delays) in run_pings(1, 2_000, |_| [500, 0]) {
            assert!(delays.uplink > millis(450), "{delays:?}");
        }
    }

    #[test]
    fn standing_queue_of_a_bulk_upload_remains_a_queue() {
        // CUBIC fills a 300 ms buffer, and backs off by 30% every 6 s.
        let get_excesses_ms = |elapsed_ms| {
            let remaining_ratio = 1.0 - (elapsed_ms % 6_000) as f64 / 6_000.0;
            [(300.0 - 90.0 * remaining_ratio.powi(3)) as u64, 0]
        };
        for seed in 0..50 {
            for (elapsed_ms, delays) in run_pings(seed, u64::MAX, get_excesses_ms) {
                assert!(
                    delays.uplink > millis(180),
                    "seed {seed}, after {elapsed_ms} ms: {delays:?}"
                );
            }
        }
    }
}
