//! Fills gaps in this process's feed from the feed of another process of the group.
//!
//! A suspected gap holds back sealing while the bytes on both sides of it are looked up at the other
//! process, which returns what it has between them. journal/feed-repair.md has the alternatives.

use std::collections::{BTreeMap, HashSet};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use proofcast_media::split_packets;
use serde::{Deserialize, Serialize};

use super::Splitter;
use super::alignment::Anchor;
use super::feed::{Feed, shift_position};
use super::replication::{MAX_SERVER_MESSAGE_SIZE, ServerMessage};
use crate::rate_limit::compute_send_duration;
use crate::time::millis;
use crate::{CHUNK_SIZE, PACKET_SIZE, Time};

/// A 4-bit continuity counter hides the loss of 16 datagrams, so a silence in which half as
/// much would have arrived is checked too. The rest can be part of the writes around it.
const SILENCE_SIZE: usize = 8 * CHUNK_SIZE;

/// A longer silence is always checked. It exceeds the frame interval at 15 Hz.
const MAX_SILENCE: Duration = millis(80);

/// A shorter one is not checked if it is within a quarter of one that was checked this recently,
/// because an encoder may write each frame at once. That one must have recurred, unlike a delay.
const USUAL_SILENCE_RETENTION: Duration = millis(500);
const MIN_USUAL_SILENCE_COUNT: u32 = 3;

/// Covers the skew between two feeds, plus the round trips of a reply in slow start.
const GAP_TIMEOUT: Duration = millis(400);

/// A request is repeated because the other feed may not have reached the gap's end yet.
const REQUEST_INTERVAL: Duration = millis(40);

/// After this many unanswered gaps in a row the feeds evidently differ, and sealing no longer waits.
const MAX_UNANSWERED_COUNT: u32 = 3;

/// Bounds the search for a loss that shows only at the next packet of a rare PID.
const MAX_LOOKBACK: Duration = millis(200);

/// Leaves room for the reply's other fields.
const MAX_REPLY_SIZE: u64 = MAX_SERVER_MESSAGE_SIZE as u64 - 1_024;

#[derive(Default)]
pub(super) struct FeedRepair {
    /// By PID, the continuity counter and the end position of its last packet.
    last_packets: BTreeMap<u16, (u8, u64)>,
    gap: Option<Gap>,
    /// The last short silence that was checked, and when it ended.
    usual_silence: (Duration, Time),
    /// How many checked silences in a row were about that long.
    usual_silence_count: u32,
    unanswered_count: u32,
}

/// One loss shows once in each affected PID and one reordering three times, so a gap widens until
/// it is answered.
struct Gap {
    /// The positions between which bytes may be missing or out of order.
    range: Range<u64>,
    expires_at: Time,
    pending_request: Option<(GapRequest, Time)>,
}

/// Asks for the bytes that belong in `range`. All positions are the requester's.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct GapRequest {
    range: Range<u64>,
    before: Anchor,
    after: Anchor,
}

impl FeedRepair {
    /// Notes the signs of loss in `packets`, which are about to be appended to `feed`.
    pub fn detect_gaps(&mut self, now: Time, feed: &Feed, packets: &[u8]) {
        let (first_position, last_arrival) =
            (feed.end_position(), feed.last_arrival().unwrap_or(now));
        let mut range = self
            .check_silence(now, now - last_arrival, feed.rate_kbps())
            .then_some(first_position..first_position);
        let positions = (first_position..).step_by(PACKET_SIZE);
        for (position, packet) in positions.zip(split_packets(packets)) {
            let Some(counter) = packet.continuity_counter() else {
                continue;
            };
            let entry = (counter, position + PACKET_SIZE as u64);
            if let Some((previous, previous_end)) = self.last_packets.insert(packet.pid(), entry)
                && counter != (previous + 1) % 16
            {
                let start = previous_end.max(feed.find_position(last_arrival - MAX_LOOKBACK));
                range = Some(range.map_or(start, |range| range.start.min(start))..position);
            }
        }
        if let Some(range) = range {
            let (start, expires_at) = (self.gap.take())
                .map_or((range.start, now + GAP_TIMEOUT), |gap| {
                    (gap.range.start, gap.expires_at)
                });
            self.gap = Some(Gap {
                range: start.min(range.start)..range.end,
                expires_at,
                pending_request: None,
            });
        }
    }

    /// Returns whether the `silence` that ends `now` may hide a loss.
    fn check_silence(&mut self, now: Time, silence: Duration, rate_kbps: f64) -> bool {
        if silence >= MAX_SILENCE {
            // An open gap has had its round trip, and the new one needs a timeout of its own.
            self.unanswered_count = self
                .unanswered_count
                .saturating_add(self.gap.take().is_some().into());
            return true;
        }
        let (usual_silence, ended_at) = self.usual_silence;
        let is_usual = self.usual_silence_count >= MIN_USUAL_SILENCE_COUNT
            && now - ended_at < USUAL_SILENCE_RETENTION
            && silence <= usual_silence * 5 / 4;
        let is_suspect = self.gap.is_none()
            && !is_usual
            && silence >= compute_send_duration(SILENCE_SIZE, rate_kbps as u32);
        if is_suspect {
            let is_similar = now - ended_at < USUAL_SILENCE_RETENTION * 2
                && silence.abs_diff(usual_silence) <= usual_silence / 4;
            self.usual_silence_count = if is_similar {
                self.usual_silence_count.saturating_add(1)
            } else {
                1
            };
            self.usual_silence = (silence, now);
        }
        is_suspect
    }
}

