//! Maps every track onto one timeline that starts at 0, never runs backward, and has no holes.
//!
//! A browser stalls at a hole in its buffer. An encoder restart, a looped file and a switch between two feeds make the
//! timestamps jump, and a skipped chunk removes the video up to the next keyframe.

use litemap::LiteMap;

use crate::track::{Sample, TICKS_PER_SECOND};

const SECOND: i64 = TICKS_PER_SECOND as i64;

/// A sample that is further ahead of all tracks follows a jump. It exceeds the lead of video over audio in a multiplex.
const MAX_FORWARD_STEP: i64 = 2 * SECOND;

/// A sample that is further behind the previous one of its track follows a jump. Smaller overlaps are dropped or compressed.
const MAX_BACKWARD_STEP: i64 = SECOND / 2;

/// A track adopts another's offset if that puts it this near to the others, which keeps audio and video synchronized.
const MAX_SKEW: i64 = 5 * SECOND;

/// The duration of a video frame that overlaps earlier ones.
const MIN_FRAME_DURATION: i64 = SECOND / 1_000;

#[derive(Debug, Default)]
pub(super) struct Timeline {
    /// What the latest jump adds to a timestamp. `None` before the first sample.
    offset: Option<i64>,
    /// The greatest `end_dts` of any track.
    end_dts: i64,
    tracks: LiteMap<u16, Track>,
}

#[derive(Clone, Copy, Debug)]
struct Track {
    offset: i64,
    /// The `dts` of the last sample before it was mapped.
    source_dts: i64,
    end_dts: i64,
    end_pts: i64,
}

impl Timeline {
    /// Returns a copy of a keyframe that fills the gap before it. Any other `sample` is made to begin where the previous one ends.
    ///
    /// One long keyframe would not do: GStreamer ignores its duration, and Chromium then shows the next frame too early.
    pub(super) fn map_video(&mut self, sample: &mut Sample) -> Option<Sample> {
        let track = self.shift_sample(sample);
        let gap = sample.get_pts() - track.end_pts;
        if sample.is_sync && sample.dts > track.end_dts && gap >= sample.duration.into() {
            let filler = Sample {
                dts: track.end_dts,
                composition_offset: (track.end_pts - track.end_dts) as i32,
                duration: gap.try_into().unwrap_or(u32::MAX),
                ..sample.clone()
            };
            sample.follows_gap = false;
            self.record_sample(sample);
            return Some(filler);
        }
        let duration = (sample.get_end_dts() - track.end_dts).max(MIN_FRAME_DURATION);
        if sample.follows_gap {
            sample.composition_offset =
                (track.end_pts - track.end_dts).max(sample.composition_offset.into()) as i32;
        }
        (sample.dts, sample.duration) = (track.end_dts, duration.try_into().unwrap_or(u32::MAX));
        self.record_sample(sample);
        None
    }

    /// Returns the count of silent frames that must precede `sample`, or `None` if it overlaps earlier audio.
    /// A decoder plays audio frames back to back, so a gap would move the sound ahead of the picture.
    pub(super) fn map_audio(&mut self, sample: &mut Sample, has_silent_frame: bool) -> Option<u32> {
        let track = self.shift_sample(sample);
        let (gap, duration) = (
            sample.dts - track.end_dts,
            i64::from(sample.duration.max(1)),
        );
        let mut silent_frame_count = u32::try_from(gap / duration).ok()?;
        if silent_frame_count == 0 || (has_silent_frame && gap <= MAX_SKEW) {
            sample.dts = track.end_dts + i64::from(silent_frame_count) * duration;
        } else {
            silent_frame_count = 0;
        }
        self.record_sample(sample);
        Some(silent_frame_count)
    }

    /// Returns the mapped value of a source timestamp, or without one, the end of the timeline.
    pub(super) fn map_time(&self, time: Option<i64>) -> i64 {
        (time.zip(self.offset)).map_or(self.end_dts, |(time, offset)| time + offset)
    }

    pub(super) fn retain_tracks(&mut self, has_pid: impl Fn(u16) -> bool) {
        self.tracks.retain(|&pid, _| has_pid(pid));
    }

    /// Adds its track's offset to `sample`, and returns the track.
    fn shift_sample(&mut self, sample: &mut Sample) -> Track {
        let previous = self.tracks.get(&sample.pid).copied();
        let shared_offset = self.offset.filter(|&offset| {
            previous.is_none_or(|track| track.offset != offset)
                && (sample.dts + offset - self.end_dts).abs() <= MAX_SKEW
        });
        let continued_offset = previous.map(|track| track.offset).filter(|offset| {
            let is_forward =
                previous.is_some_and(|track| sample.dts >= track.source_dts - MAX_BACKWARD_STEP);
            is_forward && sample.dts + offset <= self.end_dts + MAX_FORWARD_STEP
        });
        let offset = (shared_offset.or(continued_offset))
            .unwrap_or_else(|| *self.offset.insert(self.end_dts - sample.dts));
        let start = (sample.dts + offset).max(0);
        let track = Track {
            offset,
            source_dts: sample.dts,
            end_dts: previous.map_or(start, |track| track.end_dts),
            end_pts: previous.map_or(start, |track| track.end_pts),
        };
        self.tracks.insert(sample.pid, track);
        sample.dts += offset;
        track
    }

    fn record_sample(&mut self, sample: &Sample) {
        self.end_dts = self.end_dts.max(sample.get_end_dts());
        self.tracks.entry(sample.pid).and_modify(|track| {
            track.end_dts = sample.get_end_dts();
            track.end_pts = track
                .end_pts
                .max(sample.get_pts() + i64::from(sample.duration));
        });
    }
}
