//! The last seconds of this process's own copy of the source.

use std::collections::VecDeque;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use crate::time::millis;
use crate::{CHUNK_SIZE, Content, ContentKind, PACKET_SIZE, StreamId, Time, VerifiedManifest};

/// Covers the detection of a failure plus the skew between two feeds.
const RETENTION: Duration = millis(4_000);

/// Bounds the memory when an input delivers far above the supported bitrate.
const MAX_BUFFERED_BYTES: u64 = 32 << 20;

const RATE_DECAY_SECONDS: f64 = 1.5;

/// Bounds the hashing when a block ends in padding, which matches at many offsets.
const MAX_ALIGNMENT_CANDIDATES: usize = 2_000;

/// Bounds the search for a manifest's block, at one hash per offset, to the last 3 s at 8 Mb/s.
const MAX_BLOCK_SEARCH_OFFSETS: usize = 16_000;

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

/// Identifies one block's bytes, so that a standby can find them in its own feed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Anchor {
    /// In the active splitter's timeline.
    end_position: u64,
    length: usize,
    /// The first bytes of the last packet, which rule out nearly every offset without hashing.
    probe: [u8; 32],
    hash: [u8; 32],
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

    /// Returns what to add (wrapping) to a local position to get the timeline's position, from the
    /// first of `anchors` whose bytes this feed holds exactly once.
    pub fn find_offset<'a>(&self, mut anchors: impl Iterator<Item = &'a Anchor>) -> Option<u64> {
        let first_position = self.find_position(Time::MIN);
        let bytes = self.copy_bytes(first_position, usize::MAX);
        let mut candidate_budget = 0..MAX_ALIGNMENT_CANDIDATES;
        anchors.find_map(|anchor| {
            let ends = (anchor.length.max(PACKET_SIZE)..=bytes.len()).step_by(PACKET_SIZE);
            let candidates: Vec<usize> = ends
                .filter(|end| bytes[end - PACKET_SIZE..].starts_with(&anchor.probe))
                .collect();
            if candidates.len() > candidate_budget.len() / 2 {
                return None;
            }
            candidate_budget.start += candidates.len();
            let mut matches = candidates
                .into_iter()
                .filter(|end| blake3::hash(&bytes[end - anchor.length..*end]) == anchor.hash);
            let end = matches.next().filter(|_| matches.next().is_none())?;
            Some(
                anchor
                    .end_position
                    .wrapping_sub(first_position + end as u64),
            )
        })
    }

    /// Returns the latest position at which this feed holds the block of `manifest`, unless that
    /// block is only padding.
    pub fn find_block(&self, stream: StreamId, manifest: &VerifiedManifest) -> Option<u64> {
        let first_position = self.find_position(Time::MIN);
        let bytes = Bytes::from(self.copy_bytes(first_position, usize::MAX));
        let get_media = |start: usize| &bytes[start..start + manifest.length()];
        let is_listed = |(index, chunk)| {
            let number = manifest.header().block.get_chunk_number(index);
            let content = Content::new(stream, ContentKind::Chunk, number, bytes.slice_ref(chunk));
            manifest.lists_digest(number, content.digest())
        };
        let start = (0..=bytes.len().checked_sub(manifest.length())?)
            .rev()
            .step_by(PACKET_SIZE)
            .take(MAX_BLOCK_SEARCH_OFFSETS)
            .find(|start| {
                get_media(*start)
                    .chunks(CHUNK_SIZE)
                    .enumerate()
                    .all(is_listed)
            })?;
        Anchor::new(0, get_media(start)).map(|_| first_position + start as u64)
    }

    fn iterate_segments(&self, position: u64) -> impl Iterator<Item = &Segment> {
        let index = self
            .segments
            .partition_point(|segment| segment.position + segment.packets.len() as u64 <= position);
        self.segments.range(index..)
    }
}

impl Anchor {
    /// Anchors `media` at `position`, without its trailing null packets. Returns `None` if nothing is left.
    pub fn new(position: u64, media: &[u8]) -> Option<Self> {
        let is_null = |packet: &[u8]| packet[1] & 0x1f == 0x1f && packet[2] == 0xff;
        let last_offset = media
            .chunks_exact(PACKET_SIZE)
            .rposition(|packet| !is_null(packet))?
            * PACKET_SIZE;
        let length = last_offset + PACKET_SIZE;
        Some(Self {
            end_position: position + length as u64,
            length,
            probe: *media[last_offset..].first_chunk()?,
            hash: blake3::hash(&media[..length]).into(),
        })
    }
}
