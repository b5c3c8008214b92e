//! Finds another process's bytes in this process's feed. Byte counts differ between two copies of
//! a feed, so only content can relate their positions.

use std::collections::{BTreeMap, VecDeque};

use bytes::Bytes;
use proofcast_media::{Packet, split_packets};
use serde::{Deserialize, Serialize};

use super::feed::Feed;

use crate::{
    CHUNK_SIZE, Content, ContentKind, Epoch, PACKET_SIZE, StreamId, Time, VerifiedManifest,
};

/// Bounds the hashing when a block ends in padding, which matches at many offsets.
const MAX_ALIGNMENT_CANDIDATES: usize = 2_000;

/// Bounds the search for a manifest's block, at one hash per offset, to the last 3 s at 8 Mb/s.
const MAX_BLOCK_SEARCH_OFFSETS: usize = 16_000;

/// How far from a position its anchor may lie. A constant-bitrate stream pads between frames.
const MAX_ANCHOR_DISTANCE: usize = 1_024 * PACKET_SIZE;

/// One for each block, so a feed aligns if it lags by up to 3 minutes at 3 Mb/s, or 25 s at 20 Mb/s.
const MAX_ANCHOR_COUNT: usize = 1_024;
const PROBE_SIZE: usize = 32;

/// The anchors of the current timeline, whichever process sealed their blocks.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(super) struct AnchorHistory {
    pub timeline: Epoch,
    /// Newest first.
    anchors: VecDeque<Anchor>,
}

/// Identifies a run of bytes, so that another process can find them in its own feed.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Anchor {
    /// As the anchor's creator counts it.
    end_position: u64,
    length: usize,
    /// The first bytes of the last packet, which rule out nearly every offset without hashing.
    probe: [u8; PROBE_SIZE],
    hash: [u8; 32],
}

impl AnchorHistory {
    pub fn record_anchor(&mut self, timeline: Epoch, anchor: Option<Anchor>) {
        if std::mem::replace(&mut self.timeline, timeline) != timeline {
            self.anchors.clear();
        }
        if let Some(anchor) = anchor.filter(|anchor| self.anchors.front() != Some(anchor)) {
            self.anchors.truncate(MAX_ANCHOR_COUNT - 1);
            self.anchors.push_front(anchor);
        }
    }

    /// Returns what to add (wrapping) to a position in `feed` to get the position in the timeline.
    pub fn find_offset(&self, feed: &Feed) -> Option<u64> {
        feed.find_offset(&self.anchors)
    }
}

impl Feed {
    /// Returns what to add (wrapping) to a local position to get the creator's position, from the
    /// first of `anchors` whose bytes this feed holds exactly once.
    pub fn find_offset<'a>(
        &self,
        anchors: impl IntoIterator<Item = &'a Anchor> + Copy,
    ) -> Option<u64> {
        let mut ends_by_probe: BTreeMap<&[u8], Vec<u64>> = (anchors.into_iter())
            .map(|anchor| (&anchor.probe[..], Vec::new()))
            .collect();
        for (end, packet) in self.iterate_packets() {
            if let Some(ends) = ends_by_probe.get_mut(&packet[..PROBE_SIZE]) {
                ends.push(end);
            }
        }
        let first_position = self.find_position(Time::MIN);
        let mut candidate_budget = 0..MAX_ALIGNMENT_CANDIDATES;
        anchors.into_iter().find_map(|anchor| {
            let ends = &ends_by_probe[&anchor.probe[..]];
            let candidates =
                &ends[ends.partition_point(|end| end - first_position < anchor.length as u64)..];
            if candidates.len() > candidate_budget.len() / 2 {
                return None;
            }
            candidate_budget.start += candidates.len();
            let mut matches = candidates.iter().copied().filter(|end| {
                blake3::hash(&self.copy_bytes(end - anchor.length as u64, anchor.length))
                    == anchor.hash
            });
            let end = matches.next().filter(|_| matches.next().is_none())?;
            Some(anchor.end_position.wrapping_sub(end))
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

    /// Anchors the bytes that end at `position`, back to the nearest distinctive packet.
    pub fn create_anchor_before(&self, position: u64) -> Option<Anchor> {
        let start = (position.saturating_sub(MAX_ANCHOR_DISTANCE as u64))
            .max(self.find_position(Time::MIN));
        let bytes = self.copy_bytes(start, position.checked_sub(start)? as usize);
        let offset = split_packets(&bytes).rposition(Packet::is_distinctive)? * PACKET_SIZE;
        Anchor::new(start + offset as u64, &bytes[offset..])
    }

    /// Anchors the bytes that start at `position`, up to the nearest distinctive packet.
    pub fn create_anchor_after(&self, position: u64) -> Option<Anchor> {
        let bytes = self.copy_bytes(position, MAX_ANCHOR_DISTANCE);
        let packet_count = split_packets(&bytes).position(Packet::is_distinctive)? + 1;
        Anchor::new(position, &bytes[..packet_count * PACKET_SIZE])
    }
}

impl Anchor {
    /// Anchors `media` at `position`, without its trailing null packets. Returns `None` if nothing is left.
    pub fn new(position: u64, media: &[u8]) -> Option<Self> {
        let last_offset = split_packets(media).rposition(|packet| !packet.is_null())? * PACKET_SIZE;
        let length = last_offset + PACKET_SIZE;
        Some(Self {
            end_position: position + length as u64,
            length,
            probe: *media[last_offset..].first_chunk()?,
            hash: blake3::hash(&media[..length]).into(),
        })
    }

    pub fn add_offset(self, offset: u64) -> Self {
        Self {
            end_position: self.end_position.wrapping_add(offset),
            ..self
        }
    }
}
