//! Cuts the timeline into blocks, and paces them.

use std::ops::Range;
use std::time::Duration;

use super::packet_log::{LoggedPacket, PacketLog};
use super::timeline::{Timeline, convert_to_index, convert_to_position};
use proofcast_cluster::{BlockConfig, MAX_STREAM_KBPS};
use proofcast_proto::rate_limit::compute_send_duration;
use proofcast_proto::{
    BlockHeader, BlockId, CHUNK_SIZE, MAX_BLOCK_CHUNKS, PACKET_SIZE, Time, millis,
};

/// A backlog is sealed at this multiple of the stream rate, within limits that keep it from flooding
/// the relays. The upper one is also the highest supported stream rate.
const CATCH_UP_FACTOR: f64 = 3.0;
const MIN_SEAL_RATE_KBPS: f64 = 8_000.0;
const MAX_SEAL_RATE_KBPS: f64 = MAX_STREAM_KBPS as f64;

/// A stream near the upper limit may exceed it by this factor, or its peaks would accumulate.
const PEAK_MARGIN_FACTOR: f64 = 1.4;

/// A larger backlog is sealed just fast enough that no byte waits for more than this part of the
/// play deadline. A higher rate would overflow narrow downlinks.
const MAX_BACKLOG_DEADLINE_RATIO: f64 = 0.6;

/// A backlog that is flushed within the play deadline leaves one of these windows at the stream rate.
const RATE_WINDOW: Duration = millis(500);
const RATE_WINDOW_COUNT: u32 = 3;

/// Viewers' requests, receipts and block keys are sized for 40 blocks a second. So a block that is full
/// sooner after its predecessor may grow beyond `block_chunk_count`, up to the default of that.
const MIN_BLOCK_INTERVAL: Duration = millis(25);

/// A start point begins a block only this long after the last one that did. So a feed that flags
/// every frame gets at most three more blocks a second, and a keyframe interval of 0.4 s is kept.
const MIN_START_POINT_INTERVAL: Duration = millis(333);

pub struct BlockSealer {
    /// The first packet of the next block.
    next_index: u64,
    /// Packets from before this time have twice the play deadline.
    extended_until: Time,
    sealed_at: Option<Time>,
    earliest_seal_at: Time,
    /// The packets that the seal rate allows in `MIN_BLOCK_INTERVAL`.
    paced_packet_count: u64,
    remainder: Remainder,
    /// The earliest time of a start point that begins a block.
    next_start_point_at: Time,
}

/// How the timeline would probably end if it were extended now.
#[derive(Clone, Copy)]
pub struct TimelineEnd {
    pub index: u64,
    /// The index and the time of its last start point.
    pub start_point: Option<(u64, Time)>,
}

/// What follows the last block in the timeline.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Remainder {
    LivePackets,
    Backlog,
}

pub struct BlockMedia {
    pub header: BlockHeader,
    pub media: Vec<u8>,
    /// The bytes before this block that passed their play deadline unsealed.
    pub dropped_byte_count: u64,
}

impl BlockSealer {
    pub fn new(first_index: u64, earliest_seal_at: Time) -> Self {
        Self {
            next_index: first_index,
            extended_until: Time::MIN,
            sealed_at: None,
            earliest_seal_at,
            paced_packet_count: 0,
            remainder: Remainder::LivePackets,
            next_start_point_at: Time::MIN,
        }
    }

    pub fn skip_to_index(&mut self, index: u64) {
        self.next_index = self.next_index.max(index);
    }

    /// Keeps the backlog of a takeover at `now` that no member has confirmed. Such a takeover takes most
    /// of the play deadline, and the viewers of a cache play a whole block however late it is.
    pub fn extend_backlog_deadline(&mut self, now: Time) {
        self.extended_until = now;
    }

    /// Returns the most packets that any sealer cuts within `duration`.
    pub fn count_max_packets(duration: Duration) -> u64 {
        let byte_count = MAX_SEAL_RATE_KBPS * PEAK_MARGIN_FACTOR * 125.0 * duration.as_secs_f64();
        convert_to_index((byte_count + (MAX_BLOCK_CHUNKS * CHUNK_SIZE) as f64) as u64)
    }

    pub fn next_position(&self) -> u64 {
        convert_to_position(self.next_index)
    }

    /// Returns when the next block is due. One is sealed at every interval even if it is empty, so
    /// silence always means failure.
    pub fn get_seal_time(&self, end: TimelineEnd, config: &BlockConfig) -> Time {
        let end_index = end.index;
        let precedes_start_point = (end.start_point).is_some_and(|(index, time)| {
            index > self.next_index && time >= self.next_start_point_at
        });
        let is_full = match self.remainder {
            Remainder::LivePackets => {
                precedes_start_point || end_index >= self.next_index + count_block_packets(config)
            }
            Remainder::Backlog => true,
        };
        match self.sealed_at {
            Some(sealed_at) if !is_full => {
                (sealed_at + config.parameters.block_interval()).max(self.earliest_seal_at)
            }
            Some(sealed_at)
                if self.remainder == Remainder::LivePackets
                    && end_index < self.next_index + self.count_max_block_packets(config) =>
            {
                (sealed_at + MIN_BLOCK_INTERVAL).max(self.earliest_seal_at)
            }
            _ => self.earliest_seal_at,
        }
    }

