//! The target durations of the playlists, and the limits that follow from them.

use crate::{Ticks, convert_millis};

/// About the interval between two blocks, so a shorter part would not appear sooner.
const PREFERRED_PART_DURATION: Ticks = convert_millis(200);

/// It leaves room for a GOP that is longer than the first ones.
const MIN_SEGMENT_SECONDS: i64 = 2;

/// x264's default GOP. A longer one spans several segments.
const MAX_SEGMENT_SECONDS: i64 = 10;

/// A segment's duration must round to at most the target (section 4.4.3.1).
const MAX_EXCESS: Ticks = convert_millis(490);

/// Leaves room for the audio frame that spans the end of a segment of the main track.
const MAX_MAIN_EXCESS: Ticks = MAX_EXCESS - convert_millis(60);

/// All tracks have the same targets, which must never change once served (section 6.2.1).
#[derive(Clone, Copy, Debug)]
pub(crate) struct Targets {
    pub(crate) segment_seconds: i64,
    pub(crate) part_duration: Ticks,
}

impl Targets {
    /// A part is a whole number of frames, with room for the related rates of other renditions,
    /// such as 29.97 frames/s after 25.
    pub(crate) fn fit_frame_duration(&mut self, frame_duration: Ticks) {
        let frame_duration = frame_duration.max(1);
        let frame_count = ((PREFERRED_PART_DURATION + frame_duration / 2) / frame_duration).max(1);
        let millis = frame_count * frame_duration / convert_millis(1);
        self.part_duration = convert_millis(millis + millis / 20);
    }

    /// Takes the least target that admits a segment of the main track of `duration`.
    pub(crate) fn fit_segment_duration(&mut self, duration: Ticks) {
        let seconds = (duration - MAX_MAIN_EXCESS - 1) / convert_millis(1_000) + 1;
        self.segment_seconds = seconds.clamp(MIN_SEGMENT_SECONDS, MAX_SEGMENT_SECONDS);
    }

    pub(crate) fn get_max_segment_duration(self) -> Ticks {
        self.count_ticks(1) + MAX_EXCESS
    }

    pub(crate) fn get_max_main_segment_duration(self) -> Ticks {
        self.count_ticks(1) + MAX_MAIN_EXCESS
    }

    /// A plain player starts three target durations from the end, and a stall adds to that.
    pub(crate) fn get_playlist_duration(self) -> Ticks {
        self.count_ticks(3) + convert_millis(6_000)
    }

    /// A removed segment stays available for its own duration and the playlist's (section 6.2.2).
    pub(crate) fn get_retention_duration(self) -> Ticks {
        2 * (self.get_playlist_duration() + self.get_max_segment_duration())
    }

    fn count_ticks(self, target_count: i64) -> Ticks {
        convert_millis(1_000 * target_count * self.segment_seconds)
    }
}

impl Default for Targets {
    fn default() -> Self {
        Self {
            segment_seconds: MAX_SEGMENT_SECONDS,
            part_duration: PREFERRED_PART_DURATION,
        }
    }
}
