//! The last seconds of one process's copy of the source, and its lock to the timeline.

use std::cmp::Ordering;
use std::time::Duration;

use bytes::Bytes;
use proofcast_media::split_packets;
use serde::{Deserialize, Serialize};

use super::lag_meter::Stream;
use super::packet_log::{Boundary, LoggedPacket, PacketBatch, PacketLog};
use super::timeline::Timeline;
use super::timeline_lock::TimelineLock;
use super::{ARRIVAL_JITTER, FEED_TIMEOUT, MAX_SKEW};
use proofcast_cluster::Skew;
use proofcast_proto::{ClockOffset, Fingerprint, SourceHistory, SourceOrder, Time, millis};

/// A first report starts this long before the lock's position, so that the recipient can lock too.
const REPORT_OVERLAP: Duration = millis(1_500);

/// A feed reports its history at this interval, and so before it can become the source.
const HISTORY_INTERVAL_MICROS: i64 = 250_000;

/// Bounds the search for the point at which two feeds agree again.
const MAX_LOOKAHEAD_PACKET_COUNT: usize = 2_048;
const MAX_LOOKAHEAD_ANCHOR_COUNT: usize = 16;

#[derive(Default)]
pub struct FeedBuffer {
    packets: PacketLog,
    /// Of a reported feed: its last summary.
    history: SourceHistory,
    lock: TimelineLock,
    usual_silence: Duration,
    /// `None` for this process's own feed.
    reporter: Option<Reporter>,
    /// The first packet whose payload [`Self::resolve_payloads`] has not found.
    unresolved_index: u64,
    /// Without a lock, the feed continues the timeline no earlier than here.
    first_new_index: u64,
    /// Whether the packets from there on precede the timeline's end too, as far as is known.
    is_stale: bool,
}

/// The standby that reports a feed.
#[derive(Default)]
struct Reporter {
    clock: ClockOffset,
    /// Its index of the next packet.
    next_index: u64,
    has_lost_report: bool,
    /// Every packet that it had received by then has been reported.
    reported_until: Time,
}

/// The packets that a standby's feed has gained.
#[derive(Serialize, Deserialize)]
pub struct FeedReport {
    /// Whether it replaces all earlier reports.
    is_first: bool,
    sent_at: Time,
    /// The arrival of the first packet that did not fit into `batch`.
    truncated_at: Option<Time>,
    usual_silence_ms: u16,
    batch: PacketBatch,
    /// Replaces the last one.
    history: Option<SourceHistory>,
}

/// The packet with which a feed would continue the timeline.
#[derive(Clone, Copy)]
pub struct Continuation<'a> {
    pub feed: &'a FeedBuffer,
    pub index: u64,
    pub packet: &'a LoggedPacket,
    pub boundary: Boundary,
    /// Without a lock at the timeline's end, `index` is an estimate from arrival times.
    pub is_locked: bool,
}

impl FeedBuffer {
    pub fn packets(&self) -> &PacketLog {
        &self.packets
    }

