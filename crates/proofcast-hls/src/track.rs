//! Decides which frames of a track are played, and where its segments begin.
//!
//! A frame is held until the next one arrives, which gives it its exact duration.

use std::collections::VecDeque;

use proofcast_remux::{Sample, TrackInfo};

use crate::rendition::{Frame, Rendition};
use crate::timeline::Timeline;
use crate::{Ticks, convert_millis};

/// A keyframe begins a segment after this long, so a segment is one GOP or less than 2 s.
const MIN_SEGMENT_DURATION: Ticks = convert_millis(950);

/// Audio that trails the main track by more than this is absent. MPEG-TS allows 1 s.
const MAX_AUDIO_DELAY: Ticks = convert_millis(1_500);

/// A shorter hole in the audio lengthens the frame before it, and a longer one is a gap.
const MAX_AUDIO_JITTER: Ticks = convert_millis(60);

/// About 5 s of audio, which may lead the main track or wait for its next keyframe.
const MAX_QUEUE_LENGTH: usize = 256;

/// The video, or the first audio track of a stream without video. It defines the timeline.
#[derive(Debug, Default)]
pub(crate) struct MainTrack {
    pub(crate) rendition: Rendition,
    pub(crate) timeline: Timeline,
    /// With its period number.
    held_frame: Option<(Frame, u64)>,
    is_published: bool,
}

/// An audio track whose periods and segments follow those of the [`MainTrack`].
#[derive(Debug)]
pub(crate) struct AudioTrack {
    pub(crate) info: TrackInfo,
    /// Whether the PMT still has this track. If not, `info.pid` is that of a substitute.
    pub(crate) is_declared: bool,
    pub(crate) rendition: Rendition,
    /// In stream time.
    queue: VecDeque<Frame>,
    held_frame: Option<Frame>,
    /// The main track's segment that contains the last appended frame.
    main_sequence_number: u64,
}

impl MainTrack {
    pub(crate) fn is_continued_by(&self, frame: &Frame) -> bool {
        self.timeline.is_continued_by(&frame.sample)
            && (self.held_frame.as_ref()).is_some_and(|(held, _)| held.config == frame.config)
    }

    /// Takes the next frame of the current period.
    pub(crate) fn push_frame(&mut self, mut frame: Frame) {
        self.timeline.place_sample(&mut frame.sample);
        if let Some((held, _)) = &mut self.held_frame {
            held.sample.duration = (frame.sample.dts - held.sample.dts) as u32;
        }
        let period_number = self.timeline.get_period_number();
        self.rendition.announce_period(period_number);
        self.flush();
        self.held_frame = Some((frame, period_number));
    }

    /// Whether the target durations are final and a playlist can be served.
    pub(crate) fn is_published(&self) -> bool {
        self.is_published && self.rendition.is_playable()
    }

    /// Once a segment is complete, fits the target duration to the longest GOP so far. Every segment
    /// then begins with a keyframe, without which Chromium's own player cannot start.
    pub(crate) fn publish(&mut self) {
        if !self.is_published && self.rendition.is_playable() {
            let duration = self.rendition.find_max_segment_duration();
            self.rendition.targets.fit_segment_duration(duration);
            self.is_published = true;
        }
    }

    /// Appends the held frame.
    pub(crate) fn flush(&mut self) {
        let Some((frame, period_number)) = self.held_frame.take() else {
            return;
        };
        if self.rendition.get_end_time() == 0 {
            (self.rendition.targets).fit_frame_duration(frame.sample.duration.into());
        }
        let max_duration = self.rendition.targets.get_max_main_segment_duration();
        let is_boundary = self.rendition.get_open_segment().is_some_and(|segment| {
            let is_long_enough =
                segment.duration >= MIN_SEGMENT_DURATION || !segment.starts_with_sync;
            (frame.sample.is_sync && is_long_enough)
                || frame.sample.get_end_dts() - segment.start_time > max_duration
        });
        (self.rendition).append_frame(frame, period_number, is_boundary);
    }

    pub(crate) fn clear(&mut self) {
        self.held_frame = None;
        self.timeline.clear_date();
        self.rendition.clear();
    }
}

impl AudioTrack {
    pub(crate) fn new(info: TrackInfo) -> Self {
        Self {
            info,
            is_declared: true,
            rendition: Rendition::default(),
            queue: VecDeque::new(),
            held_frame: None,
            main_sequence_number: 0,
        }
    }

