//! How much later than usual the pushes reach a viewer whose process has paused.
//!
//! They wait in its socket, or at relays on the same machine. A request would fetch them twice, and the work
//! for it would delay the next pushes further. See journal/collapse-of-slow-viewers.md.

use std::time::Duration;

use proofcast_proto::{Time, millis};

use crate::messages::Pause;

/// One push moves the median by this much, so it follows a change of 1 s within two blocks at 3 Mb/s.
const STEP: Duration = millis(10);

#[derive(Default)]
pub(super) struct PushLagEstimator {
    /// Of the time from a block's seal to its pushes. Hostile relays have under half of the turns, so they
    /// cannot move it.
    median_delay: Duration,
    /// When the last push arrived, or the last pause ended.
    progressed_at: Option<Time>,
    pause: Option<Pause>,
    lag: Duration,
}

impl PushLagEstimator {
    /// What to add to the usual delay of the pushes, as of the last update. It is zero without a recent pause.
    pub fn lag(&self) -> Duration {
        self.lag
    }

    /// Records a push that arrived `delay` after its block's seal.
    pub fn record_push(&mut self, now: Time, delay: Duration) {
        self.median_delay = delay.clamp(
            self.median_delay.saturating_sub(STEP),
            self.median_delay + STEP,
        );
        self.progressed_at = Some(now);
    }

    /// `pause` is the latest one. Nearly all pushes usually arrive within `usual_delay`, and half within half of it.
    pub fn update_lag(
        &mut self,
        now: Time,
        pause: Option<Pause>,
        usual_delay: Duration,
        play_deadline: Duration,
    ) {
        if let Some(pause) = pause.filter(|_| pause != self.pause) {
            self.median_delay = self.median_delay.max(usual_delay / 2 + pause.duration);
            self.progressed_at = self.progressed_at.max(Some(pause.ended_at));
            self.pause = Some(pause);
        }
        self.median_delay = self.median_delay.min(play_deadline / 2);
        let is_lagging = (self.pause).is_some_and(|pause| now - pause.ended_at < play_deadline)
            && self.progressed_at > Some(now - usual_delay * 2)
            && self.median_delay > usual_delay * 3 / 4;
        self.lag = match is_lagging {
            true => self.median_delay * 2 - usual_delay,
            false => Duration::ZERO,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::get_time;

    /// Returns the lag at `time_ms`, after a pause of `pause_ms` that has ended at 1,000 ms, and
    /// a push every 4 ms from then until `pushed_until_ms`. Their delays cycle through `delays_ms`.
    fn measure_lag(pause_ms: u64, delays_ms: &[u64], pushed_until_ms: u64, time_ms: u64) -> u64 {
        let mut estimator = PushLagEstimator::default();
        let pause = (pause_ms > 0).then(|| Pause {
            ended_at: get_time(1_000),
            duration: millis(pause_ms),
        });
        for (step_ms, delay_ms) in (1_000..=time_ms).step_by(4).zip(delays_ms.iter().cycle()) {
            if step_ms < pushed_until_ms {
                estimator.record_push(get_time(step_ms), millis(*delay_ms));
            }
            estimator.update_lag(get_time(step_ms), pause, millis(200), millis(2_000));
        }
        estimator.lag().as_millis() as u64
    }

    #[test]
    fn lag_begins_with_a_pause_and_follows_the_median_push() {
        assert_eq!(measure_lag(500, &[0], 0, 1_000), 1_000);
        assert_eq!(measure_lag(100, &[700], 3_000, 2_000), 1_200);
        assert_eq!(measure_lag(500, &[100], 3_000, 1_200), 0);
    }

    #[test]
    fn late_pushes_postpone_nothing_without_a_recent_pause() {
        assert_eq!(measure_lag(0, &[700], 3_000, 2_000), 0);
        assert_eq!(measure_lag(100, &[700], 4_000, 3_000), 0);
    }

    #[test]
    fn neither_a_late_minority_nor_a_lack_of_pushes_prolongs_the_lag() {
        assert_eq!(measure_lag(100, &[1_500, 100, 100], 3_000, 2_000), 0);
        assert_eq!(measure_lag(5_000, &[0], 0, 1_400), 0);
    }
}
