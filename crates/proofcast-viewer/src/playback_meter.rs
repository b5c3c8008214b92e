//! Counts the seconds of the stream and those with missing media, and batches them for the splitter.
//!
//! Seconds are those in which the media reached the splitter, on the viewer's clock. A wait for a
//! repair that meets the play deadline therefore costs nothing, and one lost chunk costs one second.

use std::ops::Range;
use std::time::Duration;

use litemap::LiteMap;
use proofcast_proto::wire::{MediaPath, PlaybackLabel, PlaybackReport};
use proofcast_proto::{Time, millis};

/// Joining and fetching the first picture may take this long before seconds count.
const STARTUP_DURATION: Duration = millis(3_000);

/// Playback counts as stalled after this long without media. A failover takes less.
const STALL_TIMEOUT: Duration = millis(3_000);

#[derive(Clone)]
pub(crate) struct PlaybackMeter {
    phase: StreamPhase,
    /// Media from before this time does not count.
    start_time: Time,
    totals: SecondCounts,
    /// Whether the second that follows those in `totals` lacks media so far.
    is_second_errored: bool,
    /// When the last played media was sealed.
    media_end_time: Option<Time>,
    played_at: Option<Time>,
    /// Whether chunks were skipped after the last played media.
    has_gap: bool,
    /// The label of the next second to be counted.
    label: Option<PlaybackLabel>,
    /// The later labels, by the index of their first second.
    next_labels: LiteMap<u64, PlaybackLabel>,
    /// The part of `totals` that no report has covered. No entry is empty.
    unreported: LiteMap<Option<PlaybackLabel>, SecondCounts>,
    reported_sources: Sources,
    /// It is repeated unchanged until a splitter acknowledges it.
    pending_report: Option<PlaybackReport>,
    next_sequence: u16,
    /// After the end of the match, missing media is not an error.
    has_match_ended: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct SecondCounts {
    pub error_free: u64,
    pub errored: u64,
}

/// The current path, and the total bytes received from the sources that the splitter cannot count.
#[derive(Clone, Copy, Default)]
pub(crate) struct Sources {
    pub path: MediaPath,
    pub peer_byte_count: u64,
    pub cache_byte_count: u64,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum StreamPhase {
    /// No splitter has answered. Seconds count, and are discarded if the stream has not started.
    Unknown,
    NotStarted,
    Live,
}

impl PlaybackMeter {
    pub fn new(now: Time) -> Self {
        Self {
            phase: StreamPhase::Unknown,
            start_time: now + STARTUP_DURATION,
            totals: SecondCounts::default(),
            is_second_errored: false,
            media_end_time: None,
            played_at: None,
            has_gap: false,
            label: None,
            next_labels: LiteMap::new(),
            unreported: LiteMap::new(),
            reported_sources: Sources::default(),
            pending_report: None,
            next_sequence: 0,
            has_match_ended: false,
        }
    }

    /// Returns the next reports without consuming them. Three cover the 120 s that a splitter accepts at once.
    pub fn list_unacknowledged_reports(&self) -> Vec<PlaybackReport> {
        let mut meter = self.clone();
        let reports = std::iter::from_fn(|| {
            let report = meter.poll_report(meter.reported_sources)?;
            meter.acknowledge_report(report.sequence);
            Some(report)
        });
        reports.take(3).collect()
    }

    pub fn totals(&self) -> SecondCounts {
        self.totals
    }

    pub fn is_playing(&self, now: Time) -> bool {
        self.played_at > Some(now - STALL_TIMEOUT)
    }

    /// Records whether the active splitter has sealed any media. A live stream stays live.
    pub fn handle_stream_state(&mut self, now: Time, has_started: bool) {
        let phase = if has_started || self.phase == StreamPhase::Live {
            StreamPhase::Live
        } else {
            StreamPhase::NotStarted
        };
        if [self.phase, phase].contains(&StreamPhase::NotStarted) {
            *self = Self {
                has_match_ended: self.has_match_ended,
                ..Self::new(now)
            };
        }
        self.phase = phase;
    }

    /// Counts anew from the next media.
    pub fn discard_seconds(&mut self, now: Time) {
        self.phase = StreamPhase::NotStarted;
        self.handle_stream_state(now, false);
    }

    /// The seconds that have begun by `now` keep the previous label, although they are counted later.
    pub fn set_label(&mut self, now: Time, label: PlaybackLabel) {
        match self
            .next_labels
            .values()
            .next_back()
            .or(self.label.as_ref())
        {
            None => self.label = Some(label),
            Some(latest) if *latest == label => {}
            Some(_) => {
                let index = match now < self.start_time {
                    true => 0,
                    false => (now - self.start_time).as_secs() + 1,
                };
                self.next_labels.insert(index, label);
            }
        }
    }

    pub fn set_match_ended(&mut self, has_match_ended: bool) {
        self.has_match_ended = has_match_ended;
    }

