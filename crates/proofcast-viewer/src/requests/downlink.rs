//! Measures the viewer's downlink: how much it has carried, and whether a queue stands on it.
//!
//! The rate comes from verified content and the queue from the splitter's pongs, so no teammate
//! can fake either.

use std::time::Duration;

use proofcast_proto::{Backoff, Time, millis};
use rand::Rng;

/// The rate is measured over two such periods, which outlast jitter and the gap between blocks.
const PERIOD: Duration = millis(100);

/// The factor by which the peak rate is forgotten in each period. It halves in 14 s.
const PEAK_DECAY: f64 = 0.995;

/// A longer delay of a pong is a queue, and not jitter.
const MIN_QUEUE_DELAY: Duration = millis(60);

/// A sample of the queue is valid for this long; exceeds the interval between repeated pings.
const SAMPLE_LIFETIME: Duration = millis(500);

/// While blocks are late and the pongs show no queue, the interval between those grows to this.
const MAX_SAMPLE_INTERVAL: Duration = millis(2_000);

/// In streams. The window always allows this rate, so an underestimate cannot sustain itself.
const MIN_CAPACITY: f64 = 1.5;

/// The weight of one requested content in the share that is answered, which thus spans two blocks.
const YIELD_GAIN: f64 = 0.01;

/// A lower share does not widen the window further.
const MIN_YIELD: f64 = 0.3;

/// In streams. A narrower downlink cannot drain the queue that bursts with their parity build.
const MIN_BURST_CAPACITY: f64 = 2.3;

/// After this long, a viewer that has refused bursts tries them again.
const BURST_REFUSAL_DURATION: Duration = millis(120_000);

pub(super) struct DownlinkEstimator {
    /// The previous period, and the current one.
    periods: [Period; 2],
    /// In contents a second, as are the next two.
    peak_rate: f64,
    recent_rate: f64,
    unrequested_rate: f64,
    /// The share of the requested contents that their sources neither refused nor ignored.
    request_yield: f64,
    /// The last sample, and when it was taken.
    queue_delay: Option<(Duration, Time)>,
    bursts_refused_at: Option<Time>,
    sample_backoff: Backoff,
}

#[derive(Clone, Copy)]
struct Period {
    started_at: Time,
    content_count: u32,
    unrequested_count: u32,
}

impl DownlinkEstimator {
    pub fn new(now: Time) -> Self {
        Self {
            periods: [Period::new(now); 2],
            peak_rate: 0.0,
            recent_rate: 0.0,
            unrequested_rate: 0.0,
            request_yield: 1.0,
            queue_delay: None,
            bursts_refused_at: None,
            sample_backoff: Backoff::new(SAMPLE_LIFETIME / 2, MAX_SAMPLE_INTERVAL),
        }
    }

    pub fn accepts_bursts(&self, now: Time) -> bool {
        self.bursts_refused_at < Some(now - BURST_REFUSAL_DURATION)
    }

    /// Returns the standing queue, or zero.
    pub fn get_queue_delay(&self, now: Time) -> Duration {
        (self.queue_delay)
            .filter(|(delay, sampled_at)| {
                *delay >= MIN_QUEUE_DELAY && now - *sampled_at < SAMPLE_LIFETIME
            })
            .map_or(Duration::ZERO, |(delay, _)| delay)
    }

    /// Returns whether a pong is needed: to follow a queue, or to explain why a block `is_late`.
    pub fn poll_sample(&mut self, now: Time, is_late: bool, random: &mut impl Rng) -> bool {
        if self.is_congested(now) || now - self.sample_backoff.retry_at() > SAMPLE_LIFETIME {
            self.sample_backoff.reset();
        }
        let is_stale = self
            .queue_delay
            .is_none_or(|(_, sampled_at)| now - sampled_at >= SAMPLE_LIFETIME);
        let is_due = is_late && is_stale && self.sample_backoff.is_ready(now);
        if is_due {
            self.sample_backoff.record_failure(now, random);
        }
        is_due || self.is_congested(now)
    }

    /// Returns whether lateness is explained by a full downlink, and so is no sign of loss.
    pub fn is_congested(&self, now: Time) -> bool {
        !self.get_queue_delay(now).is_zero()
    }

    /// Returns whether a recent pong has met no queue.
    pub fn has_no_queue(&self, now: Time) -> bool {
        (self.queue_delay).is_some_and(|(delay, sampled_at)| {
            delay < MIN_QUEUE_DELAY && now - sampled_at < SAMPLE_LIFETIME
        })
    }

    /// Returns whether the downlink has a queue, or has recently proven too narrow for bursts.
    pub fn is_narrow(&self, now: Time) -> bool {
        self.is_congested(now) || !self.accepts_bursts(now)
    }

