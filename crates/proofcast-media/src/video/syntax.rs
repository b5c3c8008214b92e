//! Classifies the units between start codes: H.264 and HEVC NAL units, and MPEG-2 headers.

use h264_reader::nal::sei::{HeaderType, SeiReader};
use h264_reader::rbsp::{BitRead, BitReader, BitReaderError, ByteReader};
use serde::{Deserialize, Serialize};

/// The most that is read of a parameter set or an SEI unit. An SPS with scaling lists is under 1 KiB.
const MAX_UNIT_SIZE: usize = 4096;

/// Enough for the type of any unit, and for the picture type in the first slice of a picture.
const UNIT_HEADER_SIZE: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum VideoCodec {
    H264,
    Hevc,
    /// MPEG-1 has the same start codes.
    Mpeg2,
    /// A codec whose keyframes are recognized by `random_access_indicator` alone.
    Other,
}

/// Ordered from the worst start point to the best.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum FrameType {
    Predicted,
    /// An I frame, or the first frame of an intra refresh. Later frames may refer to earlier ones.
    Intra,
    /// A random access point.
    Key,
}

/// Ordered as a decoder must receive them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ParameterSetKind {
    Video,
    /// An SPS, or an MPEG-2 sequence header.
    Sequence,
    SequenceExtension,
    Picture,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Unit {
    ParameterSet {
        kind: ParameterSetKind,
        /// `None` for a malformed set.
        id: Option<u8>,
    },
    /// A recovery point SEI message, or an MPEG-2 GOP header.
    RecoveryPoint,
    /// Any other unit that precedes the slices of its frame.
    Prefix,
    /// A slice, or an MPEG-2 picture header.
    Slice {
        is_first: bool,
        frame_type: FrameType,
    },
}

impl VideoCodec {
    /// Maps a PMT `stream_type`. Returns `None` for a stream that is not video.
    pub fn from_stream_type(stream_type: u8) -> Option<Self> {
        match stream_type {
            0x01 | 0x02 => Some(Self::Mpeg2),
            0x1b => Some(Self::H264),
            0x24 => Some(Self::Hevc),
            // MPEG-4 part 2, VVC and VC-1.
            0x10 | 0x33 | 0xea => Some(Self::Other),
            _ => None,
        }
    }

    /// Recognizes a delimiter, a parameter set or an IDR slice that is valid in only one codec.
    pub(super) fn detect(first_unit: &[u8]) -> Option<Self> {
        match first_unit {
            [0x09, _, 0, 0, ..] | [0x27 | 0x47 | 0x67, 66 | 77 | 100 | 110 | 122 | 244, ..] => {
                Some(Self::H264)
            }
            [0x65, 0x80..=0xff, ..] => Some(Self::H264),
            [0x40 | 0x46, 0x01, ..] => Some(Self::Hevc),
            [0xb3, ..] => Some(Self::Mpeg2),
            _ => None,
        }
    }

    pub fn list_required_parameter_sets(self) -> &'static [ParameterSetKind] {
        use ParameterSetKind::{Picture, Sequence, Video};
        match self {
            Self::H264 => &[Sequence, Picture],
            Self::Hevc => &[Video, Sequence, Picture],
            Self::Mpeg2 => &[Sequence],
            Self::Other => &[],
        }
    }

    /// Returns how many bytes [`Self::parse_unit`] needs of a unit that begins with `first_byte`.
    pub(super) fn get_read_size(self, first_byte: u8) -> usize {
        let needs_body = match self {
            Self::H264 => matches!(first_byte & 0x1f, 6..=8),
            Self::Hevc => matches!(first_byte >> 1, 32..=34 | 39),
            Self::Mpeg2 => matches!(first_byte, 0xb3 | 0xb5),
            Self::Other => false,
        };
        if needs_body {
            MAX_UNIT_SIZE
        } else {
            UNIT_HEADER_SIZE
        }
    }

    /// Returns `None` for a unit that is malformed or has no bearing on start points.
    pub fn parse_unit(self, bytes: &[u8]) -> Option<Unit> {
        let unit = match self {
            Self::H264 => parse_h264_unit(bytes),
            Self::Hevc => parse_hevc_unit(bytes),
            Self::Mpeg2 => parse_mpeg2_unit(bytes),
            Self::Other => None,
        }?;
        let is_truncated =
            matches!(unit, Unit::ParameterSet { .. }) && bytes.len() >= MAX_UNIT_SIZE;
        (!is_truncated).then_some(unit)
    }
}

