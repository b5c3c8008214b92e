//! The recent packets of a stream, shared by any number of outputs.

use std::collections::VecDeque;
use web_time::Instant;

use bytes::Bytes;

use crate::packet::{PACKET_SIZE, split_packets};
use crate::start_point::{StartPoint, StartPointDetector};
use crate::startup_header::StartupHeader;

/// A fixed-size ring of packets that remembers its start points and gaps.
///
/// An output is only a position in the ring, so a slow one costs no memory and delays no other.
#[derive(Debug)]
pub struct ReplayBuffer {
    /// Each push with its position. The memory is shared with the blocks that the viewer keeps.
    segments: VecDeque<(u64, Bytes)>,
    max_packet_count: usize,
    /// The stream position of the oldest packet, in packets.
    first_position: u64,
    end_position: u64,
    detector: StartPointDetector,
    has_seen_tables: bool,
    first_start: Option<StartPoint>,
    /// Those in the ring, or else the latest.
    starts: VecDeque<StartPoint>,
    /// The gaps and switches in the ring, each with the position of the packet after it.
    boundaries: VecDeque<(u64, Boundary)>,
}

/// How packets relate to the ones before them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Boundary {
    Continuous,
    /// They are of another rendition. No frame is missing, but the continuity counters jump.
    Switch,
    /// Packets are missing, or an output starts.
    Gap,
}

/// The inverse of `as u8`, for JavaScript.
impl From<u8> for Boundary {
    fn from(value: u8) -> Self {
        let boundaries = [Self::Continuous, Self::Switch];
        boundaries
            .get(usize::from(value))
            .copied()
            .unwrap_or(Self::Gap)
    }
}

/// One output's position in a [`ReplayBuffer`].
///
/// The gate passes nothing until there is a start point, and then passes every packet. If the
/// output falls behind the ring, it continues at the latest start point.
#[derive(Clone, Debug)]
pub struct StartGate(GateState);

#[derive(Clone, Copy, Debug)]
enum GateState {
    AwaitingFirstStart,
    AwaitingLatestStart,
    AwaitingNextStart { min_position: u64 },
    Open { position: u64 },
}

impl StartGate {
    /// Continues at the earliest buffered start point that the output has not passed.
    pub fn seek_earliest_start(&mut self) {
        let min_position = match self.0 {
            GateState::AwaitingFirstStart | GateState::AwaitingLatestStart => 0,
            GateState::AwaitingNextStart { min_position } => min_position,
            GateState::Open { position } => position,
        };
        self.0 = GateState::AwaitingNextStart { min_position };
    }
}

impl ReplayBuffer {
    /// Creates a ring of `capacity` bytes, rounded up to whole packets.
    pub fn new(capacity: usize) -> Self {
        let max_packet_count = capacity.div_ceil(PACKET_SIZE).max(1);
        Self {
            segments: VecDeque::new(),
            max_packet_count,
            first_position: 0,
            end_position: 0,
            detector: StartPointDetector::default(),
            has_seen_tables: false,
            first_start: None,
            starts: VecDeque::new(),
            boundaries: VecDeque::new(),
        }
    }

    /// Appends whole `packets` without copying them, and drops the oldest.
    pub fn push(&mut self, mut packets: Bytes, now: Instant) {
        let packet_count = packets.len() / PACKET_SIZE;
        if packet_count == 0 {
            return;
        }
        packets.truncate(packet_count * PACKET_SIZE);
        self.segments
            .push_back((self.end_position, packets.clone()));
        self.end_position += packet_count as u64;
        self.first_position = self
            .end_position
            .saturating_sub(self.max_packet_count as u64);
        for packet in split_packets(&packets) {
            self.detector.handle_packet(packet, now);
            if !self.has_seen_tables && self.detector.has_tables() {
                self.has_seen_tables = true;
                // The start points so far assumed a stream without tables.
                (self.first_start, self.starts) = Default::default();
            }
            while let Some(start) = self.detector.poll_start_point() {
                self.first_start.get_or_insert_with(|| start.clone());
                self.starts.push_back(start);
            }
        }
        while self.starts.len() > 1 && self.starts[0].position < self.first_position {
            self.starts.pop_front();
        }
        (self.boundaries).retain(|&(position, _)| position >= self.first_position);
        while self
            .segments
            .get(1)
            .is_some_and(|(position, _)| *position <= self.first_position)
        {
            self.segments.pop_front();
        }
    }