    /// Returns whether more has just arrived than the viewer needs, so that losses are those of a full link.
    pub fn has_surplus(&self, stream_rate: f64) -> bool {
        self.recent_rate >= stream_rate * MIN_CAPACITY
    }

    /// Returns how many contents the downlink carries in `duration`, beside those that come unasked.
    /// Where it carries more, requests for that many raise the peak rate, and so the next result.
    pub fn count_capacity(&self, duration: Duration, stream_rate: f64) -> usize {
        ((self.peak_rate.max(stream_rate * MIN_CAPACITY) - self.unrequested_rate.min(stream_rate))
            * duration.as_secs_f64()) as usize
    }

    /// Returns how many contents to request for each one that the downlink is to carry. A link that has
    /// proven narrow gets no more, because all of them may arrive.
    pub fn get_request_factor(&self, now: Time) -> f64 {
        match self.is_narrow(now) {
            true => 1.0,
            false => 1.0 / self.request_yield.max(MIN_YIELD),
        }
    }

    /// Records requested contents that never reached the downlink.
    pub fn record_unanswered(&mut self, content_count: usize) {
        self.request_yield *= (1.0 - YIELD_GAIN).powi(content_count as i32);
    }

    pub fn record_content(&mut self, was_requested: bool) {
        self.request_yield += (1.0 - self.request_yield) * YIELD_GAIN * f64::from(was_requested);
        self.periods[1].content_count += 1;
        self.periods[1].unrequested_count += u32::from(!was_requested);
    }

    pub fn record_queue_delay(&mut self, now: Time, delay: Duration, stream_rate: f64) {
        let had_queue = self.is_congested(now);
        self.queue_delay = Some((delay, now));
        if had_queue && self.is_congested(now) {
            // A link with a standing queue has been running at its capacity.
            self.peak_rate = self.peak_rate.midpoint(self.recent_rate);
            if self.peak_rate < stream_rate * MIN_BURST_CAPACITY {
                self.bursts_refused_at = Some(now);
            }
        }
    }

    /// Takes back what was concluded from delays that were not the downlink's.
    pub fn discard_queue_samples(&mut self) {
        (self.queue_delay, self.bursts_refused_at) = (None, None);
    }

    pub fn update_rates(&mut self, now: Time, stream_rate: f64) {
        let [previous, current] = self.periods;
        if now - current.started_at < PERIOD {
            return;
        }
        let seconds = (now - previous.started_at).as_secs_f64();
        self.recent_rate = f64::from(previous.content_count + current.content_count) / seconds;
        self.unrequested_rate =
            f64::from(previous.unrequested_count + current.unrequested_count) / seconds;
        self.peak_rate = (self.peak_rate * PEAK_DECAY).max(self.recent_rate);
        self.bursts_refused_at
            .take_if(|_| self.peak_rate > stream_rate * MIN_BURST_CAPACITY * 1.2);
        self.periods = [current, Period::new(now)];
    }
}

impl Period {
    fn new(started_at: Time) -> Self {
        Self {
            started_at,
            content_count: 0,
            unrequested_count: 0,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::get_time;

    const STREAM_RATE: f64 = 300.0;

    /// Returns an estimator that has seen `rate` contents a second until 1,000 ms.
    fn create_estimator(rate: u64) -> DownlinkEstimator {
        let mut estimator = DownlinkEstimator::new(Time::ZERO);
        for time_ms in (20..=1_000).step_by(20) {
            (0..rate / 50).for_each(|_| estimator.record_content(true));
            estimator.update_rates(get_time(time_ms), STREAM_RATE);
        }
        estimator
    }

    #[test]
    fn capacity_follows_the_peak_rate_and_always_exceeds_the_stream() {
        let capacities = [0, 500, 2_000]
            .map(|rate| create_estimator(rate).count_capacity(millis(200), STREAM_RATE));
        assert_eq!(capacities, [90, 100, 400]);
    }

    #[test]
    fn only_a_confirmed_queue_on_a_narrow_link_refuses_bursts() {
        for (rate, delays_ms, expected) in [
            (400, [90, 90], false),
            (400, [90, 10], true),
            (2_000, [90, 90], true),
        ] {
            let mut estimator = create_estimator(rate);
            for (delay_ms, time_ms) in delays_ms.into_iter().zip([1_000, 1_200]) {
                estimator.record_queue_delay(get_time(time_ms), millis(delay_ms), STREAM_RATE);
            }
            assert_eq!(estimator.accepts_bursts(get_time(1_200)), expected);
            assert!(estimator.accepts_bursts(get_time(1_201) + BURST_REFUSAL_DURATION));
        }
    }
}
