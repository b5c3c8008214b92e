//! The synthetic source feed: MPEG-TS whose every packet can be recomputed from its own index.
//!
//! Each keyframe follows a PAT and a PMT and starts with an H.264 IDR unit, as an encoder's does.
//! The rest of each payload is pseudorandom and ends with the packet's index.

use std::ops::Range;

use proofcast_proto::{PACKET_SIZE, Time};

use crate::random::derive_seed;
use crate::scenario::{FaultKind, Pacing, Scenario, Stream};
use crate::time::convert_to_time;

/// A pointer field, the section (program 1 has its PMT on PID 0x1000), and a stuffing byte.
const PAT: &[u8] = b"\x00\x00\xb0\x0d\x00\x01\xc1\x00\x00\x00\x01\xf0\x00\x2a\xb1\x04\xb2\xff";
/// The same for the PMT: H.264 video on PID 0x100.
const PMT: &[u8] =
    b"\x00\x02\xb0\x12\x00\x01\xc1\x00\x00\xe1\x00\xf0\x00\x1b\xe1\x00\xf0\x00\x15\xbd\x4d\x56\xff";
/// An adaptation field with `random_access_indicator`, a PES header, then AUD, SPS, PPS and IDR units.
const KEYFRAME_START: &[u8] = b"\x01\x40\x00\x00\x01\xe0\x00\x00\x80\x00\x00\
    \x00\x00\x00\x01\x09\xf0\x00\x00\x00\x01\x67\x64\x00\x00\x00\x01\x68\xee\x00\x00\x01\x65\x88";
const INDEX_OFFSET: usize = PACKET_SIZE - size_of::<u32>();

/// The whole feed of a run. It stores the schedule and computes bytes on demand.
#[derive(Debug)]
pub struct Source {
    key: u64,
    chunk_packet_count: u32,
    writes: Vec<Write>,
    /// The packets of each keyframe, from its PAT.
    keyframes: Vec<Range<u32>>,
    /// When the last packet of each chunk is written.
    chunk_times: Vec<Time>,
}

/// Packets that the source outputs at once. A keyframe's PAT is always the first packet of a write.
#[derive(Clone, Debug, PartialEq)]
pub struct Write {
    pub at: Time,
    pub packets: Range<u32>,
    pub is_start_point: bool,
}

impl Source {
    /// Schedules the feed from the start of the stream until `end_at`, with every `source_stall`.
    pub fn new(scenario: &Scenario, end_at: Time) -> Self {
        let seed = derive_seed(scenario.seed, "source", 0);
        let mut source = Self {
            key: u64::from_le_bytes(seed.as_chunks().0[0]),
            chunk_packet_count: (scenario.stream.chunk_size_bytes / PACKET_SIZE) as u32,
            writes: Vec::new(),
            keyframes: Vec::new(),
            chunk_times: Vec::new(),
        };
        source.schedule_frames(&scenario.stream, end_at);
        source.apply_stalls(scenario);
        for write in &source.writes {
            source.chunk_times.resize(
                (write.packets.end / source.chunk_packet_count) as usize,
                write.at,
            );
        }
        source
    }

    /// The schedule, in time order.
    pub fn writes(&self) -> &[Write] {
        &self.writes
    }

    pub fn chunk_packet_count(&self) -> u32 {
        self.chunk_packet_count
    }

    /// When the source completes each chunk.
    pub fn chunk_times(&self) -> &[Time] {
        &self.chunk_times
    }

    /// Returns the indices of the chunks that are completed during `interval`.
    pub fn find_chunks(&self, interval: &Range<Time>) -> Range<usize> {
        let find_index = |time: Time| self.chunk_times.partition_point(|at| *at < time);
        find_index(interval.start)..find_index(interval.end.max(interval.start))
    }

    /// Returns the size of the chunks that are completed during `interval`.
    pub fn count_bytes(&self, interval: &Range<Time>) -> u64 {
        (self.find_chunks(interval).len() * PACKET_SIZE) as u64 * u64::from(self.chunk_packet_count)
    }

    pub fn create_bytes(&self, packets: Range<u32>) -> Vec<u8> {
        packets
            .map(|index| self.create_packet(index))
            .collect::<Vec<_>>()
            .into_flattened()
    }

    /// Returns the index of `packet` if it equals that packet of this source, byte for byte.
    pub fn identify_packet(&self, packet: &[u8]) -> Option<u32> {
        let index = u32::from_le_bytes(*packet.last_chunk()?);
        (packet == self.create_packet(index)).then_some(index)
    }

