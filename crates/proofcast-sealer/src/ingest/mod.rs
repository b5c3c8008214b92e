//! From the feeds of the core nodes to one timeline of positioned packets.
//!
//! Each reporter sends summaries of its feed to the sealer, which locks every feed to the timeline and
//! appends from the best one. A feed fault therefore changes the source and not the sealer. Followers
//! rebuild the timeline from its blocks and lock their own feeds to it, so a successor knows where to
//! continue before any failure. Reporters also copy the packets that the sealer holds back.

mod block_sealer;
mod feed_buffer;
mod feed_health;
#[cfg(test)]
mod group_tests;
mod lag_meter;
mod loss_detector;
mod packet_log;
mod packet_notes;
mod payload_fetcher;
mod source_selector;
mod substitute;
#[cfg(test)]
mod tests;
mod timeline;
mod timeline_history;
mod timeline_lock;

use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use proofcast_media::split_packets;

pub use self::block_sealer::{BlockSealer, TimelineEnd};
use self::feed_buffer::FeedBuffer;
pub use self::feed_buffer::FeedReport;
pub use self::lag_meter::LagMeter;
use self::lag_meter::{StepClock, Stream};
use self::loss_detector::LossDetector;
use self::packet_log::{Boundary, LoggedPacket, PacketSummary};
pub use self::packet_notes::PacketNotes;
use self::payload_fetcher::{MAX_REQUEST_LENGTH, PayloadFetcher, PayloadRequest};
use self::source_selector::{Continuity, Decision, Feeds, Selection, Source, SourceSelector};
#[cfg(test)]
pub use self::tests::{create_packet, create_timed_packet};
pub use self::timeline::{Timeline, convert_to_index, convert_to_position};
use proofcast_cluster::{
    ARRIVAL_JITTER, BLOCK_TIMEOUT, FEED_TIMEOUT, FeedState, FeedStatus, MAX_REPAIR_LAG, RETENTION,
    Skew,
};
use proofcast_proto::{Fingerprint, Time, millis};

/// Feeds that are further apart count as separate encoders.
const MAX_SKEW: Duration = millis(8_000);

/// The timeline stays within this time of the best feed. Up to it, the own feed sets the pace, so
/// that the failure of a standby whose feed leads stalls nobody.
pub const MAX_LAG: Duration = millis(1_000);

/// The longest wait for a reporter that has gone silent, whose link may be about to recover.
const REPORTER_TIMEOUT: Duration = millis(1_000);

/// A new timeline starts this far back, to include what arrived while the role or the source was decided.
const INITIAL_BACKLOG: Duration = millis(2_500);

/// Reports of the own feed continue this long after a packet was last held, because a first one is large.
const HELD_REPORT_DURATION: Duration = millis(2_000);

pub struct Ingest {
    feeds: Feeds,
    loss_detector: LossDetector,
    step_clock: StepClock,
    /// When the own feed last began to deliver.
    feed_started_at: Time,
    timeline: Timeline,
    /// The index and the time up to which a predecessor sealed, if the timeline lacks that part.
    sealed_end: Option<(u64, Time)>,
    selector: SourceSelector,
    fetcher: PayloadFetcher,
    progress: Progress,
    /// When the own feed last had a packet that was held back from the timeline.
    held_at: Option<Time>,
    /// The first packet of the own feed that has not been reported to the standbys.
    held_report_cursor: Option<u64>,
}

/// Why the timeline was last extended no further.
#[derive(Clone, Copy)]
enum Progress {
    /// It has every packet of the own feed. It is next extended when a block is due, so that late
    /// signs of loss and other feeds' reports have the most time to arrive.
    CaughtUp,
    Waiting,
    /// It waits for a lagging feed that may have lost less.
    Repairing,
    Fetching {
        server_index: usize,
        feed_index: u64,
        since: Time,
    },
}

impl Default for Ingest {
    fn default() -> Self {
        Self::new()
    }
}

