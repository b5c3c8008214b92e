//! Removes what an origin sends again after a reconnect.
//!
//! A live origin usually begins a response at a buffered keyframe. The repeated part is recognized
//! by its *anchors*: the first packets of PES packets, which their timestamps make unique even in a
//! still picture. Only their payloads are compared, so the origin may renumber the continuity counters,
//! insert tables and interleave the streams differently. If it does not, the result is its stream
//! byte for byte. An origin may also restart its timestamps, if only one shift explains the anchors.

use std::collections::{BTreeMap, BTreeSet, HashMap, VecDeque};
use std::time::Duration;

use bytes::Bytes;

use crate::fingerprint::compute_fingerprint;
use crate::packet::{PACKET_SIZE, Packet, split_packets};
use crate::pes::PesHeader;

/// 75 s of video at 60 frames/s with 47 audio PES packets a second.
const MAX_ANCHOR_COUNT: usize = 8192;

/// The packets between two anchors: a frame of 1.5 MB.
const MAX_TAIL_PACKET_COUNT: usize = 8192;

/// The longest overlap: 33 s at 8 Mb/s.
const MAX_HELD_SIZE: usize = 32 * 1024 * 1024;

/// The rate of a response with restarted timestamps is measured over intervals of at least this length.
const RATE_INTERVAL: Duration = Duration::from_secs(1);

/// Live output arrives with shorter gaps than this.
const MAX_LIVE_GAP: Duration = Duration::from_millis(500);

/// Live output stays below these multiples of real time: in one interval, and on average with its
/// first burst. An origin's buffer exceeds the second also if it stalls for an interval.
const MAX_LIVE_INTERVAL_RATE: f64 = 1.1;
const MAX_LIVE_MEAN_RATE: f64 = 1.5;

/// A summary of the packets that an input has passed on.
#[derive(Clone, Debug, Default)]
pub struct FeedHistory {
    anchors: VecDeque<u64>,
    /// The content and decoding time of each unscrambled anchor, with its fingerprint.
    timed_anchors: VecDeque<((u64, u64), u64)>,
    /// The ticks by which the timestamps of the response under comparison precede those recorded.
    timestamp_shift: Option<u64>,
    stream_ends: BTreeMap<u16, StreamEnd>,
    /// The PID and fingerprint of each whole packet after the latest anchor.
    tail: VecDeque<(u16, u64)>,
}

#[derive(Clone, Copy, Debug)]
struct StreamEnd {
    last_anchor: u64,
    /// The PID's packets from `last_anchor` on.
    packet_count: usize,
}

impl FeedHistory {
    pub fn record_packets(&mut self, packets: &[u8]) {
        for packet in split_packets(packets) {
            let pid = packet.pid();
            if is_anchor(packet) {
                let fingerprint = identify_anchor(packet);
                push_bounded(&mut self.anchors, fingerprint, MAX_ANCHOR_COUNT);
                if let Some(parts) = split_anchor(packet) {
                    push_bounded(
                        &mut self.timed_anchors,
                        (parts, fingerprint),
                        MAX_ANCHOR_COUNT,
                    );
                }
                self.stream_ends.insert(
                    pid,
                    StreamEnd {
                        last_anchor: fingerprint,
                        packet_count: 0,
                    },
                );
                self.tail.clear();
            } else {
                push_bounded(
                    &mut self.tail,
                    identify_packet(packet),
                    MAX_TAIL_PACKET_COUNT,
                );
            }
            if let Some(end) = self.stream_ends.get_mut(&pid) {
                end.packet_count += 1;
            }
        }
    }

    /// Returns the fingerprint under which `anchor` would have been recorded.
    fn resolve_anchor(&self, anchor: Packet<'_>) -> u64 {
        let original = self.timestamp_shift.and_then(|shift| {
            let (content, ticks) = split_anchor(anchor)?;
            let candidates = self
                .timed_anchors
                .iter()
                .filter(|((other, _), _)| *other == content);
            // An anchor from an earlier response has another shift.
            candidates.min_by_key(|((_, other), _)| *other != ticks.wrapping_add(shift))
        });
        original.map_or_else(|| identify_anchor(anchor), |&(_, fingerprint)| fingerprint)
    }

