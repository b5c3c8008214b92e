//! Removes the datagrams of a plain UDP feed that the network has duplicated.
//!
//! Equal bytes do not prove a duplicate, because padding, still pictures and loops repeat too. The
//! continuity counters decide: after a duplicate, the feed continues as if it had not arrived. A feed
//! without continuity errors therefore loses nothing.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;
use web_time::Instant;

use crate::fingerprint::{FingerprintHistory, compute_fingerprint};
use crate::framer::find_sync_candidate;
use crate::packet::{PACKET_SIZE, decode_continuity_counter};

/// The longest delay of a duplicate. The history is longer, so that no part of a loop with about this
/// period counts as new.
const MAX_DUPLICATE_DELAY: Duration = Duration::from_secs(3);

/// How long a repeated datagram waits for a new one that shows whether it is a duplicate.
const HOLD_TIMEOUT: Duration = Duration::from_millis(100);

/// [`HOLD_TIMEOUT`] of full datagrams at 50 Mb/s.
const MAX_HELD_COUNT: usize = 512;

/// Passes datagrams on in their order. Only one that repeats recent bytes causes a delay.
#[derive(Debug, Default)]
pub(crate) struct DuplicateFilter {
    queue: VecDeque<QueuedDatagram>,
    /// The passed datagrams that have continuity counters.
    history: FingerprintHistory,
    packet_history: FingerprintHistory,
    last_fingerprint: Option<u64>,
    counters: ContinuityState,
    /// The history index of the latest duplicate's original, and the arrival time of that duplicate.
    last_duplicate: Option<(u64, Instant)>,
    /// Whether only repeats have arrived for [`HOLD_TIMEOUT`].
    is_looping: bool,
    duplicate_count: usize,
}

#[derive(Debug)]
struct QueuedDatagram {
    bytes: Vec<u8>,
    fingerprint: u64,
    arrival_time: Instant,
    packets: Vec<CountedPacket>,
    /// Whether two adjacent packets have the same payload.
    has_filler: bool,
    /// The offset of the first packet that begins in `bytes`.
    sync_offset: usize,
    partial_header: Option<PartialHeader>,
}

/// The 1 to 3 bytes of a packet header with which a datagram ends.
#[derive(Clone, Debug)]
struct PartialHeader {
    bytes: Vec<u8>,
    /// The count of bytes from the end of the datagram to the next packet.
    remaining_size: usize,
}

impl PartialHeader {
    /// Returns the PID and continuity counter, if `datagram` has the alignment to complete the header.
    fn decode_counter(&self, datagram: &QueuedDatagram) -> Option<(u16, u8)> {
        if datagram.sync_offset != self.remaining_size.min(datagram.bytes.len()) {
            return None;
        }
        let packet = [&self.bytes[..], &datagram.bytes[..datagram.sync_offset]].concat();
        decode_continuity_counter(*packet.first_chunk()?)
    }
}

/// A packet that begins in a datagram and advances its continuity counter.
#[derive(Debug)]
struct CountedPacket {
    pid: u16,
    counter: u8,
    /// `None` if it ends in the next datagram.
    fingerprint: Option<u64>,
}

impl DuplicateFilter {
    pub(crate) fn push_datagram(&mut self, bytes: &[u8], now: Instant) {
        let (offset, stride) = find_sync_candidate(bytes);
        let packets = bytes[offset..].chunks(stride).filter_map(|packet| {
            let (pid, counter) = decode_continuity_counter(*packet.first_chunk()?)?;
            Some(CountedPacket {
                pid,
                counter,
                fingerprint: packet.get(..PACKET_SIZE).map(compute_fingerprint),
            })
        });
        let payloads = bytes[offset..]
            .chunks(stride)
            .filter_map(|packet| packet.get(4..PACKET_SIZE));
        let has_filler = payloads
            .clone()
            .zip(payloads.skip(1))
            .any(|(first, second)| first == second);
        let partial_header = bytes[offset..]
            .chunks(stride)
            .next_back()
            .filter(|packet| packet.len() < 4)
            .map(|packet| PartialHeader {
                bytes: packet.to_vec(),
                remaining_size: stride - packet.len(),
            });
        self.packet_history.expire_entries(now);
        self.history.expire_entries(now);
        self.queue.push_back(QueuedDatagram {
            bytes: bytes.to_vec(),
            fingerprint: compute_fingerprint(bytes),
            arrival_time: now,
            packets: packets.collect(),
            has_filler,
            sync_offset: offset,
            partial_header,
        });
    }