impl Ingest {
    pub fn new() -> Self {
        Self {
            feeds: Feeds::from([(Source::Own, FeedBuffer::default())]),
            loss_detector: LossDetector::default(),
            step_clock: StepClock::default(),
            feed_started_at: Time::ZERO,
            timeline: Timeline::default(),
            sealed_end: None,
            selector: SourceSelector::default(),
            fetcher: PayloadFetcher::default(),
            progress: Progress::Waiting,
            held_at: None,
            held_report_cursor: None,
        }
    }

    pub fn timeline(&self) -> &Timeline {
        &self.timeline
    }

    /// `None` unless the own feed is known to be a copy of the timeline's stream.
    pub fn skew(&self) -> Option<Skew> {
        self.own_feed().lock().skew()
    }

    pub fn handle_media(&mut self, now: Time, packets: &Bytes, mut is_start_point: bool) {
        let feed = self.feeds.entry(Source::Own).or_default();
        if !feed.is_live_at(now) {
            self.feed_started_at = now;
        }
        let mut silence = self.loss_detector.check_arrival(now, feed.packets());
        for packet in split_packets(packets) {
            let summary = PacketSummary {
                boundary: (self.loss_detector.check_continuity(packet, feed.packets()))
                    .max(std::mem::replace(&mut silence, Boundary::Clean)),
                is_start_point: std::mem::take(&mut is_start_point),
                step_ms: self.step_clock.compute_step(now, packet),
                ..PacketSummary::new(packet)
            };
            if summary.boundary.is_loss() {
                self.selector.record_own_loss(now);
            }
            let packet = LoggedPacket {
                summary,
                time: now,
                payload: Some(packets.slice_ref(packet.as_bytes())),
            };
            feed.push_packet(packet, self.loss_detector.usual_silence());
        }
    }

    pub fn handle_feed_report(&mut self, now: Time, server_index: usize, report: FeedReport) {
        let Some(feed) = self.apply_report(now, Source::Server(server_index), report) else {
            return;
        };
        // A reporter whose feed falters gets the packets before their block, because a crash would lose them.
        if feed.is_overdue(now) && feed.is_live_at(now) {
            self.held_at = Some(now);
        }
    }

    /// Returns the active splitter's next report to its standbys, while the timeline is behind its own
    /// feed. It would otherwise have the only copy of those packets.
    pub fn poll_held_report(&mut self, now: Time) -> Option<FeedReport> {
        let feed = &self.feeds[&Source::Own];
        let next = feed.packets().get_packet(feed.lock().feed_index());
        if self.is_waiting()
            && self.skew().is_some()
            && next.is_some_and(|packet| now - packet.time > ARRIVAL_JITTER)
        {
            self.held_at = Some(now);
        }
        if now - self.held_at? >= HELD_REPORT_DURATION {
            self.restart_held_reports();
            return None;
        }
        Some(feed.create_report(now, &mut self.held_report_cursor))
    }

    /// Notes that a standby may have missed a result of [`Self::poll_held_report`].
    pub fn restart_held_reports(&mut self) {
        self.held_report_cursor = None;
    }

    /// Takes the active splitter's history, which may reach further back than this process has run.
    pub fn handle_timeline_history(&mut self, history: proofcast_proto::SourceHistory) {
        self.timeline.adopt_history(history);
    }

    pub fn handle_held_report(&mut self, now: Time, report: FeedReport) {
        self.apply_report(now, Source::Predecessor, report);
    }

    /// Keeps at a takeover only those of the predecessor's held packets whose payloads are here.
    pub fn adopt_held_packets(&mut self) {
        self.update_locks();
        self.resolve_held_payloads();
        if let Some(mut feed) = self.feeds.remove(&Source::Predecessor)
            && feed.lock().skew().is_some()
        {
            feed.remove_unresolved_packets();
            self.feeds.insert(Source::Predecessor, feed);
        }
    }

