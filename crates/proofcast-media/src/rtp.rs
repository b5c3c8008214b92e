//! RTP (RFC 3550) header parsing and reordering.

use std::collections::VecDeque;

/// Datagrams that may overtake a missing one before it counts as lost: 56 ms at 3 Mb/s.
const REORDER_WINDOW: usize = 16;

/// A sequence number further than this from the expected one restarts the sequence. The limit is
/// the same in both directions, so the datagram after a spurious jump restores the old sequence.
const MAX_DISTANCE: u16 = 32;

/// A datagram whose first bytes are a well-formed RTP header.
pub(crate) struct RtpDatagram<'a> {
    pub(crate) ssrc: u32,
    pub(crate) sequence_number: u16,
    pub(crate) payload: &'a [u8],
}

impl<'a> RtpDatagram<'a> {
    /// Accepts any payload type, because encoders use dynamic types as well as the assigned 33.
    pub(crate) fn parse(datagram: &'a [u8]) -> Option<Self> {
        let (header, remaining) = datagram.split_first_chunk::<12>()?;
        if header[0] >> 6 != 2 {
            return None;
        }
        let has_padding = header[0] & 0x20 != 0;
        let has_extension = header[0] & 0x10 != 0;
        let csrc_count = usize::from(header[0] & 0x0f);

        let mut payload = remaining.get(4 * csrc_count..)?;
        if has_extension {
            let (&[_, _, high, low], extension) = payload.split_first_chunk()?;
            payload = extension.get(4 * usize::from(u16::from_be_bytes([high, low]))..)?;
        }
        if has_padding {
            payload = &payload[..payload.len().checked_sub(usize::from(*payload.last()?))?];
        }
        Some(Self {
            ssrc: u32::from_be_bytes(*header.last_chunk()?),
            sequence_number: u16::from_be_bytes([header[2], header[3]]),
            payload,
        })
    }
}

/// Restores sequence order and drops duplicates. Datagrams that arrive in order are not delayed.
#[derive(Debug, Default)]
pub(crate) struct ReorderBuffer {
    ssrc: Option<u32>,
    next_sequence_number: u16,
    /// Payloads indexed by their distance from `next_sequence_number`.
    slots: VecDeque<Option<Vec<u8>>>,
}

impl ReorderBuffer {
    pub(crate) fn ssrc(&self) -> Option<u32> {
        self.ssrc
    }

    /// Returns the concatenated payloads that `datagram` releases.
    pub(crate) fn push(&mut self, datagram: RtpDatagram<'_>) -> Vec<u8> {
        let mut released = Vec::new();
        let is_same_source = self.ssrc.replace(datagram.ssrc) == Some(datagram.ssrc);
        let distance = datagram
            .sequence_number
            .wrapping_sub(self.next_sequence_number);
        if is_same_source && distance > u16::MAX - MAX_DISTANCE {
            return released;
        }
        let mut index = usize::from(distance);
        if !is_same_source || distance > MAX_DISTANCE {
            released.extend(self.slots.drain(..).flatten().flatten());
            self.next_sequence_number = datagram.sequence_number;
            index = 0;
        }
        self.slots.resize(self.slots.len().max(index + 1), None);
        self.slots[index] = Some(datagram.payload.to_vec());
        while self.slots.len() > REORDER_WINDOW || matches!(self.slots.front(), Some(Some(_))) {
            released.extend(self.slots.pop_front().flatten().unwrap_or_default());
            self.next_sequence_number = self.next_sequence_number.wrapping_add(1);
        }
        released
    }
}
