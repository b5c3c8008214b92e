//! Maps the stream's timestamps, which jump and have gaps, to times that do neither.

use proofcast_remux::Sample;

use crate::{Ticks, convert_millis};

/// A longer step between two frames is a jump of the clock. A shorter one lengthens the first frame.
const MAX_FRAME_DURATION: Ticks = convert_millis(2_000);

/// Bounds the effect of a wrong presentation time. B frames delay a picture by a few frames.
const MAX_REORDER_DELAY: Ticks = convert_millis(500);

/// A *period* is a run of the main track with one format and no gap. Each begins where the last one
/// ended, so a player that ignores `EXT-X-DISCONTINUITY` keeps playing too.
#[derive(Debug, Default)]
pub(crate) struct Timeline {
    period: Option<Period>,
    /// The end of the frames so far, in output time.
    end_dts: Ticks,
    end_pts: Ticks,
    /// The Unix time at output time 0.
    origin_ms: Option<i64>,
}

#[derive(Clone, Copy, Debug)]
struct Period {
    /// The discontinuity sequence number.
    number: u64,
    /// Output time minus stream time.
    offset: Ticks,
    /// In stream time. `None` once the period has been interrupted.
    last_dts: Option<Ticks>,
}

impl Timeline {
    /// Returns whether `sample` is the next frame of the current period.
    pub(crate) fn is_continued_by(&self, sample: &Sample) -> bool {
        let last_dts = self.period.and_then(|period| period.last_dts);
        !sample.follows_gap
            && last_dts.is_some_and(|dts| (1..=MAX_FRAME_DURATION).contains(&(sample.dts - dts)))
    }

    /// Ends the current period.
    pub(crate) fn interrupt(&mut self) {
        if let Some(period) = &mut self.period {
            period.last_dts = None;
        }
    }

    /// Begins a period at the sync sample `sample`, so that neither decoding nor presentation overlaps.
    pub(crate) fn begin_period(&mut self, sample: &Sample) {
        let delay = self.end_pts - self.end_dts - Ticks::from(sample.composition_offset);
        self.period = Some(Period {
            number: self.period.map_or(0, |period| period.number + 1),
            offset: self.end_dts + delay.clamp(0, MAX_REORDER_DELAY) - sample.dts,
            last_dts: None,
        });
    }

    /// Converts the next frame of the current period to output time.
    pub(crate) fn place_sample(&mut self, sample: &mut Sample) {
        let period = self.period.as_mut().expect("a period has begun");
        period.last_dts = Some(sample.dts);
        sample.dts += period.offset;
        self.end_dts = sample.get_end_dts();
        self.end_pts = (self.end_pts.min(self.end_dts + MAX_REORDER_DELAY))
            .max(sample.get_pts() + Ticks::from(sample.duration));
    }

    /// Returns output time minus stream time.
    pub(crate) fn get_offset(&self) -> Ticks {
        self.period.map_or(0, |period| period.offset)
    }

    pub(crate) fn get_period_number(&self) -> u64 {
        self.period.map_or(0, |period| period.number)
    }

    /// Unless the timeline has a date, gives it the one by which its newest frame ends at `unix_time_ms`.
    /// Dates do not skip the time that a gap has lost, because Shaka then misplaces another language.
    pub(crate) fn assign_date(&mut self, unix_time_ms: i64) {
        (self.origin_ms).get_or_insert(unix_time_ms - self.end_dts / convert_millis(1));
    }

    pub(crate) fn clear_date(&mut self) {
        self.origin_ms = None;
    }

    /// Returns the Unix time of the output time `time`, in milliseconds.
    pub(crate) fn get_date_ms(&self, time: Ticks) -> Option<i64> {
        Some(self.origin_ms? + time / convert_millis(1))
    }
}
