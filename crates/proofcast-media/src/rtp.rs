//! RTP (RFC 3550) header parsing and reordering.

use std::collections::{HashSet, VecDeque};
use std::time::Duration;
use web_time::Instant;

use crate::fingerprint::compute_fingerprint;

/// How long a datagram waits for a missing predecessor, at any bitrate.
const REORDER_TIMEOUT: Duration = Duration::from_millis(100);

/// Bounds the datagrams that wait: [`REORDER_TIMEOUT`] at 100 Mb/s.
const MAX_SLOT_COUNT: usize = 1024;

/// A datagram that skips more sequence numbers than this needs a second one to confirm the jump.
const MAX_DISTANCE: u16 = 32;

/// How long a datagram is recognized as a duplicate, or as one that was declared lost.
const HISTORY_DURATION: Duration = Duration::from_secs(5);

/// [`HISTORY_DURATION`] at 34 Mb/s.
const MAX_HISTORY_LENGTH: usize = 16_384;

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
    history: FingerprintHistory,
    released_payloads: Vec<u8>,
}

#[derive(Debug)]
struct HeldDatagram {
    ssrc: u32,
    sequence_number: u16,
    fingerprint: u64,
    arrival_time: Instant,
    payload: Vec<u8>,
}

impl ReorderBuffer {
    pub(crate) fn ssrc(&self) -> Option<u32> {
        self.ssrc
    }

    pub(crate) fn push(&mut self, datagram: &RtpDatagram<'_>, now: Instant) {
        let RtpDatagram {
            ssrc,
            sequence_number,
            timestamp,
            payload,
        } = *datagram;
        let datagram = HeldDatagram {
            ssrc,
            sequence_number,
            fingerprint: compute_fingerprint((ssrc, sequence_number, timestamp, payload)),
            arrival_time: now,
            payload: payload.to_vec(),
        };
        self.history.expire_entries(now);
        if self.ssrc.is_none() {
            return self.restart_sequence(datagram, now);
        }
        let max_index = self.slots.len() + usize::from(MAX_DISTANCE);
        if self.ssrc == Some(ssrc) && self.get_slot_index(&datagram) <= max_index {
            self.restart_candidate = None;
            return self.insert_datagram(datagram);
        }
        // A restarted sender can reuse its SSRC and sequence numbers, but has other content.
        if self.history.contains(datagram.fingerprint)
            || self
                .history
                .contains(identify_lost_datagram(Some(ssrc), sequence_number))
        {
            return;
        }
        let is_predecessor = |candidate: &mut HeldDatagram| {
            let distance = sequence_number.wrapping_sub(candidate.sequence_number);
            candidate.ssrc == ssrc && (1..=MAX_DISTANCE).contains(&distance)
        };
        if let Some(first) = self.restart_candidate.take_if(is_predecessor) {
            self.restart_sequence(first, now);
            self.insert_datagram(datagram);
        } else {
            self.restart_candidate = Some(datagram);
        }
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

    fn restart_sequence(&mut self, first: HeldDatagram, now: Instant) {
        while !self.slots.is_empty() {
            self.release_slot(now);
        }
        self.ssrc = Some(first.ssrc);
        // The datagrams that `first` overtook are declared lost, so that they cause no second restart.
        self.next_sequence_number = first.sequence_number.wrapping_sub(MAX_DISTANCE);
        (0..MAX_DISTANCE).for_each(|_| self.release_slot(now));
        self.insert_datagram(first);
    }

    fn insert_datagram(&mut self, datagram: HeldDatagram) {
        let index = self.get_slot_index(&datagram);
        self.slots
            .resize_with(self.slots.len().max(index + 1), || None);
        self.slots[index].get_or_insert(datagram);
    }

    fn release_slot(&mut self, now: Instant) {
        let fingerprint = match self.slots.pop_front().flatten() {
            Some(datagram) => {
                self.released_payloads.extend(datagram.payload);
                datagram.fingerprint
            }
            None => identify_lost_datagram(self.ssrc, self.next_sequence_number),
        };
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

/// The fingerprints of the last [`HISTORY_DURATION`].
#[derive(Debug, Default)]
struct FingerprintHistory {
    fingerprints: HashSet<u64>,
    insertions: VecDeque<(Instant, u64)>,
}

impl FingerprintHistory {
    fn contains(&self, fingerprint: u64) -> bool {
        self.fingerprints.contains(&fingerprint)
    }

    fn insert(&mut self, fingerprint: u64, now: Instant) {
        if self.fingerprints.insert(fingerprint) {
            self.insertions.push_back((now, fingerprint));
        }
    }

    fn expire_entries(&mut self, now: Instant) {
        while let Some(&(time, fingerprint)) = self.insertions.front()
            && (now >= time + HISTORY_DURATION || self.insertions.len() > MAX_HISTORY_LENGTH)
        {
            self.insertions.pop_front();
            self.fingerprints.remove(&fingerprint);
        }
    }
}

fn identify_lost_datagram(ssrc: Option<u32>, sequence_number: u16) -> u64 {
    compute_fingerprint((ssrc, sequence_number))
}