    /// Makes `media` the timeline's content at `position`. The sealer has cut it at `sealed_at`.
    pub fn handle_block(
        &mut self,
        position: u64,
        media: &Bytes,
        sealed_at: Time,
        notes: &PacketNotes,
    ) {
        let packets = (split_packets(media).zip(notes.list_notes(sealed_at))).map(
            |(packet, (time, boundary, is_start_point))| LoggedPacket {
                summary: PacketSummary {
                    boundary,
                    is_start_point,
                    ..PacketSummary::new(packet)
                },
                time,
                payload: Some(media.slice_ref(packet.as_bytes())),
            },
        );
        self.sealed_end = None;
        if !media.is_empty()
            && (self.timeline).overwrite_packets(convert_to_index(position), packets)
        {
            (self.feeds.values_mut()).for_each(|feed| feed.lock_mut().restart_search());
        }
        self.update_locks();
        self.update_history();
    }

    /// Appends the packets of a locked own feed that are too old to be sealed, so that the lock outlasts a
    /// cut from the sealer. Returns the position after them, if there are any.
    pub fn append_expired_packets(&mut self, now: Time) -> Option<u64> {
        let mut position = None;
        while self.count_own_pending().is_some()
            && let (Some(skew), index) = (self.skew(), self.own_feed().lock().feed_index())
            && let Some(packet) = self.own_feed().packets().get_packet(index)
            && let due_at = skew.to_timeline_time(packet.time)
            && now - due_at > INITIAL_BACKLOG
        {
            // A viewer finds its position in a timeline that is ahead, but drops media below that position.
            if packet.summary.boundary.is_loss() {
                let packets = self.timeline.packets();
                let outage = due_at - packets.end_time().unwrap_or(due_at);
                let end_index = packets.end_index() + BlockSealer::count_max_packets(outage);
                self.timeline.restart_at(end_index, Some(due_at));
            }
            self.append_packet(&Selection {
                source: Source::Own,
                index,
                due_at,
                delay: Skew::default(),
                continuity: Continuity::Contiguous,
                is_expired: true,
            });
            position = Some(convert_to_position(self.timeline.packets().end_index()));
        }
        position
    }

    /// Returns the requested packets that this process has.
    pub fn handle_payload_request(&self, fingerprints: &[Fingerprint]) -> Bytes {
        let payloads = (fingerprints.iter().take(MAX_REQUEST_LENGTH)).filter_map(|fingerprint| {
            (self.fetcher.find_payload(&self.feeds, *fingerprint))
                .or_else(|| self.timeline.packets().find_payload(*fingerprint).cloned())
        });
        payloads.collect::<Vec<_>>().concat().into()
    }

    pub fn handle_payload_reply(&mut self, now: Time, packets: &Bytes) {
        self.fetcher.handle_reply(now, packets);
    }

    /// Runs once per tick in every role. Returns the payloads to fetch.
    pub fn handle_tick(&mut self, now: Time) -> Vec<PayloadRequest> {
        self.feeds.retain(|source, feed| {
            let max_age = match source {
                Source::Predecessor => RETENTION,
                _ => MAX_SKEW,
            };
            now - feed.get_known_until(now) < max_age
        });
        self.update_locks();
        self.update_history();
        (self.feeds.values_mut()).for_each(|feed| feed.skip_stale_packets(&self.timeline));
        self.selector.measure_lags(now, &self.feeds, &self.timeline);
        let missing = self.resolve_held_payloads();
        let mut requests = Vec::from_iter(self.fetcher.request_held_payloads(now, missing));
        if let Progress::Fetching {
            server_index,
            feed_index,
            ..
        } = self.progress
        {
            requests.extend(self.fetcher.prefetch_payloads(
                now,
                &self.feeds,
                server_index,
                feed_index,
            ));
        }
        requests
    }

    /// Reports the own feed from `cursor` on, which is `None` before the first report.
    pub fn create_feed_report(&self, now: Time, cursor: &mut Option<u64>) -> FeedReport {
        self.own_feed().create_report(now, cursor)
    }

