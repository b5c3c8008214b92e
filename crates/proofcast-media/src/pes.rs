//! The header of a packetized elementary stream (PES) packet (ISO/IEC 13818-1, section 2.4.3.6).

use crate::packet::{PACKET_SIZE, Packet, SYNC_BYTE};

const TIMESTAMP_SIZE: usize = 5;
const MAX_PAYLOAD_SIZE: usize = PACKET_SIZE - 4;

/// The fields of a PES header that identify its stream and its time.
#[derive(Clone, Copy, Debug)]
pub struct PesHeader {
    stream_id: u8,
    packet_length: u16,
    pts: Option<[u8; TIMESTAMP_SIZE]>,
    dts: Option<[u8; TIMESTAMP_SIZE]>,
    size: usize,
}

impl PesHeader {
    /// Returns `None` unless an unscrambled PES packet begins in `packet`.
    pub(crate) fn parse(packet: Packet<'_>) -> Option<Self> {
        if !packet.is_unit_start() || packet.is_scrambled() {
            return None;
        }
        Self::parse_bytes(packet.payload())
    }

    /// Parses the beginning of a PES packet.
    pub fn parse_bytes(bytes: &[u8]) -> Option<Self> {
        let (
            &[
                0,
                0,
                1,
                stream_id,
                high,
                low,
                0x80..=0xbf,
                flags,
                field_size,
            ],
            fields,
        ) = bytes.split_first_chunk()?
        else {
            return None;
        };
        let field_size = usize::from(field_size);
        let timestamps = fields[..field_size.min(fields.len())].as_chunks().0;
        Some(Self {
            stream_id,
            packet_length: u16::from_be_bytes([high, low]),
            pts: timestamps.first().copied().filter(|_| flags & 0x80 != 0),
            dts: timestamps.get(1).copied().filter(|_| flags >> 6 == 3),
            size: 9 + field_size,
        })
    }

    /// The size in bytes, which can exceed the payload of the first transport packet.
    pub fn size(self) -> usize {
        self.size
    }

    /// Returns the size of the PES packet with its header, which video may leave unspecified.
    pub fn get_packet_size(self) -> Option<usize> {
        (self.packet_length != 0).then(|| 6 + usize::from(self.packet_length))
    }

    pub(crate) fn is_video(self) -> bool {
        matches!(self.stream_id, 0xe0..=0xef)
    }

    /// Returns the DTS, or the PTS if there is none, in 90 kHz ticks.
    pub fn get_decoding_time(self) -> Option<u64> {
        self.dts.or(self.pts).map(decode_timestamp)
    }

    /// Returns the PTS in 90 kHz ticks.
    pub fn get_presentation_time(self) -> Option<u64> {
        self.pts.map(decode_timestamp)
    }

    /// Builds the transport packets of a PES packet with this header's stream ID and timestamps.
    /// Their continuity counters end directly before `next_counter`.
    pub(crate) fn build_packets(self, pid: u16, next_counter: u8, data: &[u8]) -> Vec<u8> {
        let timestamps = Vec::from_iter(self.pts.into_iter().chain(self.dts).flatten());
        let flags = u8::from(self.pts.is_some()) << 7 | u8::from(self.dts.is_some()) << 6;
        // A video PES packet may leave its length unspecified, as 0.
        let length = u16::try_from(3 + timestamps.len() + data.len()).unwrap_or(0);
        let pes_packet = [
            &[0, 0, 1, self.stream_id][..],
            &length.to_be_bytes(),
            &[0x80, flags, timestamps.len() as u8],
            &timestamps,
            data,
        ]
        .concat();

        let payloads = pes_packet.chunks(MAX_PAYLOAD_SIZE);
        let first_counter = next_counter.wrapping_sub(payloads.len() as u8);
        let [pid_high, pid_low] = pid.to_be_bytes();
        let mut packets = Vec::new();
        for (index, payload) in payloads.enumerate() {
            let adaptation_size = MAX_PAYLOAD_SIZE - payload.len();
            let control = if adaptation_size == 0 { 0x10 } else { 0x30 };
            let mut packet = [0xff; PACKET_SIZE];
            // The payload overwrites the adaptation field's length and flags where they are absent.
            packet[..6].copy_from_slice(&[
                SYNC_BYTE,
                u8::from(index == 0) << 6 | pid_high,
                pid_low,
                control | first_counter.wrapping_add(index as u8) & 0x0f,
                adaptation_size.saturating_sub(1) as u8,
                0,
            ]);
            packet[PACKET_SIZE - payload.len()..].copy_from_slice(payload);
            packets.extend(packet);
        }
        packets
    }
}

fn decode_timestamp(bytes: [u8; TIMESTAMP_SIZE]) -> u64 {
    let [a, b, c, d, e] = bytes.map(u64::from);
    (a >> 1 & 7) << 30 | b << 22 | (c >> 1) << 15 | d << 7 | e >> 1
}
