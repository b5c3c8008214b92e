//! Measures the renditions' blocks for the catalog: their bitrates, and whether each has stopped or is
//! not aligned with the others. Every candidate runs it, so a successor's first catalog is current.

use std::collections::VecDeque;
use std::time::Duration;

use proofcast_cluster::{RETENTION, RateMeter};
use proofcast_media::{FrameTime, RenditionFault, VideoStart};
use proofcast_proto::{Catalog, PerRendition, RenditionIndex, Time};

/// A listed bitrate is replaced once the measured one leaves this multiple of it. Every viewer is sent
/// each change, so the bitrate of a variable stream settles near its peak.
const BITRATE_TOLERANCE: std::ops::RangeInclusive<f64> = 0.5..=1.2;

/// A single keyframe without a counterpart may have been lost on a feed.
const MIN_UNMATCHED_COUNT: usize = 2;

pub struct LadderMonitor {
    renditions: PerRendition<MediaLog>,
    /// How far a rendition may lag another. Its viewers then have as long again to change.
    max_lag: Duration,
}

#[derive(Default)]
struct MediaLog {
    meter: RateMeter,
    /// The seal times of the first and the last block of the current run of media.
    run: Option<(Time, Time)>,
    /// The first and the last video frame of that run.
    frames: Option<(FrameTime, FrameTime)>,
    /// Those of the last [`RETENTION`], with their seal times.
    keyframes: VecDeque<(FrameTime, Time)>,
    bitrate_kbps: u32,
    is_stopped: bool,
    /// The latest misalignment, and when it was seen. It is listed for [`RETENTION`].
    misalignment: Option<(RenditionFault, Time)>,
}

impl LadderMonitor {
    pub fn new(rendition_count: usize, play_deadline: Duration) -> Self {
        Self {
            renditions: PerRendition::from_fn(rendition_count, |_| MediaLog::default()),
            max_lag: play_deadline / 2,
        }
    }

    /// A stream with one rendition is not measured, because no viewer has a choice.
    pub fn record_block(&mut self, rendition: RenditionIndex, sealed_at: Time, media: &[u8]) {
        if self.renditions.rendition_count() == 1 || media.is_empty() {
            return;
        }
        if let Some(log) = self.renditions.get_mut(rendition) {
            log.record_media(sealed_at, media, self.max_lag);
            self.detect_stops(sealed_at);
            self.detect_misalignment(rendition, sealed_at);
        }
    }

    /// Writes the bitrates and the faults into `catalog`, and returns whether that has changed it.
    pub fn update_catalog(&self, catalog: &mut Catalog) -> bool {
        let mut has_changed = false;
        for (entry, log) in catalog
            .renditions
            .values_mut()
            .zip(self.renditions.values())
        {
            let fault = match log.is_stopped {
                true => Some(RenditionFault::FeedStopped),
                false => log.misalignment.map(|(fault, _)| fault),
            };
            has_changed |= (entry.bitrate_kbps, entry.fault) != (log.bitrate_kbps, fault);
            (entry.bitrate_kbps, entry.fault) = (log.bitrate_kbps, fault);
        }
        has_changed
    }

    /// A rendition has stopped only while another continues, so a stall of the encoder moves no viewer.
    fn detect_stops(&mut self, now: Time) {
        let runs = Vec::from_iter(self.renditions.values().filter_map(|log| log.run));
        for log in self.renditions.values_mut() {
            let silent_since = log.run.map_or(Time::MIN, |(_, end)| end);
            let measure_lead = |(start, end): &(Time, Time)| *end - silent_since.max(*start);
            // Viewers return only to a feed that has been steady for the window of its bitrate.
            let is_steady = (log.run).is_some_and(|(start, end)| end - start >= RateMeter::WINDOW);
            log.is_stopped = runs.iter().any(|run| measure_lead(run) > self.max_lag)
                || (log.is_stopped && !is_steady);
            (log.misalignment).take_if(|(_, seen_at)| now - *seen_at > RETENTION);
        }
    }

