//! RTP (RFC 3550) header parsing and reordering.

use std::collections::VecDeque;
use std::time::Duration;
use web_time::Instant;

use crate::fingerprint::{FingerprintHistory, HISTORY_DURATION, compute_fingerprint};

/// How long a datagram waits for a missing predecessor, at any bitrate.
const REORDER_TIMEOUT: Duration = Duration::from_millis(100);

/// Bounds the datagrams that wait, and the step of the sequence number within one stream. It is
/// [`REORDER_TIMEOUT`] at 45 Mb/s in datagrams of one packet, and `MAX_DROPOUT` of RFC 3550.
const MAX_SLOT_COUNT: usize = 3_000;

/// A datagram that skips more sequence numbers than this needs a second one to confirm the jump.
const MAX_DISTANCE: u16 = 32;

/// The RTP clock rate of MPEG-TS (RFC 2250).
const TICKS_PER_SECOND: u64 = 90_000;

/// How a datagram relates to the RTP stream that has been received so far.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RtpRelation {
    /// The stream has had the same datagram.
    Duplicate,
    /// The stream has had other content under its sequence number, or has distant timestamps around it.
    Conflicting,
    /// The stream has continued without it, or it is the stream's RTCP.
    Obsolete,
    /// Later datagrams are waiting for its sequence number.
    Missing,
    /// Its sequence number follows the highest so far.
    Next,
    /// Its sequence number is further ahead.
    Ahead,
    /// It is not RTP, or has another SSRC or a distant sequence number.
    Unrelated,
}

/// A datagram whose first bytes are a well-formed RTP header.
pub(crate) struct RtpDatagram<'a> {
    pub(crate) ssrc: u32,
    pub(crate) sequence_number: u16,
    timestamp: u32,
    pub(crate) payload: &'a [u8],
}

impl<'a> RtpDatagram<'a> {
    /// Accepts any payload type, because encoders use dynamic types as well as the assigned 33.
    pub(crate) fn parse(datagram: &'a [u8]) -> Option<Self> {
        let (header, remaining) = datagram.split_first_chunk::<12>()?;
        if header[0] >> 6 != 2 {
            return None;
        }
        let has_padding = header[0] & 0x20 != 0;
        let has_extension = header[0] & 0x10 != 0;
        let csrc_count = usize::from(header[0] & 0x0f);

        let mut payload = remaining.get(4 * csrc_count..)?;
        if has_extension {
            let (&[_, _, high, low], extension) = payload.split_first_chunk()?;
            payload = extension.get(4 * usize::from(u16::from_be_bytes([high, low]))..)?;
        }
        if has_padding {
            payload = &payload[..payload.len().checked_sub(usize::from(*payload.last()?))?];
        }
        Some(Self {
            ssrc: u32::from_be_bytes(*header.last_chunk()?),
            sequence_number: u16::from_be_bytes([header[2], header[3]]),
            timestamp: u32::from_be_bytes(*header[4..].first_chunk()?),
            payload,
        })
    }

    fn compute_fingerprint(&self) -> u64 {
        compute_fingerprint((
            self.ssrc,
            self.sequence_number,
            self.timestamp,
            self.payload,
        ))
    }
}

/// Whether `datagram` is an RTCP packet from `ssrc`, which may share the port (RFC 5761).
pub(crate) fn is_rtcp(datagram: &[u8], ssrc: u32) -> bool {
    matches!(datagram, [0x80..=0xbf, 192..=223, _, _, body @ ..] if body.starts_with(&ssrc.to_be_bytes()))
}

/// Restores sequence order, and drops duplicates and datagrams that arrive after their timeout.
/// Datagrams that arrive in order are not delayed.
#[derive(Debug, Default)]
pub(crate) struct ReorderBuffer {
    ssrc: Option<u32>,
    next_sequence_number: u16,
    /// Indexed by the distance from `next_sequence_number`.
    slots: VecDeque<Option<HeldDatagram>>,
    /// A datagram outside the sequence. It begins a new one if the next datagram follows it.
    restart_candidate: Option<HeldDatagram>,
    /// The sequence number, timestamp and arrival time with which the sequence began.
    sequence_start: Option<(u16, u32, Instant)>,
    /// The timestamp of the last released datagram.
    released_timestamp: u32,
    /// The content of each released datagram, and the number of each lost one.
    history: FingerprintHistory,
    /// The numbers of both.
    number_history: FingerprintHistory,
    last_redundant_arrival_time: Option<Instant>,
    lost_count: usize,
    released_payloads: Vec<u8>,
}

#[derive(Debug)]
struct HeldDatagram {
    ssrc: u32,
    sequence_number: u16,
    timestamp: u32,
    fingerprint: u64,
    arrival_time: Instant,
    payload: Vec<u8>,
}

