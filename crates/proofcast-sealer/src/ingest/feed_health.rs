//! Which feeds are behind the best known live edge.

use std::collections::BTreeMap;
use std::time::Duration;

use super::lag_meter::LagMeter;
use super::source_selector::{Feeds, Source};
use super::{MAX_LAG, MAX_SKEW};
use proofcast_proto::Time;

/// Compares feeds that no lock relates: those of separate encoders, and copies that are far apart.
#[derive(Default)]
pub struct FeedHealth {
    /// By the measured feed and its reference.
    meters: BTreeMap<(Source, Source), LagMeter>,
}

impl FeedHealth {
    /// Only a live feed is a reference, because nothing could replace a feed that lags a dead one.
    pub fn measure_lags(&mut self, now: Time, feeds: &Feeds) {
        let list_feeds = || (feeds.iter()).filter(|(source, _)| **source != Source::Predecessor);
        let mut meters = BTreeMap::new();
        for (source, feed) in list_feeds() {
            for (other, reference) in list_feeds() {
                if other != source && reference.is_live_at(now) {
                    let key = (*source, *other);
                    let mut meter = self.meters.remove(&key).unwrap_or_default();
                    meter.measure_lag(
                        feed.get_known_until(now),
                        feed.as_stream(),
                        reference.as_stream(),
                    );
                    meters.insert(key, meter);
                }
            }
        }
        self.meters = meters;
    }

    /// Returns whether `source` lags `reference` by more than [`MAX_LAG`] and its own write interval.
    fn is_behind(&self, feeds: &Feeds, source: Source, reference: Source) -> bool {
        self.get_lag(source, reference)
            > self.get_lag(reference, source) + MAX_LAG + feeds[&source].usual_silence()
    }

    pub fn is_behind_any(&self, feeds: &Feeds, source: Source) -> bool {
        (feeds.keys()).any(|reference| self.is_behind(feeds, source, *reference))
    }

    /// Returns whether `source` is behind `reference`, and a lock cannot join the two without a gap.
    pub fn is_replaceable(&self, feeds: &Feeds, source: Source, reference: Source) -> bool {
        let is_lockable = (self.meters.get(&(source, reference)))
            .is_some_and(|meter| meter.is_exact() && meter.lag() <= MAX_SKEW);
        !is_lockable && self.is_behind(feeds, source, reference)
    }

    fn get_lag(&self, source: Source, reference: Source) -> Duration {
        (self.meters.get(&(source, reference))).map_or(Duration::ZERO, LagMeter::lag)
    }
}
