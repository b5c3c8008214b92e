//! How long a rival's stream must have arrived in time before this sealer yields to it.
//!
//! Heartbeats cross links that the stream does not. Yielding on them alone stalls the own viewers and ends
//! in the next takeover, at three epochs each time.

use std::ops::Range;
use std::time::Duration;

use proofcast_proto::{Time, millis};

/// Each relapse multiplies the trial by [`RELAPSE_FACTOR`]. A takeover is no relapse once the candidate
/// has followed for as long as the longest trial.
const TRIAL_DURATIONS: Range<Duration> = millis(1_000)..millis(64_000);
const RELAPSE_FACTOR: u32 = 4;

#[derive(Default)]
pub struct FlapDamper {
    trial_duration: Duration,
    yielded_at: Option<Time>,
}

impl FlapDamper {
    pub fn trial_duration(&self) -> Duration {
        self.trial_duration
    }

    /// Returns whether a takeover at `now` would be a relapse.
    pub fn is_relapse(&self, now: Time) -> bool {
        self.yielded_at > Some(now - TRIAL_DURATIONS.end)
    }

    pub fn record_yield(&mut self, now: Time) {
        self.yielded_at = Some(now);
    }

    pub fn record_takeover(&mut self, now: Time) {
        let Range { start, end } = TRIAL_DURATIONS;
        self.trial_duration = match self.is_relapse(now) {
            true => end.min(self.trial_duration * RELAPSE_FACTOR),
            false => start,
        };
        self.yielded_at = None;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn each_relapse_extends_the_trial_and_a_minute_of_following_ends_it() {
        let (mut damper, mut now) = (FlapDamper::default(), Time::ZERO);
        let durations = [1, 1, 63, 1, 1, 64].map(|following_s| {
            now = now + Duration::from_secs(following_s);
            damper.record_takeover(now);
            damper.record_yield(now);
            damper.trial_duration().as_secs()
        });
        assert_eq!(durations, [1, 4, 16, 64, 64, 1]);
    }
}
