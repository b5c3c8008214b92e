//! Remembers some of the played packets, by which the played position is converted to the positions
//! of another timeline.

use std::collections::{HashMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use proofcast_media::{Packet, Timestamp, split_packets};

use proofcast_proto::{Epoch, Fingerprint, PACKET_SIZE, Time, millis};

use super::media_order::MAX_BLOCK_SPAN;
use crate::block_buffer::Block;

/// After this long without a timestamp, a packet with only a payload serves as a landmark.
pub(super) const TIMESTAMP_TIMEOUT: Duration = millis(1_000);

/// A successor that is locked to the timeline repeats at most the largest skew between two feeds, 8 s,
/// and what it sends again. [`super::source_tracker`] orders whatever lags by more.
const MAX_REPEAT_DURATION: Duration = millis(9_000);

/// The seal times understate an outage by the backlog that its sealer discarded.
const OUTAGE_MARGIN: Duration = millis(1_000);

/// The duration that is assumed for an outage before the first played block. A viewer whose next feed does
/// not lag stalls this long, and a longer outage can still repeat media: see journal/rewinds-on-lagging-feeds.md.
const ASSUMED_OUTAGE_DURATION: Duration = millis(5_000);

/// Exceeds [`MAX_REPEAT_DURATION`], so that a loop that could be mistaken for a repeat shows twice.
const RETENTION: Duration = millis(11_000);

/// Bounds the memory. A block of 48 chunks still has several landmarks.
pub(super) const MIN_LANDMARK_DISTANCE: u64 = 16 * PACKET_SIZE as u64;

/// Two encoders can share their audio, so none of this many landmarks on each side of a match may contradict it.
const CONFIRMATION_COUNT: usize = 5;

#[derive(Default)]
pub(super) struct Landmarks {
    /// Newest first.
    history: VecDeque<PlayedPacket>,
    timestamp_played_at: Option<Time>,
    /// The end and the duration of each recent gap, in seal times. A long one outlives the landmarks before it.
    outages: Vec<(Time, Duration)>,
    /// The position after the last played packet.
    end_position: u64,
    /// When the block of the last played packet was sealed.
    end_sealed_at: Time,
    end_epoch: Epoch,
    last_packet: Option<[u8; PACKET_SIZE]>,
    /// The time of playback so far, without the waits between epochs, in which the stream did not advance.
    played_duration: Duration,
}

pub(super) struct PlayedPacket {
    pub position: u64,
    pub fingerprint: Fingerprint,
    pub timestamp: Option<Timestamp>,
    sealed_at: Time,
    played_duration: Duration,
    /// Whether the source may lack packets between this landmark and the next.
    pub precedes_gap: bool,
}

/// Where the played packets end in another timeline.
pub(super) struct Alignment {
    pub end_position: u64,
    /// The landmark that matched, if a gap follows it. `end_position` is then only a lower bound.
    pub landmark_before_gap: Option<Fingerprint>,
}

impl Landmarks {
    pub fn is_empty(&self) -> bool {
        self.history.is_empty()
    }

    pub fn end_position(&self) -> u64 {
        self.end_position
    }

    /// Returns whether a successor may repeat packets from before the first played one.
    pub fn is_incomplete(&self) -> bool {
        self.played_duration < RETENTION
    }

    /// Returns whether the point `size` bytes before the end precedes the first landmark, and a lagging
    /// copy may at `time` not have reached it. The played bytes give the stream's rate.
    pub fn is_recent_before_start(&self, size: u64, time: Time) -> bool {
        let Some(first) = self.history.back() else {
            return false;
        };
        let played_size = self.end_position.saturating_sub(first.position).max(1);
        let played_duration = self.played_duration - first.played_duration + MAX_BLOCK_SPAN / 2;
        let age_s = played_duration.as_secs_f64() * size as f64 / played_size as f64;
        size >= played_size
            && age_s + (time - self.end_sealed_at).as_secs_f64() < MAX_REPEAT_DURATION.as_secs_f64()
    }

    /// Returns the bytes that were played since the last gap that a landmark follows.
    pub fn measure_last_run(&self) -> u64 {
        let run = (self.history.iter().skip(1)).take_while(|packet| !packet.precedes_gap);
        (run.last()).map_or(0, |first| self.end_position.saturating_sub(first.position))
    }

    /// Yields the landmarks, newest first.
    pub fn list_packets(&self) -> impl Iterator<Item = &PlayedPacket> {
        self.history.iter()
    }

    /// Returns the newest landmark with a timestamp, unless the stream has too few to rely on.
    pub fn find_newest_timed(&self) -> Option<&PlayedPacket> {
        (self.history.iter().take(CONFIRMATION_COUNT)).find(|packet| packet.timestamp.is_some())
    }

    /// Returns whether a gap may follow a landmark at one of `positions`.
    fn has_gap_in(&self, positions: Range<u64>) -> bool {
        (self.history.iter())
            .any(|packet| packet.precedes_gap && positions.contains(&packet.position))
    }

    /// Returns for how long media was played after `packet`, if that media may have a gap.
    pub fn find_lossy_duration_since(&self, packet: &PlayedPacket) -> Option<Duration> {
        self.has_gap_in(packet.position..self.end_position)
            .then(|| self.played_duration - packet.played_duration)
    }

    /// Returns whether `chunks` cannot be a repeat of what was played at their positions: they differ
    /// from a landmark, or precede everything that a successor may repeat.
    pub fn is_contradicted_by<'a>(
        &self,
        mut chunks: impl Iterator<Item = (u64, &'a [u8])>,
    ) -> bool {
        chunks.any(|(position, bytes)| {
            self.history.iter().any(|played| {
                played.compare_with(position, bytes).map_or(
                    (position..self.end_position).contains(&played.position)
                        && self.played_duration - played.played_duration > MAX_REPEAT_DURATION,
                    |is_equal| !is_equal,
                )
            })
        })
    }

    /// Returns whether `chunks` have another packet than the last played one at its position, or, if they
    /// start after it, do not continue its continuity counter.
    pub fn is_end_contradicted_by<'a>(
        &self,
        chunks: impl Iterator<Item = (u64, &'a [u8])>,
    ) -> bool {
        let Some(last) = self.last_packet.as_ref().map(Packet::new) else {
            return false;
        };
        for (position, packet) in
            chunks.flat_map(|(position, bytes)| list_positioned_packets(position, bytes))
        {
            if position + PACKET_SIZE as u64 == self.end_position {
                return packet.as_bytes() != last.as_bytes();
            }
            if position >= self.end_position
                && packet.pid() == last.pid()
                && let (Some(counter), Some(last_counter)) =
                    (packet.continuity_counter(), last.continuity_counter())
            {
                return counter != (last_counter + 1) % 16;
            }
        }
        false
    }

    /// Returns whether `chunks` have the last played packet at its position and, unlike filler, nowhere else.
    pub fn is_end_confirmed_by<'a>(&self, chunks: impl Iterator<Item = (u64, &'a [u8])>) -> bool {
        let Some(last) = self.last_packet.as_ref().map(Packet::new) else {
            return false;
        };
        chunks
            .flat_map(|(position, bytes)| list_positioned_packets(position, bytes))
            .filter(|(_, packet)| packet.as_bytes() == last.as_bytes())
            .map(|(position, _)| position + PACKET_SIZE as u64)
            .eq([self.end_position])
    }

    /// Adds `offset` to every position. Returns the new end position, unless that would be negative.
    pub fn shift_positions(&mut self, offset: i64) -> Option<u64> {
        self.end_position = self.end_position.checked_add_signed(offset)?;
        for packet in &mut self.history {
            packet.position = packet.position.wrapping_add_signed(offset);
        }
        Some(self.end_position)
    }

    /// Records that packets may be missing before the next ones.
    pub fn record_gap(&mut self) {
        if let Some(newest) = self.history.front_mut() {
            newest.precedes_gap = true;
        }
    }

    /// If `chunks` have a landmark at its position and another packet at the next one's, their source has packets
    /// between the two that the played one has lost without a sign.
    pub fn record_hidden_gap<'a>(&mut self, chunks: impl Iterator<Item = (u64, &'a [u8])>) {
        let chunks = Vec::from_iter(chunks);
        let results = Vec::from_iter(self.history.iter().map(|played| {
            (chunks.iter()).find_map(|(position, bytes)| played.compare_with(*position, bytes))
        }));
        let index = (results.array_windows()).position(|pair| *pair == [Some(false), Some(true)]);
        if let Some(index) = index {
            self.history[index + 1].precedes_gap = true;
        }
    }

    /// Makes the last played packet a landmark, so that a repeat of less than [`MIN_LANDMARK_DISTANCE`] matches.
    pub fn add_end_landmark(&mut self) {
        let position = self.end_position.wrapping_sub(PACKET_SIZE as u64);
        if let Some(packet) = self.last_packet.as_ref().map(Packet::new)
            && !(packet.is_null() || packet.is_unit_start())
            && (self.history.front()).is_some_and(|newest| newest.position != position)
        {
            self.history.push_front(PlayedPacket {
                position,
                fingerprint: Fingerprint::new(packet),
                timestamp: Timestamp::parse(packet),
                sealed_at: self.end_sealed_at,
                played_duration: self.played_duration,
                precedes_gap: false,
            });
        }
    }

    /// Records that `packets` of `block` have been played from `position` on.
    pub fn record_packets(&mut self, block: &Block, position: u64, packets: &[u8]) {
        let sealed_at = block.sealed_at();
        let Some(header) = block.manifest().map(|manifest| manifest.header()) else {
            return;
        };
        let (epoch, has_gap) = (header.block.epoch(), header.has_discontinuity);
        if std::mem::replace(&mut self.end_epoch, epoch) == epoch {
            let interval = sealed_at - self.end_sealed_at;
            self.played_duration += interval;
            // Without timestamps, a loss of a multiple of 16 packets shows only as a silence.
            if interval > MAX_BLOCK_SPAN * 2 && self.find_newest_timed().is_none() {
                self.record_gap();
            }
        }
        if self.find_newest_timed().is_none()
            && (has_gap || (self.history.front()).is_some_and(|newest| newest.precedes_gap))
        {
            let duration = match self.last_packet {
                Some(_) => sealed_at - self.end_sealed_at,
                None => ASSUMED_OUTAGE_DURATION,
            };
            (self.outages).retain(|(end, _)| sealed_at - *end < MAX_REPEAT_DURATION);
            self.outages.push((sealed_at, duration));
        }
        // The positions of the landmarks stay in ascending order when an epoch has stale ones.
        if position < self.end_position {
            self.shift_positions(position.wrapping_sub(self.end_position) as i64);
        }
        for (position, packet) in list_positioned_packets(position, packets) {
            if has_gap {
                self.record_gap();
            }
            if packet.has_timestamp() {
                self.timestamp_played_at = Some(sealed_at);
            } else if !self.needs_payload_landmark(sealed_at, position)
                || packet.is_null()
                || packet.is_unit_start()
            {
                continue;
            }
            self.history.push_front(PlayedPacket {
                position,
                fingerprint: Fingerprint::new(packet),
                timestamp: Timestamp::parse(packet),
                sealed_at,
                played_duration: self.played_duration,
                precedes_gap: false,
            });
        }
        let is_expired =
            |packet: &mut PlayedPacket| self.played_duration - packet.played_duration > RETENTION;
        while self.history.pop_back_if(is_expired).is_some() {}
        self.end_position = position + packets.len() as u64;
        self.end_sealed_at = sealed_at;
        self.last_packet = packets.last_chunk().copied();
    }

    /// Returns until when a lagging copy that is inside a played outage at `time` may stay inside it.
    pub fn find_outage_deadline(&self, time: Time) -> Option<Time> {
        (self.outages.iter())
            .map(|&(end, duration)| {
                (time + duration + OUTAGE_MARGIN).min(end + MAX_REPEAT_DURATION)
            })
            .max()
            .filter(|deadline| *deadline > time)
    }

    /// Returns the longest time between two landmarks that have a gap between them.
    pub fn find_longest_gap(&self) -> Option<Duration> {
        (self.history.iter().zip(self.history.iter().skip(1)))
            .filter(|(_, earlier)| earlier.precedes_gap)
            .map(|(later, earlier)| later.sealed_at - earlier.sealed_at)
            .max()
    }

    /// Returns whether `chunks`, each with its position, have the newest landmark at its position.
    /// Returns `None` if they do not cover that position.
    pub fn compare_newest<'a>(
        &self,
        mut chunks: impl Iterator<Item = (u64, &'a [u8])>,
    ) -> Option<bool> {
        let newest = self.history.front()?;
        chunks.find_map(|(position, bytes)| newest.compare_with(position, bytes))
    }

    /// If `chunks` of another timeline contain played packets, converts the landmarks to its positions.
    pub fn align_with<'a>(
        &mut self,
        chunks: impl Iterator<Item = (u64, &'a [u8])>,
    ) -> Option<Alignment> {
        let (index, offset) = self.find_match(chunks)?;
        self.shift_positions(offset)?;
        let has_gap = self
            .history
            .range(..=index)
            .skip(1)
            .any(|packet| packet.precedes_gap);
        Some(Alignment {
            end_position: self.end_position,
            landmark_before_gap: has_gap.then_some(self.history[index].fingerprint),
        })
    }

    fn needs_payload_landmark(&self, sealed_at: Time, position: u64) -> bool {
        self.timestamp_played_at < Some(sealed_at - TIMESTAMP_TIMEOUT)
            && self.history.front().is_none_or(|newest| {
                newest.precedes_gap || position.abs_diff(newest.position) >= MIN_LANDMARK_DISTANCE
            })
    }

    /// Returns the index of the newest landmark that `chunks` contain, and the offset of its position.
    fn find_match<'a>(
        &self,
        chunks: impl Iterator<Item = (u64, &'a [u8])>,
    ) -> Option<(usize, i64)> {
        let newest_at = self.history.front()?.sealed_at;
        let fingerprints: HashMap<u64, Fingerprint> = chunks
            .flat_map(|(position, bytes)| list_positioned_packets(position, bytes))
            .map(|(position, packet)| (position, Fingerprint::new(packet)))
            .collect();
        // A packet that recurs, as in a byte-exact loop or a still picture, identifies no position.
        let positions = index_unique_positions(
            (fingerprints.iter()).map(|(position, fingerprint)| (*fingerprint, *position)),
        );
        let played_positions = index_unique_positions(
            (self.history.iter()).map(|packet| (packet.fingerprint, packet.position)),
        );
        let mut recent = (self.history.iter().enumerate())
            .take_while(|(_, packet)| newest_at - packet.sealed_at <= MAX_REPEAT_DURATION);
        recent.find_map(|(index, PlayedPacket { fingerprint, .. })| {
            let offset =
                (*positions.get(fingerprint)?)?.wrapping_sub(played_positions[fingerprint]?) as i64;
            let is_contiguous = |packet: &&PlayedPacket| !packet.precedes_gap;
            let later = self.history.range(..=index).rev().take_while(is_contiguous);
            let earlier = self.history.range(index + 1..).take_while(is_contiguous);
            let mut neighbors = later
                .take(CONFIRMATION_COUNT)
                .chain(earlier.take(CONFIRMATION_COUNT));
            let is_contradicted = neighbors.any(|other| {
                (fingerprints.get(&other.position.wrapping_add_signed(offset)))
                    .is_some_and(|fingerprint| *fingerprint != other.fingerprint)
            });
            (!is_contradicted).then_some((index, offset))
        })
    }
}

impl PlayedPacket {
    /// Returns whether `bytes`, which start at `position`, have this packet, if they cover its position.
    fn compare_with(&self, position: u64, bytes: &[u8]) -> Option<bool> {
        let offset = usize::try_from(self.position.checked_sub(position)?).ok()?;
        Some(Fingerprint::new(split_packets(bytes.get(offset..)?).next()?) == self.fingerprint)
    }
}

pub(super) fn list_positioned_packets(
    position: u64,
    bytes: &[u8],
) -> impl Iterator<Item = (u64, Packet<'_>)> {
    (position..).step_by(PACKET_SIZE).zip(split_packets(bytes))
}

/// Maps each fingerprint to its position, or to `None` if it has several.
fn index_unique_positions(
    packets: impl Iterator<Item = (Fingerprint, u64)>,
) -> HashMap<Fingerprint, Option<u64>> {
    let mut positions = HashMap::new();
    for (fingerprint, position) in packets {
        (positions.entry(fingerprint))
            .and_modify(|known| *known = None)
            .or_insert(Some(position));
    }
    positions
}
