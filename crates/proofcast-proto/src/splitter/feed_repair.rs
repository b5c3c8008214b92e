//! Fills gaps in this process's feed from the feed of another process of the group.
//!
//! A suspected gap holds back sealing while the bytes on both sides of it are looked up at the other
//! process, which returns what it has between them. journal/feed-repair.md has the alternatives.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use proofcast_media::split_packets;
use serde::{Deserialize, Serialize};

use super::Splitter;
use super::alignment::Anchor;
use super::feed::Feed;
use super::replication::{MAX_SERVER_MESSAGE_SIZE, ServerMessage};

use crate::time::millis;
use crate::{PACKET_SIZE, Time};

/// A 4-bit continuity counter hides one loss in 16, so a silence of this length is checked too.
/// It exceeds the frame interval at 15 Hz.
const SILENCE_THRESHOLD: Duration = millis(80);

/// Covers the round trip between two hosts plus the skew between their feeds.
const GAP_TIMEOUT: Duration = millis(250);

/// A request is repeated because the other feed may not have reached the gap's end yet.
const REQUEST_INTERVAL: Duration = millis(40);

/// After this many unanswered gaps in a row the feeds evidently differ, and sealing no longer waits.
const MAX_UNANSWERED_COUNT: u32 = 3;

/// One loss shows once in each affected PID.
const MAX_GAP_COUNT: usize = 32;

/// Bounds the search for a loss that shows only at the next packet of a rare PID.
const MAX_LOOKBACK: Duration = millis(200);

/// Leaves room for the reply's other fields.
const MAX_REPLY_SIZE: u64 = MAX_SERVER_MESSAGE_SIZE as u64 - 1_024;

#[derive(Default)]
pub(super) struct FeedRepair {
    /// By PID, the continuity counter and the end position of its last packet.
    last_packets: BTreeMap<u16, (u8, u64)>,
    /// Oldest first. Only the first is requested, because its repair moves the others.
    gaps: VecDeque<Gap>,
    pending_request: Option<(GapRequest, Time)>,
    unanswered_count: u32,
}

struct Gap {
    /// The positions between which bytes may be missing.
    range: Range<u64>,
    expires_at: Time,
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
        let mut range =
            (now - last_arrival >= SILENCE_THRESHOLD).then_some(first_position..first_position);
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
        if let Some(range) = range.filter(|_| self.gaps.len() < MAX_GAP_COUNT) {
            self.gaps.push_back(Gap {
                range,
                expires_at: now + GAP_TIMEOUT,
            });
        }
    }

    fn remove_first_gap(&mut self) {
        self.gaps.pop_front();
        self.pending_request = None;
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
        (repair.gaps.iter().filter(|_| is_waiting))
            .fold(self.feed.end_position(), |position, gap| {
                position.min(gap.range.start)
            })
    }

    /// Asks the other processes about the oldest gap, if that is due.
    pub(super) fn request_gap(&mut self, now: Time) -> Option<()> {
        let sealed_position = self.get_sealed_position();
        let repair = &mut self.feed_repair;
        while let Some(gap) = repair.gaps.front()
            && (now >= gap.expires_at || gap.range.end < sealed_position)
        {
            repair.unanswered_count =
                (repair.unanswered_count).saturating_add(repair.pending_request.is_some().into());
            repair.remove_first_gap();
        }
        let is_due = (repair.pending_request.as_ref())
            .is_none_or(|(_, sent_at)| now - *sent_at >= REQUEST_INTERVAL);
        let range = &repair.gaps.front().filter(|_| is_due)?.range;
        let request = GapRequest::new(&self.feed, range.start.max(sealed_position)..range.end)?;
        let server_indices: Vec<_> = self.list_heartbeats(now).map(|(index, _)| index).collect();
        self.feed_repair.pending_request =
            (!server_indices.is_empty()).then(|| (request.clone(), now));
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

    pub(super) fn handle_gap_reply(
        &mut self,
        now: Time,
        request: &GapRequest,
        packets: Bytes,
    ) -> Option<()> {
        let sealed_position = self.get_sealed_position();
        let (repair, range) = (&mut self.feed_repair, request.range.clone());
        repair
            .pending_request
            .take_if(|(pending, _)| pending == request)?;
        repair.remove_first_gap();
        repair.unanswered_count = 0;
        let added_size = (packets.len() as u64).saturating_sub(range.end - range.start);
        let is_replaceable = range.start >= sealed_position.max(self.feed.find_position(Time::MIN));
        if added_size > 0 && is_replaceable && packets.len().is_multiple_of(PACKET_SIZE) {
            // A start at the gap's end may precede the new bytes, so it stays.
            let starts = repair.gaps.iter_mut().map(|gap| {
                gap.range.end += added_size;
                &mut gap.range.start
            });
            (starts.chain(repair.last_packets.values_mut().map(|(_, end)| end)))
                .filter(|position| **position > range.end)
                .for_each(|position| *position += added_size);
            self.feed.replace_bytes(range, packets);
            self.output.counters.repaired_feed_byte_count += added_size;
        }
        self.request_gap(now)
    }

    fn get_sealed_position(&self) -> u64 {
        (self.tenure.as_ref()).map_or(0, |tenure| tenure.resume_point.feed_position)
    }
}
