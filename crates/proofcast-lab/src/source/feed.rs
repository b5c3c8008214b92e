//! One rendition of the synthetic source: MPEG-TS whose every packet can be recomputed from its own index.
//!
//! Each keyframe follows a PAT and a PMT and starts with an H.264 IDR unit, as an encoder's does.
//! The rest of each payload is pseudorandom and ends with the packet's index. In a ladder, each frame
//! also has a timestamp, by which its renditions are aligned.

use std::ops::Range;

use proofcast_proto::{PACKET_SIZE, RenditionIndex, Time};

use crate::random::derive_seed;
use crate::scenario::{FaultKind, Pacing, Scenario, Stream};
use crate::time::convert_to_time;

/// A pointer field, the section (program 1 has its PMT on PID 0x1000), and a stuffing byte.
const PAT: &[u8] = b"\x00\x00\xb0\x0d\x00\x01\xc1\x00\x00\x00\x01\xf0\x00\x2a\xb1\x04\xb2\xff";
/// The same for the PMT: H.264 video on PID 0x100.
const PMT: &[u8] =
    b"\x00\x02\xb0\x12\x00\x01\xc1\x00\x00\xe1\x00\xf0\x00\x1b\xe1\x00\xf0\x00\x15\xbd\x4d\x56\xff";
/// An adaptation field with `random_access_indicator`.
const KEYFRAME_ADAPTATION: &[u8] = b"\x01\x40";
/// A video PES header up to its timestamp flags.
const PES_START: &[u8] = b"\x00\x00\x01\xe0\x00\x00\x80";
/// AUD, SPS, PPS and IDR units.
const KEYFRAME_UNITS: &[u8] =
    b"\x00\x00\x00\x01\x09\xf0\x00\x00\x00\x01\x67\x64\x00\x00\x00\x01\x68\xee\x00\x00\x01\x65\x88";
/// AUD and P slice units.
const FRAME_UNITS: &[u8] = b"\x00\x00\x00\x01\x09\xf0\x00\x00\x01\x41\x9a";
const INDEX_OFFSET: usize = PACKET_SIZE - size_of::<u32>();

/// The bits of a packet's index above these are its rendition's index. They count 100 GB.
pub(super) const RENDITION_SHIFT: u32 = 29;

const TICKS_PER_SECOND: f64 = 90_000.0;

#[derive(Debug)]
pub struct Feed {
    key: u64,
    ratio: f64,
    /// The packets of each keyframe, from its PAT.
    keyframes: Vec<Range<u32>>,
    /// The first video packet of each frame, and its PTS. Empty unless the source is a ladder.
    timestamps: Vec<(u32, u64)>,
    /// The first packet of each chunk, and the end of the last.
    chunk_starts: Vec<u32>,
    /// When the last packet of each chunk is written.
    chunk_times: Vec<Time>,
}

/// Packets that the source outputs at once. A keyframe's PAT is always the first packet of a write.
#[derive(Clone, Debug, PartialEq)]
pub struct Write {
    pub at: Time,
    pub rendition: RenditionIndex,
    pub packets: Range<u32>,
    pub is_start_point: bool,
}

impl Feed {
    /// Returns the feed, and its writes in time order.
    pub(super) fn schedule(
        scenario: &Scenario,
        rendition: RenditionIndex,
        end_at: Time,
    ) -> (Self, Vec<Write>) {
        let (seed, stream) = (derive_seed(scenario.seed, "source", 0), &scenario.stream);
        let mut feed = Self {
            key: u64::from_le_bytes(seed.as_chunks().0[0]),
            ratio: stream.rendition_ratios[rendition.as_usize()],
            keyframes: Vec::new(),
            timestamps: Vec::new(),
            chunk_starts: vec![u32::from(rendition.0) << RENDITION_SHIFT],
            chunk_times: Vec::new(),
        };
        let mut writes = feed.schedule_frames(stream, rendition, end_at);
        apply_stalls(scenario, &mut writes);
        let mut pending_writes = writes.iter().peekable();
        for end in &feed.chunk_starts[1..] {
            while (pending_writes.next_if(|write| write.packets.end < *end)).is_some() {}
            (feed.chunk_times).extend(pending_writes.peek().map(|write| write.at));
        }
        (feed, writes)
    }

