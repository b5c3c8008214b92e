//! Whether the sealer's stream keeps up with a follower's own feed.

use std::time::Duration;

use proofcast_cluster::{FEED_TIMEOUT, MAX_REPAIR_LAG};
use proofcast_proto::{Time, millis};

use crate::ingest::{Ingest, LagMeter, MAX_LAG};

/// A sealer follows the best feed by itself. It cannot if it does not hear that feed's process, or if
/// its own link or CPU is what is slow. The lag counts at each block's seal time, so a slow path to
/// the follower causes none.
#[derive(Default)]
pub struct StreamLag {
    meter: LagMeter,
    lag: Duration,
    /// While the stream lags without a reason: the earliest origin of its media time.
    best_origin: Option<Time>,
    /// Whether it has since run slower than the wall clock.
    is_slow: bool,
    /// While the blocks are empty although the own feed could fill them: since when it could, and the
    /// seal time of the newest.
    starvation: Option<(Time, Time)>,
}

impl StreamLag {
    /// The timeline of `ingest` ends with a block of `sealed_at`. With `is_repairing`, the sealer holds its
    /// timeline back for packets that only a lagging feed may have.
    pub fn measure_lag(&mut self, now: Time, sealed_at: Time, is_repairing: bool, ingest: &Ingest) {
        let timeline = ingest.timeline();
        (self.meter).measure_lag(sealed_at, timeline.as_stream(), ingest.own_stream());
        let own_lag_ms = ingest.get_lag_ms(now).filter(|_| !self.meter.is_exact());
        let own_lag = millis(own_lag_ms.map_or(0, |lag_ms| lag_ms.max(0) as u64));
        self.lag = (self.meter.lag().saturating_sub(own_lag))
            .min(ingest.find_lead(now).unwrap_or(Duration::MAX));
        let origin = sealed_at - timeline.packets().media_time();
        let is_excused = is_repairing || self.lag <= MAX_LAG + FEED_TIMEOUT;
        let best_origin =
            (self.best_origin.filter(|_| !is_excused)).map_or(origin, |best| best.min(origin));
        (self.best_origin, self.is_slow) = (Some(best_origin), origin - best_origin > FEED_TIMEOUT);
        self.starvation = (ingest.find_continuation_time(now))
            .filter(|since| sealed_at - *since >= FEED_TIMEOUT / 2)
            .map(|since| (since, sealed_at));
    }

    /// Returns whether the sealer would gain from reports of the own feed.
    pub fn is_feed_ahead(&self) -> bool {
        self.lag > MAX_LAG || self.starvation.is_some()
    }

    /// Returns whether the stream lags the own feed by more than any repair takes and does not catch up,
    /// or has stopped while the sealer has not asked for that feed since before `unheard_at`.
    pub fn is_stream_behind(&self, now: Time, ingest: &Ingest, unheard_at: Time) -> bool {
        let is_unheard = now >= unheard_at;
        let is_starved = (self.starvation).is_some_and(|(since, sealed_at)| {
            now - since >= FEED_TIMEOUT && sealed_at + FEED_TIMEOUT / 2 >= unheard_at
        });
        (is_unheard && is_starved)
            || (self.lag > MAX_REPAIR_LAG + FEED_TIMEOUT / 2
                && (self.is_slow || is_unheard)
                && ingest.has_steady_feed(now))
    }
}

#[cfg(test)]
mod tests {
    use proofcast_proto::PACKET_SIZE;

    use super::*;
    use crate::ingest::{PacketNotes, create_timed_packet};

    /// The feed delivers one packet in each 10 ms step. Returns the first step at which the stream is
    /// behind, if it has `count_sealed(step)` packets by each.
    fn find_behind_step(is_repairing: bool, count_sealed: fn(u64) -> u64) -> Option<u64> {
        let (mut ingest, mut lag) = (Ingest::new(), StreamLag::default());
        (0..3_000).find(|&step| {
            let now = Time::ZERO + millis(step * 10);
            ingest.handle_media(now, &create_timed_packet(step).to_vec().into(), false);
            let numbers = count_sealed(step)..count_sealed(step + 1);
            let media = Vec::from_iter(numbers.clone().flat_map(create_timed_packet));
            let position = numbers.start * PACKET_SIZE as u64;
            ingest.handle_block(position, &media.into(), now, &PacketNotes::default());
            lag.measure_lag(now, now, is_repairing && numbers.is_empty(), &ingest);
            lag.is_stream_behind(now, &ingest, now + FEED_TIMEOUT)
        })
    }

    #[test]
    fn stream_of_a_sealer_that_hears_the_feed_is_behind_only_while_it_falls_further_back() {
        let slow_step = find_behind_step(false, |step| step / 2).unwrap();
        assert!((480..520).contains(&slow_step), "step {slow_step}");
        // It waits 4 s for a repair, and then works the delay off.
        let count_repaired = |step: u64| step.min(500) + step.saturating_sub(900) * 9 / 8;
        assert_eq!(find_behind_step(true, count_repaired), None);
        assert!(find_behind_step(false, count_repaired).is_some());
    }
}
