//! Recovers whole packets from datagrams, with or without RTP.

use std::time::Duration;
use web_time::Instant;

use bytes::Bytes;

use crate::duplicates::DuplicateFilter;
use crate::framer::{FormatError, Framer};
use crate::packet::is_whole_packets;
use crate::rtp::{ReorderBuffer, RtpDatagram, RtpRelation, is_rtcp};

/// How long a packet with a sign of damage waits for the next header.
const LOOKAHEAD_TIMEOUT: Duration = Duration::from_millis(100);

/// A [`Framer`] for datagrams that detects and unwraps RTP, and removes duplicates.
#[derive(Debug)]
pub struct DatagramFramer {
    framer: Framer,
    flush_deadline: Option<Instant>,
    duplicate_filter: DuplicateFilter,
    reorder_buffer: ReorderBuffer,
    /// The SSRC and sequence number that would follow the last well-formed RTP header.
    expected_header: Option<(u32, u16)>,
}

impl Default for DatagramFramer {
    fn default() -> Self {
        Self {
            framer: Framer::for_datagrams(),
            flush_deadline: None,
            duplicate_filter: DuplicateFilter::default(),
            reorder_buffer: ReorderBuffer::default(),
            expected_header: None,
        }
    }
}

impl DatagramFramer {
    /// Consumes one datagram that arrived at `now`. The result is that of [`Framer::push`].
    pub fn push(&mut self, datagram: &[u8], now: Instant) -> Result<Bytes, FormatError> {
        let ssrc = self.reorder_buffer.ssrc();
        match RtpDatagram::parse(datagram) {
            _ if ssrc.is_some_and(|ssrc| is_rtcp(datagram, ssrc)) => {}
            Some(rtp) if self.detect_rtp(&rtp) => self.reorder_buffer.push(&rtp, now),
            _ => self.duplicate_filter.push_datagram(datagram, now),
        }
        self.handle_timeout(now)
    }

    /// Returns the packets that have waited too long for another datagram. Call it at regular
    /// intervals while no datagram arrives.
    pub fn handle_timeout(&mut self, now: Instant) -> Result<Bytes, FormatError> {
        let rtp_payloads = self.reorder_buffer.take_payloads(now);
        let datagrams = std::iter::from_fn(|| self.duplicate_filter.poll_datagram(now));
        let (mut packets, mut last_error) = (Vec::new(), None);
        for bytes in datagrams
            .chain([rtp_payloads])
            .filter(|bytes| !bytes.is_empty())
        {
            self.flush_deadline = Some(now + LOOKAHEAD_TIMEOUT);
            match self.framer.push(&bytes) {
                Ok(framed) => packets.extend_from_slice(&framed),
                Err(error) => last_error = Some(error),
            }
        }
        if self
            .flush_deadline
            .take_if(|deadline| now >= *deadline)
            .is_some()
        {
            packets.extend_from_slice(&self.framer.flush());
        }
        match last_error {
            Some(error) if packets.is_empty() => Err(error),
            _ => Ok(packets.into()),
        }
    }

    /// Compares `datagram`, which arrived by another path, with the current RTP stream.
    pub fn classify_datagram(&mut self, datagram: &[u8], now: Instant) -> RtpRelation {
        match (self.reorder_buffer.ssrc(), RtpDatagram::parse(datagram)) {
            (Some(ssrc), _) if is_rtcp(datagram, ssrc) => RtpRelation::Obsolete,
            (Some(_), Some(rtp)) => self.reorder_buffer.classify_other_path(&rtp, now),
            _ => RtpRelation::Unrelated,
        }
    }

    /// Call it before [`Self::push`] of `next`, while `held` is the latest datagram that waits on another path.
    pub fn expect_gap_repair(&mut self, held: &[u8], next: &[u8]) {
        if let Some((held, next)) = RtpDatagram::parse(held).zip(RtpDatagram::parse(next)) {
            self.reorder_buffer.expect_gap_repair(&held, &next);
        }
    }

    /// Returns the count of RTP datagrams that did not arrive in time, and resets it.
    pub fn take_lost_datagram_count(&mut self) -> usize {
        self.reorder_buffer.take_lost_count()
    }

    /// Returns the count of datagrams without RTP that were removed as duplicates, and resets it.
    pub fn take_duplicate_count(&mut self) -> usize {
        self.duplicate_filter.take_duplicate_count()
    }

    /// See [`Framer::take_discarded_byte_count`].
    pub fn take_discarded_byte_count(&mut self) -> usize {
        self.framer.take_discarded_byte_count()
    }

    /// A plain datagram that continues a packet begins with arbitrary bytes, which can resemble an
    /// RTP header. A single header is therefore trusted only at a packet boundary.
    fn detect_rtp(&mut self, datagram: &RtpDatagram<'_>) -> bool {
        let RtpDatagram {
            ssrc,
            sequence_number,
            payload,
            ..
        } = *datagram;
        let expected_header = self
            .expected_header
            .replace((ssrc, sequence_number.wrapping_add(1)));
        self.reorder_buffer.ssrc() == Some(ssrc)
            || expected_header == Some((ssrc, sequence_number))
            || (is_whole_packets(payload) && !self.framer.is_inside_packet())
    }
}