    fn create_packet(&self, index: u32) -> [u8; PACKET_SIZE] {
        // The odd constant of Fibonacci hashing.
        const MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;
        let mut packet = [0; PACKET_SIZE];
        let step = (self.key ^ u64::from(index)).wrapping_mul(MULTIPLIER);
        let mut state = self.key;
        for word in packet.as_chunks_mut().0 {
            state = state.wrapping_add(step);
            // The set bits keep zero bytes, and so H.264 start codes, out of the payload.
            *word = (state ^ state >> 29 | 0x0101_0101_0101_0101).to_le_bytes();
        }
        let keyframe_count = self
            .keyframes
            .partition_point(|keyframe| keyframe.start <= index);
        let keyframe = self.keyframes[..keyframe_count]
            .last()
            .filter(|keyframe| keyframe.contains(&index));
        let table_counter = keyframe_count as u8;
        let video_counter = (index as u8).wrapping_sub(table_counter.wrapping_mul(2));
        // Keyframe packets set `transport_priority` (0x20), by which attackers recognize them.
        let (header, counter, prefix) = match keyframe.map(|keyframe| index - keyframe.start) {
            Some(0) => ([0x47, 0x60, 0x00, 0x10], table_counter, PAT),
            Some(1) => ([0x47, 0x70, 0x00, 0x10], table_counter, PMT),
            Some(2) => ([0x47, 0x61, 0x00, 0x30], video_counter, KEYFRAME_START),
            Some(_) => ([0x47, 0x21, 0x00, 0x10], video_counter, &[][..]),
            None => ([0x47, 0x01, 0x00, 0x10], video_counter, &[][..]),
        };
        packet[..4].copy_from_slice(&header);
        packet[3] |= counter & 0x0f;
        packet[4..4 + prefix.len()].copy_from_slice(prefix);
        packet[INDEX_OFFSET..].copy_from_slice(&index.to_le_bytes());
        packet
    }

    fn schedule_frames(&mut self, stream: &Stream, end_at: Time) {
        // With constant pacing the frame fields may be 0; they then only place the start points.
        let defaults = Stream::default();
        let select_positive = |value: f64, default: f64| if value > 0.0 { value } else { default };
        let frame_rate_hz = select_positive(stream.frame_rate_hz, defaults.frame_rate_hz);
        let interval_s = select_positive(stream.keyframe_interval_s, defaults.keyframe_interval_s);
        let group_frame_count = (interval_s * frame_rate_hz).round().max(1.0);
        let is_burst = stream.pacing == Pacing::FrameBurst;
        let keyframe_weight = if is_burst {
            select_positive(stream.keyframe_size_ratio, 1.0)
        } else {
            1.0
        };
        let mean_weight = (group_frame_count - 1.0 + keyframe_weight) / group_frame_count;
        let (mut exact_end, mut start) = (0.0, 0);
        for frame_index in 0u64.. {
            let at_s = frame_index as f64 / frame_rate_hz;
            if convert_to_time(at_s) >= end_at {
                return;
            }
            let step = stream.bitrate_steps.iter().rfind(|step| step.at_s <= at_s);
            let mean_size = step.map_or(0.0, |step| step.bitrate_kbps) * 125.0 / frame_rate_hz;
            let is_keyframe = frame_index % group_frame_count as u64 == 0 && mean_size > 0.0;
            let weight = if is_keyframe { keyframe_weight } else { 1.0 };
            exact_end += mean_size * weight / mean_weight / PACKET_SIZE as f64;
            // A keyframe needs its two tables and its first packet.
            let packets = start..(exact_end as u32).max(start + if is_keyframe { 3 } else { 0 });
            if is_keyframe {
                self.keyframes.push(packets.clone());
            }
            while start < packets.end {
                let end = if is_burst {
                    packets.end
                } else {
                    (start + 1)
                        .next_multiple_of(self.chunk_packet_count)
                        .min(packets.end)
                };
                let offset_s =
                    f64::from(start - packets.start) / packets.len() as f64 / frame_rate_hz;
                self.writes.push(Write {
                    at: convert_to_time(at_s + offset_s),
                    packets: start..end,
                    is_start_point: is_keyframe && start == packets.start,
                });
                start = end;
            }
        }
    }

    fn apply_stalls(&mut self, scenario: &Scenario) {
        let mut faults: Vec<_> = scenario.faults.iter().collect();
        faults.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
        for fault in faults {
            let FaultKind::SourceStall { flush_rate_ratio } = fault.kind else {
                continue;
            };
            let stall = fault.get_interval(convert_to_time(fault.at_s));
            for write in self
                .writes
                .iter_mut()
                .filter(|write| write.at >= stall.start)
            {
                write.at = write
                    .at
                    .max(stall.end + (write.at - stall.start).div_f64(flush_rate_ratio));
            }
        }
    }
}
