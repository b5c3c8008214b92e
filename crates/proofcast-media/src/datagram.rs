//! Recovers whole packets from datagrams, with or without RTP.

use bytes::Bytes;

use crate::framer::{FormatError, Framer};
use crate::rtp::{ReorderBuffer, RtpDatagram};

/// A [`Framer`] for datagrams that detects and unwraps RTP.
#[derive(Debug, Default)]
pub struct DatagramFramer {
    framer: Framer,
    reorder_buffer: ReorderBuffer,
}

impl DatagramFramer {
    /// Consumes one datagram. The result is that of [`Framer::push`].
    pub fn push(&mut self, datagram: &[u8]) -> Result<Bytes, FormatError> {
        // A datagram that continues a packet begins with arbitrary bytes, which can resemble an
        // RTP header. At a packet boundary there is no ambiguity: 0x47 is not RTP version 2.
        match RtpDatagram::parse(datagram) {
            Some(rtp) if !self.framer.is_inside_packet() => {
                self.framer.push(&self.reorder_buffer.push(rtp))
            }
            _ => self.framer.push(datagram),
        }
    }

    /// See [`Framer::take_discarded_byte_count`].
    pub fn take_discarded_byte_count(&mut self) -> usize {
        self.framer.take_discarded_byte_count()
    }
}
