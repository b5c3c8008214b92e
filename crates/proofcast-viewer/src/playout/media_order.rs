//! Orders the packets of a new epoch relative to the played ones by their timestamps. Unlike
//! positions, those are the same at every splitter, and they also order packets that were never played.

use std::time::Duration;

use proofcast_media::Timestamp;
use proofcast_proto::wire::StreamHistory;
use proofcast_proto::{Fingerprint, Time, millis};

use super::landmarks::{Landmarks, PlayedPacket, list_positioned_packets};

/// The largest skew between two feeds, 8 s, plus the play deadline, by which a timeline may be delayed.
const MAX_LAG: Duration = millis(10_000);

/// The most media time in one block.
pub(super) const MAX_BLOCK_SPAN: Duration = millis(300);

/// A packet of the new epoch that has a timestamp.
#[derive(Clone, Copy)]
pub(super) struct TimedPacket {
    pub position: u64,
    pub fingerprint: Fingerprint,
    timestamp: Timestamp,
}

/// Where a packet lies relative to the last played one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Order {
    /// It was played, or precedes a packet that was.
    Earlier,
    /// It is its clock's next sample.
    Next,
    Later,
    /// Its clock is unknown or too far off for a feed of the same encoder.
    Unrelated,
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

/// Orders `packet`, whose block reached its splitter at `produced_at`.
pub(super) fn find_order(landmarks: &Landmarks, packet: &TimedPacket, produced_at: Time) -> Order {
    let list_samples = || list_clock_samples(landmarks, packet.timestamp);
    let Some((newest, newest_timestamp)) = list_samples().next() else {
        return Order::Unrelated;
    };
    let list_copies =
        || list_samples().filter(|(played, _)| played.fingerprint == packet.fingerprint);
    if list_copies().any(|(played, _)| played.position == packet.position) {
        return Order::Earlier;
    }
    let advance = packet.timestamp.duration_since(newest_timestamp);
    let regress = newest_timestamp.duration_since(packet.timestamp);
    // In a byte-exact loop every packet is both earlier and later, so the nearer iteration counts.
    let max_lag = (landmarks.find_loop_period()).map_or(MAX_LAG, |period| period / 2);
    let is_repeat = list_copies().next().is_some_and(|(copy, _)| {
        produced_at - copy.sealed_at <= max_lag && newest.sealed_at - copy.sealed_at < advance
    });
    let elapsed = produced_at - newest.sealed_at;
    // The source may have lost later samples of this clock, and delivered the packets after them.
    let may_be_in_gap = (landmarks.find_lossy_duration_since(newest))
        .is_some_and(|duration| advance <= duration + MAX_BLOCK_SPAN && elapsed <= MAX_LAG);
    let steps = (list_samples().zip(list_samples().skip(1)))
        .filter(|(_, (earlier, _))| !earlier.precedes_gap)
        .map(|((_, later), (_, earlier))| later.duration_since(earlier));
    let max_step = steps.filter(|step| *step <= MAX_LAG).max();
    if is_repeat || regress + elapsed <= max_lag || may_be_in_gap {
        Order::Earlier
    } else if advance <= max_step.unwrap_or(MAX_BLOCK_SPAN) * 3 / 2 {
        Order::Next
    } else if advance <= elapsed + MAX_LAG {
        Order::Later
    } else {
        Order::Unrelated
    }
}

/// Returns whether `packets` come from another encoder with similar timestamps: on some clock, other
/// packets were played at their times. Two encoders can share their audio, so each clock counts alone.
pub(super) fn is_other_encoder(landmarks: &Landmarks, packets: &[TimedPacket]) -> bool {
    let (played, unplayed): (Vec<&TimedPacket>, Vec<_>) = packets.iter().partition(|packet| {
        (landmarks.list_packets()).any(|played| played.fingerprint == packet.fingerprint)
    });
    unplayed.iter().any(|TimedPacket { timestamp, .. }| {
        let list_samples = || list_clock_samples(landmarks, *timestamp);
        let mut intervals = list_samples().zip(list_samples().skip(1));
        !(played.iter()).any(|other| other.timestamp.has_same_clock(*timestamp))
            && intervals.any(|((later, end), (earlier, start))| {
                let (offset, length) = (timestamp.duration_since(start), end.duration_since(start));
                offset.is_zero()
                    || (offset < length
                        && length <= MAX_BLOCK_SPAN
                        && !landmarks.has_gap_in(earlier.position..later.position))
            })
    })
}

/// Returns whether `packets` come from another encoder than `history`: on some clock they precede its
/// start, or replace a sample. `retained` has the packets of their epoch so far.
pub(super) fn contradicts_history(
    history: &StreamHistory,
    packets: &[TimedPacket],
    retained: &[TimedPacket],
) -> bool {
    packets.iter().any(|&TimedPacket { timestamp, .. }| {
        let precedes_start = history.first_timestamps.iter().any(|first| {
            first.has_same_clock(timestamp)
                && *first != timestamp
                && first.duration_since(timestamp) <= MAX_LAG
        });
        precedes_start
            || history.samples.iter().any(|sample| {
                sample.covers_timestamp(timestamp)
                    && (retained.iter()).all(|other| other.fingerprint != sample.fingerprint)
            })
    })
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
