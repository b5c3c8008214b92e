//! Recovers whole packets from a byte stream.

use bytes::Bytes;

use crate::packet::{PACKET_SIZE, SYNC_BYTE, is_whole_packets};

/// Consecutive headers that establish synchronization. Random data passes once in 2^40 offsets.
const SYNC_HEADER_COUNT: usize = 5;

/// Bytes without a packet after which the input is reported. Line damage is far shorter.
const MAX_UNSYNCHRONIZED_BYTES: usize = 64 * 1024;

/// The prefix that [`identify_format`] needs.
const SIGNATURE_SIZE: usize = 8;

/// Turns arbitrary slices of a feed into whole packets, and resynchronizes after damage.
///
/// While synchronized, it returns each packet from the call that supplies its last byte.
#[derive(Debug, Default)]
pub struct Framer {
    /// A partial packet, or a candidate that awaits confirmation: under 1 KiB between calls.
    pending: Vec<u8>,
    signature: Vec<u8>,
    is_synchronized: bool,
    has_framed_packet: bool,
    unsynchronized_byte_count: usize,
    discarded_byte_count: usize,
}

/// The input is not an MPEG transport stream.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    #[error(
        "the data is {0}, not MPEG-TS; convert it with `ffmpeg -i INPUT -c copy -f mpegts OUTPUT.ts`"
    )]
    OtherFormat(&'static str),
    #[error(
        "the data is not MPEG-TS (no 188-byte packets found); convert it with `ffmpeg -i INPUT -c copy -f mpegts OUTPUT.ts`"
    )]
    NoPackets,
    #[error("the input is empty")]
    Empty,
}

impl Framer {
    /// Consumes `bytes` and returns the packets that they complete, possibly none.
    ///
    /// Fails once for each 64 KiB without a packet. The framer remains usable afterward.
    pub fn push(&mut self, bytes: &[u8]) -> Result<Bytes, FormatError> {
        let missing_size = SIGNATURE_SIZE - self.signature.len();
        self.signature.extend(bytes.iter().take(missing_size));
        // An aligned feed needs no confirmation, so even its first packet is not delayed.
        self.is_synchronized |= self.pending.is_empty() && is_whole_packets(bytes);
        self.pending.extend_from_slice(bytes);

        let packets = self.extract_packets();
        if !packets.is_empty() {
            self.has_framed_packet = true;
            self.unsynchronized_byte_count = 0;
        } else if self.unsynchronized_byte_count >= MAX_UNSYNCHRONIZED_BYTES {
            self.unsynchronized_byte_count = 0;
            return Err(self.diagnose_format());
        }
        Ok(packets.into())
    }

    /// Ends the input. Fails if it contained no packet.
    pub fn finish(self) -> Result<(), FormatError> {
        if self.has_framed_packet {
            Ok(())
        } else {
            Err(self.diagnose_format())
        }
    }

    /// Returns the count of bytes that belonged to no whole packet, and resets it.
    pub fn take_discarded_byte_count(&mut self) -> usize {
        std::mem::take(&mut self.discarded_byte_count)
    }

    pub(crate) fn is_inside_packet(&self) -> bool {
        self.is_synchronized && !self.pending.is_empty()
    }

    fn extract_packets(&mut self) -> Vec<u8> {
        let mut packets = Vec::with_capacity(self.pending.len());
        let mut remaining = &self.pending[..];
        loop {
            if !self.is_synchronized {
                remaining = &remaining[find_sync_candidate(remaining)..];
                if remaining.len() <= (SYNC_HEADER_COUNT - 1) * PACKET_SIZE {
                    break;
                }
                self.is_synchronized = true;
            }
            // A packet that lost bytes still begins with a sync byte. Only the next header reveals
            // the damage, so that is checked too if it has already arrived.
            let mut first_bytes = remaining.iter().step_by(PACKET_SIZE).take(2);
            if first_bytes.any(|&byte| byte != SYNC_BYTE) {
                self.is_synchronized = false;
            } else if let Some(packet) = remaining.split_off(..PACKET_SIZE) {
                packets.extend_from_slice(packet);
            } else {
                break;
            }
        }
        let consumed_size = self.pending.len() - remaining.len();
        let discarded_size = consumed_size - packets.len();
        self.unsynchronized_byte_count += discarded_size;
        self.discarded_byte_count += discarded_size;
        self.pending.drain(..consumed_size);
        packets
    }

    fn diagnose_format(&self) -> FormatError {
        if self.signature.is_empty() {
            return FormatError::Empty;
        }
        identify_format(&self.signature).map_or(FormatError::NoPackets, FormatError::OtherFormat)
    }
}

/// Returns the first offset at which no available header contradicts synchronization.
fn find_sync_candidate(bytes: &[u8]) -> usize {
    // `adaptation_field_control` is never 0, which rules out a payload filled with 0x47.
    let has_header = |packet: &[u8]| {
        packet[0] == SYNC_BYTE && packet.get(3).is_none_or(|flags| flags & 0x30 != 0)
    };
    (0..bytes.len())
        .find(|&offset| {
            bytes[offset..]
                .chunks(PACKET_SIZE)
                .take(SYNC_HEADER_COUNT)
                .all(has_header)
        })
        .unwrap_or(bytes.len())
}

fn identify_format(signature: &[u8]) -> Option<&'static str> {
    Some(match signature {
        [_, _, _, _, b'f' | b's', b't', b'y', b'p'] => "MP4",
        [0x1a, 0x45, 0xdf, 0xa3, ..] => "Matroska or WebM",
        [b'F', b'L', b'V', ..] => "FLV",
        [b'R', b'I', b'F', b'F', ..] => "AVI or WAV",
        [b'#', b'E', b'X', b'T', b'M', b'3', b'U', ..] => "an HLS playlist",
        [0, 0, 1, 0xba, ..] => "an MPEG program stream",
        _ => return None,
    })
}