impl GapRequest {
    /// Returns `None` while `feed` has only padding on one side of `range`.
    fn new(feed: &Feed, range: Range<u64>) -> Option<Self> {
        Some(Self {
            before: feed.create_anchor_before(range.start)?,
            after: feed.create_anchor_after(range.end)?,
            range,
        })
    }
}

impl Splitter {
    /// Returns the position up to which the feed may be sealed.
    pub(super) fn get_sealable_position(&self) -> u64 {
        let repair = &self.feed_repair;
        let is_waiting = repair.unanswered_count < MAX_UNANSWERED_COUNT
            && self.list_heartbeats(self.next_tick_at).next().is_some();
        (repair.gap.as_ref().filter(|_| is_waiting))
            .map_or(self.feed.end_position(), |gap| gap.range.start)
    }

    /// Asks the other processes about the gap, if that is due.
    pub(super) fn request_gap(&mut self, now: Time) -> Option<()> {
        self.feed_repair.gap.as_ref()?;
        let sealed_position = self.get_sealed_position();
        let server_indices: Vec<_> = self.list_heartbeats(now).map(|(index, _)| index).collect();
        let repair = &mut self.feed_repair;
        if repair.gap.take_if(|gap| now >= gap.expires_at).is_some() && !server_indices.is_empty() {
            repair.unanswered_count = repair.unanswered_count.saturating_add(1);
        }
        let gap = repair.gap.as_mut().filter(|gap| {
            (gap.pending_request.as_ref())
                .is_none_or(|(_, sent_at)| now - *sent_at >= REQUEST_INTERVAL)
        })?;
        let request = GapRequest::new(
            &self.feed,
            sealed_position.clamp(gap.range.start, gap.range.end)..gap.range.end,
        )?;
        gap.pending_request = Some((request.clone(), now));
        self.send_to_servers(
            server_indices,
            &ServerMessage::GapRequest(Box::new(request)),
        );
        Some(())
    }

    pub(super) fn handle_gap_request(
        &mut self,
        server_index: usize,
        request: Box<GapRequest>,
    ) -> Option<()> {
        let start = (request.range.start).wrapping_sub(self.feed.find_offset([&request.before])?);
        let end = (request.range.end).wrapping_sub(self.feed.find_offset([&request.after])?);
        let is_buffered =
            start >= self.feed.find_position(Time::MIN) && end <= self.feed.end_position();
        let length = end
            .checked_sub(start)
            .filter(|length| is_buffered && *length <= MAX_REPLY_SIZE)?;
        let packets = self.feed.copy_bytes(start, length as usize).into();
        self.send_to_servers(
            [server_index],
            &ServerMessage::GapReply { request, packets },
        );
        Some(())
    }

    pub(super) fn handle_gap_reply(&mut self, request: &GapRequest, packets: Bytes) -> Option<()> {
        let sealed_position = self.get_sealed_position();
        let (repair, range) = (&mut self.feed_repair, request.range.clone());
        (repair.gap.as_ref()?.pending_request.as_ref())
            .filter(|(pending, _)| pending == request)?;
        if range.start < sealed_position.max(self.feed.find_position(Time::MIN))
            || !packets.len().is_multiple_of(PACKET_SIZE)
        {
            return None;
        }
        let own_packets = self
            .feed
            .copy_bytes(range.start, (range.end - range.start) as usize);
        if packets != own_packets {
            // The other feed may have a loss of its own here, so only duplicates may disappear.
            let mut removed: HashSet<_> = own_packets.chunks(PACKET_SIZE).collect();
            let earlier_packets = (self.feed.iterate_packets())
                .map_while(|(end, packet)| (end <= range.start).then_some(packet));
            (packets.chunks(PACKET_SIZE).chain(earlier_packets)).find(|packet| {
                removed.remove(packet);
                removed.is_empty()
            })?;
            for (_, end) in repair.last_packets.values_mut() {
                *end = shift_position(*end, &range, packets.len());
            }
            self.output.counters.repaired_feed_byte_count +=
                packets.len().saturating_sub(own_packets.len()) as u64;
            self.feed.replace_bytes(range, packets);
        }
        repair.gap = None;
        repair.unanswered_count = 0;
        Some(())
    }

    fn get_sealed_position(&self) -> u64 {
        (self.tenure.as_ref()).map_or(0, |tenure| tenure.resume_point.feed_position)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_recurring_silence_goes_unchecked() {
        let mut repair = FeedRepair::default();
        let silences = [
            (100, 66),
            (500, 60),
            (2_000, 40),
            (2_040, 40),
            (2_080, 40),
            (2_120, 40),
        ];
        let checks = silences.map(|(ended_ms, silence_ms)| {
            repair.check_silence(Time::ZERO + millis(ended_ms), millis(silence_ms), 4_000.0)
        });
        assert_eq!(checks, [true, true, true, true, true, false]);
    }
}
