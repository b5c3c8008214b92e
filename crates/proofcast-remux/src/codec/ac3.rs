//! AC-3 and E-AC-3 (ETSI TS 102 366, sections 4.3 and E.1.2, and annex F).

use super::audio::{AudioSyntax, FrameHeader};
use super::bits::pack_bits;
use crate::mp4::write_box;
use crate::track::{MediaFormat, TrackConfig};

/// By `fscod`.
const SAMPLE_RATES: [u32; 3] = [48_000, 44_100, 32_000];

/// By half of `frmsizecod`.
const RATES_KBPS: [u16; 19] = [
    32, 40, 48, 56, 64, 80, 96, 112, 128, 160, 192, 224, 256, 320, 384, 448, 512, 576, 640,
];

/// By `acmod`, without the LFE channel.
const CHANNEL_COUNTS: [u8; 8] = [2, 1, 2, 3, 3, 4, 4, 5];

const SAMPLES_PER_BLOCK: u32 = 256;

/// A greater `bsid` is E-AC-3.
const MAX_AC3_VERSION: u32 = 10;

/// The fields of the last header. Of E-AC-3, only the first independent substream is kept, which has up to 5.1 channels.
#[derive(Debug, Default)]
pub(super) struct Ac3 {
    rate_code: u32,
    version: u32,
    service_mode: u32,
    channel_mode: u32,
    has_lfe: u32,
    /// The index in [`RATES_KBPS`] for AC-3, and kilobits per second for E-AC-3.
    bit_rate: u32,
}

impl AudioSyntax for Ac3 {
    const HEADER_SIZE: usize = 7;

    fn parse_header(&mut self, bytes: &[u8]) -> Option<FrameHeader> {
        let [0x0b, 0x77, a, b, c, d, e] = bytes.first_chunk::<7>()?.map(u32::from) else {
            return None;
        };
        (self.rate_code, self.version) = (c >> 6, d >> 3);
        let sample_rate = *SAMPLE_RATES.get(self.rate_code as usize)?;
        let (word_count, sample_count);
        if self.version <= MAX_AC3_VERSION {
            (self.bit_rate, self.service_mode, self.channel_mode) = (c >> 1 & 0x1f, d & 7, e >> 5);
            // The mix levels of the center and of the surround channels, or the surround mode of stereo.
            let skipped_bit_count = [0, 0, 2, 2, 2, 4, 2, 4][self.channel_mode as usize];
            self.has_lfe = e >> (4 - skipped_bit_count) & 1;
            let kbps = u32::from(*RATES_KBPS.get(self.bit_rate as usize)?);
            word_count = kbps * 96_000 / sample_rate + (c & 1) * u32::from(sample_rate == 44_100);
            sample_count = 6 * SAMPLES_PER_BLOCK;
        } else {
            word_count = ((a & 7) << 8 | b) + 1;
            if self.version > 16 || word_count < 4 {
                return None;
            }
            let is_first_independent_substream = a & 0x78 == 0;
            if !is_first_independent_substream {
                return Some(FrameHeader::without_samples(2 * word_count as usize));
            }
            sample_count = [1, 2, 3, 6][c as usize >> 4 & 3] * SAMPLES_PER_BLOCK;
            (self.service_mode, self.channel_mode, self.has_lfe) = (0, c >> 1 & 7, c & 1);
            self.bit_rate = word_count * 16 * sample_rate / sample_count / 1_000;
        }
        Some(FrameHeader {
            frame_size: 2 * word_count as usize,
            payload_offset: 0,
            sample_count,
            sample_rate,
            format_id: self.version << 6
                | self.rate_code << 4
                | self.channel_mode << 1
                | self.has_lfe,
        })
    }

    fn create_config(&self, pid: u16, _: &[u8]) -> Result<TrackConfig, &'static str> {
        let stream = (self.rate_code << 5 | self.version, 7);
        let modes = (
            self.service_mode << 4 | self.channel_mode << 1 | self.has_lfe,
            7,
        );
        let (entry_type, box_type, body) = match self.version <= MAX_AC3_VERSION {
            true => (
                *b"ac-3",
                b"dac3",
                pack_bits(&[stream, modes, (self.bit_rate, 5), (0, 5)]),
            ),
            false => (
                *b"ec-3",
                b"dec3",
                pack_bits(&[(self.bit_rate, 13), (0, 3), stream, (0, 2), modes, (0, 8)]),
            ),
        };
        let mut entry_boxes = Vec::new();
        write_box(&mut entry_boxes, box_type, |output| output.extend(body));
        Ok(TrackConfig {
            pid,
            codec: String::from_utf8_lossy(&entry_type).into(),
            format: MediaFormat::Audio {
                sample_rate: SAMPLE_RATES[self.rate_code as usize],
                channel_count: CHANNEL_COUNTS[self.channel_mode as usize] + self.has_lfe as u8,
            },
            entry_type,
            entry_boxes,
            silent_frame: None,
        })
    }
}