    pub fn as_stream(&self) -> Stream<'_> {
        Stream {
            packets: &self.packets,
            history: &self.history,
        }
    }

    pub fn history(&self) -> &SourceHistory {
        &self.history
    }

    /// Returns by how much the feed lags `timeline`, if it may be a copy that has fallen too far behind to lock.
    pub fn find_unlocked_lag(&self, timeline: &Timeline) -> Option<Duration> {
        if self.lock.get_doubt_at_end(timeline.packets()).is_some() {
            return None;
        }
        self.find_timestamp_lag(timeline)
            .filter(|lag| *lag > MAX_SKEW)
    }

    /// Skips the packets that would move `timeline` backward. They come from a copy that has lagged
    /// through a gap of the timeline, or from a process that wakes and reads old packets before live ones.
    pub fn skip_stale_packets(&mut self, timeline: &Timeline) {
        let (packets, played) = (timeline.packets(), timeline.history().source());
        let Some(end_time) =
            (packets.end_time()).filter(|_| self.lock.get_doubt_at_end(packets).is_none())
        else {
            self.is_stale = false;
            return;
        };
        let start_index = self.estimate_continuation_index(packets, end_time);
        if !played.has_timestamps() {
            let indices = Vec::from_iter(start_index..self.packets.end_index());
            let stale_count = indices.partition_point(|index| {
                played.order_payload(&self.history, *index) == SourceOrder::Earlier
            });
            if stale_count > 0 {
                self.first_new_index = start_index + stale_count as u64;
            }
            // A copy that has not matched since a skip may still deliver the skipped packets.
            if let Some((skip_index, skipped_at)) = timeline.last_skip
                && (self.lock.skew().is_none() || self.lock.timeline_index() <= skip_index)
                && played.shares_payload_with(&self.history)
            {
                let index = self.packets.find_index(skipped_at + MAX_SKEW);
                self.first_new_index = self.first_new_index.max(index);
            }
            self.is_stale = false;
            return;
        }
        for (index, packet) in self.packets.iterate_from(start_index) {
            let Some(timestamp) = packet.get_timestamp() else {
                continue;
            };
            let order =
                played.order_timestamp(&self.history, index, timestamp, packet.time - end_time);
            // The packets between a stale timestamp and the next one may be stale too.
            if std::mem::replace(&mut self.is_stale, order == SourceOrder::Earlier) {
                self.first_new_index = index;
            }
            // A reported history that covers the packet may yet show a restart.
            if !self.is_stale || index >= self.history.end_index() {
                break;
            }
        }
    }

    /// Returns whether the packet at `index` may continue a timeline to whose end the feed is not locked.
    pub fn is_new_packet(&self, index: u64) -> bool {
        index >= self.first_new_index && !self.is_stale
    }

    /// Returns whether the feed would move `timeline` backward. One that has never matched counts as a
    /// lagging copy until the histories prove another source.
    pub fn is_outdated(&self, timeline: &Timeline) -> bool {
        match self.find_copy_skew(timeline.packets()) {
            Some(_) => self.find_unlocked_lag(timeline).is_some(),
            None => self.find_timestamp_lag(timeline).is_some(),
        }
    }

    fn find_timestamp_lag(&self, timeline: &Timeline) -> Option<Duration> {
        let elapsed = self.packets.end_time()? - timeline.packets().end_time()?;
        (timeline.history().source()).measure_lag(&self.history, elapsed)
    }

    fn find_copy_skew(&self, timeline: &PacketLog) -> Option<Skew> {
        (self.lock.skew()).or_else(|| self.lock.find_lossy_skew(timeline))
    }

    /// Returns the packet that follows `timeline` by its arrival. The last one of that was due at `end_time`.
    fn estimate_continuation_index(&self, timeline: &PacketLog, end_time: Time) -> u64 {
        let index =
            self.find_copy_skew(timeline)
                .map_or(self.packets.find_index(end_time), |skew| {
                    // Unmatched packets follow the timeline's end, unless the timeline has lost them.
                    let time = match timeline.last_loss_index() >= Some(self.lock.timeline_index())
                    {
                        true => skew.to_feed_time(end_time) + ARRIVAL_JITTER,
                        false => skew.to_feed_time(end_time) - ARRIVAL_JITTER,
                    };
                    self.lock.feed_index().max(self.packets.find_index(time))
                });
        index.max(self.first_new_index)
    }

    pub fn lock(&self) -> &TimelineLock {
        &self.lock
    }

    pub fn lock_mut(&mut self) -> &mut TimelineLock {
        &mut self.lock
    }

    /// The interval at which the input delivers.
    pub fn usual_silence(&self) -> Duration {
        self.usual_silence
    }

    /// Returns the time up to which the feed's arrivals are known.
    pub fn get_known_until(&self, now: Time) -> Time {
        (self.reporter.as_ref()).map_or(now, |reporter| reporter.reported_until)
    }

    /// Returns whether the feed delivered until shortly before `time`.
    pub fn is_live_at(&self, time: Time) -> bool {
        self.packets.end_time() >= Some(time - self.usual_silence - FEED_TIMEOUT)
    }

    /// Returns whether the feed delivered without an outage in the two [`FEED_TIMEOUT`]s before `time`.
    pub fn is_steady_at(&self, time: Time) -> bool {
        // An outage contains one whole window.
        let window = FEED_TIMEOUT / 2 + self.usual_silence;
        self.packets.is_steady_at(time, window)
    }

    /// Returns how much later than `skew` predicts a packet may arrive. A lag is measured at the
    /// feed's own position, and the timeline may have sped up since.
    pub fn get_tolerance(&self, skew: Skew) -> Duration {
        ARRIVAL_JITTER * 2 + self.usual_silence + skew.lag() / 4
    }

    /// Returns whether the feed is known to have missed a write.
    pub fn is_overdue(&self, now: Time) -> bool {
        self.packets.end_time() < Some(self.get_known_until(now) - self.usual_silence * 2)
    }

    pub fn push_packet(&mut self, packet: LoggedPacket, usual_silence: Duration) {
        if packet.follows_outage(self.packets.end_time()) {
            self.history.record_outage();
        }
        for packet in split_packets(packet.payload.as_deref().unwrap_or_default()) {
            (self.history).record_packet(self.packets.end_index(), packet);
        }
        self.packets.push_packet(packet);
        self.usual_silence = usual_silence;
    }

    pub fn update_lock(&mut self, timeline: &PacketLog) {
        self.lock.update(&self.packets, timeline);
    }

    /// Gives the packets after the lock their payloads, up to the first that `find_payload` lacks.
    /// Returns the next ones that it lacks.
    pub fn resolve_payloads(
        &mut self,
        find_payload: impl Fn(Fingerprint) -> Option<Bytes>,
    ) -> Vec<Fingerprint> {
        let mut index =
            (self.unresolved_index.max(self.lock.feed_index())).max(self.packets.start_index());
        while let Some(packet) = self.packets.get_packet(index)
            && let Some(payload) = find_payload(packet.summary.fingerprint)
        {
            self.packets.set_payload(index, payload);
            index += 1;
        }
        self.unresolved_index = index;
        (self
            .packets
            .iterate_from(index)
            .take(MAX_LOOKAHEAD_PACKET_COUNT))
        .map(|(_, packet)| packet.summary.fingerprint)
        .filter(|fingerprint| find_payload(*fingerprint).is_none())
        .collect()
    }

    /// Removes the packets from the first one whose payload is unresolved.
    pub fn remove_unresolved_packets(&mut self) {
        (self.packets).truncate(self.unresolved_index.max(self.lock.feed_index()));
    }

    /// Reports the packets from `cursor` on, and advances it. It is `None` before the first report.
    pub fn create_report(&self, now: Time, cursor: &mut Option<u64>) -> FeedReport {
        let is_first = cursor.is_none();
        let cursor = cursor.get_or_insert_with(|| {
            let last_match = self
                .packets
                .get_packet(self.lock.feed_index().wrapping_sub(1));
            last_match.map_or(self.packets.start_index(), |packet| {
                self.packets.find_index(packet.time - REPORT_OVERLAP)
            })
        });
        let get_interval = |end_index: u64| {
            let packet = self.packets.get_packet(end_index.checked_sub(1)?)?;
            Some(packet.time.as_micros() / HISTORY_INTERVAL_MICROS)
        };
        let previous_interval = get_interval(*cursor);
        let batch = self.packets.create_batch(cursor);
        let history = (is_first || get_interval(*cursor) != previous_interval)
            .then(|| self.history.summarize());
        FeedReport {
            is_first,
            sent_at: now,
            truncated_at: self.packets.get_packet(*cursor).map(|packet| packet.time),
            usual_silence_ms: u16::try_from(self.usual_silence.as_millis()).unwrap_or(u16::MAX),
            batch,
            history,
        }
    }

    pub fn has_lost_report(&self) -> bool {
        self.reporter
            .as_ref()
            .is_some_and(|reporter| reporter.has_lost_report)
    }

    pub fn apply_report(&mut self, now: Time, report: FeedReport) {
        let reporter = self.reporter.get_or_insert_default();
        reporter.has_lost_report |=
            !report.is_first && reporter.next_index != report.batch.first_index();
        if reporter.has_lost_report {
            return;
        }
        if report.is_first {
            // The history has the reporter's indices.
            self.packets.restart_at(report.batch.first_index(), None);
        }
        reporter.clock.add_sample(report.sent_at, now);
        let clock = reporter.clock;
        reporter.reported_until = clock.convert_time(report.truncated_at.unwrap_or(report.sent_at));

        reporter.next_index = report.batch.end_index();
        if let Some(history) = report.history.filter(SourceHistory::is_well_formed) {
            self.history = history;
        }
        for mut packet in report.batch.into_packets(|time| clock.convert_time(time)) {
            packet.time = packet.time.min(now);
            self.push_packet(packet, millis(report.usual_silence_ms.into()));
        }
    }

    /// `end_time` is when the last packet of `timeline` was due.
    pub fn get_continuation(
        &self,
        timeline: &PacketLog,
        end_time: Time,
    ) -> Option<Continuation<'_>> {
        let doubt = self.lock.get_doubt_at_end(timeline);
        let index = match doubt {
            Some(_) => self.lock.feed_index(),
            None if self.is_stale => return None,
            None => self.estimate_continuation_index(timeline, end_time),
        };
        let packet = self.packets.get_packet(index)?;
        Some(Continuation {
            feed: self,
            index,
            packet,
            boundary: (doubt.unwrap_or(Boundary::DISCONTINUITY)).max(packet.summary.boundary),
            is_locked: doubt.is_some(),
        })
    }
}

