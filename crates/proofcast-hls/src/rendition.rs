//! The segments and parts of one track, in bounded memory.

use std::collections::VecDeque;
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use bytes::Bytes;
use proofcast_remux::{MediaFormat, Sample, TrackConfig, write_fragment, write_init_segment};

use crate::request::{PlaylistPosition, RequestError, Response};
use crate::targets::Targets;
use crate::{Ticks, convert_millis};

/// Holds the 29 s that a 2 s target retains, at 8 Mb/s. Beyond it, segments are retained for less time.
const MAX_VIDEO_SIZE: usize = 32 * 1024 * 1024;

/// The same for audio at 500 kb/s.
const MAX_AUDIO_SIZE: usize = 2 * 1024 * 1024;

/// Bounds a stream whose format changes at every frame.
const MAX_SEGMENT_COUNT: usize = 256;

/// An MP4 `free` box, which answers the hint at a part whose segment has ended before it.
const EMPTY_PART: &[u8] = b"\0\0\0\x08free";

/// An upper bound on the boxes and the bookkeeping of one sample.
const SAMPLE_OVERHEAD: usize = 256;

/// A segment's end is withheld until the next segment has this many parts. It is less than the
/// hold-back, so a player that has stopped loading does not stall the others.
const MAX_WITHHELD_PART_COUNT: usize = 3;

#[derive(Debug, Default)]
pub(crate) struct Rendition {
    pub(crate) targets: Targets,
    segments: VecDeque<Segment>,
    /// Whether the last segment is incomplete. It may have no part yet.
    has_open_segment: bool,
    /// The samples of the part in progress.
    samples: Vec<Sample>,
    next_sequence_number: u64,
    /// Of the last part's MP4 fragment.
    fragment_number: u32,
    end_time: Ticks,
    /// Of the frame that follows the appended ones.
    next_period_number: u64,
}

#[derive(Debug)]
pub(crate) struct Segment {
    pub(crate) sequence_number: u64,
    pub(crate) period_number: u64,
    pub(crate) start_time: Ticks,
    pub(crate) duration: Ticks,
    pub(crate) config: Arc<TrackConfig>,
    /// The sequence number of the first segment with this `config`.
    pub(crate) init_number: u64,
    /// Whether the track has no media for this time.
    pub(crate) is_gap: bool,
    pub(crate) starts_with_sync: bool,
    pub(crate) parts: Vec<Part>,
    size: usize,
}

#[derive(Debug)]
pub(crate) struct Part {
    pub(crate) duration: Ticks,
    pub(crate) is_independent: bool,
    fragment: Bytes,
    load_count: AtomicU64,
}

/// A sample with its format. One without data stands for a gap.
#[derive(Clone, Debug)]
pub(crate) struct Frame {
    pub(crate) sample: Sample,
    pub(crate) config: Arc<TrackConfig>,
}

impl Rendition {
    /// Appends `frame`, which begins where the previous one ends. It begins a segment if
    /// `is_boundary`, or if the open one cannot hold it.
    pub(crate) fn append_frame(&mut self, frame: Frame, period_number: u64, is_boundary: bool) {
        let Frame { sample, config } = frame;
        let (duration, is_gap) = (Ticks::from(sample.duration), sample.data.is_empty());
        let fits = self.get_open_segment().is_some_and(|segment| {
            (segment.period_number, segment.is_gap) == (period_number, is_gap)
                && segment.config == config
                && segment.duration + duration <= self.targets.get_max_segment_duration()
                && segment.size < get_max_size(&config) / 2
        });
        if is_boundary || !fits {
            self.begin_segment(&sample, config, period_number);
        }
        self.publish_part_unless_it_fits(duration);
        let segment = self.segments.back_mut().expect("a segment is open");
        segment.duration += duration;
        segment.size += sample.data.len() + SAMPLE_OVERHEAD;
        self.end_time = sample.get_end_dts();
        self.samples.push(sample);
        // The next frame is likely to be as long as this one.
        if self.next_period_number <= period_number {
            self.publish_part_unless_it_fits(duration);
        }
    }

    /// Call it before the frame that precedes one of `period_number` is appended.
    pub(crate) fn announce_period(&mut self, period_number: u64) {
        self.next_period_number = period_number;
    }

    /// Returns whether a period has ended, and the next has no part yet. A playlist would then hint at
    /// that part without its discontinuity and its initialization segment.
    pub(crate) fn is_between_periods(&self) -> bool {
        (self.list_segments().next_back())
            .is_some_and(|last| last.period_number < self.next_period_number)
    }

