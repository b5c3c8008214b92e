//! Turns verified chunks into one ordered stream without repeats, across epochs.

mod landmarks;
mod media_order;
mod source_tracker;
mod switch_gate;

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;

use proofcast_media::{ResumePoint, VideoStart};
use proofcast_proto::wire::PlayedPosition;
use proofcast_proto::{
    BlockHeader, BlockId, CHUNK_SIZE, ChunkNumber, Epoch, EpochCertificate, Fingerprint,
    SourceHistory, SourceOrder, Time, millis,
};

use crate::block_buffer::{Block, BlockBuffer};
use crate::epoch_table::EpochTable;
use landmarks::{Landmarks, MIN_LANDMARK_DISTANCE, TIMESTAMP_TIMEOUT, list_positioned_packets};
use media_order::{
    MAX_BLOCK_SPAN, Order, TimedPacket, find_order, list_timed_packets, measure_lag,
};
use source_tracker::SourceTracker;
use switch_gate::{GateDecision, SwitchGate, classify_block};

/// No block is skipped within this time of a join, although its own deadline may have passed.
const STARTUP_GRACE: Duration = millis(3_000);

/// The first grace period starts with the first played chunk if that takes up to this long, as it does
/// while a viewer finds its UDP blocked. The splitter keeps no block beyond the end of that period.
const MAX_GRACE_DELAY: Duration = millis(1_500);

/// Blocks sealed within this time of a join get no bursts, because the relays lack the roster update.
const BURST_LEAD_TIME: Duration = millis(100);

/// A feed that leads shortens a gap by up to its lead, so a gap is searched this much longer than it
/// lasted. Blocks without any played packet may come from another encoder, and are skipped only this long,
/// unless a longer outage has just ended.
const MIN_GAP_SEARCH: Duration = millis(2_000);

/// A successor sends its predecessor's last blocks again within this time. Later blocks below the
/// played position are compared with what was played, because their positions may be stale.
const RESEND_DURATION: Duration = millis(400);

/// A sealer sends its history with the first block of a new source, but on the control stream. A block
/// that may be such a one waits this long after its seal, which covers one retransmission.
const HISTORY_TIMEOUT: Duration = millis(400);

/// The media time of a full block at the highest stream rate.
const MIN_BLOCK_SPAN: Duration = millis(25);

/// A keyframe spans at most this many blocks at ordinary bitrates.
const KEYFRAME_BLOCK_COUNT: u64 = 2;

#[derive(Default)]
pub(crate) struct Playout {
    block: BlockId,
    index: usize,
    /// Bytes before this position have been played. `None` until one of the current lineage has.
    position: Option<u64>,
    /// When the last played block was sealed.
    played_sealed_at: Option<Time>,
    /// The last block whose discontinuity was counted.
    discontinuous_block: Option<BlockId>,
    played_epoch: Epoch,
    landmarks: Landmarks,
    sources: SourceTracker,
    gate: SwitchGate,
    /// Whether frames are missing between the previous rendition and the next chunk that plays.
    has_switch_gap: bool,
    /// Whether a player is running, and so needs the blocks before the switch first.
    follows_switch: bool,
    /// Set while the link is too slow for this rendition. The output then ends before that block, if it is known.
    exit_block: Option<Option<BlockId>>,
    /// The position after the last played packet, in the epoch that had it.
    played_end_position: u64,
    gap_search: Option<GapSearch>,
    epoch_entry: EpochEntry,
    /// Whether an unknown amount of media is missing before the next chunk that plays.
    has_uncounted_gap: bool,
    start_block: BlockId,
    started_at: Time,
    /// How much later than `started_at` the grace period starts.
    grace_delay: Duration,
    /// Bytes from this position on follow the end of the match.
    end_position: Option<u64>,
}

