//! Converts H.264 and HEVC frames from start codes to the length prefixes of MP4.

use litemap::LiteMap;
use proofcast_media::{FrameType, ParameterSetKind, Unit, VideoCodec};

use super::{DecoderState, FrameParser, Timestamps, TrackOutput, hevc};
use crate::pes_assembler::MAX_FRAME_SIZE;
use crate::track::{TICKS_PER_SECOND, TrackConfig};

/// The duration of the first frame, before any step is known.
const DEFAULT_FRAME_DURATION: u32 = TICKS_PER_SECOND / 25;

/// `avcC` counts its sequence parameter sets in 5 bits. Encoders use one to four sets of a kind.
const MAX_PARAMETER_SET_COUNT: usize = 31;

/// A frame is the data from one timestamp to the next different one.
///
/// Its parameter sets stay in it, because FFmpeg ignores every initialization segment but the first.
#[derive(Debug)]
pub(super) struct VideoParser {
    codec: VideoCodec,
    create_config: CreateConfig,
    parameter_sets: ParameterSets,
    timestamps: Option<Timestamps>,
    data: Vec<u8>,
    frame_duration: u32,
}

type CreateConfig = fn(pid: u16, &ParameterSets) -> Option<TrackConfig>;

/// The latest parameter set of each kind and ID.
#[derive(Debug, Default)]
pub(super) struct ParameterSets(LiteMap<u16, Vec<u8>>);

impl VideoParser {
    pub(super) fn new(codec: VideoCodec, create_config: CreateConfig) -> Self {
        Self {
            codec,
            create_config,
            parameter_sets: ParameterSets::default(),
            timestamps: None,
            data: Vec::new(),
            frame_duration: DEFAULT_FRAME_DURATION,
        }
    }

    fn emit_frame(&mut self, timestamps: Timestamps, output: &mut TrackOutput) {
        let mut data = Vec::with_capacity(self.data.len() + 16);
        let (mut frame_type, mut has_recovery_point, mut has_sps) = (None, false, false);
        for unit in split_units(&self.data) {
            match self.codec.parse_unit(unit) {
                Some(Unit::ParameterSet { kind, id: Some(id) }) => {
                    has_sps |= kind == ParameterSetKind::Sequence;
                    self.parameter_sets.insert(kind, id, unit);
                }
                Some(Unit::RecoveryPoint) => has_recovery_point = true,
                Some(Unit::Slice {
                    frame_type: slice_type,
                    ..
                }) => frame_type = frame_type.or(Some(slice_type)),
                _ => {}
            }
            data.extend_from_slice(&(unit.len() as u32).to_be_bytes());
            data.extend_from_slice(unit);
            if self.codec == VideoCodec::Hevc && output.state == DecoderState::AwaitingSyncSample {
                let header_index = data.len() - unit.len();
                hevc::mark_broken_link(&mut data[header_index]);
            }
        }
        let Some(frame_type) = frame_type else {
            return;
        };
        let is_sync = has_recovery_point
            || frame_type == FrameType::Key
            || (frame_type == FrameType::Intra && has_sps);
        if is_sync {
            match (self.create_config)(output.pid, &self.parameter_sets) {
                Some(config) => output.set_config(config),
                None => return output.mark_gap(),
            }
        }
        output.push_sample(timestamps, self.frame_duration, is_sync, data);
    }
}

impl FrameParser for VideoParser {
    fn begin_packet(&mut self, timestamps: Option<Timestamps>, output: &mut TrackOutput) {
        let Some(next) = timestamps else {
            return;
        };
        if let Some(current) = self.timestamps {
            match u32::try_from(next.dts - current.dts) {
                Ok(0) => return,
                Ok(step @ ..=TICKS_PER_SECOND) => self.frame_duration = step,
                _ => {}
            }
        }
        self.flush(output);
        self.timestamps = Some(next);
    }

    fn push(&mut self, data: &[u8], output: &mut TrackOutput) {
        if self.data.len() + data.len() > MAX_FRAME_SIZE {
            self.discard_frame();
            output.mark_gap();
        } else if self.timestamps.is_some() {
            self.data.extend_from_slice(data);
        }
    }

    fn discard_frame(&mut self) {
        self.timestamps = None;
        self.data.clear();
    }

    fn flush(&mut self, output: &mut TrackOutput) {
        if let Some(timestamps) = self.timestamps {
            self.emit_frame(timestamps, output);
        }
        self.discard_frame();
    }
}

impl ParameterSets {
    pub(super) fn list_units(&self, kind: ParameterSetKind) -> Vec<&[u8]> {
        let entries = self.0.iter().filter(|&(key, _)| key >> 8 == kind as u16);
        let units = entries.map(|(_, unit)| &unit[..]);
        units.take(MAX_PARAMETER_SET_COUNT).collect()
    }

    fn insert(&mut self, kind: ParameterSetKind, id: u8, unit: &[u8]) {
        let key = u16::from_be_bytes([kind as u8, id]);
        unit.clone_into(self.0.entry(key).or_default());
    }
}

/// Appends each of `units` with a 16-bit length, as `avcC` and `hvcC` list them.
pub(super) fn write_units(output: &mut Vec<u8>, units: &[&[u8]]) {
    for unit in units {
        output.extend_from_slice(&(unit.len() as u16).to_be_bytes());
        output.extend_from_slice(unit);
    }
}

/// Returns `size` without `cropped_size`, if that is a valid dimension in MP4.
pub(super) fn crop_dimension(size: u64, cropped_size: u64) -> Option<u16> {
    let size = size.checked_sub(cropped_size)?.try_into().ok()?;
    (size > 0).then_some(size)
}

/// Yields the units between start codes, without trailing zeros.
fn split_units(data: &[u8]) -> impl Iterator<Item = &[u8]> {
    let mut starts = memchr::memchr_iter(1, data)
        .filter(|&offset| data[..offset].ends_with(&[0, 0]))
        .peekable();
    let units = std::iter::from_fn(move || {
        let unit = &data[starts.next()? + 1..starts.peek().copied().unwrap_or(data.len())];
        let last_index = unit.iter().rposition(|&byte| byte != 0);
        Some(&unit[..last_index.map_or(0, |index| index + 1)])
    });
    units.filter(|unit| !unit.is_empty())
}
