//! Decides what counts as a start point, from what a stream declares and what it really carries.

use litemap::LiteMap;
use std::time::Duration;
use web_time::Instant;

use serde::{Deserialize, Serialize};

use crate::packet::Packet;
use crate::tables::ProgramTables;
use crate::video::FrameType;

/// The wait for the first packet of a declared table or stream. DVB repeats tables within 0.5 s,
/// and MPEG-TS requires a video timestamp every 0.7 s.
const PROBE_DURATION: Duration = Duration::from_secs(1);

/// A PID without a payload for this long, while other packets arrive, has ended.
const PRESENCE_TIMEOUT: Duration = Duration::from_secs(3);

/// The wait for a PAT and PMT. It allows for tables once a second, the loss of one copy and a stall.
const TABLE_TIMEOUT: Duration = Duration::from_secs(3);

/// The wait for a first keyframe: above x264's default GOP of 250 frames at 24 frames/s.
const FIRST_KEYFRAME_TIMEOUT: Duration = Duration::from_secs(12);

/// The wait for a further keyframe, longer because the stream is known to have them.
const NEXT_KEYFRAME_TIMEOUT: Duration = Duration::from_secs(30);

/// The most that one gap between packets adds to the stream time, so that a stall expires no timeout.
const MAX_COUNTED_GAP: Duration = Duration::from_millis(500);

/// Selects the best kind of start point that the stream has.
#[derive(Debug, Default)]
pub(crate) struct StartPolicy {
    last_packet_time: Option<Instant>,
    stream_time: Duration,
    /// The stream time of the latest payload on each PID.
    payload_times: LiteMap<u16, Duration>,
    /// Has an entry for each PID that has carried video.
    frame_times: LiteMap<u16, FrameTimes>,
    expected_kind: Option<StartKind>,
    /// The latest continuity counter of each PID, until [`FIRST_KEYFRAME_TIMEOUT`].
    counters: LiteMap<u16, u8>,
    /// The stream time of the latest loss that they have shown. It may have included the tables.
    loss_time: Duration,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum StartKind {
    Frame {
        pid: u16,
        frame_type: FrameType,
    },
    /// Any packet, in a stream without video.
    Packet,
}

/// A property of a feed that impairs its playback. The feed is relayed regardless.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum FeedFault {
    #[error("the feed has no PAT and PMT, which most players need")]
    NoTables,
    #[error("the feed declares video on PID {0:#x}, but has no packets for it")]
    AbsentVideo(u16),
    #[error(
        "the video on PID {0:#x} has no keyframes, so players may start with a damaged picture"
    )]
    NoKeyframes(u16),
    #[error(
        "the video has had no parameter sets (SPS and PPS, or a sequence header) since this input \
         connected, and cannot be decoded without them; set the encoder to repeat its headers"
    )]
    NoParameterSets,
}

/// Stream times of the frames on one PID.
#[derive(Clone, Copy, Debug, Default)]
struct FrameTimes {
    first_frame: Duration,
    last_keyframe: Option<Duration>,
    last_intra_frame: Option<Duration>,
    last_predicted_frame: Option<Duration>,
}

impl StartPolicy {
    pub(crate) fn handle_packet(&mut self, packet: Packet<'_>, now: Instant) {
        if let Some(previous) = self
            .last_packet_time
            .replace(now)
            .filter(|&time| time != now)
        {
            self.stream_time += now.saturating_duration_since(previous).min(MAX_COUNTED_GAP);
        }
        if self.stream_time < FIRST_KEYFRAME_TIMEOUT
            && let Some(counter) = packet.continuity_counter()
            && let Some(previous) = self.counters.insert(packet.pid(), counter)
            && counter.wrapping_sub(previous) & 0x0f > 1
        {
            self.loss_time = self.stream_time;
        }
        // A muxer keeps sending the PCR on a video PID that has no video.
        if !packet.payload().is_empty() {
            self.payload_times.insert(packet.pid(), self.stream_time);
        }
    }