/// What the blocks of a new epoch have shown before its first chunk plays.
#[derive(Default)]
struct EpochEntry {
    epoch: Epoch,
    /// When its first block with media was sealed.
    first_sealed_at: Time,
    /// The media time of the current run of blocks without a timestamp or a landmark.
    untimed_duration: Duration,
    /// The bytes of the blocks in which no played packet was found.
    unmatched_size: u64,
    has_discontinuity: bool,
    /// Whether it is proven to have another source than the played packets.
    has_new_source: bool,
    /// Whether it may be a lagging copy: it has other packets below the played position, or earlier samples.
    is_lagging: bool,
}

/// The search for the packets that were played after a gap. It continues across epochs until a chunk plays.
struct GapSearch {
    /// The newest landmark that has matched.
    landmark: Option<Fingerprint>,
    deadline: Time,
}

/// How a block relates to what has been played.
enum PositionCheck {
    Playable,
    /// Chunks of the block, or the history of its source, may still arrive.
    Undecided,
    /// It may precede played packets, so it is skipped.
    InsideGap,
}

/// The result of one [`Playout::advance_cursor`].
#[derive(Default)]
pub(crate) struct PlayoutOutput {
    pub chunks: Vec<PlayedChunk>,
    pub skipped_chunk_count: u64,
    pub discontinuity_count: u64,
}

pub(crate) struct PlayedChunk {
    pub number: ChunkNumber,
    /// The packets of the chunk that had not been played before.
    pub bytes: Bytes,
    /// When the media of the chunk's block reached the splitter.
    pub media_times: Range<Time>,
    /// Whether media is missing, or the source changes, directly before `bytes`.
    pub follows_gap: bool,
}

impl Playout {
    /// Starts at `block`. Without `keeps_position`, its positions are unrelated to the played ones.
    pub fn start_at(&mut self, now: Time, block: BlockId, keeps_position: bool) {
        self.move_to(block);
        self.position = (self.played_sealed_at.filter(|_| keeps_position))
            .map(|_| self.landmarks.end_position());
        (self.played_epoch, self.epoch_entry) = Default::default();
        self.start_block = block;
        (self.started_at, self.grace_delay) = (now, Duration::ZERO);
        self.end_position = None;
    }

    /// Returns the playout for another rendition, which begins at a keyframe that repeats no played frame.
    pub fn into_next_rendition(mut self, now: Time) -> Self {
        self.gate.start_opening(now);
        Self {
            follows_switch: self.played_sealed_at.is_some() || !self.gate.is_open(),
            gate: self.gate,
            ..Self::default()
        }
    }

    /// Returns `None` if no video frame has been played.
    pub fn get_resume_point(&self) -> Option<ResumePoint> {
        self.gate.get_resume_point()
    }

    /// While `is_closing`, output stops before the next keyframe, until its block is overdue.
    pub fn set_closing(&mut self, is_closing: bool) {
        self.gate.set_closing(is_closing);
    }

    /// While `is_leaving`, no block from the next keyframe on is needed.
    pub fn update_exit_block(&mut self, is_leaving: bool, blocks: &BlockBuffer) {
        let first = BlockId(self.block.0 + u64::from(self.index > 0));
        self.exit_block = (is_leaving && self.gate.is_closing()).then(|| {
            (blocks.iterate_from(first))
                .find(|(_, block)| matches!(classify_block(block), VideoStart::Keyframe(_)))
                .map(|(id, _)| id)
        });
    }

    pub fn needs_block(&self, id: BlockId) -> bool {
        self.exit_block.flatten().is_none_or(|exit| id < exit)
    }

    /// Returns whether the first chunks of a block are the most useful, because they show a keyframe.
    pub fn is_searching_keyframe(&self) -> bool {
        self.exit_block == Some(None)
    }

    /// Keeps the first `position`, because a successor of the splitter may announce a later one.
    pub fn set_end_position(&mut self, position: u64) {
        self.end_position.get_or_insert(position);
    }

