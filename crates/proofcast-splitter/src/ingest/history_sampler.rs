//! Samples the timeline for new viewers.

use std::time::Duration;

use proofcast_media::{Packet, Timestamp, split_packets};
use proofcast_proto::wire::{LANDMARK_INTERVAL, Landmark, StreamHistory, TimestampSample};
use proofcast_proto::{Time, millis};

use super::packet_log::{Boundary, LoggedPacket, PacketKind, PacketLog};
use super::timeline::convert_to_position;

/// A viewer recognizes another encoder within this much of its media.
const SAMPLE_INTERVAL: Duration = millis(500);

/// A longer step of a clock may contain a loss that no continuity counter shows.
const MAX_CLOCK_STEP: Duration = millis(300);

/// Bounds the history at 2.6 kB.
const MAX_CLOCK_COUNT: usize = 4;

/// A muxer writes at least a PAT and a PMT before its first timestamp.
const MIN_TABLE_COUNT: usize = 2;

struct ClockSampler {
    last_timestamp: Timestamp,
    next_sample_at: Time,
    samples: Vec<TimestampSample>,
    /// Whether the last sample is the clock's last packet, and nothing is missing after it.
    is_sample_open: bool,
}

/// Returns the history of `timeline` since its last change of source.
pub fn sample_history(timeline: &PacketLog) -> StreamHistory {
    let first_index = timeline.find_last_source_change().unwrap_or(0);
    let mut is_complete = first_index == 0 && has_encoder_start(timeline);
    let (mut clocks, mut first_timestamps) = (Vec::<ClockSampler>::new(), Vec::new());
    for (_, packet) in timeline.iterate_from(first_index) {
        let is_timed = packet.summary.kind == PacketKind::Timestamp;
        if packet.summary.boundary >= Boundary::Suspect || (is_timed && packet.payload.is_none()) {
            is_complete = false;
            (clocks.iter_mut()).for_each(|clock| clock.is_sample_open = false);
        }
        let payload = is_timed.then(|| parse_payload(packet)).flatten();
        let Some(timestamp) = payload.and_then(Timestamp::parse) else {
            continue;
        };
        let index = (clocks.iter())
            .position(|clock| clock.last_timestamp.has_same_clock(timestamp))
            .unwrap_or(clocks.len());
        if index == clocks.len() && index < MAX_CLOCK_COUNT {
            first_timestamps.extend(is_complete.then_some(timestamp));
            clocks.push(ClockSampler {
                last_timestamp: timestamp,
                next_sample_at: Time::MIN,
                samples: Vec::new(),
                is_sample_open: false,
            });
        }
        if let Some(clock) = clocks.get_mut(index) {
            clock.record_packet(packet, timestamp);
        }
    }
    StreamHistory {
        samples: clocks.into_iter().flat_map(|clock| clock.samples).collect(),
        first_timestamps,
        landmarks: match timeline.find_last_timestamp() {
            Some(_) => Vec::new(),
            None => sample_landmarks(timeline, first_index),
        },
    }
}

fn sample_landmarks(timeline: &PacketLog, mut next_index: u64) -> Vec<Landmark> {
    Vec::from_iter(std::iter::from_fn(|| {
        let (index, packet) =
            (timeline.iterate_from(next_index)).find(|(_, packet)| timeline.is_anchor(packet))?;
        next_index = timeline.find_index(packet.time + LANDMARK_INTERVAL);
        Some(Landmark {
            position: convert_to_position(index),
            fingerprint: packet.summary.fingerprint,
        })
    }))
}

impl ClockSampler {
    fn record_packet(&mut self, packet: &LoggedPacket, timestamp: Timestamp) {
        let step = timestamp.duration_since(self.last_timestamp);
        // After a backward step, a copy of the stream has two packets at one timestamp.
        if step > self.last_timestamp.duration_since(timestamp) {
            self.samples.clear();
        }
        if let Some(sample) = self.samples.last_mut()
            && self.is_sample_open
            && step <= MAX_CLOCK_STEP
        {
            sample.end = timestamp;
        }
        self.last_timestamp = timestamp;
        self.is_sample_open = packet.time >= self.next_sample_at;
        if self.is_sample_open {
            self.next_sample_at = packet.time + SAMPLE_INTERVAL;
            self.samples.push(TimestampSample {
                fingerprint: packet.summary.fingerprint,
                timestamp,
                end: timestamp,
            });
        }
    }
}

/// Returns whether `timeline` begins as a muxer does: tables and a timestamp, all with counter 0.
fn has_encoder_start(timeline: &PacketLog) -> bool {
    (0..)
        .map_while(|index| parse_payload(timeline.get_packet(index)?))
        .take_while(|packet| packet.is_unit_start() && packet.continuity_counter() == Some(0))
        .position(Packet::has_timestamp)
        >= Some(MIN_TABLE_COUNT)
}

fn parse_payload(packet: &LoggedPacket) -> Option<Packet<'_>> {
    split_packets(packet.payload.as_ref()?).next()
}
