//! Recovers whole packets from a byte stream.

use std::collections::BTreeSet;

use bytes::Bytes;

use crate::packet::{PACKET_SIZE, SYNC_BYTE, decode_pid, is_whole_packets};

/// The distances between packets: plain, with the 4-byte timestamp of M2TS, and with the
/// Reed-Solomon parity of DVB and ISDB, or of ATSC.
const STRIDES: [usize; 4] = [PACKET_SIZE, M2TS_STRIDE, 204, 208];
const M2TS_STRIDE: usize = 192;

/// Consecutive headers that establish synchronization. Random data passes once in 2^38 offsets.
const SYNC_HEADER_COUNT: usize = 5;

/// Bytes without a packet after which the input is reported. Line damage is far shorter.
const MAX_UNSYNCHRONIZED_BYTES: usize = 64 * 1024;

/// The prefix that [`identify_format`] needs.
const SIGNATURE_SIZE: usize = 8;

/// Turns arbitrary slices of a feed into whole 188-byte packets, and resynchronizes after damage.
///
/// While synchronized, the default framer returns each packet from the call that supplies its last byte.
#[derive(Clone, Debug, Default)]
pub struct Framer {
    lookahead: Lookahead,
    /// A partial packet, or a candidate that awaits confirmation: under 1 KiB between calls.
    pending: Vec<u8>,
    signature: Vec<u8>,
    /// The distance between packets, while synchronized.
    stride: Option<usize>,
    /// The bytes that remain between the previous packet and the next.
    remaining_gap_size: usize,
    has_framed_packet: bool,
    unsynchronized_byte_count: usize,
    discarded_byte_count: usize,
}

/// The packets that wait for the next header, which alone reveals that they have lost bytes.
#[derive(Clone, Debug, Default)]
enum Lookahead {
    #[default]
    Never,
    /// Those that span two pushes, or contain what may be a header with one of `known_pids`.
    IfSuspect {
        known_pids: BTreeSet<u16>,
    },
    Always,
}

/// The input is not an MPEG transport stream.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FormatError {
    #[error(
        "the data is {0}, not MPEG-TS; convert it with `ffmpeg -i INPUT -map '0:v?' -map '0:a?' -c copy -f mpegts OUTPUT.ts`"
    )]
    OtherFormat(&'static str),
    #[error(
        "the data is not MPEG-TS (no packets found); convert it with `ffmpeg -i INPUT -map '0:v?' -map '0:a?' -c copy -f mpegts OUTPUT.ts`"
    )]
    NoPackets,
    #[error("the input is empty")]
    Empty,
}

impl Framer {
    /// Creates a framer that holds each packet until the next header arrives, or until [`Self::flush`].
    pub fn with_lookahead() -> Self {
        Self {
            lookahead: Lookahead::Always,
            ..Self::default()
        }
    }

    /// Creates a framer that holds only a packet with a sign of damage, since a datagram arrives whole.
    pub(crate) fn for_datagrams() -> Self {
        let known_pids = BTreeSet::new();
        Self {
            lookahead: Lookahead::IfSuspect { known_pids },
            ..Self::default()
        }
    }

    /// Consumes `bytes` and returns the packets that they complete, possibly none.
    ///
    /// Fails once for each 64 KiB without a packet. The framer remains usable afterward.
    pub fn push(&mut self, bytes: &[u8]) -> Result<Bytes, FormatError> {
        let missing_size = SIGNATURE_SIZE - self.signature.len();
        self.signature.extend(bytes.iter().take(missing_size));
        // An aligned feed needs no confirmation, so even its first packet is not delayed.
        if self.pending.is_empty() && is_whole_packets(bytes) {
            self.stride.get_or_insert(PACKET_SIZE);
        }
        self.pending.extend_from_slice(bytes);

        let packets = self.extract_packets(Some(bytes.len()));
        if packets.is_empty() && self.unsynchronized_byte_count >= MAX_UNSYNCHRONIZED_BYTES {
            self.unsynchronized_byte_count = 0;
            return Err(self.diagnose_format());
        }
        Ok(packets.into())
    }

    /// Returns the packet that waits for the next header, if any. Call it when the feed pauses or ends.
    pub fn flush(&mut self) -> Bytes {
        self.extract_packets(None).into()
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
        self.stride.is_some() && (1..PACKET_SIZE).contains(&self.pending.len())
    }