    /// Takes the signed history of the source of `epoch`. `file_opened_at` is on the local clock.
    pub fn set_history(
        &mut self,
        epoch: Epoch,
        history: SourceHistory,
        file_opened_at: Option<Time>,
    ) {
        (self.sources).set_signed_history(epoch, history, file_opened_at);
    }

    pub fn follows_switch(&self) -> bool {
        self.follows_switch
    }

    pub fn has_position(&self) -> bool {
        self.position.is_some()
    }

    pub fn current_block(&self) -> BlockId {
        self.block
    }

    /// Returns whether playout waits for a chunk of `block` that is in `chunk_mask`.
    pub fn is_waiting_for(&self, block: BlockId, chunk_mask: u64) -> bool {
        let needs_any_chunk =
            self.needs_whole_block() || self.is_position_unverified() || !self.gate.is_open();
        block == self.block && (needs_any_chunk || chunk_mask >> self.index & 1 == 1)
    }

    pub fn get_played_position(
        &self,
        now: Time,
        epoch: &EpochCertificate,
    ) -> Option<PlayedPosition> {
        Some(PlayedPosition {
            // No splitter has the default lineage, so none takes an unrelated position for its own.
            lineage: self.position.map_or(Epoch::default(), |_| epoch.lineage),
            rendition: epoch.rendition(),
            epoch: epoch.epoch,
            position: self.landmarks.end_position(),
            age_ms: u32::try_from((now - self.played_sealed_at?).as_millis()).unwrap_or(u32::MAX),
        })
    }

    pub fn get_deadline(&self, block: &Block, play_deadline: Duration) -> Time {
        let mut produced_at = block.get_produced_at();
        // A successor's block may begin with played bytes, whose age says nothing of the others.
        if let Some(header) = block.manifest().map(|manifest| manifest.header())
            && header.block.epoch() != self.played_epoch
            && Some(header.position) < self.position
            && let Some(played_sealed_at) = self.played_sealed_at
        {
            produced_at = played_sealed_at.clamp(produced_at, produced_at + MAX_BLOCK_SPAN);
        }
        (produced_at + play_deadline).max(self.started_at + self.grace_delay + STARTUP_GRACE)
    }

    /// Returns whether the block lies between the first picture and the join. Those are fetched last.
    pub fn is_backlog(&self, id: BlockId, block: &Block) -> bool {
        id.0.saturating_sub(self.start_block.0) >= KEYFRAME_BLOCK_COUNT
            && block.sealed_at() < self.started_at
            && !self.follows_switch
    }

    /// Returns whether waiting for the block's bursts is useless.
    pub fn precedes_bursts(&self, block: &Block) -> bool {
        block.sealed_at() < self.started_at + BURST_LEAD_TIME
    }

    /// Plays what is in order, and skips what is overdue.
    pub fn advance_cursor(
        &mut self,
        now: Time,
        play_deadline: Duration,
        blocks: &BlockBuffer,
        epochs: &EpochTable,
    ) -> PlayoutOutput {
        let mut output = PlayoutOutput::default();
        let had_played = self.played_sealed_at.is_some();
        loop {
            let next = blocks
                .iterate_from(self.block)
                .next()
                .filter(|(id, _)| id.epoch() == self.block.epoch());
            let is_overdue =
                next.is_none_or(|(_, block)| now >= self.get_deadline(block, play_deadline));
            let is_sealed = next.is_some_and(|(id, _)| blocks.is_sealed(id));
            // An epoch whose feed has stopped seals empty blocks, so its next one is never overdue.
            let is_idle = (self.played_sealed_at)
                .is_some_and(|sealed_at| now - sealed_at >= play_deadline + MAX_BLOCK_SPAN);
            // One of those whose manifest was lost would otherwise stall the successor for a play deadline.
            let may_have_media = is_sealed
                && !(is_idle && next.is_some_and(|(_, block)| block.manifest().is_none()));
            if self.enter_next_epoch(epochs, blocks, may_have_media, is_overdue || is_idle) {
                continue;
            }
            let Some((id, block)) = next.filter(|_| is_sealed) else {
                break;
            };
            if id != self.block {
                self.move_to(id);
            }
            let is_finished = match self.verify_position(now, blocks, block, is_overdue) {
                PositionCheck::Playable => self.play_block(block, is_overdue, &mut output),
                PositionCheck::Undecided => false,
                PositionCheck::InsideGap => true,
            };
            if !is_finished {
                break;
            }
            self.move_to(id.get_next());
        }
        if !had_played && !output.chunks.is_empty() {
            self.grace_delay = (now - self.started_at).min(MAX_GRACE_DELAY);
        }
        output
    }

