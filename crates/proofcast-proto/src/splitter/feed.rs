//! The last seconds of this process's own copy of the source.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;

use crate::time::millis;
use crate::{CHUNK_SIZE, PACKET_SIZE, Time};

/// Covers the detection of a failure plus the skew between two feeds.
const RETENTION: Duration = millis(4_000);

/// Bounds the memory when an input delivers far above the supported bitrate.
const MAX_BUFFERED_BYTES: u64 = 32 << 20;

const RATE_DECAY_SECONDS: f64 = 1.5;

/// A backlog that is flushed within the play deadline leaves one of these windows at the stream rate.
const RATE_WINDOW: Duration = millis(500);
const RATE_WINDOW_COUNT: u32 = 3;

/// Positions count this process's ingested bytes.
#[derive(Default)]
pub(super) struct Feed {
    segments: VecDeque<Segment>,
    end_position: u64,
    /// The position of the latest start point.
    start_position: Option<u64>,
    decayed_byte_count: f64,
}

struct Segment {
    position: u64,
    arrived_at: Time,
    packets: Bytes,
}

impl Feed {
    pub fn push_segment(&mut self, now: Time, packets: Bytes, is_start_point: bool) {
        if packets.is_empty() {
            return;
        }
        let elapsed = now - self.last_arrival().unwrap_or(now);
        self.decayed_byte_count = self.decayed_byte_count
            * (-elapsed.as_secs_f64() / RATE_DECAY_SECONDS).exp()
            + packets.len() as f64;
        let position = self.end_position;
        self.start_position = is_start_point.then_some(position).or(self.start_position);
        self.end_position += packets.len() as u64;
        self.segments.push_back(Segment {
            position,
            arrived_at: now,
            packets,
        });
        while self
            .segments
            .pop_front_if(|oldest| {
                now - oldest.arrived_at > RETENTION
                    || position - oldest.position > MAX_BUFFERED_BYTES
            })
            .is_some()
        {}
    }

    pub fn end_position(&self) -> u64 {
        self.end_position
    }

    pub fn start_position(&self) -> Option<u64> {
        self.start_position
    }

    pub fn last_arrival(&self) -> Option<Time> {
        self.segments.back().map(|segment| segment.arrived_at)
    }

    pub fn rate_kbps(&self) -> f64 {
        self.decayed_byte_count / RATE_DECAY_SECONDS / 125.0
    }

    /// Returns the rate that the input has kept up, which a flushed backlog does not raise.
    pub fn get_sustained_rate_kbps(&self, now: Time) -> f64 {
        let find_boundary = |index: u32| self.find_position(now - RATE_WINDOW * index);
        let byte_counts =
            (0..RATE_WINDOW_COUNT).map(|index| find_boundary(index) - find_boundary(index + 1));
        compute_rate_kbps(byte_counts.min().unwrap_or(0), RATE_WINDOW)
    }

    /// Returns the lowest rate at which every byte from `position` is read within `max_age` of its arrival.
    pub fn get_required_rate_kbps(&self, now: Time, position: u64, max_age: Duration) -> f64 {
        self.iterate_segments(position)
            .map(|segment| {
                let byte_count = segment.position + segment.packets.len() as u64 - position;
                compute_rate_kbps(byte_count, segment.arrived_at + max_age - now)
            })
            .fold(0.0, f64::max)
    }

    /// Returns the position of the first byte that arrived at or after `time`.
    pub fn find_position(&self, time: Time) -> u64 {
        let index = self
            .segments
            .partition_point(|segment| segment.arrived_at < time);
        self.segments
            .get(index)
            .map_or(self.end_position, |segment| segment.position)
    }

    /// Returns when the byte at `position` arrived.
    pub fn find_arrival(&self, position: u64) -> Option<Time> {
        self.iterate_segments(position)
            .next()
            .map(|segment| segment.arrived_at)
    }

    /// Yields every buffered packet with its end position.
    pub fn iterate_packets(&self) -> impl Iterator<Item = (u64, &[u8])> {
        self.segments.iter().flat_map(|segment| {
            (segment.position + PACKET_SIZE as u64..)
                .step_by(PACKET_SIZE)
                .zip(segment.packets.chunks(PACKET_SIZE))
        })
    }

