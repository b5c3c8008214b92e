//! Splits elementary streams into frames. Each codec has a module.

mod aac;
mod audio;
mod h264;
mod hevc;
mod video;

use std::collections::VecDeque;
use std::fmt::Debug;

use proofcast_media::{ElementaryStream, VideoCodec};

use self::audio::AudioParser;
use self::video::VideoParser;
use crate::demuxer::Event;
use crate::track::{Sample, TrackConfig};

/// Returns `None` for an unsupported codec.
pub(crate) fn create_parser(stream: &ElementaryStream) -> Option<Box<dyn FrameParser>> {
    Some(match stream.stream_type {
        0x0f => Box::new(AudioParser::new(aac::Adts)),
        0x1b => Box::new(VideoParser::new(VideoCodec::H264, h264::create_config)),
        0x24 => Box::new(VideoParser::new(VideoCodec::Hevc, hevc::create_config)),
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