    /// Moves to the succeeding epoch once it covers the position or this one has nothing left.
    fn enter_next_epoch(
        &mut self,
        epochs: &EpochTable,
        blocks: &BlockBuffer,
        may_have_media: bool,
        is_overdue: bool,
    ) -> bool {
        let Some(successor) = epochs.get_successor(self.block.epoch()) else {
            return false;
        };
        // The answer to a switch can name a block that its epoch has never sealed.
        let awaits_first_block = self.follows_switch && self.position.is_none() && !may_have_media;
        let is_finished = self.position.unwrap_or(0) >= successor.first_position
            || (!may_have_media && is_overdue)
            || (awaits_first_block
                && (blocks.iterate_from(successor.first_block))
                    .any(|(_, block)| self.gate.can_open_at(block)));
        if is_finished {
            self.move_to(successor.first_block);
        }
        is_finished
    }

    /// Returns whether `block`, which has `packets`, may begin a new source whose history is on its way.
    /// If it is a lagging copy instead, that lags by so much that the wait delays nothing.
    fn awaits_history(&self, now: Time, block: &Block, packets: &[TimedPacket]) -> bool {
        let lag = (packets.last()).and_then(|packet| measure_lag(&self.landmarks, packet));
        (block.manifest()).is_some_and(|manifest| manifest.header().has_discontinuity)
            && !self.sources.is_signed(self.block.epoch())
            && now < block.sealed_at() + HISTORY_TIMEOUT
            && lag > Some(HISTORY_TIMEOUT + MAX_BLOCK_SPAN)
    }

    /// Returns whether the played position comes from an earlier epoch than the current block.
    fn is_position_unverified(&self) -> bool {
        !self.landmarks.is_empty() && self.played_epoch != self.block.epoch()
    }