impl ReorderBuffer {
    pub(crate) fn ssrc(&self) -> Option<u32> {
        self.ssrc
    }

    pub(crate) fn push(&mut self, datagram: &RtpDatagram<'_>, now: Instant) {
        let relation = self.classify_datagram(datagram, now);
        let RtpDatagram {
            ssrc,
            sequence_number,
            timestamp,
            payload,
        } = *datagram;
        let datagram = HeldDatagram {
            ssrc,
            sequence_number,
            timestamp,
            fingerprint: datagram.compute_fingerprint(),
            arrival_time: now,
            payload: payload.to_vec(),
        };
        if self.ssrc.is_none() {
            return self.restart_sequence(datagram, now);
        }
        let max_index = self.slots.len() + usize::from(MAX_DISTANCE);
        if self.ssrc == Some(ssrc) && self.get_slot_index(&datagram) <= max_index {
            self.restart_candidate = None;
            return self.insert_datagram(datagram);
        }
        // A restarted sender can reuse its SSRC and sequence numbers, but has other content.
        if matches!(relation, RtpRelation::Duplicate | RtpRelation::Obsolete) {
            return;
        }
        let is_predecessor = |candidate: &mut HeldDatagram| {
            let distance = sequence_number.wrapping_sub(candidate.sequence_number);
            candidate.ssrc == ssrc && (1..=MAX_DISTANCE).contains(&distance)
        };
        if let Some(first) = self.restart_candidate.take_if(is_predecessor) {
            if self.ssrc == Some(ssrc) && self.get_slot_index(&first) < MAX_SLOT_COUNT {
                self.insert_after_gap(first, now);
            } else {
                self.restart_sequence(first, now);
            }
            self.insert_datagram(datagram);
        } else {
            self.restart_candidate = Some(datagram);
        }
    }

    /// Classifies a `datagram` from another address. If it is the next of the
    /// sequence, that path may fill the next gap, and therefore counts as redundant.
    pub(crate) fn classify_other_path(
        &mut self,
        datagram: &RtpDatagram<'_>,
        now: Instant,
    ) -> RtpRelation {
        let relation = self.classify_datagram(datagram, now);
        if relation == RtpRelation::Next {
            self.last_redundant_arrival_time = Some(now);
        }
        match relation {
            RtpRelation::Missing if !self.has_similar_timestamp(datagram) => {
                RtpRelation::Conflicting
            }
            _ => relation,
        }
    }

    /// Awaits the gap before `next` if `held`, the latest datagram from another address, lies in it.
    /// That address has then stopped where this one continues, which a second sender would not. It
    /// also confirms the jump.
    pub(crate) fn expect_gap_repair(&mut self, held: &RtpDatagram<'_>, next: &RtpDatagram<'_>) {
        let [held_index, next_index] = [held, next].map(|datagram| {
            usize::from((datagram.sequence_number).wrapping_sub(self.next_sequence_number))
        });
        if [held.ssrc, next.ssrc].map(Some) == [self.ssrc; 2]
            && held_index < next_index
            && (self.slots.len()..MAX_SLOT_COUNT).contains(&next_index)
        {
            self.slots.resize_with(next_index, || None);
        }
    }

    /// Each sender selects its first timestamp at random, so another one rarely has those of the stream.
    fn has_similar_timestamp(&self, datagram: &RtpDatagram<'_>) -> bool {
        let held_timestamps = self.slots.iter().flatten().map(|held| held.timestamp);
        (std::iter::once(self.released_timestamp).chain(held_timestamps)).any(|timestamp| {
            let distance = timestamp.wrapping_sub(datagram.timestamp).cast_signed();
            u64::from(distance.unsigned_abs()) <= HISTORY_DURATION.as_secs() * TICKS_PER_SECOND
        })
    }

    /// Also notes whether `datagram` shows that the stream has a redundant path.
    fn classify_datagram(&mut self, datagram: &RtpDatagram<'_>, now: Instant) -> RtpRelation {
        self.history.expire_entries(now);
        self.number_history.expire_entries(now);
        let fingerprint = datagram.compute_fingerprint();
        let number_fingerprint =
            identify_lost_datagram(Some(datagram.ssrc), datagram.sequence_number);
        let index = if self.ssrc == Some(datagram.ssrc) {
            (datagram
                .sequence_number
                .wrapping_sub(self.next_sequence_number))
            .into()
        } else {
            usize::MAX
        };
        let relation = match self.slots.get(index) {
            _ if self.history.contains(fingerprint) => RtpRelation::Duplicate,
            Some(Some(held)) if held.fingerprint == fingerprint => RtpRelation::Duplicate,
            Some(Some(_)) => RtpRelation::Conflicting,
            Some(None) => RtpRelation::Missing,
            None if self.history.contains(number_fingerprint) => RtpRelation::Obsolete,
            None if self.number_history.contains(number_fingerprint) => RtpRelation::Conflicting,
            None if index == self.slots.len() => RtpRelation::Next,
            None if index < MAX_SLOT_COUNT => RtpRelation::Ahead,
            None if self.precedes_sequence_start(datagram, now) => RtpRelation::Obsolete,
            None => RtpRelation::Unrelated,
        };
        if matches!(relation, RtpRelation::Duplicate | RtpRelation::Obsolete) {
            self.last_redundant_arrival_time = Some(now);
        }
        relation
    }

