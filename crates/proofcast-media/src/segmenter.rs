//! Splits a feed at its start points.

use std::collections::VecDeque;
use std::time::Duration;
use web_time::Instant;

use bytes::{Bytes, BytesMut};

use crate::packet::{PACKET_SIZE, split_packets};
use crate::start_point::StartPointDetector;
use crate::start_policy::FeedFault;
use crate::startup_header::StartupHeader;

/// How long packets wait for the first slice of their frame, without which no player can use them.
const HOLD_TIMEOUT: Duration = Duration::from_millis(100);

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
/// Only trailing tables and frame headers are held back, until a slice shows whether they begin a
/// start point. Call [`flush`](Self::flush) at [`poll_timeout`](Self::poll_timeout) and at the end
/// of the feed.
#[derive(Debug, Default)]
pub struct Segmenter {
    detector: StartPointDetector,
    pending: BytesMut,
    /// The position of the first pending packet, in packets.
    pending_position: u64,
    is_pending_start_point: bool,
    is_startup_header_due: bool,
    flush_deadline: Option<Instant>,
    segments: VecDeque<MediaSegment>,
}

impl Segmenter {
    /// Consumes whole `packets` that arrived at `now`.
    pub fn push(&mut self, packets: &[u8], now: Instant) {
        self.pending.reserve(packets.len());
        for packet in split_packets(packets) {
            self.pending.extend_from_slice(packet.as_bytes());
            self.detector.handle_packet(packet, now);
            while let Some(start) = self.detector.poll_start_point() {
                self.is_startup_header_due = true;
                if start.media_position >= self.pending_position {
                    self.emit_segment(start.position);
                    self.is_pending_start_point = true;
                }
            }
        }
        self.emit_segment(self.detector.get_undecided_position());
        if !self.pending.is_empty() && now >= *self.flush_deadline.get_or_insert(now + HOLD_TIMEOUT)
        {
            self.flush();
        }
    }

    pub fn poll_segment(&mut self) -> Option<MediaSegment> {
        self.segments.pop_front()
    }

    /// Returns the current header, once after each start point.
    pub fn poll_startup_header(&mut self) -> Option<StartupHeader> {
        std::mem::take(&mut self.is_startup_header_due)
            .then(|| self.detector.create_startup_header())
    }

    /// When to call [`flush`](Self::flush), if packets are held back.
    pub fn poll_timeout(&self) -> Option<Instant> {
        self.flush_deadline
    }

    /// Releases the packets that are held back.
    pub fn flush(&mut self) {
        self.emit_segment(self.pending_position + (self.pending.len() / PACKET_SIZE) as u64);
    }

    /// Returns what currently impairs the playback of the feed.
    pub fn find_fault(&self) -> Option<FeedFault> {
        self.detector.find_fault()
    }

    fn emit_segment(&mut self, end_position: u64) {
        if end_position <= self.pending_position {
            return;
        }
        let size = (end_position - self.pending_position) as usize * PACKET_SIZE;
        self.pending_position = end_position;
        self.flush_deadline = None;
        self.segments.push_back(MediaSegment {
            packets: self.pending.split_to(size).freeze(),
            is_start_point: std::mem::take(&mut self.is_pending_start_point),
        });
    }
}