    /// Two splitters that were cut off from each other can give one packet different positions. So
    /// before the first chunk of an epoch plays, the played packets are looked up in its blocks.
    fn verify_position(
        &mut self,
        now: Time,
        blocks: &BlockBuffer,
        block: &Block,
        is_overdue: bool,
    ) -> PositionCheck {
        let Some(manifest) = (block.manifest())
            .filter(|manifest| self.is_position_unverified() && manifest.length() > 0)
        else {
            return PositionCheck::Playable;
        };
        if self.epoch_entry.epoch != self.block.epoch() {
            self.epoch_entry = EpochEntry {
                epoch: self.block.epoch(),
                first_sealed_at: block.sealed_at(),
                ..EpochEntry::default()
            };
        }
        let header = manifest.header();
        self.epoch_entry.has_discontinuity |= header.has_discontinuity;
        if (self.played_sealed_at)
            .is_some_and(|time| self.sources.is_replayed_file(self.block.epoch(), time))
        {
            (self.position, self.epoch_entry.has_new_source) = (None, true);
            return PositionCheck::Playable;
        }
        let positions = header.position..header.position + manifest.length() as u64;
        let is_below_position = Some(positions.end) <= self.position;
        if is_below_position
            && block.sealed_at() - self.epoch_entry.first_sealed_at < RESEND_DURATION
        {
            return PositionCheck::Playable;
        }
        let is_confirmed = self
            .landmarks
            .compare_newest(list_chunks(blocks, self.block));
        let has_timestamps =
            self.landmarks.find_newest_timed().is_some() && self.sources.has_timestamps();
        let is_end_contradicted = (self.landmarks).is_end_contradicted_by(list_block_chunks(block));
        let is_contradicted =
            is_confirmed == Some(false) || (has_timestamps && is_end_contradicted);
        if self.position.is_some() && is_confirmed.is_some() && !is_contradicted {
            return PositionCheck::Playable;
        }
        // A complete block may still await its decoding, and lack the chunk with the landmark.
        if list_block_chunks(block).count() < manifest.data_count() && !is_overdue {
            return PositionCheck::Undecided;
        }
        // A keyframe can exceed a block, so the newest landmark may be in a block that was not awaited.
        if self.position == Some(self.landmarks.end_position())
            && is_confirmed.is_none()
            && self.landmarks.is_end_confirmed_by(list_block_chunks(block))
        {
            return PositionCheck::Playable;
        }
        for (position, packet) in list_block_chunks(block)
            .flat_map(|(position, bytes)| list_positioned_packets(position, bytes))
        {
            (self.sources).record_offered_packet(self.block.epoch(), position, packet);
        }
        if has_timestamps {
            return self.locate_by_timestamps(now, blocks, block, positions, is_contradicted);
        }
        if is_below_position {
            if !self.landmarks.is_contradicted_by(list_block_chunks(block)) {
                return PositionCheck::Playable;
            }
            (self.position, self.epoch_entry.is_lagging) = (None, true);
        }
        self.landmarks.add_end_landmark();
        (self.landmarks).record_hidden_gap(list_chunks(blocks, self.block));
        let alignment = self.landmarks.align_with(list_chunks(blocks, self.block));
        self.position =
            (alignment.as_ref().map(|alignment| alignment.end_position)).or(self.position);
        if alignment.is_none() && self.sources.has_timestamps() {
            return self.locate_by_timestamps(now, blocks, block, positions, is_contradicted);
        }
        // A jump of the positions explains a break of the continuity counter.
        let is_adjacent = Some(positions.start) <= self.position;
        let may_differ = self.gap_search.is_some()
            || is_confirmed == Some(false)
            || (alignment.is_none() && is_end_contradicted && is_adjacent)
            || self.epoch_entry.has_discontinuity
            || self.epoch_entry.is_lagging;
        let may_jump_into_gap = !is_adjacent
            && !(self.sources)
                .has_played_tail(self.block.epoch(), self.landmarks.measure_last_run());
        // Unless the newest landmark matches, nothing shows that the epoch continues without a gap.
        let is_continued = (self.landmarks).compare_newest(list_chunks(blocks, self.block));
        if is_continued != Some(true) {
            self.landmarks.record_gap();
        }
        match alignment.map(|alignment| alignment.landmark_before_gap) {
            None if self.may_precede_playback(block, positions.start, may_differ) => {
                PositionCheck::InsideGap
            }
            Some(landmark @ Some(_)) => self.search_gap_end(block, landmark),
            Some(None) if is_continued == Some(false) => {
                self.epoch_entry.is_lagging = true;
                self.search_gap_end(block, None)
            }
            None if may_differ || may_jump_into_gap => self.search_gap_end(block, None),
            _ => PositionCheck::Playable,
        }
    }

