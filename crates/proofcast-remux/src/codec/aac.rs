//! AAC in ADTS and LATM frames (ISO/IEC 14496-3, sections 1.A.2 and 1.7).

use h264_reader::rbsp::{BitRead, BitReader};

use super::audio::{AudioSyntax, FrameHeader};
use super::bits::pack_bits;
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

/// The elements of a frame by `channel_configuration`, from 1 on: 0 is a channel, 1 a pair, and 3 the LFE.
const ELEMENT_IDS: [&[u32]; 7] = [
    &[0],
    &[1],
    &[0, 1],
    &[0, 1, 0],
    &[0, 1, 1],
    &[0, 1, 1, 3],
    &[0, 1, 1, 1, 3],
];

#[derive(Debug, Default)]
pub(super) struct Adts(AacFormat);

#[derive(Debug, Default)]
pub(super) struct Latm {
    format: Option<AacFormat>,
    /// Of the frame whose header was parsed last.
    payload: Vec<u8>,
}

/// Describes the core stream. A decoder finds the extensions of HE-AAC in the frames.
#[derive(Clone, Copy, Debug, Default)]
struct AacFormat {
    audio_object_type: u8,
    rate_index: u8,
    channel_configuration: u8,
}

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
        if flags & 0xf6 != 0xf0 || !has_one_block || frame_size <= payload_offset {
            return None;
        }
        self.0 = AacFormat {
            audio_object_type: (a >> 6) + 1,
            rate_index: a >> 2 & 0x0f,
            channel_configuration: (a & 1) << 2 | b >> 6,
        };
        self.0.create_header(frame_size, payload_offset)
    }

    fn create_config(&self, pid: u16, _: &[u8]) -> Result<TrackConfig, &'static str> {
        self.0.create_config(pid)
    }
}

impl AudioSyntax for Latm {
    const HEADER_SIZE: usize = 3;

    fn parse_header(&mut self, bytes: &[u8]) -> Option<FrameHeader> {
        let &[0x56, high @ 0xe0..=0xff, low] = bytes.first_chunk()? else {
            return None;
        };
        let frame_size = 3 + usize::from(u16::from_be_bytes([high & 0x1f, low]));
        let format = bytes
            .get(3..frame_size)
            .and_then(|element| self.read_element(element));
        format.map_or(Some(FrameHeader::without_samples(frame_size)), |format| {
            format.create_header(frame_size, 0)
        })
    }

    fn create_config(&self, pid: u16, _: &[u8]) -> Result<TrackConfig, &'static str> {
        self.format.unwrap_or_default().create_config(pid)
    }

    fn take_payload(&mut self, _: &[u8]) -> Vec<u8> {
        std::mem::take(&mut self.payload)
    }
}

impl Latm {
    /// Reads an `AudioMuxElement` of one frame of one stream, as DVB prescribes.
    fn read_element(&mut self, element: &[u8]) -> Option<AacFormat> {
        let mut reader = BitReader::new(element);
        let mut read_bits = |count| reader.read_var::<u32>(count, "LATM field").ok();
        let uses_same_config = read_bits(1)? == 1;
        if !uses_same_config {
            self.format = read_mux_config(&mut read_bits);
        }
        let format = self.format?;
        let mut size = 0;
        loop {
            let byte = read_bits(8)?;
            size += byte;
            if byte != 0xff {
                break;
            }
        }
        self.payload = (0..size)
            .map(|_| Some(read_bits(8)? as u8))
            .collect::<Option<_>>()?;
        Some(format)
    }
}

fn read_mux_config(read_bits: &mut impl FnMut(u32) -> Option<u32>) -> Option<AacFormat> {
    const HE_AAC_TYPES: [u8; 2] = [5, 29];
    // Version 0, one framing for all streams, one subframe, one program and one layer.
    (read_bits(15)? == 1 << 13).then_some(())?;
    let mut format = AacFormat {
        audio_object_type: read_bits(5)? as u8,
        rate_index: read_bits(4)? as u8,
        channel_configuration: read_bits(4)? as u8,
    };
    if HE_AAC_TYPES.contains(&format.audio_object_type) {
        format.audio_object_type = (read_bits(9)? & 0x1f) as u8;
    }
    // Frames of 1,024 samples, no core coder, no extension, variable lengths, and no other data.
    let is_supported =
        matches!(format.audio_object_type, 1..=4) && read_bits(6)? == 0 && read_bits(9)? & 1 == 0;
    if read_bits(1)? == 1 {
        let _checksum = read_bits(8)?;
    }
    is_supported.then_some(format)
}

impl AacFormat {
    fn create_header(self, frame_size: usize, payload_offset: usize) -> Option<FrameHeader> {
        Some(FrameHeader {
            frame_size,
            payload_offset,
            sample_count: SAMPLES_PER_FRAME,
            sample_rate: *SAMPLE_RATES.get(usize::from(self.rate_index))?,
            format_id: u32::from_be_bytes([
                0,
                self.audio_object_type,
                self.rate_index,
                self.channel_configuration,
            ]),
        })
    }

    fn create_config(self, pid: u16) -> Result<TrackConfig, &'static str> {
        // With configuration 0 the layout is in the frames, which browsers do not accept.
        let element_ids = (ELEMENT_IDS
            .get(usize::from(self.channel_configuration).wrapping_sub(1)))
        .ok_or("AAC audio with a program config element")?;
        let specific_config = pack_bits(&[
            (self.audio_object_type.into(), 5),
            (self.rate_index.into(), 4),
            (self.channel_configuration.into(), 4),
        ]);
        let mut entry_boxes = Vec::new();
        write_esds(&mut entry_boxes, OBJECT_TYPE, &specific_config);
        Ok(TrackConfig {
            pid,
            codec: format!("mp4a.40.{}", self.audio_object_type),
            format: MediaFormat::Audio {
                sample_rate: SAMPLE_RATES[usize::from(self.rate_index)],
                channel_count: element_ids.iter().map(|&id| 1 + u8::from(id == 1)).sum(),
            },
            entry_type: *b"mp4a",
            entry_boxes,
            silent_frame: Some(create_silent_frame(element_ids)),
        })
    }
}

/// A channel of 22 zero bits has no scale factor band, and so no spectrum.
fn create_silent_frame(element_ids: &[u32]) -> Vec<u8> {
    const END_ID: u32 = 7;
    let mut fields = Vec::new();
    for (index, &id) in element_ids.iter().enumerate() {
        let instance_tag = element_ids[..index]
            .iter()
            .filter(|&&other| other == id)
            .count();
        fields.extend([
            (id, 3),
            (instance_tag as u32, 4),
            (0, if id == 1 { 1 + 2 * 22 } else { 22 }),
        ]);
    }
    fields.push((END_ID, 3));
    pack_bits(&fields)
}