    /// Copies up to `max_length` bytes from `position`, which must still be buffered.
    pub fn copy_bytes(&self, position: u64, max_length: usize) -> Vec<u8> {
        let length = max_length.min((self.end_position - position) as usize);
        let mut bytes = Vec::with_capacity(length);
        for segment in self
            .iterate_segments(position)
            .take_while(|segment| segment.position < position + length as u64)
        {
            let packets = &segment.packets[position.saturating_sub(segment.position) as usize..];
            bytes.extend_from_slice(&packets[..packets.len().min(length - bytes.len())]);
        }
        bytes
    }

    /// Frees the segments that lie within `copy`, the bytes from `position` on, by making them slices
    /// of it. An active splitter then holds its media once, as a standby does.
    pub fn share_bytes(&mut self, position: u64, copy: &Bytes) {
        let index = self
            .segments
            .partition_point(|segment| segment.position < position);
        for segment in self.segments.range_mut(index..) {
            let start = (segment.position - position) as usize;
            let end = start + segment.packets.len();
            if end > copy.len() {
                break;
            }
            segment.packets = copy.slice(start..end);
        }
    }

    /// Puts `packets` in place of `range`, which must be buffered and precede the end.
    /// Their arrival times are spread between those of their neighbours.
    pub fn replace_bytes(&mut self, range: Range<u64>, packets: Bytes) {
        let shift = |position| shift_position(position, &range, packets.len());
        let [index, end_index] =
            [range.start, range.end].map(|position| self.split_segment(position));
        let started_at = self.segments[index.saturating_sub(1)].arrived_at;
        let duration = self.segments[end_index].arrived_at - started_at;
        let mut tail = self.segments.split_off(end_index);
        self.segments.truncate(index);
        self.segments.extend(
            (0..packets.len())
                .step_by(CHUNK_SIZE)
                .map(|offset| Segment {
                    position: range.start + offset as u64,
                    arrived_at: started_at + duration.mul_f64(offset as f64 / packets.len() as f64),
                    packets: packets.slice(offset..packets.len().min(offset + CHUNK_SIZE)),
                }),
        );
        tail.iter_mut()
            .for_each(|segment| segment.position = shift(segment.position));
        self.segments.append(&mut tail);
        self.end_position = shift(self.end_position);
        self.start_position = self.start_position.map(shift);
    }

    /// Makes a segment start at the buffered `position`, and returns its index.
    fn split_segment(&mut self, position: u64) -> usize {
        let index = self.find_segment_index(position);
        let segment = &mut self.segments[index];
        if segment.position == position {
            return index;
        }
        let tail = Segment {
            position,
            arrived_at: segment.arrived_at,
            packets: segment
                .packets
                .split_off((position - segment.position) as usize),
        };
        self.segments.insert(index + 1, tail);
        index + 1
    }

    fn find_segment_index(&self, position: u64) -> usize {
        self.segments
            .partition_point(|segment| segment.position + segment.packets.len() as u64 <= position)
    }

    fn iterate_segments(&self, position: u64) -> impl Iterator<Item = &Segment> {
        self.segments.range(self.find_segment_index(position)..)
    }
}

/// Returns what `position` becomes when `length` bytes replace `range`.
pub(super) fn shift_position(position: u64, range: &Range<u64>, length: usize) -> u64 {
    position
        .checked_sub(range.end)
        .map_or(position.min(range.start), |distance| {
            range.start + length as u64 + distance
        })
}

fn compute_rate_kbps(byte_count: u64, duration: Duration) -> f64 {
    byte_count as f64 / 125.0 / duration.as_secs_f64()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_segments_within_a_copy_share_its_memory() {
        let source = Vec::from_iter((0..8).flat_map(|index| [index; PACKET_SIZE]));
        let mut feed = Feed::default();
        for packets in source.chunks(2 * PACKET_SIZE) {
            feed.push_segment(Time::ZERO, Bytes::copy_from_slice(packets), false);
        }
        let copy = Bytes::from(feed.copy_bytes(PACKET_SIZE as u64, 6 * PACKET_SIZE));
        feed.share_bytes(PACKET_SIZE as u64, &copy);
        let is_shared = |segment: &Segment| copy.as_ptr_range().contains(&segment.packets.as_ptr());
        let sharing = Vec::from_iter(feed.segments.iter().map(is_shared));
        assert_eq!(sharing, [false, true, true, false]);
        assert_eq!(feed.copy_bytes(0, usize::MAX), source);
    }
}