    pub(crate) fn enqueue_frame(&mut self, frame: Frame) {
        if self.queue.len() == MAX_QUEUE_LENGTH {
            self.queue.pop_front();
        }
        self.queue.push_back(frame);
    }

    /// Appends the queued frames that `main` has reached, and marks the time without any as a gap.
    pub(crate) fn follow_main_track(&mut self, main: &MainTrack) {
        while self.take_queued_frame(main, Ticks::MAX) {}
        let absent_until = main.rendition.get_end_time() - MAX_AUDIO_DELAY;
        self.append_gap(main, absent_until, false);
    }

    /// Appends the queued frames up to the first hole, before a new period of `main`. The audio
    /// that precedes that period's keyframe then fills the rest, so the sound has no gap.
    pub(crate) fn finish_period(&mut self, main: &MainTrack) {
        while self.take_queued_frame(main, MAX_AUDIO_JITTER) {}
    }

    /// Appends the held frame.
    pub(crate) fn flush(&mut self, main: &MainTrack) {
        if let Some(frame) = self.held_frame.take() {
            self.append_frame(main, frame);
        }
    }

    pub(crate) fn clear(&mut self) {
        (self.queue, self.held_frame) = (VecDeque::new(), None);
        self.rendition.clear();
    }

    /// Takes the first frame that continues the track, and drops those queued before it. Frames of
    /// another clock thus wait until the main track has jumped too, and then fit or are dropped.
    fn take_queued_frame(&mut self, main: &MainTrack, max_hole: Ticks) -> bool {
        let (offset, end_time) = (main.timeline.get_offset(), self.get_end_time());
        let index = self.queue.iter().position(|Frame { sample, .. }| {
            let (time, max_overlap) = (sample.dts + offset, Ticks::from(sample.duration / 2));
            time < main.rendition.get_end_time()
                && main.rendition.find_segment(time).is_some()
                && end_time.is_none_or(|end| (-max_overlap..=max_hole).contains(&(time - end)))
                && (self.held_frame.as_ref()).is_none_or(|held| held.sample.dts < time)
        });
        let Some(mut frame) = index.and_then(|index| self.queue.drain(..=index).next_back()) else {
            return false;
        };
        frame.sample.dts += offset;
        match &mut self.held_frame {
            Some(held) if frame.sample.dts - held.sample.get_end_dts() <= MAX_AUDIO_JITTER => {
                held.sample.duration = (frame.sample.dts - held.sample.dts) as u32;
            }
            _ => self.append_gap(main, frame.sample.dts, true),
        }
        if let Some(segment) = main.rendition.find_segment(frame.sample.dts) {
            self.rendition.announce_period(segment.period_number);
        }
        self.flush(main);
        self.held_frame = Some(frame);
        true
    }

    /// Fills the time up to `end_time` with whole parts, and if `is_final` with the remainder too.
    fn append_gap(&mut self, main: &MainTrack, end_time: Ticks, is_final: bool) {
        let part_target = main.rendition.targets.part_duration;
        let min_duration = if is_final { 1 } else { part_target };
        while let Some(dts) = self.get_end_time()
            && end_time - dts >= min_duration
        {
            self.flush(main);
            let segment = self.rendition.get_open_segment();
            let config = segment.expect("the track has an end time").config.clone();
            let sample = Sample {
                pid: self.info.pid,
                dts,
                composition_offset: 0,
                duration: (end_time - dts).min(part_target) as u32,
                is_sync: true,
                follows_gap: false,
                data: Vec::new(),
            };
            self.append_frame(main, Frame { sample, config });
        }
    }

    fn append_frame(&mut self, main: &MainTrack, frame: Frame) {
        self.rendition.targets = main.rendition.targets;
        let segment = main.rendition.find_segment(frame.sample.dts);
        let (sequence_number, period_number) = match segment {
            Some(segment) => (segment.sequence_number, segment.period_number),
            None => (self.main_sequence_number, main.timeline.get_period_number()),
        };
        let is_boundary =
            std::mem::replace(&mut self.main_sequence_number, sequence_number) != sequence_number;
        (self.rendition).append_frame(frame, period_number, is_boundary);
    }

    /// Returns `None` before the first frame.
    fn get_end_time(&self) -> Option<Ticks> {
        let held_end = self
            .held_frame
            .as_ref()
            .map(|held| held.sample.get_end_dts());
        let open_segment = self.rendition.get_open_segment();
        held_end.or(open_segment.map(|_| self.rendition.get_end_time()))
    }
}
