//! A window of numbered MPEG-TS packets that can be looked up by content.

use std::collections::hash_map::Entry;
use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use proofcast_media::{Packet, Timestamp};
use serde::{Deserialize, Serialize};

use proofcast_cluster::RETENTION;
use proofcast_proto::{Fingerprint, PACKET_SIZE, Time, millis};

/// Bounds the memory when an input delivers far above the supported bitrate.
const MAX_PACKET_COUNT: usize = (32 << 20) / PACKET_SIZE;

/// Keeps a byte position within the 63 bits that a manifest has for it.
const MAX_INDEX: u64 = 1 << 55;

/// About 50 kB, so that one batch per tick leaves room on a 100 Mb/s uplink.
const MAX_BATCH_LENGTH: usize = 4_096;

/// The standard allows 100 ms between two PCRs, and 700 ms between two PTSs.
const MAX_TIMESTAMP_INTERVAL: Duration = millis(1_000);

/// Holds the packets of the last [`RETENTION`] before its newest one. Times never decrease.
#[derive(Default)]
pub struct PacketLog {
    start_index: u64,
    packets: VecDeque<(LoggedPacket, Links)>,
    latest_indices: HashMap<Fingerprint, u64>,
    /// The time of the first packet, at which `media_time` was zero.
    started_at: Option<Time>,
    media_time: Duration,
    end_time: Option<Time>,
    last_timestamp_index: Option<u64>,
    last_start_point_index: Option<u64>,
    last_source_change_index: Option<u64>,
    last_loss_index: Option<u64>,
    /// Of every packet so far, expired ones included.
    pids: BTreeSet<u16>,
    /// The time of each PID's last packet with a timestamp.
    timestamp_times: BTreeMap<u16, Time>,
}

/// Relates a packet to those before it.
struct Links {
    /// To the previous packet of the same content, or 0.
    distance: u32,
    media_time: Duration,
}

#[derive(Clone)]
pub struct LoggedPacket {
    pub summary: PacketSummary,
    /// In a feed, the arrival. In the timeline, the instant from which the play deadline counts.
    pub time: Time,
    /// `None` for a packet that only another process has received, until it is fetched.
    pub payload: Option<Bytes>,
}

/// What processes tell each other of a packet, in 8% of its size.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub struct PacketSummary {
    pub fingerprint: Fingerprint,
    pub pid: u16,
    pub kind: PacketKind,
    pub boundary: Boundary,
    pub is_start_point: bool,
    /// The media time since the previous packet.
    pub step_ms: u32,
}

/// How well a packet identifies one position of a stream.
#[derive(Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum PacketKind {
    /// It has a PCR or a PTS, so it recurs only in a byte-exact loop.
    Timestamp(Timestamp),
    /// It recurs in filler and still pictures, and may be shared by two encoders.
    Payload,
    /// Padding or the start of a table.
    Recurring,
}

/// The evidence that packets are missing directly before a packet, in ascending order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Boundary {
    Clean,
    /// An unusual silence, in which a multiple of 16 packets may have been lost.
    Silence,
    /// A later packet has shown a loss that may lie here.
    Suspect,
    /// Packets are missing here or at one of the `suspect_count` preceding boundaries.
    Loss {
        suspect_count: u16,
    },
    /// The timeline continues with a feed that was not known to be a copy of its stream.
    SourceChange,
}

/// Consecutive packets of another process's log.
#[derive(Serialize, Deserialize)]
pub struct PacketBatch {
    first_index: u64,
    /// On the sender's clock.
    first_time: Time,
    /// Each with the microseconds since the previous one.
    summaries: Vec<(PacketSummary, u64)>,
}

impl LoggedPacket {
    pub fn get_timestamp(&self) -> Option<Timestamp> {
        match self.summary.kind {
            PacketKind::Timestamp(timestamp) => Some(timestamp),
            _ => None,
        }
    }

    /// Returns whether the packet follows an outage of its feed, whose last packet came at `previous_time`.
    pub fn follows_outage(&self, previous_time: Option<Time>) -> bool {
        self.summary.boundary != Boundary::Clean
            && previous_time.is_some_and(|time| self.time - time >= super::FEED_TIMEOUT)
    }
}

