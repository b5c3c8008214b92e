//! Relates the packet indices of one feed to those of the timeline.
//!
//! A lock starts only at an *anchor*: a packet that identifies one position in both. It is then
//! confirmed packet by packet, and ends at the first difference. Repetitive content has no anchors,
//! so it delays a lock and cannot cause a wrong one.

use std::collections::BTreeMap;
use std::time::Duration;

use super::packet_log::{Boundary, LoggedPacket, PacketKind, PacketLog};
use super::{ARRIVAL_JITTER, FEED_TIMEOUT, MAX_SKEW, Skew};
use proofcast_proto::{Time, millis};

/// Two encoders can share their audio, and so some anchors. A feed is a copy of the timeline's
/// stream once this many have matched in a row, and each unmatched run takes as many away.
const MIN_COPY_SCORE: u32 = 8;
const MAX_COPY_SCORE: u32 = 64;

/// A stream with few frames has few anchors, so an unbroken match of this length shows the same.
const MIN_COPY_RUN_DURATION: Duration = millis(300);

/// Two encoders can share all their payloads. So in a stream with timestamps, a payload is an anchor
/// only this soon after the last match, or this near its expected time in an exact feed.
const PAYLOAD_ANCHOR_WINDOW: Duration = millis(250);

/// Two muxers can share most packets of one encoder's video. Their tables or audio differ within this time.
const MIN_EXACT_RUN_DURATION: Duration = millis(1_000);

/// A feed is no copy any more once it and the timeline have both run this long without a match.
const DIVERGENCE_DURATION: Duration = millis(1_000);

/// Those packets must include this many anchors, because filler between two anchors cannot match.
const MIN_DIVERGENT_ANCHOR_COUNT: usize = 3;

/// Two copies that each lose half of their datagrams share a timestamp of each PID within this time.
const LOSSY_MATCH_WINDOW: Duration = millis(3_000);

#[derive(Default)]
pub struct TimelineLock {
    /// The indices after the last packet that matched.
    cursor: Indices,
    state: State,
    copy_score: u32,
    skew: Skew,
    /// When the last packet that matched arrived.
    matched_at: Option<Time>,
    /// When the first packet of the current run of matches arrived.
    run_started_at: Option<Time>,
    /// When the last packet arrived that matched without doubt.
    anchored_at: Option<Time>,
    /// When the first match after the last outage arrived.
    resumed_at: Time,
    is_exact: bool,
    /// When the last packet arrived that the timeline lacks although it shows no loss there.
    surplus_at: Option<Time>,
    /// When each PID's last matching strong anchor arrived.
    anchor_match_times: BTreeMap<u16, Time>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Indices {
    feed: u64,
    timeline: u64,
}

#[derive(Clone, Copy)]
enum State {
    /// No anchor lies before both of `searched`.
    Searching { searched: Indices },
    /// `doubt` is the worst boundary since the last anchor, because padding matches at any offset.
    Following { doubt: Boundary },
}

impl TimelineLock {
    /// Compares the packets that `feed` and `timeline` have gained since the last call.
    pub fn update(&mut self, feed: &PacketLog, timeline: &PacketLog) {
        self.compare_packets(feed, timeline);
        if self.shorten_lag(timeline) {
            self.compare_packets(feed, timeline);
        }
        if matches!(self.state, State::Searching { .. })
            && (timeline.find_last_source_change() >= Some(self.cursor.timeline)
                || self.has_diverged(feed, timeline))
        {
            self.clear_copy_evidence();
        }
    }