    /// Completes the open segment.
    pub(crate) fn close_segment(&mut self) {
        self.publish_part(true);
        self.has_open_segment = false;
    }

    /// Frees all media. The numbers of segments continue.
    pub(crate) fn clear(&mut self) {
        (self.segments, self.samples, self.has_open_segment) = Default::default();
    }

    pub(crate) fn get_end_time(&self) -> Ticks {
        self.end_time
    }

    /// Returns the sequence number and the index of the next part, unless its segment ends first.
    pub(crate) fn get_next_part_position(&self) -> (u64, usize) {
        let part_count = self
            .get_open_segment()
            .map_or(0, |segment| segment.parts.len());
        (self.get_incomplete_sequence_number(), part_count)
    }

    pub(crate) fn get_open_segment(&self) -> Option<&Segment> {
        self.segments.back().filter(|_| self.has_open_segment)
    }

    pub(crate) fn is_complete(&self, segment: &Segment) -> bool {
        segment.sequence_number < self.get_incomplete_sequence_number()
    }

    /// A playlist without a complete segment is an error for most players.
    pub(crate) fn is_playable(&self) -> bool {
        (self.segments.front()).is_some_and(|segment| self.is_complete(segment))
    }

    /// Returns the segment that contains `time`, or `None` if `time` precedes them all.
    pub(crate) fn find_segment(&self, time: Ticks) -> Option<&Segment> {
        let mut segments = self.segments.iter();
        segments.rfind(|segment| segment.start_time <= time)
    }

    /// Yields the segments of the playlist.
    pub(crate) fn list_segments(&self) -> impl DoubleEndedIterator<Item = &Segment> + Clone {
        self.segments.iter().filter(|segment| {
            !segment.parts.is_empty()
                && segment.start_time + segment.duration
                    > self.end_time - self.targets.get_playlist_duration()
        })
    }

    pub(crate) fn find_max_segment_duration(&self) -> Ticks {
        let durations = self.segments.iter().map(|segment| segment.duration);
        durations.max().unwrap_or(0)
    }

    /// Returns the sequence number of the first segment that is not complete.
    pub(crate) fn get_incomplete_sequence_number(&self) -> u64 {
        self.next_sequence_number - u64::from(self.has_open_segment)
    }

    /// Returns the highest bit rate of a complete segment that is long enough to count (section 4.1).
    pub(crate) fn measure_peak_bit_rate(&self) -> u64 {
        let segments = self.segments.iter();
        let rates = segments.filter(|s| self.is_complete(s)).map(|segment| {
            let size: usize = segment.parts.iter().map(|part| part.fragment.len()).sum();
            let duration = segment.duration.max(convert_millis(1_000));
            8 * size as u64 * convert_millis(1_000) as u64 / duration as u64
        });
        rates.max().unwrap_or(0)
    }

    /// Returns whether the playlist lists `position` or a later one (section 6.2.5.2).
    pub(crate) fn has_reached(&self, position: PlaylistPosition) -> Result<bool, RequestError> {
        let Some(last) = self.list_segments().next_back() else {
            return Ok(false);
        };
        let (part_count, is_complete) = (last.parts.len() as u64, self.is_complete(last));
        let advance_part_limit = (convert_millis(3_000) / self.targets.part_duration).max(3) as u64;
        let distance = position.sequence_number.checked_sub(last.sequence_number);
        match (distance, position.part_index) {
            (None, _) => Ok(true),
            (Some(0), None) => Ok(is_complete),
            (Some(0), Some(index)) if index < part_count + advance_part_limit => {
                Ok(index < part_count)
            }
            (Some(1..=2), _) => Ok(false),
            _ => Err(RequestError::DirectiveOutOfRange),
        }
    }

    /// Returns the newest complete segment, if a player has loaded some of its parts but not the last.
    ///
    /// If hls.js 1.7 learns of the segment's end while it still parses those parts, it takes them for
    /// the whole segment, and stalls at the hole until that has left the playlist.
    pub(crate) fn find_partly_loaded_segment(&self) -> Option<&Segment> {
        let open_segment = self.get_open_segment()?;
        let segment = self.segments.iter().nth_back(1)?;
        let parts = segment.parts.iter();
        let mut load_counts = parts.map(|part| part.load_count.load(Ordering::Relaxed));
        let last_count = load_counts.next_back()?;
        let is_recent = open_segment.parts.len() < MAX_WITHHELD_PART_COUNT;
        (is_recent && load_counts.any(|count| count > last_count)).then_some(segment)
    }