    /// Returns whether the reports of `server_index` must start over, because some were lost.
    pub fn needs_first_report(&self, server_index: usize) -> bool {
        (self.feeds.get(&Source::Server(server_index))).is_none_or(FeedBuffer::has_lost_report)
    }

    /// Notes at a takeover that `server_index` has a copy of the stream, and is about to report it.
    pub fn expect_feed(&mut self, now: Time, server_index: usize) {
        self.selector.expect_feed(now, Source::Server(server_index));
    }

    /// Forgets the feed of a process that is known to have stopped.
    pub fn remove_feed(&mut self, server_index: usize) {
        self.feeds.remove(&Source::Server(server_index));
        self.fetcher.cancel_requests(server_index);
    }

    /// Prepares to follow another process's timeline, which has other positions if `is_new_lineage`.
    pub fn become_follower(&mut self, is_new_lineage: bool) {
        self.feeds.retain(|source, _| {
            *source == Source::Own || (*source == Source::Predecessor && !is_new_lineage)
        });
        (self.held_at, self.held_report_cursor) = (None, None);
        (self.selector, self.progress) = (SourceSelector::default(), Progress::Waiting);
        self.timeline.restart_clock();
        if is_new_lineage {
            (self.timeline, self.sealed_end) = Default::default();
            *self.feeds.entry(Source::Own).or_default().lock_mut() = Default::default();
        }
    }

    /// Notes that a predecessor may have sealed on from `position` during `period`, at any stream rate.
    pub fn record_unseen_period(&mut self, position: u64, period: Range<Time>) {
        let count = BlockSealer::count_max_packets(period.end - period.start);
        let stopped_at = period.end - BLOCK_TIMEOUT;
        self.sealed_end = Some((convert_to_index(position) + count, stopped_at));
    }

    /// Appends every packet that is due. Returns the count of bytes that the own feed lacked.
    pub fn extend_timeline(&mut self, now: Time) -> u64 {
        let mut repaired_count = 0;
        self.progress = loop {
            self.update_locks();
            let packets = self.timeline.packets();
            let end_time = packets.end_time().unwrap_or(now - INITIAL_BACKLOG);
            let mut selection =
                match (self.selector).select_packet(now, &self.feeds, packets, end_time) {
                    Decision::Append(selection) => selection,
                    Decision::Await(source) => {
                        let silent_since = self.feeds[&source].get_known_until(now).max(end_time);
                        if now - silent_since < REPORTER_TIMEOUT {
                            break Progress::Repairing;
                        }
                        self.feeds.remove(&source);
                        continue;
                    }
                    Decision::Idle if self.count_own_pending() == Some(0) => {
                        break Progress::CaughtUp;
                    }
                    Decision::Idle => break Progress::Waiting,
                };
            if self.skip_stale_selection(&selection) {
                continue;
            }
            // As another source it would let a lagging copy pass for a return to the earlier encoder.
            if selection.continuity == Continuity::NewSource
                && (self.timeline.history().source())
                    .is_copy_of(self.feeds[&selection.source].history())
            {
                selection.continuity = Continuity::AfterOutage;
            }
            if selection.continuity >= Continuity::AfterOutage && self.skip_to_sealed_end() {
                continue;
            }
            match (self.append_packet(&selection), selection.source) {
                (Some(is_repair), _) => repaired_count += u64::from(is_repair),
                (None, Source::Own) => break Progress::Waiting,
                (None, Source::Predecessor) => _ = self.feeds.remove(&Source::Predecessor),
                (None, Source::Server(server_index)) => {
                    let since = match self.progress {
                        Progress::Fetching {
                            server_index: previous_index,
                            feed_index,
                            since,
                        } if (previous_index, feed_index) == (server_index, selection.index) => {
                            since
                        }
                        _ => now,
                    };
                    if now - since < REPORTER_TIMEOUT {
                        self.selector.record_wait(now);
                        break Progress::Fetching {
                            server_index,
                            feed_index: selection.index,
                            since,
                        };
                    }
                    self.remove_feed(server_index);
                }
            }
        };
        self.update_history();
        convert_to_position(repaired_count)
    }