    /// Returns whether `block`, which starts at `start` and has neither a timestamp nor a played packet,
    /// may be older than the played packets. `may_differ` is set if its positions are in doubt.
    fn may_precede_playback(&mut self, block: &Block, start: u64, may_differ: bool) -> bool {
        let is_jump = self.position < Some(start);
        self.epoch_entry.unmatched_size += list_block_chunks(block)
            .map(|(_, bytes)| bytes.len() as u64)
            .sum::<u64>();
        let may_lie_between_landmarks = self.epoch_entry.unmatched_size < MIN_LANDMARK_DISTANCE * 2;
        // No landmark marks an outage just before the join, and no count of packets spans it.
        let may_fill_outage = (self.sources.measure_size_since_outage(self.block.epoch()))
            .is_some_and(|size| {
                self.landmarks
                    .is_recent_before_start(size, block.get_produced_at())
            });
        let order = match may_fill_outage {
            true => SourceOrder::Earlier,
            false => self.sources.order_payload(self.block.epoch(), start),
        };
        let may_precede_join = match order {
            SourceOrder::Earlier => {
                (self.position, self.epoch_entry.is_lagging) = (None, true);
                true
            }
            SourceOrder::Unknown
                if self.landmarks.is_incomplete() && self.sources.has_signed_history() =>
            {
                (is_jump || may_differ)
                    && self.epoch_entry.add_untimed_block(block) < MAX_BLOCK_SPAN
            }
            _ => false,
        };
        may_precede_join
            || (is_jump
                && (may_lie_between_landmarks
                    || Some(block.get_produced_at()) < self.played_sealed_at))
    }

    /// Sets the position to the first packet of `block`, which spans `positions`, that is known to follow
    /// the played ones. `is_contradicted` is set if the epoch has other packets at the played position.
    fn locate_by_timestamps(
        &mut self,
        now: Time,
        blocks: &BlockBuffer,
        block: &Block,
        positions: Range<u64>,
        is_contradicted: bool,
    ) -> PositionCheck {
        let packets = list_timed_packets(list_block_chunks(block));
        let epoch = self.block.epoch();
        let elapsed = block.get_produced_at() - self.played_sealed_at.unwrap_or_default();
        let orders = Vec::from_iter(packets.iter().filter_map(|packet| {
            let order =
                (self.sources).order_timestamp(epoch, packet.position, packet.timestamp, elapsed);
            Some((packet.position, find_order(&self.landmarks, packet, order)?))
        }));
        let is_reached = self
            .position
            .is_some_and(|position| position < positions.end);
        if is_reached && !is_contradicted && !self.epoch_entry.has_discontinuity {
            let next = (orders.iter()).find(|(position, _)| Some(*position) >= self.position);
            let is_gap_counted = self.position < Some(positions.start);
            match next.map(|(_, order)| order) {
                None if self.position == Some(positions.start) => return PositionCheck::Playable,
                Some(Order::Next) => return PositionCheck::Playable,
                Some(Order::Later) if is_gap_counted => return PositionCheck::Playable,
                _ => {}
            }
        }
        let is_new_source =
            !orders.is_empty() && orders.iter().all(|(_, order)| *order == Order::NewSource);
        if !is_new_source && let Some(position) = self.align_with_newest_landmark(blocks) {
            self.position = Some(position);
            self.has_uncounted_gap |= self.epoch_entry.has_discontinuity;
            return PositionCheck::Playable;
        }
        if orders.is_empty() {
            // A feed that trickles may take any time to deliver its next timestamp.
            let awaits_timestamp = packets.is_empty() && self.sources.has_offered_timestamps(epoch);
            if awaits_timestamp || self.epoch_entry.add_untimed_block(block) < TIMESTAMP_TIMEOUT {
                return PositionCheck::InsideGap;
            }
        } else {
            self.epoch_entry.untimed_duration = Duration::ZERO;
        }
        if is_new_source || orders.is_empty() {
            self.position.take_if(|_| !is_reached);
            self.epoch_entry.has_new_source = true;
        } else {
            let unplayed = (orders.iter().rev()).take_while(|(_, order)| *order != Order::Earlier);
            let Some((position, order)) = unplayed.last() else {
                if self.awaits_history(now, block, &packets) {
                    return PositionCheck::Undecided;
                }
                self.position.take_if(|_| is_reached);
                return PositionCheck::InsideGap;
            };
            self.position = Some(*position);
            self.epoch_entry.has_new_source = *order == Order::NewSource;
        }
        self.has_uncounted_gap = true;
        PositionCheck::Playable
    }