    /// Compares `rendition` with the lowest one that has not stopped.
    fn detect_misalignment(&mut self, rendition: RenditionIndex, now: Time) {
        let log = &self.renditions[rendition];
        let Some(reference) = self.renditions.values().find(|other| !other.is_stopped) else {
            return;
        };
        let Some(((_, last), (_, reference_last))) = log.frames.zip(reference.frames) else {
            return;
        };
        // A reference that is about to count as stopped lags for that reason.
        let reference_idle = reference.run.map_or(Duration::ZERO, |(_, end)| now - end);
        let unmatched_count = log.count_unmatched(reference) + reference.count_unmatched(log);
        // At a low frame rate, reordering alone can separate the last frames by that much.
        let has_common_keyframe = log.keyframes.iter().rev().take(2).any(|(time, sealed_at)| {
            (reference.keyframes.iter()).any(|(other, other_at)| {
                other == time
                    && (*sealed_at - *other_at).max(*other_at - *sealed_at) <= self.max_lag
            })
        });
        let fault = if last.measure_distance(reference_last) > self.max_lag + reference_idle
            && !has_common_keyframe
        {
            // After a jump of all timestamps, the keyframes before it no longer match either.
            (log.keyframes.len() > 1 && reference.keyframes.len() > 1)
                .then_some(RenditionFault::TimestampsMisaligned)
        } else {
            (unmatched_count >= MIN_UNMATCHED_COUNT).then_some(RenditionFault::KeyframesMisaligned)
        };
        if let Some(fault) = fault {
            self.renditions[rendition].misalignment = Some((fault, now));
        }
    }
}

impl MediaLog {
    fn record_media(&mut self, now: Time, media: &[u8], max_lag: Duration) {
        self.meter.record_bytes(now, media.len());
        let last_frame = FrameTime::find_last(media);
        let has_paused = (self.run)
            .take_if(|(_, end)| now - *end > max_lag)
            .is_some();
        let has_jumped = (self.frames.zip(last_frame))
            .is_some_and(|((_, previous), last)| last.measure_distance(previous) > max_lag);
        if has_paused || has_jumped {
            (self.frames, self.keyframes) = Default::default();
        }
        let start = self.run.map_or(now, |(start, _)| start);
        self.run = Some((start, now));
        if let Some(last) = last_frame {
            self.frames = Some((self.frames.map_or(last, |(first, _)| first), last));
        }
        if let VideoStart::Keyframe(time) = VideoStart::classify([media]) {
            self.keyframes.push_back((time, now));
        }
        while let Some((time, _)) =
            (self.keyframes).pop_front_if(|(_, sealed_at)| now - *sealed_at > RETENTION)
        {
            self.frames = self.frames.map(|(_, last)| (time, last));
        }
        let rate_kbps = self.meter.get_rate_kbps(now);
        let ratio = f64::from(rate_kbps) / f64::from(self.bitrate_kbps);
        if now - start >= RateMeter::WINDOW && !BITRATE_TOLERANCE.contains(&ratio) {
            self.bitrate_kbps = rate_kbps;
        }
    }

    /// Counts the keyframes that `other` lacks, although it has frames before and after them.
    fn count_unmatched(&self, other: &Self) -> usize {
        let is_covered = |time: FrameTime| {
            (other.frames).is_some_and(|(first, last)| {
                time != first
                    && time
                        .duration_since(first)
                        .and(last.duration_since(time))
                        .is_some()
            })
        };
        (self.keyframes.iter())
            .filter(|(time, _)| {
                is_covered(*time) && other.keyframes.iter().all(|(own, _)| own != time)
            })
            .count()
    }
}

#[cfg(test)]
mod tests {
    use proofcast_media::PACKET_SIZE;
    use proofcast_proto::{Ladder, PublicKey, StreamId, millis};

    use super::*;

    const FRAME_INTERVAL_MS: u64 = 100;

    /// What a feed has at one time: the time of its frame in milliseconds, and whether that is a keyframe.
    type Feed = fn(u64) -> Option<(u64, bool)>;

    type Entry = (u32, Option<RenditionFault>);

    const REGULAR_FEED: Feed = |time_ms| Some((time_ms, time_ms % 2_000 == 0));

    #[test]
    fn aligned_ladder_lists_each_bitrate_once() {
        let restarted_feed: Feed = |time_ms| REGULAR_FEED(time_ms % 8_000);
        let stalled_feed: Feed =
            |time_ms| REGULAR_FEED(time_ms).filter(|_| !(9_000..14_000).contains(&time_ms));
        for feed in [REGULAR_FEED, restarted_feed, stalled_feed] {
            let changes = list_changes([feed; 2]);
            assert_eq!(changes.last(), Some(&(4_000, [(15, None), (30, None)])));
        }
    }