    fn count_max_block_packets(&self, config: &BlockConfig) -> u64 {
        (self.paced_packet_count)
            .min(count_block_packets(&BlockConfig::default()))
            .max(count_block_packets(config))
    }

    pub fn cut_block(
        &mut self,
        now: Time,
        block: BlockId,
        timeline: &Timeline,
        config: &BlockConfig,
    ) -> BlockMedia {
        let packets = timeline.packets();
        let is_extended = (packets.get_packet(self.next_index))
            .is_some_and(|packet| packet.time < self.extended_until);
        let max_age = config.parameters.play_deadline() * (1 + u32::from(is_extended));
        let timely_index = packets.find_index(now - max_age);
        let dropped_count = timely_index.saturating_sub(self.next_index.max(packets.start_index()));
        let mut start = self.next_index.max(timely_index);
        // An expired packet of another feed has only its position.
        while (packets.get_packet(start)).is_some_and(|packet| packet.payload.is_none()) {
            start += 1;
        }
        let first_time = packets.get_packet(start).map_or(now, |packet| packet.time);
        // A block is skipped at the deadline of its first byte, so a backlog is cut into short ones.
        let cut_index = packets.find_index(first_time + config.parameters.block_interval() * 3 / 2);
        let end = cut_index.min(start + self.count_max_block_packets(config));
        let end = self.find_start_point(packets, start..end).unwrap_or(end);
        let media = packets.copy_payloads(start..end);
        let packet_count = media.len() / PACKET_SIZE;
        self.next_index = start + packet_count as u64;
        if (packets.get_packet(start))
            .is_some_and(|first| packet_count > 0 && self.starts_block(first))
        {
            self.next_start_point_at = first_time + MIN_START_POINT_INTERVAL;
        }
        self.remainder = if self.next_index < end || cut_index < packets.end_index() {
            Remainder::Backlog
        } else {
            Remainder::LivePackets
        };
        self.sealed_at = Some(now);
        let rate_kbps = select_seal_rate(now, timeline, self.next_index, config);
        self.earliest_seal_at = now + compute_send_duration(media.len(), rate_kbps);
        let paced_size = f64::from(rate_kbps) * 125.0 * MIN_BLOCK_INTERVAL.as_secs_f64();
        self.paced_packet_count =
            convert_to_index((paced_size as u64).next_multiple_of(CHUNK_SIZE as u64));
        BlockMedia {
            header: BlockHeader {
                block,
                position: convert_to_position(start),
                has_discontinuity: (packets.iterate_from(start).take(packet_count))
                    .any(|(_, packet)| packet.summary.boundary.is_loss()),
                sealed_at: now,
                age_ms: (now - first_time).as_millis() as u16,
            },
            media,
            dropped_byte_count: convert_to_position(dropped_count),
        }
    }

    /// Returns the start point that ends a block of `indices` early.
    fn find_start_point(&self, packets: &PacketLog, indices: Range<u64>) -> Option<u64> {
        // No block spans `MIN_START_POINT_INTERVAL`.
        if self.starts_block(packets.get_packet(indices.start)?) {
            return None;
        }
        (packets.iterate_from(indices.start))
            .take_while(|(index, _)| *index < indices.end)
            .find_map(|(index, packet)| self.starts_block(packet).then_some(index))
    }

    fn starts_block(&self, packet: &LoggedPacket) -> bool {
        packet.summary.is_start_point && packet.time >= self.next_start_point_at
    }
}

fn count_block_packets(config: &BlockConfig) -> u64 {
    u64::from(config.chunk_count) * (CHUNK_SIZE / PACKET_SIZE) as u64
}

/// Returns the rate in kb/s at which the packets from `next_index` on are sealed.
fn select_seal_rate(now: Time, timeline: &Timeline, next_index: u64, config: &BlockConfig) -> u32 {
    let stream_kbps = compute_sustained_rate_kbps(now, timeline.packets());
    let max_age = config
        .parameters
        .play_deadline()
        .mul_f64(MAX_BACKLOG_DEADLINE_RATIO);
    let required_kbps = (timeline.packets().iterate_from(next_index))
        .map(|(index, packet)| {
            compute_rate_kbps(index + 1 - next_index, packet.time + max_age - now)
        })
        .fold(0.0, f64::max);
    (stream_kbps * CATCH_UP_FACTOR)
        .clamp(MIN_SEAL_RATE_KBPS, MAX_SEAL_RATE_KBPS)
        .max(stream_kbps * PEAK_MARGIN_FACTOR)
        .max(required_kbps.min(timeline.rate_kbps() * CATCH_UP_FACTOR))
        .min(MAX_SEAL_RATE_KBPS * PEAK_MARGIN_FACTOR) as u32
}

/// Returns the rate that the stream has kept up, which a flushed backlog does not raise.
fn compute_sustained_rate_kbps(now: Time, packets: &PacketLog) -> f64 {
    let find_boundary = |index: u32| packets.find_index(now - RATE_WINDOW * index);
    let packet_counts =
        (0..RATE_WINDOW_COUNT).map(|index| find_boundary(index) - find_boundary(index + 1));
    compute_rate_kbps(packet_counts.min().unwrap_or(0), RATE_WINDOW)
}

fn compute_rate_kbps(packet_count: u64, duration: Duration) -> f64 {
    convert_to_position(packet_count) as f64 / 125.0 / duration.as_secs_f64()
}