    /// Returns whether a former copy and `timeline` have had different packets for [`DIVERGENCE_DURATION`].
    fn has_diverged(&self, feed: &PacketLog, timeline: &PacketLog) -> bool {
        let has_evidence = self.copy_score > 0 || !self.anchor_match_times.is_empty();
        let expected_at = timeline.end_time().map(|time| self.skew.to_feed_time(time));
        let Some(end_time) = feed.end_time().min(expected_at).filter(|_| has_evidence) else {
            return false;
        };
        let mut anchors = (feed.iterate_from(self.cursor.feed))
            .take_while(|(_, packet)| packet.time <= end_time)
            .filter(|(_, packet)| is_strong_anchor(packet, feed, timeline));
        // The windows grow with the unmatched time, so that a feed that arrives in bursts diverges too.
        let unmatched_duration = (end_time - self.anchored_at.unwrap_or(end_time)).min(MAX_SKEW);
        unmatched_duration >= DIVERGENCE_DURATION
            && [DIVERGENCE_DURATION / 4, unmatched_duration / 4]
                .into_iter()
                .any(|window| {
                    feed.is_steady_at(end_time, window)
                        && timeline.is_steady_at(self.skew.to_timeline_time(end_time), window)
                })
            && anchors.nth(MIN_DIVERGENT_ANCHOR_COUNT - 1).is_some()
    }

    fn compare_packets(&mut self, feed: &PacketLog, timeline: &PacketLog) {
        loop {
            self.state = match self.state {
                State::Following { doubt } => self.follow_packets(feed, timeline, doubt),
                searching => searching,
            };
            let State::Searching { searched } = self.state else {
                return;
            };
            let Some(anchor) = self.find_anchor(feed, timeline, searched) else {
                let searched = Indices {
                    feed: feed.end_index(),
                    timeline: timeline.end_index(),
                };
                self.state = State::Searching { searched };
                return;
            };
            self.surplus_at = self
                .surplus_at
                .max(self.find_surplus(feed, timeline, anchor));
            let mut unmatched =
                (feed.iterate_from(self.cursor.feed)).take_while(|(index, _)| *index < anchor.feed);
            if unmatched.any(|(_, packet)| is_strong_anchor(packet, feed, timeline)) {
                self.copy_score = self.copy_score.saturating_sub(MIN_COPY_SCORE);
                self.is_exact &= self.skew().is_some();
            }
            self.follow_from(anchor);
            self.run_started_at = None;
        }
    }

    /// Notes that the last packet of `timeline` is the one before `feed_index`, which arrived at `arrived_at`.
    pub fn set_to_end(&mut self, feed_index: u64, arrived_at: Time, timeline: &PacketLog) {
        self.follow_from(Indices {
            feed: feed_index,
            timeline: timeline.end_index(),
        });
        self.copy_score = MAX_COPY_SCORE;
        self.anchored_at = Some(arrived_at);
        self.record_match(arrived_at, timeline.end_time().unwrap_or(arrived_at));
    }

    /// Notes that the timeline may continue with another encoder's packets.
    pub fn clear_exactness(&mut self) {
        self.is_exact = false;
    }

    /// Starts over, because packets of the timeline were replaced.
    pub fn restart_search(&mut self) {
        (self.cursor, self.state) = Default::default();
    }

    /// Notes that the timeline's packets are from now on due later by `delay`.
    pub fn apply_timeline_delay(&mut self, delay: Skew) {
        self.skew = Skew(self.skew.0.saturating_sub(delay.0));
    }

    /// `None` unless the feed is known to be a copy of the timeline's stream.
    pub fn skew(&self) -> Option<Skew> {
        (self.copy_score >= MIN_COPY_SCORE).then_some(self.skew)
    }

    /// Returns the skew of a feed that has matched timestamps on every PID. Losses on both sides can keep
    /// it from counting as a copy, but it would still repeat the timeline if it continued at its live edge.
    pub fn find_lossy_skew(&self, timeline: &PacketLog) -> Option<Skew> {
        let since = *self.anchor_match_times.values().max()? - LOSSY_MATCH_WINDOW;
        (timeline.list_timestamp_pids())
            .all(|pid| self.anchor_match_times.get(&pid) >= Some(&since))
            .then_some(self.skew)
    }

    /// Returns whether a packet that arrived at or after `time` is known to be the timeline's.
    pub fn has_matched_since(&self, time: Time) -> bool {
        self.skew().is_some() && self.anchored_at >= Some(time)
    }

    /// Whether the feed has matched byte for byte for a while since its last outage.
    pub fn is_exact(&self) -> bool {
        self.is_exact
    }