    #[test]
    fn rendition_has_stopped_from_half_a_deadline_after_its_media_until_it_is_steady() {
        let feed: Feed =
            |time_ms| REGULAR_FEED(time_ms).filter(|_| !(10_001..15_000).contains(&time_ms));
        for (index, feeds) in [[feed, REGULAR_FEED], [REGULAR_FEED, feed]]
            .into_iter()
            .enumerate()
        {
            let changes = list_changes(feeds);
            let faults = changes[2..]
                .iter()
                .map(|(time_ms, entries)| (*time_ms, entries[index].1, entries[1 - index].1));
            let expected = [
                (11_100, Some(RenditionFault::FeedStopped), None),
                (19_000, None, None),
            ];
            assert_eq!(Vec::from_iter(faults), expected);
        }
    }

    #[test]
    fn faults_name_their_cause() {
        let feeds: [(Feed, _); 6] = [
            (|_| None, Some(RenditionFault::FeedStopped)),
            (
                |time_ms| Some((time_ms, time_ms % 2_000 == 500)),
                Some(RenditionFault::KeyframesMisaligned),
            ),
            (
                |time_ms| Some((time_ms, time_ms % 4_000 == 0)),
                Some(RenditionFault::KeyframesMisaligned),
            ),
            (
                |time_ms| Some((time_ms + 4_000, time_ms % 2_000 == 0)),
                Some(RenditionFault::TimestampsMisaligned),
            ),
            (
                |time_ms| REGULAR_FEED(time_ms).filter(|_| time_ms != 26_000),
                None,
            ),
            (|time_ms| REGULAR_FEED(time_ms.checked_sub(500)?), None),
        ];
        for (index, (feed, expected)) in feeds.into_iter().enumerate() {
            let (_, [lowest, highest]) = *list_changes([REGULAR_FEED, feed]).last().unwrap();
            assert_eq!((lowest.1, highest.1), (None, expected), "feed {index}");
        }
    }

    /// Returns each change of the catalog in 30 s, with its time and each rendition's bitrate and fault.
    fn list_changes(feeds: [Feed; 2]) -> Vec<(u64, [Entry; 2])> {
        let ladder = Ladder::new(vec!["low".parse().unwrap(), "high".parse().unwrap()]).unwrap();
        let keys = [PublicKey([1; 32]), PublicKey([2; 32])];
        let mut catalog = Catalog::create(&ladder, StreamId::from_root_key(keys[0]), keys);
        let (mut monitor, mut changes) = (LadderMonitor::new(2, millis(2_000)), Vec::new());
        for time_ms in (0..30_000).step_by(FRAME_INTERVAL_MS as usize) {
            for (index, feed) in ladder.list_indices().zip(feeds) {
                let media = feed(time_ms)
                    .map(|(frame_ms, is_keyframe)| create_frame(frame_ms, is_keyframe));
                let media = media.unwrap_or_default().repeat(index.as_usize() + 1);
                monitor.record_block(index, Time::ZERO + millis(time_ms), &media);
                if monitor.update_catalog(&mut catalog) {
                    let entries = [0, 1].map(|index| &catalog.renditions[RenditionIndex(index)]);
                    changes.push((
                        time_ms,
                        entries.map(|entry| (entry.bitrate_kbps, entry.fault)),
                    ));
                }
            }
        }
        changes
    }

    /// Returns one packet whose codec is unknown, so that `random_access_indicator` marks a keyframe.
    fn create_frame(time_ms: u64, is_keyframe: bool) -> Vec<u8> {
        let pts = time_ms * 90;
        let mut packet = vec![
            0x47,
            0x41,
            0,
            0x30,
            1,
            u8::from(is_keyframe) << 6,
            0,
            0,
            1,
            0xe0,
            0,
            0,
            0x80,
            0x80,
            5,
        ];
        packet.extend(
            [0x21, pts >> 22, pts >> 14 | 1, pts >> 7, pts << 1 | 1].map(|field| field as u8),
        );
        packet.resize(PACKET_SIZE, 0xff);
        packet
    }
}