    /// Returns the shift to each recorded anchor that has the content of `anchor`.
    fn list_shifts(&self, anchor: Packet<'_>) -> impl Iterator<Item = u64> {
        let parts = split_anchor(anchor);
        self.timed_anchors
            .iter()
            .filter_map(move |&((recorded_content, recorded_ticks), _)| {
                let (content, ticks) = parts?;
                (content == recorded_content).then(|| recorded_ticks.wrapping_sub(ticks))
            })
    }

    /// Returns the count of repeated packets from `anchor` on, if it is the last of its PID.
    fn match_stream_end(&self, anchor: Packet<'_>) -> Option<usize> {
        let end = self.stream_ends.get(&anchor.pid())?;
        (end.last_anchor == self.resolve_anchor(anchor)).then_some(end.packet_count)
    }

    fn contains_anchor(&self, anchor: Packet<'_>) -> bool {
        self.anchors.contains(&self.resolve_anchor(anchor))
    }

    fn is_latest_anchor(&self, anchor: Packet<'_>) -> bool {
        self.anchors.back() == Some(&self.resolve_anchor(anchor))
    }

    /// Returns the size of the longest prefix of `packets` with which the tail ends.
    fn measure_tail_overlap(&self, packets: &[u8]) -> usize {
        let prefix = Vec::from_iter(
            split_packets(packets)
                .take(self.tail.len())
                .map(identify_packet),
        );
        let is_overlap = |&count: &usize| {
            self.tail
                .range(self.tail.len() - count..)
                .eq(&prefix[..count])
        };
        let count = (1..=prefix.len()).rfind(is_overlap).unwrap_or(0);
        // Padding matches padding whether or not it is a repeat.
        if split_packets(packets).take(count).all(Packet::is_null) {
            0
        } else {
            count * PACKET_SIZE
        }
    }
}

/// Passes on the packets of one response that its [`FeedHistory`] does not contain.
///
/// Packets that look repeated are held until the response reaches the end of the history. If it
/// diverges before that, as that of a restarted encoder does, none of them is dropped.
#[derive(Debug)]
pub struct OverlapFilter {
    history: FeedHistory,
    state: FilterState,
}

#[derive(Debug)]
enum FilterState {
    Comparing(Comparison),
    Skipping(SkipCounts),
    Passing,
}

#[derive(Debug, Default)]
struct Comparison {
    held_packets: Vec<u8>,
    has_repeated_anchor: bool,
    /// The PIDs whose last anchor has been repeated.
    completed_pids: BTreeSet<u16>,
    shift_search: Option<ShiftSearch>,
}

/// The comparison of a response whose first anchor is not in the history with the same timestamp.
#[derive(Debug)]
struct ShiftSearch {
    /// [`FeedHistory::timed_anchors`].
    fingerprints: HashMap<(u64, u64), u64>,
    /// The shifts under which each anchor so far is a repeat.
    shifts: Vec<u64>,
    /// The PID and decoding time of the first anchor.
    start: Option<(u16, u64)>,
    /// The media time from `start` to the latest anchor of its PID.
    held_duration: Duration,
    /// The elapsed time and `held_duration` at the start of the current [`RATE_INTERVAL`].
    interval_start: Option<(Duration, Duration)>,
    /// The elapsed time at the previous push.
    previous_elapsed: Duration,
}

/// How many more packets of each PID are repeats.
#[derive(Debug, Default)]
struct SkipCounts {
    /// The PIDs that have had an anchor. `None` skips everything before the PID's last anchor.
    streams: BTreeMap<u16, Option<usize>>,
    /// All other PIDs. `None` skips everything before the history's latest anchor.
    others: Option<BTreeMap<u16, usize>>,
}

impl OverlapFilter {
    pub fn new(history: FeedHistory) -> Self {
        let state = if history.anchors.is_empty() {
            FilterState::Passing
        } else {
            FilterState::Comparing(Comparison::default())
        };
        Self { history, state }
    }