    /// Returns the count of datagrams that were declared lost, and resets it.
    pub(crate) fn take_lost_count(&mut self) -> usize {
        std::mem::take(&mut self.lost_count)
    }

    /// Returns the concatenated payloads that are in order or have timed out at `now`.
    pub(crate) fn take_payloads(&mut self, now: Instant) -> Vec<u8> {
        let is_overdue = |slot: &Option<HeldDatagram>| {
            slot.as_ref()
                .is_some_and(|datagram| now >= datagram.arrival_time + REORDER_TIMEOUT)
        };
        let overdue_count = self
            .slots
            .iter()
            .rposition(is_overdue)
            .map_or(0, |index| index + 1);
        let max_slot_count = MAX_SLOT_COUNT.min(self.slots.len() - overdue_count);
        while self.slots.len() > max_slot_count || matches!(self.slots.front(), Some(Some(_))) {
            self.release_slot(now);
        }
        std::mem::take(&mut self.released_payloads)
    }

    /// A slower path still delivers what was sent before the first datagram of the sequence.
    fn precedes_sequence_start(&self, datagram: &RtpDatagram<'_>, now: Instant) -> bool {
        self.sequence_start
            .is_some_and(|(sequence_number, timestamp, arrival_time)| {
                let age_ticks = u64::from(timestamp.wrapping_sub(datagram.timestamp));
                self.ssrc == Some(datagram.ssrc)
                    && now < arrival_time + HISTORY_DURATION
                    && sequence_number
                        .wrapping_sub(datagram.sequence_number)
                        .cast_signed()
                        > 0
                    && (1..=HISTORY_DURATION.as_secs() * TICKS_PER_SECOND).contains(&age_ticks)
            })
    }

    /// Only a redundant path can fill a gap over [`MAX_DISTANCE`], so without one it is not awaited.
    fn insert_after_gap(&mut self, datagram: HeldDatagram, now: Instant) {
        if (self.last_redundant_arrival_time).is_none_or(|time| now >= time + HISTORY_DURATION) {
            (0..self.get_slot_index(&datagram)).for_each(|_| self.release_slot(now));
        }
        self.insert_datagram(datagram);
    }

    fn restart_sequence(&mut self, first: HeldDatagram, now: Instant) {
        while !self.slots.is_empty() {
            self.release_slot(now);
        }
        self.ssrc = Some(first.ssrc);
        // The datagrams that `first` overtook are declared lost, so that they cause no second restart.
        for distance in 1..=MAX_DISTANCE {
            let sequence_number = first.sequence_number.wrapping_sub(distance);
            self.history
                .insert(identify_lost_datagram(self.ssrc, sequence_number), now);
        }
        self.next_sequence_number = first.sequence_number;
        self.sequence_start = Some((first.sequence_number, first.timestamp, now));
        self.insert_datagram(first);
    }

    fn insert_datagram(&mut self, datagram: HeldDatagram) {
        let index = self.get_slot_index(&datagram);
        self.slots
            .resize_with(self.slots.len().max(index + 1), || None);
        self.slots[index].get_or_insert(datagram);
    }

    fn release_slot(&mut self, now: Instant) {
        let number_fingerprint = identify_lost_datagram(self.ssrc, self.next_sequence_number);
        let fingerprint = match self.slots.pop_front().flatten() {
            Some(datagram) => {
                self.released_payloads.extend(datagram.payload);
                self.released_timestamp = datagram.timestamp;
                datagram.fingerprint
            }
            None => {
                self.lost_count += 1;
                number_fingerprint
            }
        };
        self.number_history.insert(number_fingerprint, now);
        self.history.insert(fingerprint, now);
        self.next_sequence_number = self.next_sequence_number.wrapping_add(1);
    }

    fn get_slot_index(&self, datagram: &HeldDatagram) -> usize {
        datagram
            .sequence_number
            .wrapping_sub(self.next_sequence_number)
            .into()
    }
}

fn identify_lost_datagram(ssrc: Option<u32>, sequence_number: u16) -> u64 {
    compute_fingerprint((ssrc, sequence_number))
}