    pub(crate) fn read_init_segment(&self, number: u64) -> Option<Response> {
        let mut segments = self.segments.iter();
        let segment = segments.find(|segment| segment.init_number == number)?;
        segment.create_response(vec![write_init_segment(&segment.config).into()])
    }

    pub(crate) fn read_segment(&self, number: u64) -> Option<Response> {
        let mut segments = self.segments.iter();
        let segment = segments.find(|s| s.sequence_number == number && self.is_complete(s))?;
        let fragments = segment.parts.iter().map(|part| part.fragment.clone());
        segment.create_response(fragments.collect())
    }

    pub(crate) fn read_part(&self, sequence_number: u64, index: usize) -> Option<Response> {
        if (sequence_number, index) == self.get_next_part_position() {
            return Some(Response::Pending);
        }
        let mut segments = self.segments.iter();
        let segment = segments.rfind(|segment| segment.sequence_number == sequence_number)?;
        if index == segment.parts.len() {
            return segment.create_response(vec![Bytes::from_static(EMPTY_PART)]);
        }
        let part = segment.parts.get(index)?;
        part.load_count.fetch_add(1, Ordering::Relaxed);
        segment.create_response(vec![part.fragment.clone()])
    }

    fn begin_segment(&mut self, sample: &Sample, config: Arc<TrackConfig>, period_number: u64) {
        self.close_segment();
        let previous = self.segments.back().filter(|last| last.config == config);
        let init_number = previous.map_or(self.next_sequence_number, |last| last.init_number);
        let mut size: usize = self.segments.iter().map(|segment| segment.size).sum();
        while let Some(oldest) = self.segments.front()
            && (oldest.start_time + oldest.duration
                < self.end_time - self.targets.get_retention_duration()
                || size > get_max_size(&config)
                || self.segments.len() >= MAX_SEGMENT_COUNT)
        {
            size -= oldest.size;
            self.segments.pop_front();
        }
        self.segments.push_back(Segment {
            sequence_number: self.next_sequence_number,
            period_number,
            start_time: sample.dts,
            duration: 0,
            config,
            init_number,
            is_gap: sample.data.is_empty(),
            starts_with_sync: sample.is_sync,
            parts: Vec::new(),
            size: 0,
        });
        self.next_sequence_number += 1;
        self.has_open_segment = true;
    }

    fn publish_part_unless_it_fits(&mut self, frame_duration: Ticks) {
        if (self.samples.first()).is_some_and(|first| {
            self.end_time + frame_duration - first.dts > self.targets.part_duration
        }) {
            self.publish_part(false);
        }
    }

    fn publish_part(&mut self, is_last_of_segment: bool) {
        let (Some(first), Some(segment)) = (self.samples.first(), self.segments.back_mut()) else {
            return;
        };
        // Only an irregular frame rate breaks the limits of section 4.4.4.9, which are mandatory.
        // The segment's duration stays exact. That section exempts an independent part, but strict parsers do not.
        let min_duration = match is_last_of_segment {
            true => 0,
            false => self.targets.part_duration * 86 / 100,
        };
        self.fragment_number = self.fragment_number.wrapping_add(1);
        segment.parts.push(Part {
            duration: (self.end_time - first.dts).clamp(min_duration, self.targets.part_duration),
            is_independent: first.is_sync && !segment.is_gap,
            fragment: match segment.is_gap {
                true => Bytes::new(),
                false => {
                    write_fragment(&segment.config, self.fragment_number, &self.samples).into()
                }
            },
            load_count: AtomicU64::default(),
        });
        self.samples.clear();
    }
}

impl Segment {
    /// Returns `None` for the empty fragments of a gap.
    fn create_response(&self, pieces: Vec<Bytes>) -> Option<Response> {
        let content_type = match self.config.format {
            MediaFormat::Video { .. } => "video/mp4",
            MediaFormat::Audio { .. } => "audio/mp4",
        };
        (!pieces.iter().any(Bytes::is_empty)).then_some(Response::Content {
            content_type,
            pieces,
        })
    }
}

fn get_max_size(config: &TrackConfig) -> usize {
    match config.format {
        MediaFormat::Video { .. } => MAX_VIDEO_SIZE,
        MediaFormat::Audio { .. } => MAX_AUDIO_SIZE,
    }
}
