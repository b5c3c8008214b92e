//! Orders the packets of a new epoch relative to the played ones by their timestamps. Unlike
//! positions, those are the same at every splitter, and they also order packets that were never played.

use std::time::Duration;

use proofcast_media::Timestamp;
use proofcast_proto::{Fingerprint, SourceOrder, millis};

use super::landmarks::{Landmarks, PlayedPacket, list_positioned_packets};

/// The most media time in one block.
pub(super) const MAX_BLOCK_SPAN: Duration = millis(300);

/// A packet of the new epoch that has a timestamp.
#[derive(Clone, Copy)]
pub(super) struct TimedPacket {
    pub position: u64,
    pub fingerprint: Fingerprint,
    pub timestamp: Timestamp,
}

/// Where a packet lies relative to the last played one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Order {
    /// It was played, or precedes a packet that was.
    Earlier,
    /// It is its clock's next sample.
    Next,
    Later,
    /// It is proven to come from another encoder, or to follow a restart.
    NewSource,
}

pub(super) fn list_timed_packets<'a>(
    chunks: impl Iterator<Item = (u64, &'a [u8])>,
) -> Vec<TimedPacket> {
    chunks
        .flat_map(|(position, bytes)| list_positioned_packets(position, bytes))
        .filter_map(|(position, packet)| {
            Some(TimedPacket {
                timestamp: Timestamp::parse(packet)?,
                position,
                fingerprint: Fingerprint::new(packet),
            })
        })
        .collect()
}

/// Refines `source_order` by the latest played packets. Returns `None` if the clock of `packet` is unknown.
pub(super) fn find_order(
    landmarks: &Landmarks,
    packet: &TimedPacket,
    source_order: SourceOrder,
) -> Option<Order> {
    let list_samples = || list_clock_samples(landmarks, packet.timestamp);
    let is_played = list_samples().any(|(played, _)| {
        (played.position, played.fingerprint) == (packet.position, packet.fingerprint)
    });
    let (newest, newest_timestamp) = match (source_order, list_samples().next()) {
        _ if is_played => return Some(Order::Earlier),
        (SourceOrder::Unknown, _) => return None,
        (SourceOrder::Earlier, _) => return Some(Order::Earlier),
        (SourceOrder::NewSource, _) => return Some(Order::NewSource),
        (SourceOrder::Later, None) => return Some(Order::Later),
        (SourceOrder::Later, Some(newest)) => newest,
    };
    let advance = packet.timestamp.duration_since(newest_timestamp);
    // The source may have lost later samples of this clock, and delivered the packets after them.
    let may_be_in_gap = (landmarks.find_lossy_duration_since(newest))
        .is_some_and(|duration| advance <= duration + MAX_BLOCK_SPAN);
    let max_step = (list_samples().zip(list_samples().skip(1)))
        .filter(|((_, later), (played, earlier))| {
            !played.precedes_gap && later.count_ticks_since(*earlier) >= 0
        })
        .map(|((_, later), (_, earlier))| later.duration_since(earlier))
        .max();
    Some(if may_be_in_gap {
        Order::Earlier
    } else if advance <= max_step.unwrap_or(MAX_BLOCK_SPAN) * 3 / 2 {
        Order::Next
    } else {
        Order::Later
    })
}

/// Returns by how much `packet` precedes the last played sample of its clock, if it does.
pub(super) fn measure_lag(landmarks: &Landmarks, packet: &TimedPacket) -> Option<Duration> {
    let (_, newest) = list_clock_samples(landmarks, packet.timestamp).next()?;
    (newest.count_ticks_since(packet.timestamp) > 0)
        .then(|| newest.duration_since(packet.timestamp))
}

/// Yields the played samples of the clock of `timestamp`, newest first.
fn list_clock_samples(
    landmarks: &Landmarks,
    timestamp: Timestamp,
) -> impl Iterator<Item = (&PlayedPacket, Timestamp)> {
    (landmarks.list_packets())
        .filter_map(|played| Some((played, played.timestamp?)))
        .filter(move |(_, other)| other.has_same_clock(timestamp))
}