impl FeedReport {
    pub fn is_first(&self) -> bool {
        self.is_first
    }
}

impl Continuation<'_> {
    /// Returns when the packet would be due if the feed's skew stayed as it is.
    pub fn get_timeline_time(&self) -> Time {
        let skew: Skew = self.feed.lock.skew().unwrap_or_default();
        skew.to_timeline_time(self.packet.time)
    }

    /// Compares the counts of packets that the two feeds have before their next common anchor.
    pub fn compare_completeness(&self, other: &Self) -> Option<Ordering> {
        let (count, other_count) = self.count_differing_packets(other)?;
        Some(count.cmp(&other_count))
    }

    /// Returns whether this feed continues with packets that `own_feed` cannot have lost, because
    /// they are not part of its stream. `own_feed` is locked, and `own` is its next packet, if any.
    pub fn is_foreign_to(&self, own_feed: &FeedBuffer, own: Option<&Self>) -> bool {
        if own.is_some_and(|own| own.packet.summary.fingerprint == self.packet.summary.fingerprint)
        {
            return false;
        }
        let own_boundary = own.map_or(Boundary::Silence, |own| own.boundary);
        if own_boundary < Boundary::Suspect && self.feed.lock.is_mixed_at(self.packet.time) {
            return true;
        }
        // The common anchor is included, because an insertion breaks the counter of the packet after it.
        let counts = own.and_then(|own| self.count_differing_packets(own));
        let count = counts.map_or(MAX_LOOKAHEAD_PACKET_COUNT, |(count, _)| count as usize + 1);
        (self.feed.packets.iterate_from(self.index).take(count))
            .take_while(|(_, packet)| packet.time - self.packet.time <= FEED_TIMEOUT)
            .any(|(_, packet)| {
                !own_feed.packets.has_carried_pid(packet.summary.pid)
                    || (own_boundary == Boundary::Clean
                        && packet.summary.boundary >= Boundary::Suspect)
            })
    }

    /// Returns the count of packets that each feed has before their next common anchor.
    fn count_differing_packets(&self, other: &Self) -> Option<(u64, u64)> {
        let reversed = other
            .count_to_common_anchor(self)
            .map(|(other_count, count)| (count, other_count));
        // In a loop, an anchor that one feed lost recurs in its next iteration.
        (self
            .count_to_common_anchor(other)
            .into_iter()
            .chain(reversed))
        .min_by_key(|(count, other_count)| count + other_count)
    }

    /// Returns the counts of packets in each feed before the first own anchor that `other` has too.
    fn count_to_common_anchor(&self, other: &Self) -> Option<(u64, u64)> {
        (self.feed.packets.iterate_from(self.index))
            .take(MAX_LOOKAHEAD_PACKET_COUNT)
            .filter(|(_, packet)| self.feed.packets.is_anchor(packet))
            .take(MAX_LOOKAHEAD_ANCHOR_COUNT)
            .find_map(|(index, packet)| {
                let other_index = (other.feed.packets)
                    .list_occurrences(packet.summary.fingerprint)
                    .take_while(|other_index| *other_index >= other.index)
                    .last()?;
                Some((index - self.index, other_index - other.index))
            })
    }
}
