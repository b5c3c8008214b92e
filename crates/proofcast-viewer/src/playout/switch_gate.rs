//! Ends the output of one rendition before a keyframe, and begins that of another at one.

use std::time::Duration;

use proofcast_media::{FrameTime, MAX_KEYFRAME_DISTANCE, ResumePoint, VideoStart};
use proofcast_proto::{Epoch, Time, millis};

use super::media_order::MAX_BLOCK_SPAN;
use crate::block_buffer::Block;

/// A rendition's local times derive from the answer to the switch, which a full downlink delays by up to this long.
const MAX_CLOCK_ERROR: Duration = millis(2_000);

#[derive(Default)]
pub(super) struct SwitchGate {
    state: GateState,
    /// Of any rendition.
    last_played_frame: Option<FrameTime>,
    /// The last played block, while no frame has begun since a gap. Its packets can be the rest of a
    /// keyframe, which `last_played_frame` precedes.
    unknown_frame: Option<ProductionTime>,
}

/// When a block's media reached the sealer.
#[derive(Clone, Copy)]
struct ProductionTime {
    /// All renditions of an epoch have the same clock.
    epoch: Epoch,
    sealer_time: Time,
    local_time: Time,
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

    pub fn is_closing(&self) -> bool {
        matches!(self.state, GateState::Closing | GateState::Closed(_))
    }

