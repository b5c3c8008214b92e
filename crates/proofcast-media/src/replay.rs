//! The recent packets of a stream, shared by any number of outputs.

use std::collections::VecDeque;
use std::time::Instant;

use bytes::Bytes;

use crate::packet::{PACKET_SIZE, Packet, split_packets};
use crate::start_point::StartPointDetector;

/// A fixed-size ring of packets that remembers the latest start point.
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
    has_seen_video: bool,
    first_start: Option<StartPoint>,
    latest_start: Option<StartPoint>,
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
    Open { position: u64 },
}

#[derive(Clone, Debug)]
struct StartPoint {
    position: u64,
    /// The PAT and PMT to send first. Empty if the stream has them at `position`.
    table_packets: Vec<u8>,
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
            has_seen_video: false,
            first_start: None,
            latest_start: None,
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
        for packet in split_packets(&packets) {
            self.end_position += 1;
            self.first_position = self
                .end_position
                .saturating_sub(self.max_packet_count as u64);
            let is_start_point = self.inspect_packet(self.end_position - 1, packet, now);
            if !self.has_seen_tables && self.detector.tables().is_complete() {
                self.has_seen_tables = true;
                // The start points so far assumed a stream without tables.
                (self.first_start, self.latest_start) = (None, None);
            }
            if !self.has_seen_video
                && self.detector.tables().video().is_some()
                && self.detector.undecided_packet_count() == 0
            {
                self.has_seen_video = true;
                if !is_start_point {
                    self.reinspect_packets(now);
                }
            }
        }
        while self
            .segments
            .get(1)
            .is_some_and(|(position, _)| *position <= self.first_position)
        {
            self.segments.pop_front();
        }
    }

    /// Creates the gate of a new output.
    pub fn create_gate(&self) -> StartGate {
        StartGate(match self.latest_start {
            None => GateState::AwaitingFirstStart,
            Some(_) => GateState::AwaitingLatestStart,
        })
    }

    /// Returns up to `max_packet_count` packets for `gate`, after the PAT and PMT if it needs them.
    pub fn read(&self, gate: &mut StartGate, max_packet_count: usize) -> Option<Bytes> {
        let (position, mut output) = match gate.0 {
            GateState::Open { position } if position >= self.first_position => {
                (position, Vec::new())
            }
            state => self
                .select_start(state)
                .map(|start| (start.position, start.table_packets))?,
        };
        let packet_count = self.copy_packets(position, max_packet_count, &mut output);
        gate.0 = GateState::Open {
            position: position + packet_count as u64,
        };
        (!output.is_empty()).then(|| output.into())
    }

    fn select_start(&self, state: GateState) -> Option<StartPoint> {
        let first_start = match state {
            GateState::AwaitingFirstStart => self.first_start.as_ref(),
            _ => None,
        };
        let mut starts = first_start.into_iter().chain(&self.latest_start);
        starts
            .find(|start| start.position >= self.first_position)
            .cloned()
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

    /// Finds the keyframes that preceded the first PMT, without which they were not recognized.
    fn reinspect_packets(&mut self, now: Instant) {
        let mut packets = Vec::new();
        self.copy_packets(self.first_position, usize::MAX, &mut packets);
        for (packet, position) in split_packets(&packets).zip(self.first_position..) {
            self.inspect_packet(position, packet, now);
        }
    }

    /// Returns whether `packet` completes a start point.
    fn inspect_packet(&mut self, position: u64, packet: Packet, now: Instant) -> bool {
        let Some(table_run) = self.detector.handle_packet(packet, now) else {
            return false;
        };
        if !self.has_seen_tables {
            // Without tables no packet is a better start than the first.
            self.first_start.get_or_insert(StartPoint {
                position: self.first_position,
                table_packets: Vec::new(),
            });
        }
        let index = (position - self.first_position) as usize;
        let start = if table_run.has_pmt && table_run.packet_count <= index {
            StartPoint {
                position: position - table_run.packet_count as u64,
                table_packets: Vec::new(),
            }
        } else {
            StartPoint {
                position,
                table_packets: self.detector.tables().copy_packets(),
            }
        };
        self.first_start.get_or_insert_with(|| start.clone());
        self.latest_start = Some(start);
        true
    }
}
