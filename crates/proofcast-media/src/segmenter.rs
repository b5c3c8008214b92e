//! Splits a feed at its start points.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};

use crate::packet::{PACKET_SIZE, split_packets};
use crate::start_point::StartPointDetector;

/// How long trailing tables wait for the next packet. They carry no media, so no frame is delayed.
const TABLE_HOLD_TIMEOUT: Duration = Duration::from_millis(100);

/// Consecutive packets of a feed.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MediaSegment {
    /// One or more whole packets.
    pub packets: Bytes,
    /// Whether a player can start at the first packet.
    pub is_start_point: bool,
}

/// Splits a feed into segments so that each start point begins one. Their concatenation is the feed.
///
/// After [`push`](Self::push), call [`poll_segment`](Self::poll_segment) until it returns `None`.
/// Only a trailing PAT and PMT are held back, until the next packet shows whether they begin a
/// start point. Call [`flush`](Self::flush) at [`poll_timeout`](Self::poll_timeout) and at the end
/// of the feed.
#[derive(Debug, Default)]
pub struct Segmenter {
    detector: StartPointDetector,
    pending: BytesMut,
    is_pending_start_point: bool,
    flush_deadline: Option<Instant>,
    segments: VecDeque<MediaSegment>,
}

impl Segmenter {
    /// Consumes whole `packets` that arrived at `now`.
    pub fn push(&mut self, packets: &[u8], now: Instant) {
        self.pending.reserve(packets.len());
        for packet in split_packets(packets) {
            if let Some(table_run) = self.detector.handle_packet(packet, now) {
                self.emit_segment(table_run.packet_count);
                self.is_pending_start_point = true;
            }
            self.pending.extend_from_slice(packet.as_bytes());
        }
        self.emit_segment(self.detector.undecided_packet_count());
        self.flush_deadline = Some(now + TABLE_HOLD_TIMEOUT);
    }

    pub fn poll_segment(&mut self) -> Option<MediaSegment> {
        self.segments.pop_front()
    }

    /// When to call [`flush`](Self::flush), if packets are held back.
    pub fn poll_timeout(&self) -> Option<Instant> {
        self.flush_deadline.filter(|_| !self.pending.is_empty())
    }

    /// Releases the packets that are held back.
    pub fn flush(&mut self) {
        self.emit_segment(0);
    }

    fn emit_segment(&mut self, retained_packet_count: usize) {
        let size = self
            .pending
            .len()
            .saturating_sub(retained_packet_count * PACKET_SIZE);
        if size > 0 {
            self.segments.push_back(MediaSegment {
                packets: self.pending.split_to(size).freeze(),
                is_start_point: std::mem::take(&mut self.is_pending_start_point),
            });
        }
    }
}