impl PacketLog {
    /// Removes every packet. The next has `start_index`, and follows one that was due at `end_time`.
    /// The stream keeps its PIDs, or a feed that shares only its audio would count as a lossy copy.
    pub fn restart_at(&mut self, start_index: u64, end_time: Option<Time>) {
        let time = end_time.or(self.end_time).unwrap_or_default();
        *self = Self {
            start_index: start_index.min(MAX_INDEX),
            started_at: self.started_at,
            media_time: self.media_time,
            end_time,
            timestamp_times: self.list_timestamp_pids().map(|pid| (pid, time)).collect(),
            ..Self::default()
        };
    }

    pub fn start_index(&self) -> u64 {
        self.start_index
    }

    pub fn end_index(&self) -> u64 {
        self.start_index + self.packets.len() as u64
    }

    /// The time of the newest packet.
    pub fn end_time(&self) -> Option<Time> {
        self.end_time
    }

    pub fn started_at(&self) -> Option<Time> {
        self.started_at
    }

    /// Of all packets so far.
    pub fn media_time(&self) -> Duration {
        self.media_time
    }

    /// Returns the media time that the log had reached at `time`, or at its oldest packet.
    pub fn get_media_time(&self, time: Time) -> Duration {
        let count = (self.packets).partition_point(|(packet, _)| packet.time <= time);
        (self.packets.get(count.saturating_sub(1)))
            .map_or(self.media_time, |(_, links)| links.media_time)
    }

    /// Yields the timestamps of the last second of media, newest first, each with the media time after it.
    pub fn list_last_timestamps(&self) -> impl Iterator<Item = (Timestamp, Duration)> {
        let count = (self.find_last_timestamp().and(self.last_timestamp_index))
            .map_or(0, |index| index + 1 - self.start_index);
        (self.packets.range(..count as usize).rev())
            .map(|(packet, links)| (packet, self.media_time - links.media_time))
            .take_while(|(_, tail)| *tail <= MAX_TIMESTAMP_INTERVAL)
            .filter_map(|(packet, tail)| Some((packet.get_timestamp()?, tail)))
    }

    /// Returns the last packet with a timestamp, unless the stream carries too few to rely on.
    pub fn find_last_timestamp(&self) -> Option<&LoggedPacket> {
        self.get_packet(self.last_timestamp_index?)
            .filter(|packet| Some(packet.time + MAX_TIMESTAMP_INTERVAL) >= self.end_time)
    }

    /// Yields the PIDs that currently carry timestamps.
    pub fn list_timestamp_pids(&self) -> impl Iterator<Item = u16> {
        (self.timestamp_times.iter())
            .filter(|(_, time)| Some(**time + MAX_TIMESTAMP_INTERVAL) >= self.end_time)
            .map(|(pid, _)| *pid)
    }

    /// Returns whether each of the four `window`s before `time` has a packet.
    pub fn is_steady_at(&self, time: Time, window: Duration) -> bool {
        (0..4).all(|index| {
            let end_time = time - window * index;
            self.has_packet_during(end_time - window..end_time)
        })
    }

    pub fn last_loss_index(&self) -> Option<u64> {
        self.last_loss_index
    }

    pub fn last_start_point_index(&self) -> Option<u64> {
        self.last_start_point_index
    }

    /// Returns the index and the time of the last start point that has not expired.
    pub fn get_last_start_point(&self) -> Option<(u64, Time)> {
        let index = self.last_start_point_index?;
        Some((index, self.get_packet(index)?.time))
    }

    /// Returns the index of the last [`Boundary::SourceChange`] that has not expired.
    pub fn find_last_source_change(&self) -> Option<u64> {
        (self.last_source_change_index).filter(|index| *index >= self.start_index)
    }

    pub fn has_carried_pid(&self, pid: u16) -> bool {
        self.pids.contains(&pid)
    }

    /// Returns whether a packet's time is in `times`.
    pub fn has_packet_during(&self, times: Range<Time>) -> bool {
        self.find_index(times.start) < self.find_index(times.end)
    }

