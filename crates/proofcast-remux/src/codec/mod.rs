//! Splits elementary streams into frames. Each codec has a module.

mod aac;
mod ac3;
mod audio;
mod bits;
mod h264;
mod hevc;
mod mpeg_audio;
mod opus;
mod video;

use std::collections::VecDeque;
use std::fmt::Debug;

use proofcast_media::{ElementaryStream, VideoCodec};

use self::audio::AudioParser;
use self::video::VideoParser;
use crate::demuxer::Event;
use crate::track::{Sample, TrackConfig, TrackKind};

/// Returns the kind of `stream`, and the name of its codec for a user.
pub(crate) fn identify_codec(stream: &ElementaryStream) -> (TrackKind, &'static str) {
    use TrackKind::{Audio, Other, Video};
    const PRIVATE_STREAM_TYPE: u8 = 0x06;
    // A DVB descriptor, or a registered format, identifies a track of the private type.
    let identify_descriptor = |descriptor: (u8, &[u8])| match descriptor {
        (0x6a, _) => Some((Audio, "AC-3")),
        (0x7a, _) => Some((Audio, "E-AC-3")),
        (0x7b, _) => Some((Audio, "DTS")),
        (0x05, [b'A', b'V', b'0', b'1', ..]) => Some((Video, "AV1")),
        (0x05, [b'B', b'S', b'S', b'D', ..]) => Some((Audio, "SMPTE 302M")),
        (0x05, [b'O', b'p', b'u', b's', ..]) => Some((Audio, "Opus")),
        _ => None,
    };
    match stream.stream_type {
        0x01 => (Video, "MPEG-1"),
        0x02 => (Video, "MPEG-2"),
        0x03 | 0x04 => (Audio, "MP2/MP3"),
        PRIVATE_STREAM_TYPE => {
            (stream.list_descriptors().find_map(identify_descriptor)).unwrap_or((Other, ""))
        }
        0x0f | 0x11 => (Audio, "AAC"),
        0x10 => (Video, "MPEG-4 Part 2"),
        0x1b => (Video, "H.264"),
        0x21 => (Video, "JPEG 2000"),
        0x24 => (Video, "HEVC (H.265)"),
        0x33 => (Video, "VVC (H.266)"),
        0x81 => (Audio, "AC-3"),
        0x82 => (Audio, "DTS"),
        0x87 => (Audio, "E-AC-3"),
        0xea => (Video, "VC-1"),
        _ => (Other, ""),
    }
}

/// Returns `None` for an unsupported codec.
pub(crate) fn create_parser(stream: &ElementaryStream) -> Option<Box<dyn FrameParser>> {
    Some(match (stream.stream_type, identify_codec(stream).1) {
        (0x03 | 0x04, _) => Box::new(AudioParser::new(mpeg_audio::MpegAudio)),
        (0x0f, _) => Box::new(AudioParser::new(aac::Adts::default())),
        (0x11, _) => Box::new(AudioParser::new(aac::Latm::default())),
        (0x1b, _) => Box::new(VideoParser::new(VideoCodec::H264, h264::create_config)),
        (0x24, _) => Box::new(VideoParser::new(VideoCodec::Hevc, hevc::create_config)),
        (_, "AC-3" | "E-AC-3") => Box::new(AudioParser::new(ac3::Ac3::default())),
        (_, "Opus") => Box::new(AudioParser::new(opus::Opus::new(stream)?)),
        _ => return None,
    })
}

/// Turns the PES packets of one track into samples.
pub(crate) trait FrameParser: Debug + Send + Sync {
    fn begin_packet(&mut self, timestamps: Option<Timestamps>, output: &mut TrackOutput);

    /// Consumes the next bytes of the current PES packet.
    fn push(&mut self, data: &[u8], output: &mut TrackOutput);

    /// Drops the incomplete frame after a loss.
    fn discard_frame(&mut self);

    /// Yields the frame that is held back at the end of the stream.
    fn flush(&mut self, _output: &mut TrackOutput) {}
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct Timestamps {
    pub(crate) dts: i64,
    pub(crate) composition_offset: i32,
}

/// Passes on those frames of a track that a decoder can use.
#[derive(Debug)]
pub(crate) struct TrackOutput {
    pub(crate) pid: u16,
    pub(crate) events: VecDeque<Event>,
    config: Option<TrackConfig>,
    state: DecoderState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum DecoderState {
    AwaitingSyncSample,
    /// In an open GOP, frames that are shown before the sync sample refer to the previous GOP.
    SkippingLeadingFrames {
        sync_pts: i64,
    },
    Decoding,
}

impl TrackOutput {
    pub(crate) fn new(pid: u16) -> Self {
        Self {
            pid,
            events: VecDeque::new(),
            config: None,
            state: DecoderState::AwaitingSyncSample,
        }
    }

    pub(crate) fn mark_gap(&mut self) {
        self.state = DecoderState::AwaitingSyncSample;
    }

    /// Sets the format of the next sample, which must be a sync sample.
    fn set_config(&mut self, config: TrackConfig) {
        if self.config.as_ref() != Some(&config) {
            self.config = Some(config.clone());
            self.events.push_back(Event::Config(config));
        }
    }

    fn reject_format(&mut self, name: &'static str) {
        self.config = None;
        self.mark_gap();
        self.events.push_back(Event::UnsupportedFormat {
            pid: self.pid,
            name,
        });
    }

    fn push_sample(&mut self, timestamps: Timestamps, duration: u32, is_sync: bool, data: Vec<u8>) {
        let sample = Sample {
            pid: self.pid,
            dts: timestamps.dts,
            composition_offset: timestamps.composition_offset,
            duration,
            is_sync,
            follows_gap: self.state == DecoderState::AwaitingSyncSample,
            data,
        };
        self.state = match self.state {
            DecoderState::AwaitingSyncSample if !is_sync => return,
            DecoderState::AwaitingSyncSample => DecoderState::SkippingLeadingFrames {
                sync_pts: sample.get_pts(),
            },
            DecoderState::SkippingLeadingFrames { sync_pts }
                if !is_sync && sample.get_pts() < sync_pts =>
            {
                return;
            }
            _ => DecoderState::Decoding,
        };
        self.events.push_back(Event::Sample(sample));
    }
}