    /// Records chunks that are missing before the media of the next [`Self::record_media`].
    pub fn record_gaps(&mut self, gap_count: u64) {
        self.has_gap |= gap_count > 0;
    }

    /// Records played media of a block that reached the splitter during `media_times`.
    pub fn record_media(&mut self, now: Time, media_times: Range<Time>) {
        self.handle_stream_state(now, true);
        let has_gap = std::mem::take(&mut self.has_gap);
        self.count_until(media_times.start, has_gap);
        self.media_end_time = Some(media_times.end);
        self.played_at = Some(now);
    }

    /// Counts the time after the last played media as errored, as far as its deadline has passed.
    pub fn handle_timeout(&mut self, now: Time, play_deadline: Duration) {
        if self.media_end_time < Some(now - play_deadline)
            && self.phase != StreamPhase::NotStarted
            && !self.has_match_ended
        {
            self.has_gap = true;
            self.count_until(now - play_deadline, true);
        }
    }

    /// Returns the unacknowledged report, or else a new one. Errored seconds go first, because a
    /// viewer may leave before its backlog is reported.
    pub fn poll_report(&mut self, sources: Sources) -> Option<PlaybackReport> {
        if self.pending_report.is_none()
            && self.phase == StreamPhase::Live
            && let Some((&label, counts)) =
                (self.unreported.iter_mut()).max_by_key(|(_, counts)| counts.errored)
        {
            let max_count = u64::from(PlaybackReport::MAX_SECOND_COUNT);
            let errored = counts.errored.min(max_count);
            let error_free = counts.error_free.min(max_count - errored);
            counts.errored -= errored;
            counts.error_free -= error_free;
            self.unreported.retain(|_, counts| counts.get_sum() > 0);
            let report = PlaybackReport {
                sequence: self.next_sequence,
                error_free_second_count: error_free as u8,
                errored_second_count: errored as u8,
                path: sources.path,
                label,
                ..PlaybackReport::default()
            };
            let take_bytes = |total: u64, reported: &mut u64| {
                let count = report.limit_byte_count(total - *reported);
                *reported += count;
                count as u32
            };
            let reported = &mut self.reported_sources;
            self.pending_report = Some(PlaybackReport {
                peer_byte_count: take_bytes(sources.peer_byte_count, &mut reported.peer_byte_count),
                cache_byte_count: take_bytes(
                    sources.cache_byte_count,
                    &mut reported.cache_byte_count,
                ),
                ..report
            });
            self.next_sequence = self.next_sequence.wrapping_add(1);
        }
        self.pending_report
    }

    pub fn pending_report(&self) -> Option<PlaybackReport> {
        self.pending_report
    }

    pub fn acknowledge_report(&mut self, sequence: u16) {
        self.pending_report
            .take_if(|report| report.sequence == sequence);
    }

    /// Counts the time from the last counted media to `end_time`.
    fn count_until(&mut self, end_time: Time, is_errored: bool) {
        if end_time < self.start_time {
            return;
        }
        self.is_second_errored |= is_errored;
        let completed_count = (end_time - self.start_time)
            .as_secs()
            .saturating_sub(self.totals.get_sum());
        if completed_count > 0 {
            self.add_seconds(1, self.is_second_errored);
            self.add_seconds(completed_count - 1, is_errored);
            self.is_second_errored = is_errored;
        }
    }

    fn add_seconds(&mut self, count: u64, is_errored: bool) {
        let end_index = self.totals.get_sum() + count;
        while self.totals.get_sum() < end_index {
            let index = self.totals.get_sum();
            while let Some((&first_index, _)) = self.next_labels.first()
                && first_index <= index
            {
                self.label = self.next_labels.remove(&first_index);
            }
            let change_index = self
                .next_labels
                .first()
                .map_or(end_index, |(index, _)| *index);
            let count = end_index.min(change_index) - index;
            self.totals.add_seconds(count, is_errored);
            (self.unreported.entry(self.label).or_default()).add_seconds(count, is_errored);
        }
    }
}

impl SecondCounts {
    fn get_sum(self) -> u64 {
        self.error_free + self.errored
    }