    /// `pushed_size` counts the pending bytes that have just arrived. With `None`, no packet is held.
    fn extract_packets(&mut self, pushed_size: Option<usize>) -> Vec<u8> {
        let mut packets = Vec::with_capacity(self.pending.len());
        let mut remaining = &self.pending[..];
        let mut discarded_size = 0;
        loop {
            let gap_size = self.remaining_gap_size.min(remaining.len());
            self.remaining_gap_size -= gap_size;
            remaining = &remaining[gap_size..];
            if self.stride.is_none() {
                let (offset, stride) = find_sync_candidate(remaining);
                discarded_size += offset;
                remaining = &remaining[offset..];
                self.stride =
                    (remaining.len() > (SYNC_HEADER_COUNT - 1) * stride).then_some(stride);
            }
            let Some(stride) = self.stride else {
                break;
            };
            // A packet that lost bytes still begins with a sync byte. Only the next header reveals
            // the damage, so that is checked too if it has already arrived.
            let mut first_bytes = remaining.iter().step_by(stride).take(2);
            if first_bytes.any(|&byte| byte != SYNC_BYTE) {
                self.stride = None;
            } else if let Some(packet) = remaining.get(..PACKET_SIZE) {
                self.lookahead.record_pid(packet);
                if remaining.len() <= stride
                    && pushed_size.is_some_and(|size| {
                        self.lookahead.is_required(packet, remaining.len() > size)
                    })
                {
                    break;
                }
                remaining = &remaining[PACKET_SIZE..];
                packets.extend_from_slice(packet);
                self.remaining_gap_size = stride - PACKET_SIZE;
            } else {
                break;
            }
        }
        let consumed_size = self.pending.len() - remaining.len();
        self.unsynchronized_byte_count += discarded_size;
        self.discarded_byte_count += discarded_size;
        self.pending.drain(..consumed_size);
        if !packets.is_empty() {
            self.has_framed_packet = true;
            self.unsynchronized_byte_count = 0;
        }
        packets
    }

    fn diagnose_format(&self) -> FormatError {
        if self.signature.is_empty() {
            return FormatError::Empty;
        }
        identify_format(&self.signature).map_or(FormatError::NoPackets, FormatError::OtherFormat)
    }
}

impl Lookahead {
    fn record_pid(&mut self, packet: &[u8]) {
        if let Self::IfSuspect { known_pids } = self {
            known_pids.insert(decode_pid(packet[1], packet[2]));
        }
    }

    fn is_required(&self, packet: &[u8], spans_pushes: bool) -> bool {
        let Self::IfSuspect { known_pids } = self else {
            return matches!(self, Self::Always);
        };
        let may_be_header = |offset: usize| match packet[offset + 1..] {
            [high, low, ..] => high & 0x80 == 0 && known_pids.contains(&decode_pid(high, low)),
            _ => true,
        };
        spans_pushes
            || memchr::memchr_iter(SYNC_BYTE, packet)
                .skip(1)
                .any(may_be_header)
    }
}

/// Returns the first offset and stride at which no available header contradicts synchronization.
pub(crate) fn find_sync_candidate(bytes: &[u8]) -> (usize, usize) {
    // `adaptation_field_control` is never 0, which rules out a payload filled with 0x47.
    let has_header = |packet: &[u8]| {
        packet[0] == SYNC_BYTE && packet.get(3).is_none_or(|flags| flags & 0x30 != 0)
    };
    let is_candidate = |offset: usize, stride: usize| {
        bytes[offset..]
            .chunks(stride)
            .take(SYNC_HEADER_COUNT)
            .all(has_header)
    };
    // The first byte of an M2TS timestamp stays the same for 0.6 s, and can equal the sync byte.
    let is_m2ts_timestamp = |offset: usize, stride: usize| {
        stride == M2TS_STRIDE
            && bytes.len() - offset > (SYNC_HEADER_COUNT - 1) * stride
            && is_candidate(offset + M2TS_STRIDE - PACKET_SIZE, stride)
    };
    memchr::memchr_iter(SYNC_BYTE, bytes)
        .flat_map(|offset| STRIDES.map(|stride| (offset, stride)))
        .find(|&(offset, stride)| {
            is_candidate(offset, stride) && !is_m2ts_timestamp(offset, stride)
        })
        .unwrap_or((bytes.len(), PACKET_SIZE))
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
