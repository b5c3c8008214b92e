//! Splits audio whose frames begin with a sync word and state their size.

use std::fmt::Debug;

use super::{FrameParser, Timestamps, TrackOutput};
use crate::track::{TICKS_PER_SECOND, TrackConfig};

/// The framing of one audio codec.
pub(super) trait AudioSyntax: Debug + Send + Sync {
    /// The count of bytes that [`Self::parse_header`] needs.
    const HEADER_SIZE: usize;

    /// Returns `None` unless `bytes` begins with the header of a supported frame.
    fn parse_header(&mut self, bytes: &[u8]) -> Option<FrameHeader>;

    /// Describes the frame that begins with `bytes`. It is called when `format_id` changes.
    /// The error names a format that is not supported.
    fn create_config(&self, pid: u16, bytes: &[u8]) -> Result<TrackConfig, &'static str>;

    /// Returns the sample of the last frame, which has `bytes` from its `payload_offset` on.
    fn take_payload(&mut self, bytes: &[u8]) -> Vec<u8> {
        bytes.to_vec()
    }
}

#[derive(Clone, Copy, Debug)]
pub(super) struct FrameHeader {
    /// The size of the frame with its header. It is positive.
    pub(super) frame_size: usize,
    /// The count of leading bytes that MP4 leaves out.
    pub(super) payload_offset: usize,
    pub(super) sample_count: u32,
    pub(super) sample_rate: u32,
    /// Equal for frames with the same [`TrackConfig`].
    pub(super) format_id: u32,
}

impl FrameHeader {
    /// Describes a frame that is skipped, or of which only a lower bound of the size is known yet.
    pub(super) fn without_samples(frame_size: usize) -> Self {
        Self {
            frame_size,
            payload_offset: 0,
            sample_count: 0,
            sample_rate: 1,
            format_id: 0,
        }
    }
}

/// A frame may span PES packets. A timestamp applies to the first frame that begins in its packet.
#[derive(Debug)]
pub(super) struct AudioParser<S> {
    syntax: S,
    data: Vec<u8>,
    /// A timestamp that no frame has taken yet, with the offset of its PES packet in `data`.
    next_timestamp: Option<(usize, i64)>,
    /// The latest timestamp that a frame took, and the count of PCM samples since then.
    clock: Option<(i64, u64)>,
    format_id: Option<u32>,
    is_format_supported: bool,
}

impl<S: AudioSyntax> AudioParser<S> {
    pub(super) fn new(syntax: S) -> Self {
        Self {
            syntax,
            data: Vec::new(),
            next_timestamp: None,
            clock: None,
            format_id: None,
            is_format_supported: false,
        }
    }

    fn emit_frame(&mut self, offset: usize, header: FrameHeader, output: &mut TrackOutput) {
        if let Some((_, dts)) = self.next_timestamp.take_if(|(start, _)| *start <= offset) {
            // The duration of a skipped frame is unknown.
            self.clock = (header.sample_count > 0).then_some((dts, 0));
        }
        let Some((base_dts, sample_count)) =
            self.clock.as_mut().filter(|_| header.sample_count > 0)
        else {
            return;
        };
        let frame = &self.data[offset..offset + header.frame_size];
        if self.format_id.replace(header.format_id) != Some(header.format_id) {
            let result = self.syntax.create_config(output.pid, frame);
            self.is_format_supported = result.is_ok();
            match result {
                Ok(config) => output.set_config(config),
                Err(name) => output.reject_format(name),
            }
        }
        if !self.is_format_supported {
            return;
        }
        let convert_to_ticks =
            |count: u64| count * u64::from(TICKS_PER_SECOND) / u64::from(header.sample_rate);
        let start_ticks = convert_to_ticks(*sample_count);
        *sample_count += u64::from(header.sample_count);
        let timestamps = Timestamps {
            dts: *base_dts + start_ticks as i64,
            composition_offset: 0,
        };
        let duration = (convert_to_ticks(*sample_count) - start_ticks) as u32;
        let data = self.syntax.take_payload(&frame[header.payload_offset..]);
        output.push_sample(timestamps, duration, true, data);
    }
}

impl<S: AudioSyntax> FrameParser for AudioParser<S> {
    fn begin_packet(&mut self, timestamps: Option<Timestamps>, _: &mut TrackOutput) {
        if let Some(timestamps) = timestamps {
            self.next_timestamp = Some((self.data.len(), timestamps.dts));
        }
    }

    fn push(&mut self, data: &[u8], output: &mut TrackOutput) {
        self.data.extend_from_slice(data);
        let mut offset = 0;
        while self.data.len() - offset >= S::HEADER_SIZE {
            match self.syntax.parse_header(&self.data[offset..]) {
                None => offset += 1,
                Some(header) if offset + header.frame_size > self.data.len() => break,
                Some(header) => {
                    self.emit_frame(offset, header, output);
                    offset += header.frame_size;
                }
            }
        }
        self.data.drain(..offset);
        if let Some((start, _)) = &mut self.next_timestamp {
            *start = start.saturating_sub(offset);
        }
    }

    fn discard_frame(&mut self) {
        self.data.clear();
        (self.next_timestamp, self.clock) = (None, None);
    }
}