    /// The rendition's share of the scenario's bitrate.
    pub fn ratio(&self) -> f64 {
        self.ratio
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

    /// Returns the index and the packets of the chunk that has the packet at `packet_index`, unless
    /// the feed ends before that chunk does.
    pub fn find_chunk(&self, packet_index: u32) -> Option<(usize, Range<u32>)> {
        let starts = &self.chunk_starts;
        let index = (starts.partition_point(|start| *start <= packet_index)).checked_sub(1)?;
        Some((index, starts[index]..*starts.get(index + 1)?))
    }

    /// Returns the size of the chunks that are completed during `interval`.
    pub fn count_bytes(&self, interval: &Range<Time>) -> u64 {
        let chunks = self.find_chunks(interval);
        u64::from(self.chunk_starts[chunks.end] - self.chunk_starts[chunks.start])
            * PACKET_SIZE as u64
    }

    pub(super) fn create_packet(&self, index: u32) -> [u8; PACKET_SIZE] {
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
        let pts = (self
            .timestamps
            .binary_search_by_key(&index, |(first, _)| *first)
            .ok())
        .map(|frame_index| self.timestamps[frame_index].1);
        let frame_start;
        // Keyframe packets set `transport_priority` (0x20), by which attackers recognize them.
        let (header, counter, prefix) = match keyframe.map(|keyframe| index - keyframe.start) {
            Some(0) => ([0x47, 0x60, 0x00, 0x10], table_counter, PAT),
            Some(1) => ([0x47, 0x70, 0x00, 0x10], table_counter, PMT),
            Some(2) => {
                frame_start =
                    [KEYFRAME_ADAPTATION, &encode_pes_header(pts), KEYFRAME_UNITS].concat();
                ([0x47, 0x61, 0x00, 0x30], video_counter, &frame_start[..])
            }
            Some(_) => ([0x47, 0x21, 0x00, 0x10], video_counter, &[][..]),
            None if pts.is_some() => {
                frame_start = [&encode_pes_header(pts), FRAME_UNITS].concat();
                ([0x47, 0x41, 0x00, 0x10], video_counter, &frame_start[..])
            }
            None => ([0x47, 0x01, 0x00, 0x10], video_counter, &[][..]),
        };
        packet[..4].copy_from_slice(&header);
        packet[3] |= counter & 0x0f;
        packet[4..4 + prefix.len()].copy_from_slice(prefix);
        packet[INDEX_OFFSET..].copy_from_slice(&index.to_le_bytes());
        packet
    }

    fn schedule_frames(
        &mut self,
        stream: &Stream,
        rendition: RenditionIndex,
        end_at: Time,
    ) -> Vec<Write> {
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
        let is_ladder = stream.rendition_ratios.len() > 1;
        let chunk_packet_count = (stream.chunk_size_bytes / PACKET_SIZE) as u32;
        let (mut writes, first_packet) = (Vec::new(), self.chunk_starts[0]);
        let (mut exact_count, mut start, mut chunk_start) = (0.0, first_packet, first_packet);
        for frame_index in 0u64.. {
            let at_s = frame_index as f64 / frame_rate_hz;
            if convert_to_time(at_s) >= end_at {
                break;
            }
            let step = stream.bitrate_steps.iter().rfind(|step| step.at_s <= at_s);
            let mean_size =
                step.map_or(0.0, |step| step.bitrate_kbps) * self.ratio * 125.0 / frame_rate_hz;
            let is_keyframe = frame_index % group_frame_count as u64 == 0 && mean_size > 0.0;
            let weight = if is_keyframe { keyframe_weight } else { 1.0 };
            exact_count += mean_size * weight / mean_weight / PACKET_SIZE as f64;
            // A keyframe needs its two tables and its first packet.
            let packets = start
                ..(first_packet + exact_count as u32).max(start + if is_keyframe { 3 } else { 0 });
            if is_keyframe {
                self.keyframes.push(packets.clone());
            }
            if is_ladder && !packets.is_empty() {
                let pts = (at_s * TICKS_PER_SECOND).round() as u64;
                (self.timestamps).push((start + if is_keyframe { 2 } else { 0 }, pts));
                if is_keyframe && chunk_start < start {
                    chunk_start = start;
                    self.chunk_starts.push(start);
                }
            }
            while start < packets.end {
                let end = if is_burst {
                    packets.end
                } else {
                    (chunk_start + chunk_packet_count).min(packets.end)
                };
                let offset_s =
                    f64::from(start - packets.start) / packets.len() as f64 / frame_rate_hz;
                writes.push(Write {
                    at: convert_to_time(at_s + offset_s),
                    rendition,
                    packets: start..end,
                    is_start_point: is_keyframe && start == packets.start,
                });
                start = end;
                while chunk_start + chunk_packet_count <= end {
                    chunk_start += chunk_packet_count;
                    self.chunk_starts.push(chunk_start);
                }
            }
        }
        writes
    }
}

fn encode_pes_header(pts: Option<u64>) -> Vec<u8> {
    let Some(pts) = pts else {
        return [PES_START, &[0, 0]].concat();
    };
    let fields = [
        0x80,
        5,
        0x21 | pts >> 29 & 0x0e,
        pts >> 22,
        pts >> 14 | 1,
        pts >> 7,
        pts << 1 | 1,
    ];
    [PES_START, &fields.map(|field| field as u8)].concat()
}

fn apply_stalls(scenario: &Scenario, writes: &mut [Write]) {
    let mut faults: Vec<_> = scenario.faults.iter().collect();
    faults.sort_by(|a, b| a.at_s.total_cmp(&b.at_s));
    for fault in faults {
        let FaultKind::SourceStall { flush_rate_ratio } = fault.kind else {
            continue;
        };
        let stall = fault.get_interval(convert_to_time(fault.at_s));
        for write in writes.iter_mut().filter(|write| write.at >= stall.start) {
            write.at = write
                .at
                .max(stall.end + (write.at - stall.start).div_f64(flush_rate_ratio));
        }
    }
}