    /// Returns the next datagram that is known not to be a duplicate.
    pub(crate) fn poll_datagram(&mut self, now: Instant) -> Option<Vec<u8>> {
        loop {
            let first = self.queue.front()?;
            let entry = self.history.get_entry(first.fingerprint);
            if let Some(original) = entry
                && first.arrival_time < original.time + MAX_DUPLICATE_DELAY
                && self.detect_duplicate(original.index, now)?
            {
                self.last_duplicate = Some((original.index, self.queue.pop_front()?.arrival_time));
                self.duplicate_count += 1;
                continue;
            }
            let datagram = self.queue.pop_front()?;
            if !datagram.packets.is_empty() {
                self.is_looping &= !self.has_new_packet(&datagram);
                for fingerprint in datagram
                    .packets
                    .iter()
                    .filter_map(|packet| packet.fingerprint)
                {
                    self.packet_history
                        .insert(fingerprint, datagram.arrival_time);
                }
                self.history
                    .insert(datagram.fingerprint, datagram.arrival_time);
                self.last_fingerprint = Some(datagram.fingerprint);
            }
            self.counters.record_datagram(&datagram);
            return Some(datagram.bytes);
        }
    }

    /// Returns the count of removed datagrams, and resets it.
    pub(crate) fn take_duplicate_count(&mut self) -> usize {
        std::mem::take(&mut self.duplicate_count)
    }

    fn has_new_packet(&self, datagram: &QueuedDatagram) -> bool {
        let mut fingerprints = datagram
            .packets
            .iter()
            .filter_map(|packet| packet.fingerprint);
        !self.history.contains(datagram.fingerprint)
            && fingerprints.any(|fingerprint| !self.packet_history.contains(fingerprint))
    }

    /// Returns whether `pids` have no continuity error from the first queued datagram to `last_index`.
    fn is_queue_continuous(&self, last_index: usize, pids: &[u16]) -> bool {
        let mut counters = self.counters.clone();
        (0..last_index).all(|index| {
            counters.record_datagram(&self.queue[index]);
            counters.check_datagram(&self.queue[index + 1], pids) != Continuity::Broken
        })
    }