/// ITU-T H.264, table 7-1.
fn parse_h264_unit(bytes: &[u8]) -> Option<Unit> {
    let (header, body) = bytes.split_first()?;
    let mut reader = BitReader::new(ByteReader::without_skip(body));
    // `first_mb_in_slice` is 0 if its first bit is set.
    let is_first = body.first()? & 0x80 != 0;
    match header & 0x9f {
        1 | 2 => {
            reader.skip(1, "first_mb_in_slice").ok()?;
            let is_intra = is_first && matches!(reader.read_ue("slice_type"), Ok(2 | 4 | 7 | 9));
            let frame_type = if is_intra {
                FrameType::Intra
            } else {
                FrameType::Predicted
            };
            Some(Unit::Slice {
                is_first,
                frame_type,
            })
        }
        5 => Some(Unit::Slice {
            is_first,
            frame_type: FrameType::Key,
        }),
        6 => Some(parse_sei(body)),
        7 => create_parameter_set(
            ParameterSetKind::Sequence,
            reader
                .skip(24, "profile and level")
                .and_then(|()| reader.read_ue("seq_parameter_set_id")),
        ),
        8 => create_parameter_set(
            ParameterSetKind::Picture,
            reader.read_ue("pic_parameter_set_id"),
        ),
        9 => Some(Unit::Prefix),
        _ => None,
    }
}

/// ITU-T H.265, table 7-1.
fn parse_hevc_unit(bytes: &[u8]) -> Option<Unit> {
    let (&header, body) = bytes.split_first_chunk()?;
    let layer_id = u16::from_be_bytes(header) >> 3 & 0x3f;
    let mut reader = BitReader::new(ByteReader::without_skip(body));
    let is_first = body.first()? & 0x80 != 0;
    match header[0] >> 1 {
        _ if layer_id != 0 => None,
        0..=9 => Some(Unit::Slice {
            is_first,
            frame_type: FrameType::Predicted,
        }),
        16..=21 => Some(Unit::Slice {
            is_first,
            frame_type: FrameType::Key,
        }),
        32 => Some(Unit::ParameterSet {
            kind: ParameterSetKind::Video,
            id: Some(body.first()? >> 4),
        }),
        33 => create_parameter_set(ParameterSetKind::Sequence, read_hevc_sps_id(&mut reader)),
        34 => create_parameter_set(
            ParameterSetKind::Picture,
            reader.read_ue("pps_pic_parameter_set_id"),
        ),
        35 => Some(Unit::Prefix),
        39 => Some(parse_sei(body)),
        _ => None,
    }
}

/// ITU-T H.262, tables 6-1 and 6-2.
fn parse_mpeg2_unit(bytes: &[u8]) -> Option<Unit> {
    match *bytes {
        [0x00, _, coding, ..] if coding >> 3 & 7 == 1 => Some(Unit::Slice {
            is_first: true,
            frame_type: FrameType::Intra,
        }),
        [code @ 0x00..=0xaf, ..] => Some(Unit::Slice {
            is_first: code == 0,
            frame_type: FrameType::Predicted,
        }),
        [0xb3, ..] => Some(Unit::ParameterSet {
            kind: ParameterSetKind::Sequence,
            id: Some(0),
        }),
        // The sequence, sequence display and sequence scalable extensions.
        [0xb5, extension, ..] if matches!(extension >> 4, 1 | 2 | 5) => Some(Unit::ParameterSet {
            kind: ParameterSetKind::SequenceExtension,
            id: Some(extension >> 4),
        }),
        [0xb8, ..] => Some(Unit::RecoveryPoint),
        _ => None,
    }
}

/// H.264 and HEVC share the framing of SEI messages and the type of a recovery point.
fn parse_sei(body: &[u8]) -> Unit {
    let mut buffer = Vec::new();
    let mut reader = SeiReader::from_rbsp_bytes(ByteReader::without_skip(body), &mut buffer);
    while let Ok(Some(message)) = reader.next() {
        if message.payload_type == HeaderType::RecoveryPoint {
            return Unit::RecoveryPoint;
        }
    }
    Unit::Prefix
}

fn read_hevc_sps_id(reader: &mut impl BitRead) -> Result<u32, BitReaderError> {
    skip_hevc_profiles(reader)?;
    reader.read_ue("sps_seq_parameter_set_id")
}

/// Skips the fields of an SPS before its ID (ITU-T H.265, sections 7.3.2.2 and 7.3.3).
pub fn skip_hevc_profiles(reader: &mut impl BitRead) -> Result<(), BitReaderError> {
    const PROFILE_BIT_COUNT: u32 = 88;
    const LEVEL_BIT_COUNT: u32 = 8;
    reader.skip(4, "sps_video_parameter_set_id")?;
    let sub_layer_count: u32 = reader.read_var(3, "sps_max_sub_layers_minus1")?;
    reader.skip(
        1 + PROFILE_BIT_COUNT + LEVEL_BIT_COUNT,
        "general profile and level",
    )?;
    if sub_layer_count > 0 {
        let mut bit_count = 2 * (8 - sub_layer_count);
        for _ in 0..sub_layer_count {
            bit_count += PROFILE_BIT_COUNT * u32::from(reader.read_bit("profile_present_flag")?);
            bit_count += LEVEL_BIT_COUNT * u32::from(reader.read_bit("level_present_flag")?);
        }
        reader.skip(bit_count, "sub-layer profiles and levels")?;
    }
    Ok(())
}

fn create_parameter_set(kind: ParameterSetKind, id: Result<u32, BitReaderError>) -> Option<Unit> {
    let id = id.ok().and_then(|id| id.try_into().ok());
    Some(Unit::ParameterSet { kind, id })
}
