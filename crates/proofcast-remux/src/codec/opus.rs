//! Opus in MPEG-TS (ETSI's draft "Opus Interactive Audio Codec Transport Multiplexing"), and its `dOps` box.

use proofcast_media::ElementaryStream;

use super::audio::{AudioSyntax, FrameHeader};
use crate::mp4::write_box;
use crate::track::{MediaFormat, TrackConfig};

const SAMPLE_RATE: u32 = 48_000;

/// By the channel count, from 3 on: the counts of all streams and of the coupled ones, and the Vorbis mapping (RFC 7845, section 5.1.1).
const MAPPING_TABLES: [&[u8]; 6] = [
    &[2, 1, 0, 2, 1],
    &[2, 2, 0, 1, 2, 3],
    &[3, 2, 0, 4, 1, 2, 3],
    &[4, 2, 0, 4, 1, 2, 3, 5],
    &[4, 3, 0, 4, 1, 2, 3, 5, 6],
    &[5, 3, 0, 6, 1, 2, 3, 4, 5, 7],
];

/// The size field allows 65 kB with this many bytes. It bounds what a damaged header makes the parser hold.
const MAX_SIZE_FIELD_LENGTH: usize = 256;

#[derive(Debug)]
pub(super) struct Opus {
    channel_count: u8,
}

impl Opus {
    pub(super) fn new(stream: &ElementaryStream) -> Option<Self> {
        stream
            .list_descriptors()
            .find_map(|descriptor| match descriptor {
                (0x7f, &[0x80, channel_count @ 1..=8, ..]) => Some(Self { channel_count }),
                _ => None,
            })
    }
}

impl AudioSyntax for Opus {
    const HEADER_SIZE: usize = 3;

    fn parse_header(&mut self, bytes: &[u8]) -> Option<FrameHeader> {
        let &[0x7f, flags @ 0xe0..=0xff] = bytes.first_chunk()? else {
            return None;
        };
        let full_byte_count = bytes[2..].iter().take_while(|&&byte| byte == 0xff).count();
        let incomplete_header = FrameHeader::without_samples(bytes.len() + 1);
        (full_byte_count < MAX_SIZE_FIELD_LENGTH)
            .then(|| read_header(bytes, flags, full_byte_count).unwrap_or(incomplete_header))
    }

    fn create_config(&self, pid: u16, _: &[u8]) -> Result<TrackConfig, &'static str> {
        let table = MAPPING_TABLES.get(usize::from(self.channel_count).wrapping_sub(3));
        let mut entry_boxes = Vec::new();
        write_box(&mut entry_boxes, b"dOps", |output| {
            output.extend_from_slice(&[0, self.channel_count, 0, 0]);
            output.extend_from_slice(&SAMPLE_RATE.to_be_bytes());
            output.extend_from_slice(&[0, 0, table.is_some().into()]);
            output.extend_from_slice(table.copied().unwrap_or_default());
        });
        Ok(TrackConfig {
            pid,
            codec: "opus".into(),
            format: MediaFormat::Audio {
                sample_rate: SAMPLE_RATE,
                channel_count: self.channel_count,
            },
            entry_type: *b"Opus",
            entry_boxes,
            silent_frame: None,
        })
    }
}

/// Returns `None` if `bytes` ends too early.
fn read_header(bytes: &[u8], flags: u8, full_byte_count: usize) -> Option<FrameHeader> {
    let payload_size = 0xff * full_byte_count + usize::from(*bytes.get(2 + full_byte_count)?);
    let trim_field_count = (flags & 0x18).count_ones() as usize;
    let mut payload_offset = 3 + full_byte_count + 2 * trim_field_count;
    if flags & 0x04 != 0 {
        payload_offset += 1 + usize::from(*bytes.get(payload_offset)?);
    }
    let frame_size = payload_offset + payload_size;
    let payload = bytes.get(payload_offset..frame_size)?;
    Some(FrameHeader {
        frame_size,
        payload_offset,
        sample_count: count_samples(payload).unwrap_or(0),
        sample_rate: SAMPLE_RATE,
        format_id: 0,
    })
}

/// RFC 6716, section 3.1.
fn count_samples(packet: &[u8]) -> Option<u32> {
    let configuration = usize::from(packet.first()? >> 3);
    let frame_sample_count = match configuration {
        ..12 => [480, 960, 1_920, 2_880][configuration % 4],
        12..16 => 480 << (configuration % 2),
        _ => 120 << (configuration % 4),
    };
    let frame_count = match packet[0] & 3 {
        0 => 1,
        1 | 2 => 2,
        _ => packet.get(1)? & 0x3f,
    };
    Some(frame_sample_count * u32::from(frame_count))
}
