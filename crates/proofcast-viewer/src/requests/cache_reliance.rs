//! Decides when a viewer on a very slow uplink takes the whole stream from the cache instead of its team.
//!
//! Completing every block in byte ranges takes more requests than a phone's uplink carries, and whole blocks
//! beside the pushes exceed its downlink. Its leaving also frees the team's uplinks for the other members.

use std::time::Duration;

use proofcast_proto::{Backoff, Time, millis};
use rand::Rng;

/// The first period outlasts the demotion of the relays that have failed. Each relapse doubles it.
const PERIODS: std::ops::Range<Duration> = millis(5_000)..millis(120_000);

/// A smaller shortfall is one block that has lost its relays.
const MIN_SHORTFALL: Duration = millis(200);

/// The shortfall must also exceed this part of the time that a fetch takes.
const FETCH_DURATION_RATIO: f64 = 0.6;

pub(super) struct CacheReliance {
    /// The cache supplies the blocks that are sealed before its retry time.
    backoff: Backoff,
}

impl CacheReliance {
    pub fn new() -> Self {
        Self {
            backoff: Backoff::new(PERIODS.start, PERIODS.end),
        }
    }

    /// Returns whether the cache supplies a block that is sealed at `time`.
    pub fn covers_time(&self, time: Time) -> bool {
        !self.backoff.is_ready(time)
    }

    /// Records that a block is late, while the team has left `shortfall` of the stream missing. The
    /// members whose fetches are fastest leave first, and so make room for those whom the cache serves badly.
    pub fn record_shortfall(
        &mut self,
        now: Time,
        shortfall: Duration,
        fetch_duration: Duration,
        random: &mut impl Rng,
    ) {
        if shortfall
            < fetch_duration
                .mul_f64(FETCH_DURATION_RATIO)
                .max(MIN_SHORTFALL)
            || self.covers_time(now)
        {
            return;
        }
        if !self.covers_time(now - PERIODS.start) {
            self.backoff.reset();
        }
        self.backoff.record_failure(now, random);
    }

    /// Ends the period, because the cache has failed.
    pub fn end_period(&mut self) {
        self.backoff.reset();
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::test_support::{create_random, get_time};

    #[test]
    fn period_starts_once_the_team_is_slower_than_the_cache_and_doubles_with_a_relapse() {
        let (mut reliance, mut random) = (CacheReliance::new(), create_random(1));
        for (shortfall_ms, fetch_ms) in [(150, 50), (250, 1_000)] {
            reliance.record_shortfall(
                Time::ZERO,
                millis(shortfall_ms),
                millis(fetch_ms),
                &mut random,
            );
            assert!(!reliance.covers_time(Time::ZERO));
        }
        for (time_ms, period_ms) in [(0, 5_000), (7_600, 10_000), (60_000, 5_000)] {
            reliance.record_shortfall(get_time(time_ms), millis(250), millis(50), &mut random);
            assert!(reliance.covers_time(get_time(time_ms + period_ms - 1)));
            assert!(!reliance.covers_time(get_time(time_ms + period_ms * 3 / 2)));
        }
    }
}
