//! The synthetic source: one [`Feed`] for each rendition, all with the same frame and keyframe instants.

mod feed;

use std::ops::Range;

use proofcast_proto::{PerRendition, RenditionIndex, Time};

use crate::scenario::Scenario;
pub use feed::{Feed, Write};

/// All feeds of a run. It stores the schedule and computes bytes on demand.
#[derive(Debug)]
pub struct Source {
    feeds: PerRendition<Feed>,
    writes: Vec<Write>,
    /// From each keyframe to the next.
    intervals: Vec<Range<Time>>,
}

impl Source {
    /// Schedules the feeds from the start of the stream until `end_at`, with every `source_stall`.
    pub fn new(scenario: &Scenario, end_at: Time) -> Self {
        let mut writes = Vec::new();
        let feeds = PerRendition::from_fn(scenario.stream.rendition_ratios.len(), |rendition| {
            let (feed, own_writes) = Feed::schedule(scenario, rendition, end_at);
            writes.extend(own_writes);
            feed
        });
        writes.sort_by_key(|write| write.at);
        let keyframe_times = Vec::from_iter(
            (writes.iter())
                .filter(|write| write.is_start_point && write.rendition == RenditionIndex::LOWEST)
                .map(|write| write.at)
                .chain([Time::MAX]),
        );
        Self {
            intervals: Vec::from_iter(
                keyframe_times
                    .array_windows()
                    .map(|[start, end]| *start..*end),
            ),
            feeds,
            writes,
        }
    }

    /// The schedule of all renditions, in time order.
    pub fn writes(&self) -> &[Write] {
        &self.writes
    }

    pub fn feeds(&self) -> &PerRendition<Feed> {
        &self.feeds
    }

    /// Returns the feed of the highest rendition, whose bitrate the scenario gives.
    pub fn get_top_feed(&self) -> &Feed {
        (self.feeds.values().last()).expect("a valid scenario has a rendition")
    }

    /// When the source outputs each keyframe and the frames up to the next. The last ends at [`Time::MAX`].
    pub fn intervals(&self) -> &[Range<Time>] {
        &self.intervals
    }

    /// Returns the index of the interval that contains `time`, or 0 before the first.
    pub fn find_interval(&self, time: Time) -> usize {
        (self.intervals).partition_point(|interval| interval.end <= time)
    }

    /// `packets` must be those of one rendition.
    pub fn create_bytes(&self, packets: Range<u32>) -> Vec<u8> {
        let feed = &self.feeds[self.get_rendition(packets.start)];
        Vec::from_iter(packets.map(|index| feed.create_packet(index))).into_flattened()
    }

    /// Returns the rendition and the index of `packet` if it equals that packet of this source, byte for byte.
    pub fn identify_packet(&self, packet: &[u8]) -> Option<(RenditionIndex, u32)> {
        let index = u32::from_le_bytes(*packet.last_chunk()?);
        let rendition = self.get_rendition(index);
        (packet == self.feeds[rendition].create_packet(index)).then_some((rendition, index))
    }

    /// The highest rendition has all remaining packet indices.
    fn get_rendition(&self, packet_index: u32) -> RenditionIndex {
        let last_index = self.feeds.rendition_count() as u32 - 1;
        RenditionIndex((packet_index >> feed::RENDITION_SHIFT).min(last_index) as u8)
    }
}