    pub fn push_packet(&mut self, mut packet: LoggedPacket) {
        let (index, summary) = (self.end_index(), packet.summary);
        let time = packet.time.max(self.end_time.unwrap_or(packet.time));
        (packet.time, self.end_time) = (time, Some(time));
        if let Boundary::Loss { suspect_count } = summary.boundary {
            for (earlier, _) in self.packets.iter_mut().rev().take(suspect_count.into()) {
                earlier.summary.boundary = earlier.summary.boundary.max(Boundary::Suspect);
            }
        }
        if packet.get_timestamp().is_some() {
            self.last_timestamp_index = Some(index);
            self.timestamp_times.insert(summary.pid, time);
        }
        if summary.is_start_point {
            self.last_start_point_index = Some(index);
        }
        if summary.boundary == Boundary::SourceChange {
            self.last_source_change_index = Some(index);
        }
        if summary.boundary.is_loss() {
            self.last_loss_index = Some(index);
        }
        self.pids.insert(summary.pid);
        let previous_index = self.latest_indices.insert(summary.fingerprint, index);
        let distance = previous_index.map_or(0, |previous_index| index - previous_index);
        self.started_at.get_or_insert(time);
        self.media_time += millis(summary.step_ms.into());
        let links = Links {
            distance: distance as u32,
            media_time: self.media_time,
        };
        self.packets.push_back((packet, links));
        while self.packets.len() > MAX_PACKET_COUNT || time - self.packets[0].0.time > RETENTION {
            if let Some((oldest, _)) = self.packets.pop_front()
                && let Entry::Occupied(entry) =
                    self.latest_indices.entry(oldest.summary.fingerprint)
                && *entry.get() == self.start_index
            {
                entry.remove();
            }
            self.start_index += 1;
        }
    }

    /// Removes the packets from `end_index` on.
    pub fn truncate(&mut self, end_index: u64) {
        while self.end_index() > end_index
            && let Some((newest, _)) = self.packets.back()
        {
            let fingerprint = newest.summary.fingerprint;
            self.media_time -= millis(newest.summary.step_ms.into());
            let previous_index = self.list_occurrences(fingerprint).nth(1);
            match previous_index {
                Some(index) => self.latest_indices.insert(fingerprint, index),
                None => self.latest_indices.remove(&fingerprint),
            };
            self.packets.pop_back();
        }
        self.end_time = (self.packets.back().map(|(packet, _)| packet.time)).or(self.end_time);
        self.last_start_point_index
            .take_if(|index| *index >= end_index);
        self.last_loss_index.take_if(|index| *index >= end_index);
        self.last_source_change_index
            .take_if(|index| *index >= end_index);
    }

    pub fn get_packet(&self, index: u64) -> Option<&LoggedPacket> {
        self.get_entry(index).map(|(packet, _)| packet)
    }

    pub fn set_payload(&mut self, index: u64, payload: Bytes) {
        let offset = (index - self.start_index) as usize;
        self.packets[offset].0.payload = Some(payload);
    }

    /// Yields the packets from `index` on, or from the oldest one if that is later.
    pub fn iterate_from(&self, index: u64) -> impl Iterator<Item = (u64, &LoggedPacket)> {
        let index = index.clamp(self.start_index, self.end_index());
        let entries = self.packets.range((index - self.start_index) as usize..);
        (index..).zip(entries.map(|(packet, _)| packet))
    }

    /// Returns the index of the first packet whose time is at least `time`.
    pub fn find_index(&self, time: Time) -> u64 {
        self.start_index + (self.packets).partition_point(|(packet, _)| packet.time < time) as u64
    }

    /// Yields the indices of the packets with `fingerprint`, newest first.
    pub fn list_occurrences(&self, fingerprint: Fingerprint) -> impl Iterator<Item = u64> {
        std::iter::successors(self.latest_indices.get(&fingerprint).copied(), |index| {
            let distance = u64::from(self.get_entry(*index)?.1.distance);
            (1..=index - self.start_index)
                .contains(&distance)
                .then(|| index - distance)
        })
    }

    /// Returns the index of the packet with `fingerprint` if there is exactly one.
    pub fn find_unique(&self, fingerprint: Fingerprint) -> Option<u64> {
        let index = *self.latest_indices.get(&fingerprint)?;
        (self.get_entry(index)?.1.distance == 0).then_some(index)
    }