    /// Returns whether the feed had packets of another sender or muxer shortly before `time`.
    pub fn is_mixed_at(&self, time: Time) -> bool {
        self.surplus_at > Some(time - MIN_EXACT_RUN_DURATION)
    }

    /// The index of the first timeline packet after those that matched.
    pub fn timeline_index(&self) -> u64 {
        self.cursor.timeline
    }

    /// The index of the first feed packet after those that matched.
    pub fn feed_index(&self) -> u64 {
        self.cursor.feed
    }

    /// If the packet at [`Self::feed_index`] continues `timeline`, returns the doubt about that.
    pub fn get_doubt_at_end(&self, timeline: &PacketLog) -> Option<Boundary> {
        let State::Following { doubt } = self.state else {
            return None;
        };
        (self.skew().is_some() && self.cursor.timeline == timeline.end_index()).then_some(doubt)
    }

    fn record_match(&mut self, arrived_at: Time, due_at: Time) {
        self.skew = Skew::between(arrived_at, due_at);
        // A feed may return from an outage through a restarted muxer.
        if self.matched_at.replace(arrived_at) < Some(arrived_at - FEED_TIMEOUT) {
            (self.resumed_at, self.is_exact) = (arrived_at, false);
        }
        let run_started_at = *self.run_started_at.get_or_insert(arrived_at);
        if arrived_at - run_started_at >= MIN_COPY_RUN_DURATION {
            self.copy_score = self.copy_score.max(MIN_COPY_SCORE);
        }
        self.is_exact |= arrived_at - run_started_at.max(self.resumed_at) >= MIN_EXACT_RUN_DURATION;
    }

    /// Matches before a change of the timeline's source, or of the feed's, say nothing about the new one.
    fn clear_copy_evidence(&mut self) {
        (self.copy_score, self.is_exact, self.run_started_at) = (0, false, None);
        self.anchor_match_times.clear();
    }

    /// Returns the arrival of the last packet between the cursor and `anchor` that only `feed` has,
    /// unless `timeline` shows a loss there.
    fn find_surplus(
        &self,
        feed: &PacketLog,
        timeline: &PacketLog,
        anchor: Indices,
    ) -> Option<Time> {
        timeline.get_packet(self.cursor.timeline.checked_sub(1)?)?;
        let has_loss = (timeline.iterate_from(self.cursor.timeline))
            .take_while(|(index, _)| *index <= anchor.timeline)
            .any(|(_, packet)| packet.summary.boundary.is_loss());
        (feed.iterate_from(self.cursor.feed))
            .take_while(|(index, _)| !has_loss && *index < anchor.feed)
            .filter(|(_, packet)| timeline.find_packet(packet.summary.fingerprint).is_none())
            .map(|(_, packet)| packet.time)
            .last()
    }

    fn follow_from(&mut self, cursor: Indices) {
        self.cursor = cursor;
        self.state = State::Following {
            doubt: Boundary::Clean,
        };
    }

    fn follow_packets(
        &mut self,
        feed: &PacketLog,
        timeline: &PacketLog,
        mut doubt: Boundary,
    ) -> State {
        let mut cursor = self.cursor;
        while cursor.feed >= feed.start_index() && cursor.timeline >= timeline.start_index() {
            let (Some(packet), Some(expected)) = (
                feed.get_packet(cursor.feed),
                timeline.get_packet(cursor.timeline),
            ) else {
                return State::Following { doubt };
            };
            if packet.summary.fingerprint != expected.summary.fingerprint {
                break;
            }
            if expected.summary.boundary == Boundary::SourceChange {
                self.clear_copy_evidence();
            }
            doubt = doubt.max(packet.summary.boundary.min(Boundary::Suspect));
            if doubt != Boundary::Clean && feed.is_anchor(packet) {
                doubt = Boundary::Clean;
            }
            if doubt == Boundary::Clean {
                self.anchored_at = Some(packet.time);
            }
            if is_strong_anchor(packet, feed, timeline) {
                self.copy_score = MAX_COPY_SCORE.min(self.copy_score + 1);
                self.anchor_match_times
                    .insert(packet.summary.pid, packet.time);
            }
            self.record_match(packet.time, expected.time);
            cursor.feed += 1;
            cursor.timeline += 1;
            self.cursor = cursor;
        }
        // Either log finds every common packet, so only the shorter remainder is searched.
        let mut searched = cursor;
        if feed.end_index() + cursor.timeline > timeline.end_index() + cursor.feed {
            searched.feed = feed.end_index();
        } else {
            searched.timeline = timeline.end_index();
        }
        State::Searching { searched }
    }