    pub(crate) fn record_frame(&mut self, pid: u16, frame_type: FrameType) {
        let times = self.frame_times.entry(pid).or_insert(FrameTimes {
            first_frame: self.stream_time,
            ..FrameTimes::default()
        });
        match frame_type {
            FrameType::Key => times.last_keyframe = Some(self.stream_time),
            FrameType::Intra => times.last_intra_frame = Some(self.stream_time),
            FrameType::Predicted => times.last_predicted_frame = Some(self.stream_time),
        }
    }

    /// Adopts what a splitter has selected, so that no keyframe is awaited in video that has none.
    pub(crate) fn expect_kind(&mut self, kind: Option<StartKind>) {
        self.expected_kind = kind;
    }

    /// The time for which packets have been arriving.
    pub(crate) fn stream_time(&self) -> Duration {
        self.stream_time
    }

    /// Whether a table or stream that has not appeared may still be expected.
    pub(crate) fn is_probing(&self) -> bool {
        self.stream_time < PROBE_DURATION
    }

    pub(crate) fn is_present(&self, pid: u16) -> bool {
        self.is_recent(self.payload_times.get(&pid).copied(), PRESENCE_TIMEOUT)
    }

    /// Follows the first declared video stream that is present, or else an undeclared one that has
    /// keyframes. Returns `None` while it is too early to tell.
    pub(crate) fn select_kind(&self, tables: &ProgramTables) -> Option<StartKind> {
        let table_deadline = (self.loss_time + TABLE_TIMEOUT).min(FIRST_KEYFRAME_TIMEOUT);
        if !tables.is_complete() && self.stream_time < table_deadline {
            return None;
        }
        for streams in tables.list_video_by_program() {
            let mut pids = streams.into_iter().flatten().map(|stream| stream.pid);
            if let Some(pid) = pids.find(|&pid| self.is_probing() || self.is_present(pid)) {
                return Some(self.select_video_kind(pid));
            }
            if streams.is_none() && self.is_probing() {
                return None;
            }
        }
        let undeclared = self.frame_times.iter().find(|&(&pid, times)| {
            self.is_present(pid) && self.is_recent(times.last_keyframe, NEXT_KEYFRAME_TIMEOUT)
        });
        Some(undeclared.map_or(StartKind::Packet, |(&pid, _)| self.select_video_kind(pid)))
    }

    pub(crate) fn find_fault(&self, tables: &ProgramTables) -> Option<FeedFault> {
        if self.stream_time < TABLE_TIMEOUT {
            return None;
        }
        if !tables.is_complete() {
            return Some(FeedFault::NoTables);
        }
        let pid = tables
            .list_video_by_program()
            .flatten()
            .flatten()
            .next()?
            .pid;
        if !self.is_present(pid) {
            return Some(FeedFault::AbsentVideo(pid));
        }
        let expected = StartKind::Frame {
            pid,
            frame_type: FrameType::Key,
        };
        (self.select_video_kind(pid) != expected).then_some(FeedFault::NoKeyframes(pid))
    }

    fn select_video_kind(&self, pid: u16) -> StartKind {
        let times = self.frame_times.get(&pid).copied().unwrap_or_default();
        let frame_type = if self.is_recent(times.last_keyframe, NEXT_KEYFRAME_TIMEOUT) {
            FrameType::Key
        } else if self.is_recent(Some(times.first_frame), FIRST_KEYFRAME_TIMEOUT) {
            match self.expected_kind {
                Some(kind) if kind.pid() == Some(pid) => return kind,
                _ => FrameType::Key,
            }
        } else if self.is_recent(times.last_intra_frame, FIRST_KEYFRAME_TIMEOUT) {
            FrameType::Intra
        } else if self.is_recent(times.last_predicted_frame, PRESENCE_TIMEOUT) {
            FrameType::Predicted
        } else {
            return StartKind::Packet;
        };
        StartKind::Frame { pid, frame_type }
    }

    fn is_recent(&self, time: Option<Duration>, timeout: Duration) -> bool {
        time.is_some_and(|time| self.stream_time < time + timeout)
    }
}

impl StartKind {
    pub(crate) fn pid(self) -> Option<u16> {
        match self {
            Self::Frame { pid, .. } => Some(pid),
            Self::Packet => None,
        }
    }
}
