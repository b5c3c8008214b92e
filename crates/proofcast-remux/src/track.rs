//! The descriptions of a track and of its frames.

use proofcast_media::ElementaryStream;

use crate::codec::identify_codec;

/// The unit of every time in a [`Sample`].
pub const TICKS_PER_SECOND: u32 = 90_000;

const LANGUAGE_DESCRIPTOR_TAG: u8 = 0x0a;

/// The `audio_type` "visual impaired commentary" (ISO/IEC 13818-1, table 2-60).
const AUDIO_DESCRIPTION_TYPE: u8 = 3;

/// What the PMT says about a track.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TrackInfo {
    pub pid: u16,
    pub stream_type: u8,
    pub kind: TrackKind,
    /// For a user, such as `H.264`. It is empty for [`TrackKind::Other`].
    pub codec_name: &'static str,
    /// Whether the demuxer yields samples for the track's codec.
    pub is_supported: bool,
    /// An ISO 639-2 code: three lowercase ASCII letters.
    pub language: Option<String>,
    pub is_audio_description: bool,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TrackKind {
    Video,
    Audio,
    Other,
}

/// What a decoder needs before a track's samples.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TrackConfig {
    pub pid: u16,
    /// The RFC 6381 name, such as `avc1.64001f`.
    pub codec: String,
    pub format: MediaFormat,
    /// The type of the MP4 sample entry, such as `avc1`.
    pub(crate) entry_type: [u8; 4],
    /// The boxes inside the sample entry, such as `avcC`.
    pub(crate) entry_boxes: Vec<u8>,
    /// A frame that decodes to silence, where the codec has a simple one.
    pub(crate) silent_frame: Option<Vec<u8>>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum MediaFormat {
    Video { width: u16, height: u16 },
    Audio { sample_rate: u32, channel_count: u8 },
}

/// One frame. Times are in ticks of the stream's clock, and continue across its 33-bit wraparound.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sample {
    pub pid: u16,
    pub dts: i64,
    /// The presentation time minus `dts`.
    pub composition_offset: i32,
    /// For video, an estimate: the previous step of `dts`.
    pub duration: u32,
    /// Whether a decoder can start at this frame.
    pub is_sync: bool,
    /// Whether this is the track's first sample, or frames before it were lost. It implies `is_sync`.
    pub follows_gap: bool,
    /// The frame in the format of MP4.
    pub data: Vec<u8>,
}

impl TrackInfo {
    pub(crate) fn new(stream: &ElementaryStream, is_supported: bool) -> Self {
        let descriptor = stream
            .list_descriptors()
            .find(|&(tag, _)| tag == LANGUAGE_DESCRIPTOR_TAG)
            .and_then(|(_, body)| body.first_chunk::<4>());
        let language = descriptor
            .map(|body| &body[..3])
            .filter(|code| code.iter().all(u8::is_ascii_alphabetic))
            .and_then(|code| String::from_utf8(code.to_ascii_lowercase()).ok());
        let (kind, codec_name) = identify_codec(stream);
        Self {
            pid: stream.pid,
            stream_type: stream.stream_type,
            kind,
            codec_name,
            is_supported,
            language,
            is_audio_description: descriptor.is_some_and(|body| body[3] == AUDIO_DESCRIPTION_TYPE),
        }
    }
}

impl Sample {
    /// Returns the presentation time.
    pub fn get_pts(&self) -> i64 {
        self.dts + i64::from(self.composition_offset)
    }

    /// Returns the `dts` that the next sample is expected to have.
    pub fn get_end_dts(&self) -> i64 {
        self.dts + i64::from(self.duration)
    }
}
