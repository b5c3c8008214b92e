//! Field access to one transport packet (ISO/IEC 13818-1, section 2.4.3).

use crate::pes::PesHeader;

/// The size of an MPEG-TS packet in bytes.
pub const PACKET_SIZE: usize = 188;

/// The first byte of every packet.
pub(crate) const SYNC_BYTE: u8 = 0x47;

const NULL_PID: u16 = 0x1fff;

/// A view of one packet. A malformed field reads as absent.
#[derive(Clone, Copy, Debug)]
pub struct Packet<'a>(&'a [u8; PACKET_SIZE]);

impl<'a> Packet<'a> {
    pub fn new(bytes: &'a [u8; PACKET_SIZE]) -> Self {
        Self(bytes)
    }

    pub fn as_bytes(self) -> &'a [u8; PACKET_SIZE] {
        self.0
    }

    /// The identifier of the table or elementary stream that the packet carries.
    pub fn pid(self) -> u16 {
        decode_pid(self.0[1], self.0[2])
    }

    /// Whether a PES packet or a table section begins in the payload.
    pub fn is_unit_start(self) -> bool {
        self.0[1] & 0x40 != 0
    }

    /// The `transport_error_indicator`, which a demodulator sets on a packet that it could not correct.
    pub fn has_transport_error(self) -> bool {
        self.0[1] & 0x80 != 0
    }

    /// Whether the payload is encrypted.
    pub fn is_scrambled(self) -> bool {
        self.0[3] & 0xc0 != 0
    }

    /// Whether the packet is padding.
    pub fn is_null(self) -> bool {
        self.pid() == NULL_PID
    }

    /// Whether the packet has a PCR, or starts a PES packet with a PTS.
    pub fn has_timestamp(self) -> bool {
        self.pcr().is_some()
            || PesHeader::parse(self).is_some_and(|header| header.get_decoding_time().is_some())
    }

    /// `None` for a packet that does not advance the counter: padding, or one without a payload.
    pub fn continuity_counter(self) -> Option<u8> {
        Some(decode_continuity_counter(*self.0.first_chunk()?)?.1)
    }

    /// The `discontinuity_indicator`.
    pub fn is_discontinuity(self) -> bool {
        self.has_adaptation_flag(0x80)
    }

    /// The `random_access_indicator`, which muxers set on audio as well as on video keyframes.
    pub fn is_random_access(self) -> bool {
        self.has_adaptation_flag(0x40)
    }

    /// The 33-bit base of the program clock reference, in 90 kHz ticks.
    pub fn pcr(self) -> Option<u64> {
        let &[_, a, b, c, d, e, _] = self.adaptation_field().first_chunk()?;
        self.has_adaptation_flag(0x10)
            .then(|| u64::from_be_bytes([0, 0, 0, a, b, c, d, e]) >> 7)
    }

    /// The bytes after the header and the adaptation field.
    pub fn payload(self) -> &'a [u8] {
        match self.0[3] & 0x30 {
            0x10 => &self.0[4..],
            0x30 => self.0.get(5 + usize::from(self.0[4])..).unwrap_or_default(),
            _ => &[],
        }
    }

    fn has_adaptation_flag(self, mask: u8) -> bool {
        self.adaptation_field()
            .first()
            .is_some_and(|flags| flags & mask != 0)
    }

    fn adaptation_field(self) -> &'a [u8] {
        if self.0[3] & 0x20 == 0 {
            return &[];
        }
        self.0
            .get(5..5 + usize::from(self.0[4]))
            .unwrap_or_default()
    }
}

/// Iterates over the packets of aligned `bytes`, ignoring a trailing partial packet.
pub fn split_packets(
    bytes: &[u8],
) -> impl DoubleEndedIterator<Item = Packet<'_>> + ExactSizeIterator {
    bytes.as_chunks().0.iter().map(Packet)
}

/// Whether `bytes` is one or more packets and nothing else.
pub(crate) fn is_whole_packets(bytes: &[u8]) -> bool {
    !bytes.is_empty()
        && bytes.len().is_multiple_of(PACKET_SIZE)
        && bytes
            .iter()
            .step_by(PACKET_SIZE)
            .all(|&byte| byte == SYNC_BYTE)
}

pub(crate) fn decode_pid(high: u8, low: u8) -> u16 {
    u16::from_be_bytes([high & 0x1f, low])
}

/// Returns the PID and the continuity counter in `header`, if its packet advances that counter.
pub(crate) fn decode_continuity_counter(header: [u8; 4]) -> Option<(u16, u8)> {
    let pid = decode_pid(header[1], header[2]);
    (pid != NULL_PID && header[3] & 0x10 != 0).then_some((pid, header[3] & 0x0f))
}