    /// Among the packets with `fingerprint` from `first_index` on, finds the one nearest to `time`.
    /// Returns its distance from `time`, and its index.
    pub fn find_nearest(
        &self,
        fingerprint: Fingerprint,
        first_index: u64,
        time: Time,
    ) -> Option<(Duration, u64)> {
        (self.list_occurrences(fingerprint))
            .take_while(|index| *index >= first_index)
            .filter_map(|index| {
                let packet_time = self.get_packet(index)?.time;
                Some(((packet_time - time).max(time - packet_time), index))
            })
            .min()
    }

    /// Returns the time between the last two packets with `fingerprint`.
    pub fn find_period(&self, fingerprint: Fingerprint) -> Option<Duration> {
        let mut packets =
            (self.list_occurrences(fingerprint)).filter_map(|index| self.get_packet(index));
        Some(packets.next()?.time - packets.next()?.time)
    }

    /// Returns whether `packet` identifies its position in this log.
    pub fn is_anchor(&self, packet: &LoggedPacket) -> bool {
        match packet.summary.kind {
            PacketKind::Timestamp(_) => true,
            PacketKind::Payload => self.find_unique(packet.summary.fingerprint).is_some(),
            PacketKind::Recurring => false,
        }
    }

    /// Returns the newest packet with `fingerprint`.
    pub fn find_packet(&self, fingerprint: Fingerprint) -> Option<&LoggedPacket> {
        self.get_packet(*self.latest_indices.get(&fingerprint)?)
    }

    pub fn find_payload(&self, fingerprint: Fingerprint) -> Option<&Bytes> {
        self.find_packet(fingerprint)?.payload.as_ref()
    }

    /// Concatenates the payloads at `indices`, up to the first that is missing.
    pub fn copy_payloads(&self, indices: Range<u64>) -> Vec<u8> {
        let payloads = indices.map_while(|index| self.get_packet(index)?.payload.as_deref());
        payloads.collect::<Vec<_>>().concat()
    }

    /// Returns the next packets from `cursor` on, and advances `cursor` past them.
    pub fn create_batch(&self, cursor: &mut u64) -> PacketBatch {
        let first_index = (*cursor).clamp(self.start_index, self.end_index());
        let first_time = (self.get_packet(first_index)).map_or(Time::ZERO, |packet| packet.time);
        let mut previous_time = first_time;
        let summaries: Vec<_> = (self.iterate_from(first_index).take(MAX_BATCH_LENGTH))
            .map(|(_, packet)| {
                let interval = packet.time - std::mem::replace(&mut previous_time, packet.time);
                (packet.summary, interval.as_micros() as u64)
            })
            .collect();
        *cursor = first_index + summaries.len() as u64;
        PacketBatch {
            first_index,
            first_time,
            summaries,
        }
    }

    fn get_entry(&self, index: u64) -> Option<&(LoggedPacket, Links)> {
        let offset = usize::try_from(index.checked_sub(self.start_index)?).ok()?;
        self.packets.get(offset)
    }
}

impl PacketSummary {
    pub fn new(packet: Packet) -> Self {
        let kind = if let Some(timestamp) = Timestamp::parse(packet) {
            PacketKind::Timestamp(timestamp)
        } else if packet.is_null() || packet.is_unit_start() {
            PacketKind::Recurring
        } else {
            PacketKind::Payload
        };

        Self {
            fingerprint: Fingerprint::new(packet),
            pid: packet.pid(),
            kind,
            boundary: Boundary::Clean,
            is_start_point: false,
            step_ms: 0,
        }
    }
}

impl Boundary {
    /// A loss at exactly this boundary.
    pub const DISCONTINUITY: Self = Self::Loss { suspect_count: 0 };

    pub fn is_loss(self) -> bool {
        self >= Self::DISCONTINUITY
    }
}

impl PacketBatch {
    pub fn first_index(&self) -> u64 {
        self.first_index.min(MAX_INDEX)
    }

    pub fn end_index(&self) -> u64 {
        self.first_index() + self.summaries.len() as u64
    }

    /// `convert_time` maps the sender's clock to the local one.
    pub fn into_packets(
        self,
        convert_time: impl FnOnce(Time) -> Time,
    ) -> impl Iterator<Item = LoggedPacket> {
        let mut time = convert_time(self.first_time);
        self.summaries.into_iter().map(move |(summary, micros)| {
            time = time + Duration::from_micros(micros);
            LoggedPacket {
                summary,
                time,
                payload: None,
            }
        })
    }
}