    /// Returns the first anchor among the unmatched packets of `feed` that `timeline` has too.
    fn find_anchor(
        &self,
        feed: &PacketLog,
        timeline: &PacketLog,
        searched: Indices,
    ) -> Option<Indices> {
        let locate = |(_, packet)| self.locate_anchor(packet, feed, timeline);
        let in_feed = feed.iterate_from(searched.feed).find_map(locate);
        let in_timeline = timeline.iterate_from(searched.timeline).find_map(locate);
        in_feed.into_iter().chain(in_timeline).min()
    }

    fn locate_anchor(
        &self,
        packet: &LoggedPacket,
        feed: &PacketLog,
        timeline: &PacketLog,
    ) -> Option<Indices> {
        let fingerprint = packet.summary.fingerprint;
        match packet.summary.kind {
            PacketKind::Recurring => None,
            // In a loop every iteration continues with the same bytes, so the nearest in time serves.
            // That is the one within half a period, which may not have arrived yet.
            PacketKind::Timestamp(_) => {
                let timeline_index = timeline.list_occurrences(fingerprint).next()?;
                let due_at = timeline.get_packet(timeline_index)?.time;
                let expected_at = self.skew().unwrap_or_default().to_feed_time(due_at);
                let (error, feed_index) =
                    feed.find_nearest(fingerprint, self.cursor.feed, expected_at)?;
                let indices = Indices {
                    feed: feed_index,
                    timeline: timeline_index,
                };
                let period = [feed, timeline]
                    .iter()
                    .find_map(|log| log.find_period(fingerprint));
                period
                    .is_none_or(|period| error <= period / 2)
                    .then_some(indices)
            }
            PacketKind::Payload => {
                let indices = Indices {
                    feed: feed.find_unique(fingerprint)?,
                    timeline: timeline.find_unique(fingerprint)?,
                };
                let arrived_at = feed.get_packet(indices.feed)?.time;
                let skew = Skew::between(arrived_at, timeline.get_packet(indices.timeline)?.time);
                let is_on_time =
                    Duration::from_micros(skew.0.abs_diff(self.skew.0)) <= PAYLOAD_ANCHOR_WINDOW;
                let follows_match = indices.timeline >= self.cursor.timeline
                    && ((self.is_exact && is_on_time)
                        || self.matched_at >= Some(arrived_at - PAYLOAD_ANCHOR_WINDOW));
                (indices.feed >= self.cursor.feed
                    && (follows_match || timeline.find_last_timestamp().is_none()))
                .then_some(indices)
            }
        }
    }

    /// A feed of a byte-exact loop also matches earlier iterations, and would then seem to lag.
    /// Returns whether the lock was on one, and is to be found again.
    fn shorten_lag(&mut self, timeline: &PacketLog) -> bool {
        if self.skew.lag() > ARRIVAL_JITTER
            && let Some(packet) = timeline.find_last_timestamp()
            && let Some(period) = timeline.find_period(packet.summary.fingerprint)
            && period > ARRIVAL_JITTER
            && self.skew.lag() > period / 2 + ARRIVAL_JITTER
        {
            let period = period.as_micros() as i64;
            self.skew = Skew(self.skew.0.saturating_add(period / 2) % period - period / 2);
            self.restart_search();
            return true;
        }
        false
    }
}

impl Default for State {
    fn default() -> Self {
        Self::Searching {
            searched: Indices::default(),
        }
    }
}

/// Returns whether a match of `packet`, which is in `feed`, is evidence of a common encoder.
fn is_strong_anchor(packet: &LoggedPacket, feed: &PacketLog, timeline: &PacketLog) -> bool {
    packet.get_timestamp().is_some()
        || (timeline.find_last_timestamp().is_none() && feed.is_anchor(packet))
}
