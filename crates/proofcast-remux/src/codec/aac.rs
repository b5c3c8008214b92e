//! AAC in ADTS frames (ISO/IEC 14496-3, section 1.A.2).

use super::audio::{AudioSyntax, FrameHeader};
use crate::mp4::write_esds;
use crate::track::{MediaFormat, TrackConfig};

/// By `sampling_frequency_index`.
const SAMPLE_RATES: [u32; 13] = [
    96_000, 88_200, 64_000, 48_000, 44_100, 32_000, 24_000, 22_050, 16_000, 12_000, 11_025, 8_000,
    7_350,
];

const SAMPLES_PER_FRAME: u32 = 1_024;

/// The `objectTypeIndication` of MPEG-4 audio.
const OBJECT_TYPE: u8 = 0x40;

#[derive(Debug)]
pub(super) struct Adts;

impl AudioSyntax for Adts {
    const HEADER_SIZE: usize = 7;

    fn parse_header(&mut self, bytes: &[u8]) -> Option<FrameHeader> {
        let &[0xff, flags, a, b, c, d, e] = bytes.first_chunk()? else {
            return None;
        };
        let frame_size = usize::from(b & 3) << 11 | usize::from(c) << 3 | usize::from(d >> 5);
        let payload_offset = if flags & 1 == 0 { 9 } else { 7 };
        // The boundaries of several raw data blocks in one frame are unknown without decoding them.
        let has_one_block = e & 3 == 0;
        (flags & 0xf6 == 0xf0 && has_one_block && frame_size > payload_offset).then_some(
            FrameHeader {
                frame_size,
                payload_offset,
                sample_count: SAMPLES_PER_FRAME,
                sample_rate: *SAMPLE_RATES.get(usize::from(a >> 2 & 0x0f))?,
                format_id: u32::from(a & 0xfd) << 2 | u32::from(b >> 6),
            },
        )
    }

    fn create_config(&self, pid: u16, bytes: &[u8]) -> Option<TrackConfig> {
        let &[_, _, a, b] = bytes.first_chunk()?;
        let (audio_object_type, rate_index) = ((a >> 6) + 1, a >> 2 & 0x0f);
        let channel_configuration = (a & 1) << 2 | b >> 6;
        let channel_count = match channel_configuration {
            // The layout is in a program config element, which browsers do not accept.
            0 => return None,
            7 => 8,
            count => count,
        };
        let specific_config = [
            audio_object_type << 3 | rate_index >> 1,
            rate_index << 7 | channel_configuration << 3,
        ];
        let mut entry_boxes = Vec::new();
        write_esds(&mut entry_boxes, OBJECT_TYPE, &specific_config);
        Some(TrackConfig {
            pid,
            codec: format!("mp4a.40.{audio_object_type}"),
            format: MediaFormat::Audio {
                sample_rate: *SAMPLE_RATES.get(usize::from(rate_index))?,
                channel_count,
            },
            entry_type: *b"mp4a",
            entry_boxes,
        })
    }
}