    /// Returns whether the blocks before `block` are of no use to the next rendition.
    pub fn can_open_at(&self, block: &Block) -> bool {
        match self.state {
            GateState::Opening(ResumePoint::BeforeKeyframe(time), _) => {
                classify_block(block) == VideoStart::Keyframe(time)
            }
            _ => block.manifest().is_some(),
        }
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

    /// Records played `packets` of `block`.
    pub fn record_media(&mut self, packets: &[u8], block: &Block, follows_gap: bool) {
        let frame = FrameTime::find_last(packets);
        let is_unknown = frame.is_none() && (follows_gap || self.unknown_frame.is_some());
        self.unknown_frame = ProductionTime::from_block(block).filter(|_| is_unknown);
        self.last_played_frame = frame.or(self.last_played_frame);
        // A new epoch's block that overlaps the played ones passes no check, and can have the keyframe.
        if matches!(self.state, GateState::Closed(_)) {
            self.state = GateState::Closing;
        }
    }

    pub fn check_block(&mut self, block: &Block, is_overdue: bool) -> GateDecision {
        if self.is_open() {
            return GateDecision::Play;
        }
        let is_whole = (block.manifest())
            .is_some_and(|manifest| list_first_chunks(block).count() == manifest.data_count());
        let keyframe = match classify_block(block) {
            VideoStart::Undecided if !is_whole && !is_overdue => return GateDecision::Wait,
            VideoStart::Keyframe(time) => Some(time),
            VideoStart::Undecided | VideoStart::Other => None,
        };
        let (state, decision) = match (self.state, keyframe) {
            (GateState::Opening(..), Some(_)) if !is_whole && !is_overdue => {
                (self.state, GateDecision::Wait)
            }
            (GateState::Opening(point, _), Some(time))
                if is_whole
                    && point.allows_keyframe(time)
                    && self
                        .unknown_frame
                        .is_none_or(|played| played.precedes(block)) =>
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

impl ProductionTime {
    fn from_block(block: &Block) -> Option<Self> {
        let header = block.manifest()?.header();
        Some(Self {
            epoch: header.block.epoch(),
            sealer_time: header.sealed_at - millis(header.age_ms.into()),
            local_time: block.get_produced_at(),
        })
    }

    /// Returns whether `block`, which is of another rendition, certainly has later media.
    fn precedes(self, block: &Block) -> bool {
        Self::from_block(block).is_some_and(|other| match self.epoch == other.epoch {
            true => other.sealer_time - self.sealer_time > MAX_BLOCK_SPAN,
            false => other.local_time - self.local_time > MAX_CLOCK_ERROR,
        })
    }
}

pub(super) fn classify_block(block: &Block) -> VideoStart {
    VideoStart::classify(list_first_chunks(block))
}

/// Yields the media of `block` up to its first missing chunk.
fn list_first_chunks(block: &Block) -> impl Iterator<Item = &[u8]> {
    let data_count = block.manifest().map_or(0, |manifest| manifest.data_count());
    (0..data_count).map_while(|index| Some(&block.get_media(index)?[..]))
}

#[cfg(test)]
mod tests {
    use proofcast_media::{DEMO_CLIP, PACKET_SIZE};
    use proofcast_proto::{BlockHeader, CHUNK_SIZE};

    use super::*;
    use crate::epoch_table::EpochBoundary;
    use crate::playout::Playout;
    use crate::test_support::*;

    const KEYFRAME_SIZE: usize = 2 * CHUNK_SIZE;

    /// Returns a fixture whose block `n` begins with the clip's second keyframe, and was sealed at `n` seconds.
    fn create_keyframe_blocks() -> (Fixture, &'static [u8]) {
        let is_keyframe =
            |media: &&[u8]| matches!(VideoStart::classify([*media]), VideoStart::Keyframe(_));
        let windows = DEMO_CLIP.windows(KEYFRAME_SIZE).step_by(PACKET_SIZE);
        let keyframe = windows.skip(100).find(is_keyframe).unwrap();
        let mut fixture = Fixture::new(0);
        for sequence in 0..2 {
            let header = create_block(sequence, u64::from(sequence) * 1_000).header;
            fixture.store_block(&seal_block(header, keyframe.to_vec()), 0b11);
        }
        (fixture, keyframe)
    }

    #[test]
    fn keyframe_of_which_only_the_rest_has_played_is_skipped_in_the_next_rendition() {
        let (fixture, keyframe) = create_keyframe_blocks();
        let [first, later] =
            [0, 1].map(|sequence| fixture.blocks.get_block(get_block_id(sequence)).unwrap());
        let mut gate = SwitchGate::default();
        gate.record_media(&DEMO_CLIP[..CHUNK_SIZE], first, false);
        gate.record_media(&keyframe[CHUNK_SIZE..], first, true);
        gate.start_opening(get_time(0));
        assert_eq!(gate.check_block(first, false), GateDecision::Skip);
        assert_eq!(gate.check_block(later, false), GateDecision::PlayAfterGap);
    }

    #[test]
    fn down_switch_needs_no_block_from_the_next_keyframe_on() {
        let (fixture, _) = create_keyframe_blocks();
        let mut playout = Playout::default();
        playout.start_at(get_time(0), get_block_id(0), false);
        playout.index = 1;
        playout.set_closing(true);
        for (is_leaving, expected) in [(true, [true, false, false]), (false, [true; 3])] {
            playout.update_exit_block(is_leaving, &fixture.blocks);
            assert_eq!(
                [0, 1, 2].map(|n| playout.needs_block(get_block_id(n))),
                expected
            );
        }
    }

    #[test]
    fn next_rendition_starts_at_once_if_its_keyframe_is_in_a_successors_epoch() {
        let (old, keyframe) = create_keyframe_blocks();
        let mut playout = Playout::default();
        playout.set_closing(true);
        let block = old.blocks.get_block(get_block_id(0)).unwrap();
        assert_eq!(playout.gate.check_block(block, false), GateDecision::Wait);

        let (now, mut fixture) = (get_time(100), Fixture::new(0));
        let mut playout = playout.into_next_rendition(now);
        playout.start_at(now, get_block_id(0), false);
        (fixture.blocks).expect_block(get_block_id(0), now, millis(170));
        let boundary = EpochBoundary {
            first_position: CHUNK_SIZE as u64,
            ..create_boundary(2)
        };
        let header = BlockHeader {
            block: boundary.first_block,
            position: boundary.first_position,
            ..create_block(0, 100).header
        };
        (fixture.epochs).push_epoch(now, create_epoch(2), boundary, now);
        fixture.store_block(&seal_block(header, keyframe.to_vec()), 0b11);
        let output = playout.advance_cursor(now, millis(2_000), &fixture.blocks, &fixture.epochs);
        assert_eq!((output.chunks.len(), output.discontinuity_count), (2, 0));
    }

    #[test]
    fn keyframe_that_has_played_past_a_closed_gate_is_skipped_in_the_next_rendition() {
        let (fixture, keyframe) = create_keyframe_blocks();
        let (block, mut gate) = (
            fixture.blocks.get_block(get_block_id(0)).unwrap(),
            SwitchGate::default(),
        );
        gate.set_closing(true);
        assert_eq!(gate.check_block(block, false), GateDecision::Wait);
        gate.record_media(keyframe, block, false);
        gate.start_opening(get_time(0));
        assert_eq!(gate.check_block(block, false), GateDecision::Skip);
    }
}