    /// Records what precedes the next push. A gap outranks a switch.
    pub fn mark_boundary(&mut self, boundary: Boundary) {
        match self.boundaries.back_mut() {
            Some((position, last)) if *position == self.end_position => *last = boundary.max(*last),
            _ => self.boundaries.push_back((self.end_position, boundary)),
        }
    }

    /// Supplies the tables and parameter sets that the stream had before its next packet.
    pub fn apply_startup_header(&mut self, header: &StartupHeader) {
        self.detector.apply_startup_header(header);
    }

    /// Creates the gate of a new output.
    pub fn create_gate(&self) -> StartGate {
        StartGate(match self.starts.back() {
            None => GateState::AwaitingFirstStart,
            Some(_) => GateState::AwaitingLatestStart,
        })
    }

    /// Creates the gate of an output that may have shown the buffered packets, and so skips them.
    pub fn create_next_start_gate(&self) -> StartGate {
        StartGate(GateState::AwaitingNextStart {
            min_position: self.end_position,
        })
    }

    /// Returns up to `max_packet_count` packets for `gate`, after the tables and parameter sets if
    /// it needs them.
    pub fn read(&self, gate: &mut StartGate, max_packet_count: usize) -> Option<Bytes> {
        Some(self.read_run(gate, max_packet_count)?.0)
    }

    /// As [`Self::read`], and also returns what precedes the packets. They have no boundary among them.
    pub fn read_run(
        &self,
        gate: &mut StartGate,
        max_packet_count: usize,
    ) -> Option<(Bytes, Boundary)> {
        let (position, mut output, boundary) = match gate.0 {
            GateState::Open { position } if position >= self.first_position => {
                let entry = self.boundaries.iter().find(|entry| entry.0 == position);
                (
                    position,
                    Vec::new(),
                    entry.map_or(Boundary::Continuous, |entry| entry.1),
                )
            }
            state => self
                .select_start(state)
                .map(|start| (start.position, start.prefix_packets, Boundary::Gap))?,
        };
        let next_entry = self.boundaries.iter().find(|entry| entry.0 > position);
        let max_packet_count = max_packet_count
            .min(next_entry.map_or(usize::MAX, |entry| (entry.0 - position) as usize));
        let packet_count = self.copy_packets(position, max_packet_count, &mut output);
        gate.0 = GateState::Open {
            position: position + packet_count as u64,
        };
        (!output.is_empty()).then(|| (output.into(), boundary))
    }

    fn select_start(&self, state: GateState) -> Option<StartPoint> {
        let preferred_start = match state {
            GateState::AwaitingFirstStart => self.first_start.as_ref(),
            GateState::AwaitingNextStart { min_position } => {
                let min_position = min_position.max(self.first_position);
                let mut starts = self.starts.iter();
                return starts.find(|start| start.position >= min_position).cloned();
            }
            _ => None,
        };
        let mut starts = preferred_start.into_iter().chain(self.starts.back());
        (starts.find(|start| start.position >= self.first_position)).cloned()
    }

    /// Appends up to `max_count` packets from `position` on to `output`, and returns their count.
    fn copy_packets(&self, position: u64, max_count: usize, output: &mut Vec<u8>) -> usize {
        let packet_count = max_count.min((self.end_position - position) as usize);
        if packet_count == 0 {
            return 0;
        }
        let mut remaining_size = packet_count * PACKET_SIZE;
        output.reserve_exact(remaining_size);
        let mut index = self
            .segments
            .partition_point(|(start, _)| *start <= position)
            - 1;
        while remaining_size > 0 {
            let (start, packets) = &self.segments[index];
            let packets = &packets[position.saturating_sub(*start) as usize * PACKET_SIZE..];
            let size = packets.len().min(remaining_size);
            output.extend_from_slice(&packets[..size]);
            remaining_size -= size;
            index += 1;
        }
        packet_count
    }
}
