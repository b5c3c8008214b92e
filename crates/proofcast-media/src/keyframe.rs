//! Finds the keyframes at which a player can change between the renditions of a ladder.

use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::media_clock::subtract_ticks;
use crate::packet::{Packet, split_packets};
use crate::pes::PesHeader;
use crate::tables::Location;
use crate::video::{FrameType, ParameterSets, VideoTrack};

/// Exceeds the longest usual keyframe interval. Times that are further apart come from unrelated clocks.
pub const MAX_KEYFRAME_DISTANCE: Duration = Duration::from_secs(12);

/// The presentation time of a video frame. Unlike its decoding time, it is the same in all renditions.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct FrameTime(u64);

/// What the video of some packets begins with.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum VideoStart {
    Keyframe(FrameTime),
    Other,
    /// The packets end before the first slice of a frame.
    Undecided,
}

/// Where a viewer's output of one rendition has ended.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum ResumePoint {
    /// Directly before this keyframe.
    BeforeKeyframe(FrameTime),
    /// Within the interval between two keyframes that has this frame.
    AfterFrame(FrameTime),
}

/// What impairs one rendition of a ladder.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum RenditionFault {
    #[error("its feed has stopped, so its viewers play a lower rendition if there is one")]
    FeedStopped,
    #[error(
        "its keyframes are not aligned with the lowest rendition's, so a switch can skip frames; force the same keyframes in all"
    )]
    KeyframesMisaligned,
    #[error(
        "its timestamps are not aligned with the lowest rendition's, so a switch skips or repeats frames; make all renditions in one encoder"
    )]
    TimestampsMisaligned,
}

impl ResumePoint {
    /// Returns whether output that continues at `keyframe` repeats no frame.
    pub fn allows_keyframe(self, keyframe: FrameTime) -> bool {
        let (Self::BeforeKeyframe(time) | Self::AfterFrame(time)) = self;
        self == Self::BeforeKeyframe(keyframe)
            || (time.duration_since(keyframe)).is_none_or(|lag| lag > MAX_KEYFRAME_DISTANCE)
    }
}

impl FrameTime {
    /// Returns the time of the last video frame that begins in `packets`.
    pub fn find_last(packets: &[u8]) -> Option<Self> {
        split_packets(packets).filter_map(Self::parse).next_back()
    }

    /// Returns by how much this time follows `other`, or `None` if it precedes it. The comparison is
    /// modular, so it holds across the wraparound.
    pub fn duration_since(self, other: Self) -> Option<Duration> {
        Some(subtract_ticks(self.0, other.0))
            .filter(|duration| *duration <= subtract_ticks(other.0, self.0))
    }

    pub fn measure_distance(self, other: Self) -> Duration {
        subtract_ticks(self.0, other.0).min(subtract_ticks(other.0, self.0))
    }

    fn parse(packet: Packet<'_>) -> Option<Self> {
        let header = PesHeader::parse(packet).filter(|header| header.is_video())?;
        header.get_presentation_time().map(Self)
    }
}

impl VideoStart {
    /// `chunks` are consecutive. The stream's earlier packets and its tables are not needed.
    pub fn classify<'a>(chunks: impl IntoIterator<Item = &'a [u8]>) -> Self {
        let mut packets = chunks.into_iter().flat_map(split_packets).peekable();
        let mut earlier_pids = Vec::new();
        while let Some(packet) = packets.next_if(|packet| FrameTime::parse(*packet).is_none()) {
            earlier_pids.extend((!packet.payload().is_empty()).then(|| packet.pid()));
        }
        let Some((pid, Some(time))) =
            (packets.peek()).map(|first| (first.pid(), FrameTime::parse(*first)))
        else {
            return Self::Undecided;
        };
        if earlier_pids.contains(&pid) {
            return Self::Other;
        }
        let (mut track, mut parameter_sets) =
            (VideoTrack::new(pid, None), ParameterSets::default());
        let frame = (packets.filter(|packet| packet.pid() == pid)).find_map(|packet| {
            track.handle_packet(packet, Location::default(), &mut parameter_sets)
        });
        match frame.map(|frame| frame.frame_type) {
            Some(FrameType::Key) => Self::Keyframe(time),
            Some(_) => Self::Other,
            None => Self::Undecided,
        }
    }
}

#[cfg(test)]
mod tests {
    use web_time::Instant;

    use super::*;
    use crate::{DEMO_CLIP, PACKET_SIZE, Segmenter};

    #[test]
    fn only_start_points_begin_with_a_keyframe() {
        let (mut segmenter, mut times) = (Segmenter::default(), Vec::new());
        segmenter.push(DEMO_CLIP, Instant::now());
        while let Some(segment) = segmenter.poll_segment() {
            let packets = &segment.packets[..];
            if let VideoStart::Keyframe(time) =
                VideoStart::classify(packets.chunks(7 * PACKET_SIZE))
            {
                assert!(segment.is_start_point);
                assert_eq!(
                    VideoStart::classify([&packets[..PACKET_SIZE]]),
                    VideoStart::Undecided
                );
                times.push(time);
            }
            // A start point has up to three tables before its video.
            for offset in (4 * PACKET_SIZE..packets.len()).step_by(PACKET_SIZE) {
                let start = VideoStart::classify([&packets[offset..]]);
                assert!(!matches!(start, VideoStart::Keyframe(_)), "{offset}");
            }
        }
        let steps = Vec::from_iter(times.array_windows().map(|[a, b]| b.duration_since(*a)));
        assert_eq!(steps, [Some(Duration::from_secs(2)); 3]);
    }

    #[test]
    fn times_are_ordered_across_the_wraparound() {
        let (earlier, later) = (FrameTime((1 << 33) - 45_000), FrameTime(45_000));
        assert_eq!(later.duration_since(earlier), Some(Duration::from_secs(1)));
        assert_eq!(earlier.duration_since(later), None);
        for (point, keyframe, expected) in [
            (ResumePoint::BeforeKeyframe(later), later, true),
            (ResumePoint::BeforeKeyframe(later), earlier, false),
            (ResumePoint::AfterFrame(later), later, false),
            (ResumePoint::AfterFrame(earlier), later, true),
            (ResumePoint::AfterFrame(FrameTime(1 << 30)), later, true),
        ] {
            assert_eq!(point.allows_keyframe(keyframe), expected, "{point:?}");
        }
        assert_eq!(earlier.measure_distance(later), Duration::from_secs(1));
    }
}