    /// Returns where the played packets end, if the epoch has the newest landmark and no gap follows
    /// that. Every iteration of a loop continues with the same bytes, so the latest one serves.
    fn align_with_newest_landmark(&mut self, blocks: &BlockBuffer) -> Option<u64> {
        let newest = (self.landmarks.find_newest_timed())
            .filter(|newest| self.landmarks.find_lossy_duration_since(newest).is_none())?;
        let TimedPacket { position, .. } = (list_timed_packets(list_chunks(blocks, self.block))
            .into_iter())
        .rfind(|packet| packet.fingerprint == newest.fingerprint)?;
        let offset = position.wrapping_sub(newest.position) as i64;
        self.landmarks.shift_positions(offset)
    }

    /// A successor may have packets that its predecessor's source lacked. No landmark identifies them,
    /// so its blocks are skipped until a later landmark matches, or that gap must have passed.
    fn search_gap_end(&mut self, block: &Block, landmark: Option<Fingerprint>) -> PositionCheck {
        let is_copy = landmark.is_some() || self.epoch_entry.is_lagging;
        let gap_deadline = (self.landmarks.find_longest_gap())
            .map(|duration| block.sealed_at() + MIN_GAP_SEARCH + duration * u32::from(is_copy));
        let outage_deadline = self.landmarks.find_outage_deadline(block.sealed_at());
        let Some(deadline) = gap_deadline.max(outage_deadline) else {
            return PositionCheck::Playable;
        };
        self.gap_search
            .take_if(|search| landmark.is_some() && search.landmark != landmark);
        let search = self
            .gap_search
            .get_or_insert(GapSearch { landmark, deadline });
        if block.get_produced_at() < search.deadline {
            PositionCheck::InsideGap
        } else {
            PositionCheck::Playable
        }
    }

    /// Returns whether the block is finished.
    fn play_block(&mut self, block: &Block, is_overdue: bool, output: &mut PlayoutOutput) -> bool {
        let Some(manifest) = block.manifest() else {
            return is_overdue;
        };
        let header = manifest.header();
        // A successor that could not know its predecessor's last position has skipped past it.
        if header.has_discontinuity && self.index == 0 && self.played_epoch != header.block.epoch()
        {
            self.position
                .take_if(|position| *position < header.position);
        }
        // With unrelated positions, only the times show what has been delivered already.
        if self.position.is_none() && Some(block.get_produced_at()) < self.played_sealed_at {
            return true;
        }
        if self.needs_whole_block() && !block.is_complete() {
            return is_overdue;
        }
        if self.index == 0 && manifest.length() > 0 && Some(header.position) >= self.position {
            match self.gate.check_block(block, is_overdue) {
                GateDecision::Play => {}
                GateDecision::PlayAfterGap => self.has_switch_gap = true,
                GateDecision::Wait => return false,
                GateDecision::Skip => return true,
            }
        }
        while self.index < manifest.data_count() {
            let start = (header.position).saturating_add((self.index * CHUNK_SIZE) as u64);
            let positions = start..start.saturating_add(manifest.get_data_size(self.index) as u64);
            match block.get_media(self.index) {
                _ if !self.is_playable(&positions) => {}
                Some(media) => {
                    let follows_gap = self.count_gaps(header, start, output);
                    (output.chunks).push(self.play_chunk(block, media, positions, follows_gap));
                }
                None if is_overdue => {}
                None => return false,
            }
            self.index += 1;
        }
        true
    }

    /// Returns whether `positions` contain unplayed bytes and start before the end of the match.
    fn is_playable(&self, positions: &Range<u64>) -> bool {
        Some(positions.end) > self.position
            && self.end_position.is_none_or(|end| positions.start < end)
    }