    /// Consumes whole `packets`, and returns those that are known to be new.
    pub fn push(&mut self, packets: Bytes) -> Bytes {
        let comparison = match &mut self.state {
            FilterState::Passing => return packets,
            FilterState::Skipping(counts) => return counts.remove_repeats(&packets, &self.history),
            FilterState::Comparing(comparison) => comparison,
        };
        comparison.held_packets.extend_from_slice(&packets);
        let is_overlap = split_packets(&packets)
            .filter(|packet| is_anchor(*packet))
            .find_map(|anchor| comparison.compare_anchor(anchor, &mut self.history));
        match is_overlap {
            Some(true) => {
                let held_packets = std::mem::take(&mut comparison.held_packets);
                self.state = FilterState::Skipping(SkipCounts::default());
                self.push(held_packets.into())
            }
            None if comparison.held_packets.len() < MAX_HELD_SIZE => Bytes::new(),
            _ => self.release_held_packets(),
        }
    }

    /// Returns whether the held packets have restarted timestamps and arrive in real time. They are then
    /// a restarted encoder's output and no origin's buffer. Call it after each [`Self::push`], with the
    /// time since the first.
    pub fn detect_live_output(&mut self, elapsed: Duration) -> bool {
        let FilterState::Comparing(Comparison {
            shift_search: Some(search),
            ..
        }) = &mut self.state
        else {
            return false;
        };
        let sample = (elapsed, search.held_duration);
        // An interval with a stall says nothing of the rate at which the origin sends.
        if elapsed - std::mem::replace(&mut search.previous_elapsed, elapsed) > MAX_LIVE_GAP {
            search.interval_start = None;
        }
        let (start_elapsed, start_duration) = *search.interval_start.get_or_insert(sample);
        if elapsed - start_elapsed < RATE_INTERVAL {
            return false;
        }
        search.interval_start = Some(sample);
        search.held_duration < elapsed.mul_f64(MAX_LIVE_MEAN_RATE)
            && search.held_duration.saturating_sub(start_duration)
                < (elapsed - start_elapsed).mul_f64(MAX_LIVE_INTERVAL_RATE)
    }

    /// Ends an undecided comparison, and treats the response as new.
    pub fn release_held_packets(&mut self) -> Bytes {
        let FilterState::Comparing(comparison) = &mut self.state else {
            return Bytes::new();
        };
        let packets = Bytes::from(std::mem::take(&mut comparison.held_packets));
        self.state = FilterState::Passing;
        packets.slice(self.history.measure_tail_overlap(&packets)..)
    }

    /// Returns the held packets of a response that has ended or stalled, unless it is within a repeat.
    pub fn flush(&mut self) -> Bytes {
        match &self.state {
            FilterState::Comparing(comparison) if comparison.has_repeated_anchor => Bytes::new(),
            _ => self.release_held_packets(),
        }
    }
}

impl Comparison {
    /// Returns whether the response overlaps the history, if `anchor` decides that.
    fn compare_anchor(&mut self, anchor: Packet<'_>, history: &mut FeedHistory) -> Option<bool> {
        if self.shift_search.is_some()
            || !(self.has_repeated_anchor || history.contains_anchor(anchor))
        {
            let search = self
                .shift_search
                .get_or_insert_with(|| ShiftSearch::new(anchor, history));
            return search.compare_anchor(anchor, history);
        }
        if !history.contains_anchor(anchor) {
            return Some(self.completed_pids.contains(&anchor.pid()));
        }
        self.has_repeated_anchor = true;
        if history.match_stream_end(anchor).is_some() {
            self.completed_pids.insert(anchor.pid());
        }
        history.is_latest_anchor(anchor).then_some(true)
    }
}

impl ShiftSearch {
    /// Timestamps that have advanced mark new frames, even if their content is that of earlier ones.
    fn new(first_anchor: Packet<'_>, history: &FeedHistory) -> Self {
        let shifts = history
            .list_shifts(first_anchor)
            .filter(|shift| shift.cast_signed() > 0);
        Self {
            fingerprints: history.timed_anchors.iter().copied().collect(),
            shifts: shifts.collect(),
            start: None,
            held_duration: Duration::ZERO,
            interval_start: None,
            previous_elapsed: Duration::ZERO,
        }
    }

