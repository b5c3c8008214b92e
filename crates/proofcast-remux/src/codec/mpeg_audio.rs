//! MPEG audio of layers 2 and 3 (ISO/IEC 11172-3 and 13818-3).

use super::audio::{AudioSyntax, FrameHeader};
use crate::mp4::write_esds;
use crate::track::{MediaFormat, TrackConfig};

const SAMPLE_RATES: [u32; 3] = [44_100, 48_000, 32_000];

/// By `bitrate_index`, from 1 on.
const LAYER_2_KBPS: [u16; 14] = [
    32, 48, 56, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320, 384,
];
const LAYER_3_KBPS: [u16; 14] = [
    32, 40, 48, 56, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320,
];
const MPEG_2_KBPS: [u16; 14] = [8, 16, 24, 32, 40, 48, 56, 64, 80, 96, 112, 128, 144, 160];

const MPEG_1_FLAG: u8 = 0x08;
const PADDING_FLAG: u8 = 0x02;
const NO_CRC_FLAG: u8 = 0x01;
const MONO_MODE: u8 = 3;

#[derive(Debug)]
pub(super) struct MpegAudio;

impl AudioSyntax for MpegAudio {
    const HEADER_SIZE: usize = 4;

    fn parse_header(&mut self, bytes: &[u8]) -> Option<FrameHeader> {
        let &[0xff, a @ 0xf0..=0xff, b, c] = bytes.first_chunk()? else {
            return None;
        };
        let is_mpeg_1 = a & MPEG_1_FLAG != 0;
        let (rates_kbps, sample_count) = match (is_mpeg_1, 4 - (a >> 1 & 3)) {
            (true, 2) => (LAYER_2_KBPS, 1_152),
            (true, 3) => (LAYER_3_KBPS, 1_152),
            (false, 2) => (MPEG_2_KBPS, 1_152),
            (false, 3) => (MPEG_2_KBPS, 576),
            _ => return None,
        };
        let kbps = u32::from(*rates_kbps.get(usize::from(b >> 4).checked_sub(1)?)?);
        let sample_rate = SAMPLE_RATES.get(usize::from(b >> 2 & 3))? >> u8::from(!is_mpeg_1);
        Some(FrameHeader {
            frame_size: (sample_count * kbps * 125 / sample_rate) as usize
                + usize::from(b & PADDING_FLAG != 0),
            payload_offset: 0,
            sample_count,
            sample_rate,
            format_id: u32::from_be_bytes([
                0,
                a | NO_CRC_FLAG,
                b & 0x0c,
                (c >> 6 == MONO_MODE).into(),
            ]),
        })
    }

    fn create_config(&self, pid: u16, bytes: &[u8]) -> Result<TrackConfig, &'static str> {
        // A frame without a CRC is silent if all bits after its header are 0.
        let mut silent_frame = vec![
            0xff,
            bytes[1] | NO_CRC_FLAG,
            bytes[2] & !PADDING_FLAG,
            bytes[3],
        ];
        let header = Self.parse_header(&silent_frame).ok_or("MP2/MP3 audio")?;
        silent_frame.resize(header.frame_size, 0);
        let object_type = if bytes[1] & MPEG_1_FLAG != 0 {
            0x6b
        } else {
            0x69
        };
        let mut entry_boxes = Vec::new();
        write_esds(&mut entry_boxes, object_type, &[]);
        Ok(TrackConfig {
            pid,
            codec: format!("mp4a.{object_type:02x}"),
            format: MediaFormat::Audio {
                sample_rate: header.sample_rate,
                channel_count: if bytes[3] >> 6 == MONO_MODE { 1 } else { 2 },
            },
            entry_type: *b"mp4a",
            entry_boxes,
            silent_frame: Some(silent_frame),
        })
    }
}