    /// Returns whether the first queued datagram, which repeats the history's entry `original_index`,
    /// is a duplicate, or `None` while that is undecided.
    fn detect_duplicate(&mut self, original_index: u64, now: Instant) -> Option<bool> {
        let repeat = self.queue.front()?;
        let pids = Vec::from_iter(self.counters.list_counting_pids(repeat));
        // A path that duplicates everything delivers its copies in order.
        let follows_duplicate = self.last_duplicate.is_some_and(|(index, time)| {
            original_index == index + 1 && repeat.arrival_time < time + HOLD_TIMEOUT
        });
        if pids.is_empty() {
            return Some(false);
        }
        let continuity = self.counters.check_datagram(repeat, &pids);
        if (follows_duplicate && continuity != Continuity::Advancing)
            || (self.last_fingerprint == Some(repeat.fingerprint)
                && continuity == Continuity::Broken)
        {
            return Some(true);
        }
        if self.is_looping {
            return Some(false);
        }
        let successor_index = self.queue.iter().position(|datagram| {
            self.has_new_packet(datagram)
                && datagram
                    .packets
                    .iter()
                    .any(|packet| pids.contains(&packet.pid))
        });
        let Some(index) = successor_index else {
            if now < repeat.arrival_time + HOLD_TIMEOUT && self.queue.len() <= MAX_HELD_COUNT {
                return None;
            }
            self.is_looping = !follows_duplicate
                && !self
                    .queue
                    .iter()
                    .any(|datagram| self.has_new_packet(datagram));
            return Some(follows_duplicate);
        };
        // After a loss, filler would fit again if the rest of its counter cycle were dropped.
        if repeat.has_filler && self.is_queue_continuous(index, &pids) {
            return Some(false);
        }
        let mut counters = self.counters.clone();
        for datagram in self.queue.range(..index) {
            if counters.check_datagram(datagram, &pids) != Continuity::Broken {
                counters.record_datagram(datagram);
            }
        }
        if counters.check_datagram(&self.queue[index], &pids) != Continuity::Broken {
            return Some(continuity == Continuity::Broken);
        }
        // Filler before a splice or the seam of a loop can give the same counters.
        let may_be_splice = repeat.has_filler && continuity != Continuity::Broken;
        let follows_output =
            self.counters.check_datagram(&self.queue[index], &pids) == Continuity::Advancing;
        Some(follows_duplicate || (follows_output && !may_be_splice))
    }
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Continuity {
    Advancing,
    /// A muxer may send a packet twice in a row (ISO/IEC 13818-1, section 2.4.3.3).
    Repeating,
    Broken,
}

/// The latest packet of each PID.
#[derive(Clone, Debug, Default)]
struct ContinuityState {
    pids: BTreeMap<u16, PidState>,
    partial_header: Option<PartialHeader>,
}

#[derive(Clone, Copy, Debug)]
struct PidState {
    counter: u8,
    /// Some muxers never advance a counter, which then shows nothing.
    has_advanced: bool,
}

impl ContinuityState {
    /// Returns the PID and continuity counter of each header that ends in `datagram`.
    fn list_counters<'a>(
        &self,
        datagram: &'a QueuedDatagram,
    ) -> impl Iterator<Item = (u16, u8)> + use<'a> {
        let completed =
            (self.partial_header.as_ref()).and_then(|header| header.decode_counter(datagram));
        completed.into_iter().chain(
            datagram
                .packets
                .iter()
                .map(|packet| (packet.pid, packet.counter)),
        )
    }

    fn record_datagram(&mut self, datagram: &QueuedDatagram) {
        for (pid, counter) in self.list_counters(datagram) {
            let has_advanced = (self.pids.get(&pid)).is_some_and(|state| {
                state.has_advanced || state.check_counter(counter) == Continuity::Advancing
            });
            self.pids.insert(
                pid,
                PidState {
                    counter,
                    has_advanced,
                },
            );
        }
        self.partial_header.clone_from(&datagram.partial_header);
    }

    fn list_counting_pids(&self, datagram: &QueuedDatagram) -> impl Iterator<Item = u16> {
        (datagram.packets.iter().map(|packet| packet.pid))
            .filter(|pid| self.pids.get(pid).is_some_and(|state| state.has_advanced))
    }

    /// Returns the worst continuity with which one of the recorded `pids` begins in `datagram`.
    fn check_datagram(&self, datagram: &QueuedDatagram, pids: &[u16]) -> Continuity {
        let results = pids.iter().filter_map(|pid| {
            let (_, counter) = self
                .list_counters(datagram)
                .find(|(other, _)| other == pid)?;
            Some(self.pids[pid].check_counter(counter))
        });
        results.max().unwrap_or(Continuity::Advancing)
    }
}

impl PidState {
    fn check_counter(self, counter: u8) -> Continuity {
        match counter.wrapping_sub(self.counter) & 0x0f {
            0 => Continuity::Repeating,
            1 => Continuity::Advancing,
            _ => Continuity::Broken,
        }
    }
}