    /// Counts what is missing between the played position and the chunk at `start`, and returns
    /// whether that is a new gap.
    fn count_gaps(&mut self, header: &BlockHeader, start: u64, output: &mut PlayoutOutput) -> bool {
        let skipped_size = start.saturating_sub(self.position.unwrap_or(start));
        output.skipped_chunk_count += skipped_size.div_ceil(CHUNK_SIZE as u64);
        let has_uncounted_gap = std::mem::take(&mut self.has_uncounted_gap);
        let has_switch_gap = std::mem::take(&mut self.has_switch_gap);
        let is_discontinuous = header.has_discontinuity
            || has_switch_gap
            || (self.played_sealed_at.is_some() && (self.position.is_none() || has_uncounted_gap));
        if is_discontinuous || skipped_size > 0 {
            self.landmarks.record_gap();
        }
        let is_new_discontinuity = is_discontinuous
            && self.discontinuous_block.replace(header.block) != Some(header.block);
        output.discontinuity_count += u64::from(is_new_discontinuity);
        has_switch_gap
            || (self.played_sealed_at.is_some() && (is_new_discontinuity || skipped_size > 0))
    }

    fn play_chunk(
        &mut self,
        block: &Block,
        media: &Bytes,
        positions: Range<u64>,
        follows_gap: bool,
    ) -> PlayedChunk {
        let (number, sealed_at) = (self.block.get_chunk_number(self.index), block.sealed_at());
        let start = positions.start.max(self.position.unwrap_or(0));
        let bytes = media.slice((start - positions.start) as usize..);
        self.landmarks.record_packets(block, start, &bytes);
        self.gap_search = None;
        self.gate.record_media(&bytes, block, follows_gap);
        let epoch = number.epoch();
        if std::mem::replace(&mut self.played_epoch, epoch) != epoch {
            let has_new_source = self.epoch_entry.epoch == epoch && self.epoch_entry.has_new_source;
            let end_position = (!has_new_source).then_some(self.played_end_position);
            self.sources.enter_epoch(epoch, start, end_position);
        }
        for (position, packet) in list_positioned_packets(start, &bytes) {
            self.sources.record_played_packet(position, packet);
        }
        self.played_end_position = positions.end;
        (self.position, self.played_sealed_at) = (Some(positions.end), Some(sealed_at));
        PlayedChunk {
            number,
            bytes,
            media_times: block.get_produced_at()..sealed_at,
            follows_gap,
        }
    }

    /// Playback starts with a whole block, so a bad start is a later start and not a glitch.
    fn needs_whole_block(&self) -> bool {
        self.position.is_none()
    }

    fn move_to(&mut self, block: BlockId) {
        self.block = block;
        self.index = 0;
    }
}

impl EpochEntry {
    /// Returns the new `untimed_duration`.
    fn add_untimed_block(&mut self, block: &Block) -> Duration {
        self.untimed_duration +=
            (block.sealed_at() - block.get_produced_at()).clamp(MIN_BLOCK_SPAN, MAX_BLOCK_SPAN);
        self.untimed_duration
    }
}

/// Yields the verified data chunks of the epoch of `last_block` up to that block, with their positions.
fn list_chunks(blocks: &BlockBuffer, last_block: BlockId) -> impl Iterator<Item = (u64, &[u8])> {
    (blocks.iterate_from(BlockId::new(last_block.epoch(), 0)))
        .take_while(move |(id, _)| *id <= last_block)
        .flat_map(|(_, block)| list_block_chunks(block))
}

/// Yields the media of the verified data chunks of `block`, with their positions.
fn list_block_chunks(block: &Block) -> impl Iterator<Item = (u64, &[u8])> {
    block.manifest().into_iter().flat_map(move |manifest| {
        (0..manifest.data_count()).filter_map(move |index| {
            let position = manifest.header().position + (index * CHUNK_SIZE) as u64;
            Some((position, &block.get_media(index)?[..]))
        })
    })
}

#[cfg(test)]
mod schedule_tests;
#[cfg(test)]
mod tests;
