//! Denies a viewer the CPU during its `viewer_pause` faults and beyond its `cpu_limit_cores`.

use std::ops::Range;
use std::pin::pin;
use std::task::{Poll, ready};
use std::time::Duration;

use nix::time::ClockId;
use proofcast_proto::Time;

use super::clock::StreamClock;
use super::usage::read_clock;

/// As the period of a Linux cgroup quota: this much of the allowance can be spent at once.
const QUOTA_PERIOD: Duration = Duration::from_millis(100);

pub struct Throttle {
    pub clock: StreamClock,
    pub cpu_limit_cores: Option<f64>,
    pub pauses: Vec<Range<Time>>,
}

impl Throttle {
    /// Polls `future` only outside the pauses, and only while its polls have stayed within the limit.
    pub async fn run_future<F: Future>(&self, future: F) -> F::Output {
        let mut future = pin!(future);
        let mut delay = pin!(self.clock.sleep_until(Time::MIN));
        // When the allowance will have covered the CPU time used so far.
        let mut quota_restored_at = Time::MIN;
        std::future::poll_fn(|context| {
            let now = self.clock.now();
            let pause_ends = self
                .pauses
                .iter()
                .filter(|pause| pause.contains(&now))
                .map(|pause| pause.end);
            let resume_at = pause_ends.fold(quota_restored_at - QUOTA_PERIOD, Time::max);
            if resume_at > now {
                delay.set(self.clock.sleep_until(resume_at));
                ready!(delay.as_mut().poll(context));
            }
            let Some(cores) = self.cpu_limit_cores.filter(|cores| *cores < 1.0) else {
                return future.as_mut().poll(context);
            };
            let cpu_time = read_clock(ClockId::CLOCK_THREAD_CPUTIME_ID);
            let result: Poll<_> = future.as_mut().poll(context);
            let used = read_clock(ClockId::CLOCK_THREAD_CPUTIME_ID) - cpu_time;
            quota_restored_at = quota_restored_at.max(now)
                + Duration::try_from_secs_f64(used.as_secs_f64() / cores).unwrap_or(Duration::MAX);
            result
        })
        .await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test]
    async fn future_is_not_polled_during_a_pause() {
        let (clock, end) = (StreamClock::new(Time::ZERO), Time::ZERO + QUOTA_PERIOD);
        let throttle = Throttle {
            clock,
            cpu_limit_cores: None,

            pauses: vec![Time::MIN..end],
        };
        assert!(throttle.run_future(async { clock.now() }).await >= end);
    }

    #[tokio::test]
    async fn cpu_time_beyond_the_limit_delays_the_next_poll() {
        let clock = StreamClock::new(Time::ZERO);
        let throttle = Throttle {
            clock,
            cpu_limit_cores: Some(0.05),
            pauses: Vec::new(),
        };
        let use_cpu = async {
            let end = read_clock(ClockId::CLOCK_THREAD_CPUTIME_ID) + Duration::from_millis(20);
            while read_clock(ClockId::CLOCK_THREAD_CPUTIME_ID) < end {}
            tokio::task::yield_now().await;
        };
        throttle.run_future(use_cpu).await;
        assert!(clock.now() - Time::ZERO >= Duration::from_millis(400) - QUOTA_PERIOD);
    }
}
