//! Ends the output of one rendition before a keyframe, and begins that of another at one.

use proofcast_media::{FrameTime, MAX_KEYFRAME_DISTANCE, ResumePoint, VideoStart};
use proofcast_proto::Time;

use crate::block_buffer::Block;

#[derive(Default)]
pub(super) struct SwitchGate {
    state: GateState,
    /// Of any rendition.
    last_played_frame: Option<FrameTime>,
}

#[derive(Clone, Copy, Default)]
enum GateState {
    #[default]
    Open,
    /// Output stops before the next keyframe.
    Closing,
    /// Output has stopped before this keyframe, until its block is overdue.
    Closed(FrameTime),
    /// The blocks of the new rendition are skipped up to a keyframe that may follow the point.
    Opening(ResumePoint, Time),
}

/// What happens to a block of which nothing has been played.
#[derive(Debug, PartialEq)]
pub(super) enum GateDecision {
    Play,
    /// It begins a rendition, and frames are missing before it.
    PlayAfterGap,
    Wait,
    Skip,
}

impl SwitchGate {
    pub fn is_open(&self) -> bool {
        matches!(self.state, GateState::Open)
    }

    /// Returns `None` if no video frame has been played.
    pub fn get_resume_point(&self) -> Option<ResumePoint> {
        match self.state {
            GateState::Closed(keyframe) => Some(ResumePoint::BeforeKeyframe(keyframe)),
            GateState::Opening(point, _) => Some(point),
            GateState::Open | GateState::Closing => {
                self.last_played_frame.map(ResumePoint::AfterFrame)
            }
        }
    }

    /// A switch that is still opening completes first.
    pub fn set_closing(&mut self, is_closing: bool) {
        self.state = match (self.state, is_closing) {
            (GateState::Open, true) => GateState::Closing,
            (GateState::Closing | GateState::Closed(_), false) => GateState::Open,
            (state, _) => state,
        };
    }

    /// The next blocks are of another rendition.
    pub fn start_opening(&mut self, now: Time) {
        self.state = (self.get_resume_point())
            .map_or(GateState::Open, |point| GateState::Opening(point, now));
    }

    pub fn record_media(&mut self, packets: &[u8]) {
        self.last_played_frame = FrameTime::find_last(packets).or(self.last_played_frame);
    }

    pub fn check_block(&mut self, block: &Block, is_overdue: bool) -> GateDecision {
        if self.is_open() {
            return GateDecision::Play;
        }
        let data_count = block.manifest().map_or(0, |manifest| manifest.data_count());
        let chunks = (0..data_count).map_while(|index| Some(&block.get_media(index)?[..]));
        let is_whole = block.manifest().is_some() && chunks.clone().count() == data_count;
        let keyframe = match VideoStart::classify(chunks) {
            VideoStart::Undecided if !is_whole && !is_overdue => return GateDecision::Wait,
            VideoStart::Keyframe(time) => Some(time),
            VideoStart::Undecided | VideoStart::Other => None,
        };
        let (state, decision) = match (self.state, keyframe) {
            (GateState::Opening(..), Some(_)) if !is_whole && !is_overdue => {
                (self.state, GateDecision::Wait)
            }
            (GateState::Opening(point, _), Some(time))
                if is_whole && point.allows_keyframe(time) =>
            {
                match point == ResumePoint::BeforeKeyframe(time) {
                    true => (GateState::Open, GateDecision::Play),
                    false => (GateState::Open, GateDecision::PlayAfterGap),
                }
            }
            // Some video has no keyframes.
            (GateState::Opening(_, since), _)
                if block.sealed_at() - since > MAX_KEYFRAME_DISTANCE =>
            {
                (GateState::Open, GateDecision::PlayAfterGap)
            }
            (GateState::Opening(..), _) => (self.state, GateDecision::Skip),
            (_, Some(time)) if !is_overdue => (GateState::Closed(time), GateDecision::Wait),
            _ => (GateState::Closing, GateDecision::Play),
        };
        self.state = state;
        decision
    }
}