    /// Decides when a shift reaches the end of the history. In a still picture, several remain then.
    fn compare_anchor(&mut self, anchor: Packet<'_>, history: &mut FeedHistory) -> Option<bool> {
        let Some((content, ticks)) = split_anchor(anchor).filter(|_| !self.shifts.is_empty())
        else {
            return Some(false);
        };
        let (start_pid, start_ticks) = *self.start.get_or_insert((anchor.pid(), ticks));
        if anchor.pid() == start_pid {
            self.held_duration = Duration::from_millis(ticks.saturating_sub(start_ticks) / 90);
        }
        let find_original =
            |shift: u64| self.fingerprints.get(&(content, ticks.wrapping_add(shift)));
        self.shifts.retain(|&shift| find_original(shift).is_some());
        if self.shifts.is_empty() {
            // The history may continue with the timestamps of another response.
            self.shifts.extend(history.list_shifts(anchor));
        }
        if !self
            .shifts
            .iter()
            .any(|&shift| find_original(shift) == history.anchors.back())
        {
            return self.shifts.is_empty().then_some(false);
        }
        history.timestamp_shift = (self.shifts.len() == 1).then(|| self.shifts[0]);
        Some(history.timestamp_shift.is_some())
    }
}

impl SkipCounts {
    fn remove_repeats(&mut self, packets: &[u8], history: &FeedHistory) -> Bytes {
        let mut new_packets = Vec::new();
        for packet in split_packets(packets) {
            if is_anchor(packet) {
                self.handle_anchor(packet, history);
            }
            if !self.skip_packet(packet.pid()) {
                new_packets.extend_from_slice(packet.as_bytes());
            }
        }
        new_packets.into()
    }

    fn handle_anchor(&mut self, anchor: Packet<'_>, history: &FeedHistory) {
        let count = self.streams.entry(anchor.pid()).or_default();
        // Whatever follows the PID's last anchor is new, even if the origin plays a file in a loop.
        let is_new = count.is_some() || !history.contains_anchor(anchor);
        *count = if is_new {
            Some(0)
        } else {
            history.match_stream_end(anchor)
        };
        if is_new {
            self.others = Some(BTreeMap::new());
        } else if self.others.is_none() && history.is_latest_anchor(anchor) {
            let counts = self.others.insert(BTreeMap::new());
            for (pid, _) in &history.tail {
                *counts.entry(*pid).or_default() += 1;
            }
        }
    }

    /// Returns whether the next packet of `pid` is a repeat.
    fn skip_packet(&mut self, pid: u16) -> bool {
        let count = match (self.streams.get_mut(&pid), &mut self.others) {
            (Some(None), _) | (None, None) => return true,
            (Some(Some(count)), _) => count,
            (None, Some(counts)) => counts.entry(pid).or_default(),
        };
        std::mem::replace(count, count.saturating_sub(1)) > 0
    }
}

fn identify_packet(packet: Packet<'_>) -> (u16, u64) {
    (packet.pid(), compute_fingerprint(packet.as_bytes()))
}

fn identify_anchor(anchor: Packet<'_>) -> u64 {
    compute_fingerprint((anchor.pid(), anchor.payload()))
}

/// Returns the fingerprint of `anchor` without its PES header, and its decoding time.
fn split_anchor(anchor: Packet<'_>) -> Option<(u64, u64)> {
    let header = PesHeader::parse(anchor)?;
    let content = (anchor.pid(), anchor.payload().get(header.size()..)?);
    Some((compute_fingerprint(content), header.get_decoding_time()?))
}

fn is_anchor(packet: Packet<'_>) -> bool {
    (packet.is_unit_start() && packet.is_scrambled())
        || PesHeader::parse(packet)
            .and_then(PesHeader::get_decoding_time)
            .is_some()
}

fn push_bounded<T>(queue: &mut VecDeque<T>, value: T, capacity: usize) {
    if queue.len() == capacity {
        queue.pop_front();
    }
    queue.push_back(value);
}
