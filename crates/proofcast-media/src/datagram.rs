//! Recovers whole packets from datagrams, with or without RTP.

use web_time::Instant;

use bytes::Bytes;

use crate::framer::{FormatError, Framer};
use crate::packet::is_whole_packets;
use crate::rtp::{ReorderBuffer, RtpDatagram, is_rtcp};

/// The largest step of the sequence number within one RTP stream (RFC 3550, appendix A.1).
const MAX_SEQUENCE_DISTANCE: u16 = 3_000;

/// A [`Framer`] for datagrams that detects and unwraps RTP.
#[derive(Debug, Default)]
pub struct DatagramFramer {
    framer: Framer,
    reorder_buffer: ReorderBuffer,
    /// The SSRC and sequence number that would follow the last well-formed RTP header.
    expected_header: Option<(u32, u16)>,
}

impl DatagramFramer {
    /// Consumes one datagram that arrived at `now`. The result is that of [`Framer::push`].
    pub fn push(&mut self, datagram: &[u8], now: Instant) -> Result<Bytes, FormatError> {
        let ssrc = self.reorder_buffer.ssrc();
        match RtpDatagram::parse(datagram) {
            _ if ssrc.is_some_and(|ssrc| is_rtcp(datagram, ssrc)) => {}
            Some(rtp) if self.detect_rtp(&rtp) => self.reorder_buffer.push(&rtp, now),
            _ => return self.framer.push(datagram),
        }
        self.handle_timeout(now)
    }

    /// Returns the packets that have waited too long for a missing RTP datagram. Call it at regular
    /// intervals while no datagram arrives.
    pub fn handle_timeout(&mut self, now: Instant) -> Result<Bytes, FormatError> {
        self.framer.push(&self.reorder_buffer.take_payloads(now))
    }

    /// Returns whether `datagram` belongs to the current RTP stream, whichever path it came by.
    pub fn is_current_rtp_stream(&self, datagram: &[u8]) -> bool {
        let Some((ssrc, (_, expected_number))) =
            self.reorder_buffer.ssrc().zip(self.expected_header)
        else {
            return false;
        };
        is_rtcp(datagram, ssrc)
            || RtpDatagram::parse(datagram).is_some_and(|rtp| {
                let distance = rtp.sequence_number.wrapping_sub(expected_number) as i16;
                rtp.ssrc == ssrc && distance.unsigned_abs() < MAX_SEQUENCE_DISTANCE
            })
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
