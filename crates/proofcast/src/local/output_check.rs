//! Compares a viewer's output with the source, packet by packet.

use std::sync::Arc;

use crate::feed::{Feed, History, Packet, lock_mutex};

/// An output may start with copies of the PAT and the PMT from earlier in the source.
const MAX_TABLE_PACKET_COUNT: usize = 8;

#[derive(Clone, Debug, Default)]
pub struct OutputCheck {
    pub packet_count: usize,
    /// Packets that are not in the source.
    pub foreign_packet_count: usize,
    /// Packets that are in the source, but not after their predecessor: a gap or a repeat.
    pub discontinuity_count: usize,
    /// The source indices that the last packet can have. A source that loops leaves several.
    last_indices: Vec<usize>,
    /// The rendition that has them.
    feed_index: usize,
}

impl OutputCheck {
    pub fn is_identical(&self) -> bool {
        self.packet_count > 0 && self.foreign_packet_count == 0 && self.discontinuity_count == 0
    }

    /// Returns how many packets of the source the output has passed.
    pub fn get_position(&self) -> usize {
        self.last_indices.last().map_or(0, |index| index + 1)
    }

    /// Checks `packet` against the first of `feeds` that has it, starting at that of the last packet. A switch
    /// counts as a discontinuity.
    pub(crate) fn check_rendition_packet(&mut self, packet: &Packet, feeds: &[Arc<Feed>]) {
        let has_packet = |index: &usize| {
            let source = lock_mutex(&feeds[*index].history);
            (self.last_indices.iter()).any(|last| source.get_packet(last + 1) == Some(packet))
                || !source.find_indices(packet).is_empty()
        };
        let mut indices = (self.feed_index..feeds.len()).chain(0..self.feed_index);
        if let Some(index) = indices
            .find(has_packet)
            .filter(|index| *index != self.feed_index)
        {
            (self.feed_index, self.last_indices) = (index, Vec::new());
        }
        self.check_packet(packet, &lock_mutex(&feeds[self.feed_index].history));
    }

    fn check_packet(&mut self, packet: &Packet, source: &History) {
        self.last_indices.retain_mut(|index| {
            *index += 1;
            source.get_packet(*index) == Some(packet)
        });
        if self.last_indices.is_empty() {
            self.last_indices = source.find_indices(packet);
            if self.last_indices.is_empty() {
                self.foreign_packet_count += 1;
            } else if self.packet_count > MAX_TABLE_PACKET_COUNT {
                self.discontinuity_count += 1;
            }
        }
        self.packet_count += 1;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn gaps_repeats_and_foreign_packets_are_counted() {
        let mut source = History::default();
        source.append_packets(&Vec::from_iter((0..100).map(|value| [value; _])));
        for (tail, expected) in [
            ([30, 31], (0, 0)),
            ([31, 32], (0, 1)),
            ([29, 30], (0, 1)),
            ([30, 200], (1, 0)),
        ] {
            let mut check = OutputCheck::default();
            (10..30)
                .chain(tail)
                .for_each(|value| check.check_packet(&[value; _], &source));
            assert_eq!(
                (check.foreign_packet_count, check.discontinuity_count),
                expected,
                "{tail:?}"
            );
        }
    }
}