    /// Returns whether [`Self::extend_timeline`] should run on every tick, not only when a block is due.
    pub fn is_waiting(&self) -> bool {
        !matches!(self.progress, Progress::CaughtUp)
    }

    /// Returns whether the timeline is held back for packets that only a lagging feed may have.
    pub fn is_repairing(&self) -> bool {
        // A new timeline waits for the own feed.
        matches!(self.progress, Progress::Repairing) || self.timeline.packets().end_time().is_none()
    }

    pub fn own_stream(&self) -> Stream<'_> {
        self.own_feed().as_stream()
    }

    /// Returns by how many milliseconds the own feed lags the timeline, if it is a copy of its stream.
    pub fn get_lag_ms(&self, now: Time) -> Option<i64> {
        (self.find_unlocked_lag(now))
            .map(|lag| lag.as_millis() as i64)
            .or(self.skew().map(Skew::as_millis))
    }

    /// Returns for how long the own feed has had the timeline's next packet, if it is a copy of its stream.
    pub fn find_lead(&self, now: Time) -> Option<Duration> {
        let feed = self.own_feed();
        let next =
            (self.count_own_pending()).and(feed.packets().get_packet(feed.lock().feed_index()));
        let is_behind =
            feed.lock().feed_index() == feed.packets().end_index() && self.skew().is_some();
        (next.map(|packet| now - packet.time)).or(is_behind.then_some(Duration::ZERO))
    }

    /// Returns since when the own feed, if it is live, could have continued the timeline.
    pub fn find_continuation_time(&self, now: Time) -> Option<Time> {
        let (packets, skew) = (self.own_feed().packets(), self.skew().unwrap_or_default());
        let stopped_at = self.timeline.packets().end_time();
        let expected_at = stopped_at.map_or(Time::MIN, |time| skew.to_feed_time(time));
        let mut arrived_at =
            (packets.get_packet(packets.find_index(expected_at + ARRIVAL_JITTER)))?.time;
        // This feed would leave a gap, so the sealer gets the time to wait for a lagging one.
        if let Some(stopped_at) = stopped_at.filter(|_| self.feed_started_at > expected_at) {
            arrived_at = (arrived_at.max(self.feed_started_at))
                .max(stopped_at + MAX_REPAIR_LAG - FEED_TIMEOUT);
        }
        (self.has_live_feed(now) && self.find_unlocked_lag(now).is_none())
            .then(|| arrived_at.max(skew.to_timeline_time(arrived_at)))
    }

    pub fn estimate_end(&self) -> TimelineEnd {
        let (timeline, feed) = (self.timeline.packets(), self.own_feed());
        let pending_count = self.count_own_pending().filter(|_| !self.is_waiting());
        let pending_start_point = (pending_count.and(feed.packets().get_last_start_point()))
            .and_then(|(index, time)| {
                let offset = index.checked_sub(feed.lock().feed_index())?;
                Some((timeline.end_index() + offset, time))
            });
        TimelineEnd {
            index: timeline.end_index() + pending_count.unwrap_or(0),
            start_point: pending_start_point.or(timeline.get_last_start_point()),
        }
    }

    /// Returns the position of the latest start point, unless the next block has a later one.
    pub fn get_start_position(&self) -> Option<u64> {
        let feed = self.own_feed();
        let is_superseded = !self.is_waiting()
            && feed.packets().last_start_point_index() >= Some(feed.lock().feed_index());
        let index = self.timeline.packets().last_start_point_index()?;
        (!is_superseded).then(|| convert_to_position(index))
    }

    /// Leaves the rate and the byte count at zero.
    pub fn get_feed_status(&self, now: Time) -> FeedStatus {
        FeedStatus {
            state: self.get_feed_state(now),
            skew: self.skew(),
            lag_ms: self.get_lag_ms(now),
            is_live: self.own_feed().is_live_at(now),
            is_steady: self.has_steady_feed(now) && !self.own_stream().is_slow(now),
            started_at: self.feed_started_at,
            arrived_at: self.own_feed().packets().end_time(),
            ..FeedStatus::default()
        }
    }

    /// Returns whether the own feed has every packet of the timeline, about as early as a block could bring it.
    pub fn has_timely_copy(&self, now: Time) -> bool {
        let feed = self.own_feed();
        feed.lock().is_exact()
            && self.count_own_pending().is_some()
            && self
                .skew()
                .is_some_and(|skew| skew.lag() <= ARRIVAL_JITTER / 2)
            && !feed.is_overdue(now)
            && !self.selector.has_recent_own_loss(now)
    }

    /// Returns the own feed's packets at `positions` of the timeline, by the offset of its last match.
    pub fn find_own_media(&self, positions: Range<u64>) -> Option<Bytes> {
        let feed = self.own_feed();
        let [start, end] = [positions.start, positions.end].map(|position| {
            (convert_to_index(position) + feed.lock().feed_index())
                .checked_sub(feed.lock().timeline_index())
        });
        let indices = start?..end.filter(|end| *end <= feed.packets().end_index())?;
        let payloads: Option<Vec<_>> = indices
            .map(|index| feed.packets().get_packet(index)?.payload.as_deref())
            .collect();
        Some(payloads?.concat().into())
    }

    pub fn has_live_feed(&self, now: Time) -> bool {
        self.own_feed().is_live_at(now)
    }

    pub fn get_feed_state(&self, now: Time) -> FeedState {
        let Some(end_time) = self.timeline.packets().end_time() else {
            return FeedState::Usable;
        };
        let expected_at = self.skew().unwrap_or_default().to_feed_time(end_time);
        let is_silent =
            !self.own_feed().is_live_at(expected_at.min(end_time)) && now - end_time < MAX_SKEW;
        if is_silent || self.find_unlocked_lag(now).is_some() {
            FeedState::Dead
        } else if !self
            .own_feed()
            .lock()
            .has_matched_since(self.feed_started_at)
            && now - self.feed_started_at.min(end_time) < MAX_SKEW
        {
            FeedState::Aligning
        } else if self.skew().is_none() {
            FeedState::Separate
        } else {
            FeedState::Usable
        }
    }

    /// Returns whether the own feed has had no outage in about the last 2 s.
    pub fn has_steady_feed(&self, now: Time) -> bool {
        [now, now - FEED_TIMEOUT * 2]
            .into_iter()
            .all(|time| self.own_feed().is_steady_at(time))
    }

    fn own_feed(&self) -> &FeedBuffer {
        &self.feeds[&Source::Own]
    }

    fn find_unlocked_lag(&self, now: Time) -> Option<Duration> {
        let feed = self.own_feed();
        (feed.find_unlocked_lag(&self.timeline)).filter(|_| feed.is_live_at(now))
    }

    /// Returns how many packets the own feed has past the timeline's end, if it is locked there.
    pub fn count_own_pending(&self) -> Option<u64> {
        let feed = self.own_feed();
        feed.lock().get_doubt_at_end(self.timeline.packets())?;
        Some(feed.packets().end_index() - feed.lock().feed_index())
    }

    /// Returns the feed of `source`, unless its first report is missing.
    fn apply_report(
        &mut self,
        now: Time,
        source: Source,
        report: FeedReport,
    ) -> Option<&FeedBuffer> {
        if report.is_first() {
            self.feeds.insert(source, FeedBuffer::default());
        }
        let feed = self.feeds.get_mut(&source)?;
        feed.apply_report(now, report);
        Some(feed)
    }

    /// Returns the next payloads that the copy of the active splitter's held packets lacks.
    fn resolve_held_payloads(&mut self) -> Vec<Fingerprint> {
        let Some(mut feed) = self.feeds.remove(&Source::Predecessor) else {
            return Vec::new();
        };
        let missing = feed
            .resolve_payloads(|fingerprint| self.fetcher.find_payload(&self.feeds, fingerprint));
        self.feeds.insert(Source::Predecessor, feed);
        missing
    }

    fn update_history(&mut self) {
        let own_feed =
            (self.count_own_pending()).map(|count| (self.feeds[&Source::Own].history(), count));
        self.timeline.update_history(own_feed);
    }

    fn update_locks(&mut self) {
        for feed in self.feeds.values_mut() {
            feed.update_lock(self.timeline.packets());
        }
    }

    /// Returns whether the own feed lacks the packet, or `None` if its payload must be fetched first.
    fn append_packet(&mut self, selection: &Selection) -> Option<bool> {
        let packet = self.feeds[&selection.source]
            .packets()
            .get_packet(selection.index)?;
        let (mut summary, arrived_at) = (packet.summary, packet.time);
        let payload = (packet.payload.clone())
            .or_else(|| self.fetcher.find_payload(&self.feeds, summary.fingerprint));
        // The sealer skips an expired packet, so it needs only its position.
        if payload.is_none() && !selection.is_expired {
            return None;
        }
        let is_first = self.timeline.packets().end_index() == 0;
        // Another feed may have supplied the packets whose loss shows only here.
        let is_repaired = || {
            split_packets(payload.as_deref().unwrap_or_default())
                .all(|packet| self.timeline.is_continued_by(packet))
        };
        summary.boundary = match selection.continuity {
            _ if is_first => Boundary::Clean,
            Continuity::Contiguous => Boundary::Clean,
            Continuity::AfterLoss if is_repaired() => Boundary::Clean,
            Continuity::AfterLoss | Continuity::AfterOutage => Boundary::DISCONTINUITY,
            Continuity::NewSource => Boundary::SourceChange,
        };
        if selection.continuity == Continuity::AfterOutage
            || (selection.continuity == Continuity::NewSource
                && (self.timeline.history().source())
                    .shares_payload_with(self.feeds[&selection.source].history()))
        {
            self.timeline.last_skip = Some((self.timeline.packets().end_index(), selection.due_at));
        }
        self.timeline.push_packet(LoggedPacket {
            summary,
            time: selection.due_at,
            payload,
        });
        self.selector.record_append(selection, &self.feeds);
        let timeline = self.timeline.packets();
        for (source, feed) in &mut self.feeds {
            if *source == selection.source {
                (feed.lock_mut()).set_to_end(selection.index + 1, arrived_at, timeline);
            } else {
                if selection.continuity >= Continuity::AfterOutage {
                    feed.lock_mut().clear_exactness();
                }
                feed.lock_mut().apply_timeline_delay(selection.delay);
                feed.update_lock(timeline);
            }
        }
        Some(self.count_own_pending().is_none())
    }

    /// Returns whether `selection` was estimated from arrival times, and precedes the timeline's end.
    fn skip_stale_selection(&mut self, selection: &Selection) -> bool {
        let lock = self.feeds[&selection.source].lock();
        if lock.get_doubt_at_end(self.timeline.packets()).is_some() {
            return false;
        }
        self.update_history();
        self.feeds.get_mut(&selection.source).is_some_and(|feed| {
            feed.skip_stale_packets(&self.timeline);
            !feed.is_new_packet(selection.index)
        })
    }

    /// Moves the timeline's end to the predecessor's, so that viewers discard nothing that follows an
    /// outage. Returns whether it was behind.
    fn skip_to_sealed_end(&mut self) -> bool {
        let end_index = self.timeline.packets().end_index();
        let end_time = self.timeline.packets().end_time();
        let Some((index, time)) = (self.sealed_end.take())
            .filter(|(index, time)| *index > end_index && end_time < Some(*time))
        else {
            return false;
        };
        self.timeline.restart_at(index, Some(time));
        true
    }
}