    fn add_seconds(&mut self, count: u64, is_errored: bool) {
        if is_errored {
            self.errored += count;
        } else {
            self.error_free += count;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const PLAY_DEADLINE: Duration = millis(2_000);

    fn get_time(time_ms: u64) -> Time {
        Time::ZERO + millis(time_ms)
    }

    /// Plays the media of `range_ms` in blocks of 100 ms, none before `earliest_ms`.
    fn play_media(meter: &mut PlaybackMeter, range_ms: Range<u64>, earliest_ms: u64) {
        for start_ms in range_ms.step_by(100) {
            let now = get_time(earliest_ms.max(start_ms + 200));
            meter.handle_timeout(now, PLAY_DEADLINE);
            meter.record_media(now, get_time(start_ms)..get_time(start_ms + 100));
        }
    }

    fn get_counts(meter: &PlaybackMeter) -> (u64, u64) {
        (meter.totals().error_free, meter.totals().errored)
    }

    #[test]
    fn timely_repair_costs_nothing_and_one_skipped_chunk_costs_one_second() {
        for (skipped_count, expected) in [(0, (10, 0)), (1, (9, 1))] {
            let mut meter = PlaybackMeter::new(Time::ZERO);
            play_media(&mut meter, 0..5_500, 0);
            meter.record_gaps(skipped_count);
            play_media(&mut meter, 5_500..13_100, 7_500);
            assert_eq!(get_counts(&meter), expected);
        }
    }

    #[test]
    fn outage_counts_while_it_lasts_and_in_full_once_media_returns() {
        let mut meter = PlaybackMeter::new(Time::ZERO);
        play_media(&mut meter, 0..5_500, 0);
        meter.handle_timeout(get_time(15_000), PLAY_DEADLINE);
        assert!(!meter.is_playing(get_time(15_000)));
        assert_eq!(get_counts(&meter), (2, 8));
        // A restarted splitter that has no feed yet.
        meter.handle_stream_state(get_time(15_000), false);
        play_media(&mut meter, 20_500..23_100, 0);
        assert_eq!(get_counts(&meter), (4, 16));
    }

    #[test]
    fn wait_for_admission_counts_unless_the_stream_had_not_started() {
        for (has_started, expected_count) in [(true, 28), (false, 0)] {
            let mut meter = PlaybackMeter::new(Time::ZERO);
            meter.handle_timeout(get_time(20_000), PLAY_DEADLINE);
            assert_eq!(meter.poll_report(Sources::default()), None);
            meter.handle_stream_state(get_time(20_000), has_started);
            play_media(&mut meter, 30_500..40_000, 0);
            assert_eq!(meter.totals().errored, expected_count);
        }
    }

    /// See journal/bugs/unverifiable-playback-reports.md.
    #[test]
    #[should_panic(expected = "WRONG-10")]
    fn wait_for_a_first_splitter_that_starts_with_its_feed_is_no_outage() {
        let mut meter = PlaybackMeter::new(Time::ZERO);
        meter.handle_timeout(get_time(20_000), PLAY_DEADLINE);
        meter.handle_stream_state(get_time(20_000), true);
        play_media(&mut meter, 19_000..30_000, 20_000);
        assert_eq!(meter.totals().errored, 0, "WRONG-10: the wait was counted");
    }

    #[test]
    fn outage_keeps_the_label_of_the_group_that_the_viewer_has_left() {
        let [first, second] = [1, 2].map(|byte| PlaybackLabel {
            group: proofcast_proto::wire::GroupTag([byte; 4]),
            ..PlaybackLabel::default()
        });
        let mut meter = PlaybackMeter::new(Time::ZERO);
        meter.set_label(Time::ZERO, first);
        play_media(&mut meter, 0..5_500, 0);
        meter.set_label(get_time(9_600), second);
        meter.record_gaps(1);
        play_media(&mut meter, 9_500..13_100, 9_700);
        let reports = meter.list_unacknowledged_reports().into_iter();
        let counts = reports.map(|report| {
            (
                report.label,
                report.error_free_second_count,
                report.errored_second_count,
            )
        });
        assert_eq!(
            Vec::from_iter(counts),
            [(Some(first), 2, 5), (Some(second), 3, 0)]
        );
    }

    #[test]
    fn each_byte_is_reported_once() {
        let mut meter = PlaybackMeter::new(Time::ZERO);
        for (range_ms, total, expected) in [(0..5_000, 700, 700), (5_000..7_000, 900, 200)] {
            play_media(&mut meter, range_ms, 0);
            let sources = Sources {
                path: MediaPath::Cache,
                peer_byte_count: 0,
                cache_byte_count: total,
            };
            let report = meter.poll_report(sources).unwrap();
            assert_eq!(
                (report.path, report.cache_byte_count),
                (MediaPath::Cache, expected)
            );
            meter.acknowledge_report(report.sequence);
        }
    }

    #[test]
    fn reports_repeat_until_acknowledged_and_add_up_after_a_long_outage() {
        let mut meter = PlaybackMeter::new(Time::ZERO);
        play_media(&mut meter, 0..5_500, 0);
        play_media(&mut meter, 3_604_500..3_610_100, 0);
        let mut sums = (0, 0);
        while let Some(report) = meter.poll_report(Sources::default()) {
            meter.acknowledge_report(report.sequence.wrapping_sub(1));
            assert_eq!(meter.poll_report(Sources::default()), Some(report));
            meter.acknowledge_report(report.sequence);
            sums.0 += u64::from(report.error_free_second_count);
            sums.1 += u64::from(report.errored_second_count);
        }
        assert_eq!(sums, (7, 3_600));
    }
}
