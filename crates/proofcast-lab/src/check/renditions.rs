//! Which rendition each viewer played in each interval, and how that compares with its link.

use std::collections::BTreeMap;
use std::ops::{Range, RangeInclusive};

use proofcast_proto::{RenditionIndex, Time};

use super::{Checker, Scope, intersect_ranges};
use crate::link::{RateCycle, create_rate_cycle};
use crate::plan::Node;
use crate::source::Source;

/// The reference rendition fits the downlink this many times, as the envelope of promise 4 demands.
const DOWNLINK_HEADROOM: f64 = 1.5;

/// By the start of each interval in which the viewer has output a chunk, that of the first such chunk.
#[derive(Default)]
pub(super) struct PlayedRenditions(BTreeMap<Time, RenditionIndex>);

impl PlayedRenditions {
    /// Takes consecutive chunks that were completed during `times`, in the order of the viewer's output.
    pub fn record_output(
        &mut self,
        source: &Source,
        rendition: RenditionIndex,
        times: RangeInclusive<Time>,
    ) {
        let indices = source.find_interval(*times.start())..=source.find_interval(*times.end());
        for interval in source.intervals().get(indices).unwrap_or_default() {
            self.0.entry(interval.start).or_insert(rendition);
        }
    }

    /// Cuts `interval` where the played rendition may change.
    pub fn split_interval(
        &self,
        interval: Range<Time>,
    ) -> impl Iterator<Item = (RenditionIndex, Range<Time>)> {
        let end = interval.end.max(interval.start);
        let first = (self.get_rendition_before(interval.start), interval.start);
        let changes = (self.0.range(interval.start..end)).map(|(at, rendition)| (*rendition, *at));
        (changes.chain([(first.0, end)])).scan(first, |previous, next| {
            let (rendition, start) = std::mem::replace(previous, next);
            Some((rendition, start..next.1))
        })
    }

    /// An interval without output continues the previous one's rendition.
    fn get_rendition_before(&self, time: Time) -> RenditionIndex {
        (self.0.range(..time).next_back())
            .map_or(RenditionIndex::LOWEST, |(_, rendition)| *rendition)
    }
}

impl Checker<'_> {
    /// Returns `played_bitrate_ratio` and `rendition_switches_per_minute`.
    pub(super) fn measure_renditions(&self, scope: &Scope) -> Option<(f64, f64)> {
        let (mut ratio_sum, mut interval_count, mut switch_count, mut duration_s) =
            (0.0, 0, 0, 0.0);
        // A switch changes the team shortly after the keyframe, so an interval counts toward the team at its end.
        let all_teams = Scope {
            team: None,
            ..scope.clone()
        };
        for (viewer, mut spans) in self.select_spans(&all_teams) {
            spans.retain(|span| !span.is_excluded);
            let cycle = create_rate_cycle(self.plan, Node::Peer(viewer.peer_index));
            let is_counted = |interval: &&Range<Time>| {
                let overlaps =
                    (spans.iter()).map(|span| intersect_ranges(&span.interval, interval));
                let counted_until = overlaps.fold(interval.start, |until, overlap| {
                    match overlap.start == until {
                        true => overlap.end,
                        false => until,
                    }
                });
                counted_until == interval.end
                    && (scope.team).is_none_or(|team| team == viewer.get_team(interval.end))
            };
            for interval in self.source.intervals().iter().filter(is_counted) {
                interval_count += 1;
                duration_s += (interval.end - interval.start).as_secs_f64();
                if let Some(&played) = viewer.renditions.0.get(&interval.start) {
                    let reference =
                        self.find_reference_rendition(viewer.peer_index, &cycle, interval);
                    let feeds = self.source.feeds();
                    ratio_sum += (feeds[played].ratio() / feeds[reference].ratio()).min(1.0);
                    switch_count +=
                        u32::from(played != viewer.renditions.get_rendition_before(interval.start));
                }
            }
        }
        (interval_count > 0).then(|| {
            (
                ratio_sum / f64::from(interval_count),
                f64::from(switch_count) * 60.0 / duration_s,
            )
        })
    }

    /// Returns the size of the chunks of a peer's played renditions during `interval`. An attacker
    /// counts as playing the highest that it may.
    pub(super) fn count_stream_bytes(&self, peer_index: usize, interval: Range<Time>) -> u64 {
        let feeds = self.source.feeds();
        match (self.viewers).binary_search_by_key(&peer_index, |viewer| viewer.peer_index) {
            Ok(index) => (self.viewers[index].renditions.split_interval(interval))
                .map(|(rendition, part)| feeds[rendition].count_bytes(&part))
                .sum(),
            Err(_) => feeds[self.plan.get_max_rendition(peer_index)].count_bytes(&interval),
        }
    }

    fn find_reference_rendition(
        &self,
        peer_index: usize,
        cycle: &RateCycle,
        interval: &Range<Time>,
    ) -> RenditionIndex {
        let class = &self.plan.scenario.link_classes[self.plan.peers[peer_index].link_class];
        let micros = interval.start.as_micros() as f64..interval.end.as_micros() as f64;
        let downlink_kbps = class.downlink_kbps * cycle.find_min_ratio(micros);
        let max_byte_count = downlink_kbps / DOWNLINK_HEADROOM
            * 125.0
            * (interval.end - interval.start).as_secs_f64();
        (self.source.feeds().iter())
            .rfind(|(index, feed)| {
                *index <= self.plan.get_max_rendition(peer_index)
                    && feed.count_bytes(interval) as f64 <= max_byte_count
            })
            .map_or(RenditionIndex::LOWEST, |(index, _)| index)
    }
}
