//! Decides, packet by packet, which feed continues the timeline.
//!
//! The own feed does while it shows no loss and keeps up with the best feed. At a possible loss the timeline waits for another copy,
//! and takes whichever has more packets of the stream there. journal/one-timeline.md has the alternatives.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use super::feed_buffer::{Continuation, FeedBuffer};
use super::feed_health::FeedHealth;
use super::packet_log::{Boundary, PacketLog};
use super::substitute::{Substitute, find_entry_index};
use super::timeline::Timeline;
use super::{ARRIVAL_JITTER, FEED_TIMEOUT, INITIAL_BACKLOG, MAX_LAG, MAX_SKEW, REPORTER_TIMEOUT};
use proofcast_cluster::{MAX_REPAIR_LAG, Skew};
use proofcast_proto::{Time, millis};

/// A silence is mostly jitter. It justifies a stall of this many times its length, up to that lag.
const SILENCE_WAIT_FACTOR: u32 = 8;

/// Losses at most this far apart recur.
const LOSS_RECURRENCE_INTERVAL: Duration = millis(2_000);

/// The loss of padding never shows, and that of audio shows late. So for this long after a loss,
/// every packet of the own feed waits for a second copy.
const CROSS_CHECK_DURATION: Duration = millis(10_000);

/// The part of a wait that counts against the play deadline. A longer one delays the timeline.
const MAX_COUNTED_WAIT: Duration = millis(400);

/// The own feed's lead is worked off by sending this much faster than real time.
const CATCH_UP_FACTOR: f64 = 1.125;

/// The own feed sorts first, and so wins a tie.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Source {
    Own,
    Server(usize),
    /// The packets that an active splitter has held back, as its standby or successor has copied them.
    Predecessor,
}

pub type Feeds = BTreeMap<Source, FeedBuffer>;

#[derive(Default)]
pub struct SourceSelector {
    waited_until: Option<Time>,
    /// Since when the next packet has been held back.
    waiting_since: Option<Time>,
    own_loss_at: Option<Time>,
    /// From the first to the last of the recurring losses that reached the timeline.
    loss_period: Option<Range<Time>>,
    /// After a takeover: the other copies of the stream, each with the deadline of its first report.
    expected_feeds: Vec<(Source, Time)>,
    substitute: Option<Substitute>,
    health: FeedHealth,
    /// The feeds that are behind the timeline without a lock. They may repeat it.
    outdated_sources: Vec<Source>,
}

struct WaitLimit {
    max_lag: Duration,
    /// How long the report of a packet may take after the other feed should have received it.
    max_report_delay: Duration,
    /// How long ago the other feed's last report may have arrived.
    max_report_age: Duration,
}

pub enum Decision {
    Append(Selection),
    /// This feed may yet supply packets that the others lack.
    Await(Source),
    /// No packet is due.
    Idle,
}

pub struct Selection {
    pub source: Source,
    /// In the feed of `source`.
    pub index: u64,
    /// The packet's time in the timeline.
    pub due_at: Time,
    /// How much later that is than the feed's skew predicted.
    pub delay: Skew,
    pub continuity: Continuity,
    /// Whether it was too old to play before any wait for it began, as after a cut from its feed.
    pub is_expired: bool,
}

/// How a packet relates to the one before it, in ascending order of uncertainty.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Continuity {
    Contiguous,
    /// No feed has the few packets before it.
    AfterLoss,
    /// An unknown amount is missing before it.
    AfterOutage,
    /// Its feed is not known to be a copy of the timeline's stream.
    NewSource,
}

impl SourceSelector {
    /// The locks of `feeds` must be up to date. `end_time` is when the last packet of `timeline` was due.
    pub fn select_packet(
        &mut self,
        now: Time,
        feeds: &Feeds,
        timeline: &PacketLog,
        end_time: Time,
    ) -> Decision {
        if let Some(selection) = self.select_recovered_feed(now, feeds, end_time) {
            return Decision::Append(selection);
        }
        if let Some(selection) = self.select_faster_encoder(now, feeds, timeline, end_time) {
            return Decision::Append(selection);
        }
        let current_feeds =
            (feeds.iter()).filter(|(source, _)| !self.outdated_sources.contains(source));
        let continuations = Vec::from_iter(current_feeds.filter_map(|(source, feed)| {
            Some((*source, feed.get_continuation(timeline, end_time)?))
        }));
        let list_continuations = || continuations.iter().copied();
        let list_locked = || list_continuations().filter(|(_, other)| other.is_locked);
        let own = list_locked().find_map(|(source, own)| (source == Source::Own).then_some(own));
        let own_feed = &feeds[&Source::Own];
        let is_own_feed_current =
            own_feed.is_live_at(now) && own_feed.lock().get_doubt_at_end(timeline).is_some();
        let candidates = list_continuations().filter(|(_, next)| {
            !(is_own_feed_current && next.is_foreign_to(own_feed, own.as_ref()))
        });
        let Some((source, best)) = candidates.reduce(|best, other| {
            if is_better(&other.1, &best.1, end_time) {
                other
            } else {
                best
            }
        }) else {
            return Decision::Idle;
        };
        let agrees = |other: &Continuation| {
            other.packet.summary.fingerprint == best.packet.summary.fingerprint
        };
        let catches_up = source == Source::Own || own_feed.packets().end_time().is_none();
        let due_at = compute_due_time(&best, end_time, catches_up);
        // A feed that has had the packet for too long sets the pace, whichever feed supplies the bytes.
        let due_at = list_locked()
            .filter(|(_, other)| agrees(other) && due_at - other.packet.time > MAX_LAG)
            .map(|(_, other)| compute_due_time(&other, end_time, true))
            .fold(due_at, Time::min);
        let is_due = if list_locked().next().is_none() {
            if self.is_report_awaited(now, feeds) {
                self.record_wait(now);
                return Decision::Idle;
            }
            is_switch_due(now, feeds, (source, &best), timeline)
        } else if own.is_none() {
            // The own feed gets its chance first, so that payloads are fetched only when it lacks them.
            now >= due_at + ARRIVAL_JITTER
        } else {
            now >= due_at
        };
        if !is_due {
            if timeline.end_time().is_none() {
                self.record_wait(now);
            }
            return Decision::Idle;
        }

        let is_corroborated =
            list_locked().any(|(other_source, other)| other_source != source && agrees(&other));
        let is_single_copy = source == Source::Own && !is_corroborated;
        let has_answered = |feed_source: Source| {
            list_locked().any(|(other_source, other)| {
                other_source == feed_source
                    && (agrees(&other) || other.compare_completeness(&best).is_some())
            })
        };
        if let Some(limit) = self.get_wait_limit(now, &best, due_at - end_time, is_single_copy)
            && let Some((awaited, _)) = feeds.iter().find(|(other, feed)| {
                ![source, Source::Predecessor].contains(other)
                    && !has_answered(**other)
                    && limit.allows_wait(now, feed, end_time..due_at)
            })
        {
            self.record_wait(now);
            return Decision::Await(*awaited);
        }

        if own.is_some_and(|own| !agrees(&own)) {
            self.record_own_loss(now);
        }
        let continuity = if best.feed.lock().skew().is_none()
            && best.feed.lock().find_lossy_skew(timeline).is_none()
        {
            Continuity::NewSource
        } else if !best.boundary.is_loss() {
            Continuity::Contiguous
        } else if best.is_locked && best.get_timeline_time() - end_time <= ARRIVAL_JITTER {
            Continuity::AfterLoss
        } else {
            Continuity::AfterOutage
        };
        if continuity != Continuity::Contiguous && !is_corroborated {
            self.loss_period = Some(now - self.get_loss_duration(now)..now);
        }
        // Otherwise one short wait would delay the timeline by the whole outage.
        let is_expired = self.get_wait_start(now) - due_at > INITIAL_BACKLOG;
        let due_at = (self.waited_until.filter(|_| !is_expired))
            .map_or(due_at, |until| due_at.max(until - MAX_COUNTED_WAIT));
        Decision::Append(Selection {
            source,
            index: best.index,
            due_at,
            delay: Skew::between(due_at, best.get_timeline_time()),
            continuity,
            is_expired,
        })
    }

    /// Runs once per tick.
    pub fn measure_lags(&mut self, now: Time, feeds: &Feeds, timeline: &Timeline) {
        self.health.measure_lags(now, feeds);
        let outdated = (feeds.iter()).filter(|(_, feed)| feed.is_outdated(timeline));
        self.outdated_sources = outdated.map(|(source, _)| *source).collect();
    }

    /// Notes that the packet of `selection` is now the timeline's last.
    pub fn record_append(&mut self, selection: &Selection, feeds: &Feeds) {
        self.waiting_since = None;
        // A standby's feed may continue with another programme after any gap.
        let may_leave_own_stream = selection.continuity == Continuity::NewSource
            || (selection.continuity != Continuity::Contiguous
                && feeds[&Source::Own].lock().skew().is_some());
        match (&mut self.substitute, selection.source) {
            (_, Source::Own) => self.substitute = None,
            (Some(substitute), source) => substitute.set_source(source),
            (None, source) if may_leave_own_stream => {
                self.substitute = Some(Substitute::new(source))
            }
            (None, _) => {}
        }
    }

    /// Notes that `source` is a copy of the stream whose first report is on its way.
    pub fn expect_feed(&mut self, now: Time, source: Source) {
        self.expected_feeds.push((source, now + REPORTER_TIMEOUT));
    }

    pub fn is_report_awaited(&self, now: Time, feeds: &Feeds) -> bool {
        (self.expected_feeds.iter())
            .any(|(source, deadline)| now < *deadline && !feeds.contains_key(source))
    }

    /// Notes that a due packet is held back at `now`.
    pub fn record_wait(&mut self, now: Time) {
        self.waiting_since = Some(self.get_wait_start(now));
        self.waited_until = Some(now);
    }

    /// Notes that the own feed has lost packets.
    pub fn record_own_loss(&mut self, now: Time) {
        self.own_loss_at = Some(now);
    }

    pub fn has_recent_own_loss(&self, now: Time) -> bool {
        self.own_loss_at > Some(now - CROSS_CHECK_DURATION)
    }

    fn get_wait_start(&self, now: Time) -> Time {
        (self.waiting_since)
            .filter(|_| self.waited_until >= Some(now - MAX_COUNTED_WAIT))
            .unwrap_or(now)
    }

    fn select_recovered_feed(
        &mut self,
        now: Time,
        feeds: &Feeds,
        end_time: Time,
    ) -> Option<Selection> {
        let substitute = self.substitute.as_mut()?;
        if self.health.is_behind_any(feeds, Source::Own)
            || self.outdated_sources.contains(&Source::Own)
        {
            return None;
        }
        let index = substitute.poll_return_index(now, feeds, end_time)?;
        Selection::start_source(feeds, Source::Own, index)
    }

    /// Leaves the feeds that continue the timeline once they are all behind one that no lock relates to it.
    fn select_faster_encoder(
        &self,
        now: Time,
        feeds: &Feeds,
        timeline: &PacketLog,
        end_time: Time,
    ) -> Option<Selection> {
        let list_locked = || {
            (feeds.iter())
                .filter(|(_, feed)| feed.lock().get_doubt_at_end(timeline).is_some())
                .map(|(source, _)| *source)
        };
        list_locked().next()?;
        let (source, feed) = feeds.iter().find(|(source, feed)| {
            feed.lock().skew().is_none()
                && list_locked().all(|locked| self.health.is_replaceable(feeds, locked, **source))
                && !self.outdated_sources.contains(source)
                && feed.lock().find_lossy_skew(timeline).is_none()
                && feed.is_live_at(now)
        })?;
        // A feed that was far ahead has no start point at the timeline's end any more.
        let index = find_entry_index(feed, end_time.max(now - MAX_LAG))?;
        Selection::start_source(feeds, *source, index)
    }

    /// Returns how long `next`, which follows `silence`, may wait for another copy.
    fn get_wait_limit(
        &self,
        now: Time,
        next: &Continuation,
        silence: Duration,
        is_single_copy: bool,
    ) -> Option<WaitLimit> {
        let needs_cross_check = is_single_copy && self.has_recent_own_loss(now);
        let silence_wait = MAX_REPAIR_LAG.min(silence.saturating_mul(SILENCE_WAIT_FACTOR));
        let (max_lag, max_report_delay) = match (next.boundary, needs_cross_check) {
            // A locked feed has whatever is missing before an unlocked one, however much it lags.
            _ if !next.is_locked => (MAX_SKEW, MAX_SKEW),
            (Boundary::Clean, false) => return None,
            (Boundary::Clean, true) => (MAX_REPAIR_LAG, MAX_COUNTED_WAIT),
            (Boundary::Silence, false) => (silence_wait, silence_wait),
            (Boundary::Silence, true) => (MAX_REPAIR_LAG, silence_wait.max(MAX_COUNTED_WAIT)),
            _ => (
                MAX_SKEW.min(MAX_REPAIR_LAG + self.get_loss_duration(now)),
                MAX_SKEW,
            ),
        };
        // Viewers leave a splitter after three empty blocks, so jitter must not wait that long for a reporter that is cut off.
        let max_report_age = match (next.boundary, needs_cross_check) {
            (Boundary::Silence, false) if next.is_locked => ARRIVAL_JITTER * 3,
            _ => Duration::MAX,
        };
        Some(WaitLimit {
            max_lag,
            max_report_delay,
            max_report_age,
        })
    }

    /// Returns for how long losses have recurred, if one at `now` continues them.
    fn get_loss_duration(&self, now: Time) -> Duration {
        (self.loss_period.as_ref())
            .filter(|period| now - period.end <= LOSS_RECURRENCE_INTERVAL)
            .map_or(Duration::ZERO, |period| now - period.start)
    }
}

impl Selection {
    fn start_source(feeds: &Feeds, source: Source, index: u64) -> Option<Self> {
        Some(Self {
            source,
            index,
            due_at: feeds[&source].packets().get_packet(index)?.time,
            delay: Skew::default(),
            continuity: Continuity::NewSource,
            is_expired: false,
        })
    }
}

impl WaitLimit {
    /// Returns whether `feed` is a live copy that may still report packets for `gap`, in timeline time.
    fn allows_wait(&self, now: Time, feed: &FeedBuffer, gap: Range<Time>) -> bool {
        let Some(skew) = feed.lock().skew() else {
            return false;
        };
        let (expected_at, known_until) = (skew.to_feed_time(gap.start), feed.get_known_until(now));
        expected_at - gap.end <= self.max_lag
            && now - expected_at.max(gap.end) < self.max_report_delay
            && now - known_until < self.max_report_age
            && known_until < expected_at + feed.get_tolerance(skew)
            && feed.is_live_at(known_until.min(expected_at))
    }
}

fn is_better(other: &Continuation, best: &Continuation, end_time: Time) -> bool {
    let is_damaged = |continuation: &Continuation| continuation.boundary >= Boundary::Suspect;
    let is_copy = |continuation: &Continuation| continuation.feed.lock().skew().is_some();
    let is_same_packet = other.packet.summary.fingerprint == best.packet.summary.fingerprint;
    let by_evidence = (other.is_locked, best.boundary).cmp(&(best.is_locked, other.boundary));
    if is_same_packet || is_damaged(other) != is_damaged(best) {
        return by_evidence.is_gt();
    }
    // An estimated position is off by up to the jitter, so it can only shorten a longer gap.
    let locked = if other.is_locked { other } else { best };
    let is_long_gap =
        locked.boundary.is_loss() && locked.get_timeline_time() - end_time > ARRIVAL_JITTER * 2;
    // The unlocked feed may have been switched since its last match, so the two must share a later anchor.
    if other.is_locked != best.is_locked
        && !(is_long_gap
            && is_copy(other)
            && is_copy(best)
            && other.compare_completeness(best).is_some())
    {
        return other.is_locked;
    }
    if !is_copy(other) && !is_copy(best) {
        return false;
    }
    // Without a sign of loss, extra packets are missing ones only if both feeds have the same muxer.
    let [is_other_exact, is_best_exact] = [other, best].map(|next| next.feed.lock().is_exact());
    let favorite = if is_other_exact { other } else { best };
    if favorite.boundary == Boundary::Clean && !(is_other_exact && is_best_exact) {
        return is_other_exact;
    }
    // Until the feeds have a packet in common, the one that resumes clearly earlier has lost less.
    let compare_times = || match (other.get_timeline_time(), best.get_timeline_time()) {
        (other_time, best_time) if best_time - other_time > ARRIVAL_JITTER => Ordering::Greater,
        (other_time, best_time) if other_time - best_time > ARRIVAL_JITTER => Ordering::Less,
        _ => Ordering::Equal,
    };
    let by_content = other
        .compare_completeness(best)
        .unwrap_or_else(compare_times);
    by_content.then(by_evidence).is_gt()
}

/// A feed that leads keeps its pace, so that a change of source sends no burst. With `catches_up`
/// it works off the lead, which must not leave the own feed behind.
fn compute_due_time(continuation: &Continuation, end_time: Time, catches_up: bool) -> Time {
    let interval = match continuation.get_timeline_time() - end_time {
        _ if continuation.boundary.is_loss() => Duration::ZERO,
        interval if catches_up => interval.div_f64(CATCH_UP_FACTOR),
        interval => interval,
    };
    continuation.packet.time.max(end_time + interval)
}

/// Returns whether the timeline moves to a feed that has no lock at its end. That feed must have run
/// alone for [`FEED_TIMEOUT`], which leaves time for a lock, and for the others to end a common stall.
fn is_switch_due(
    now: Time,
    feeds: &Feeds,
    (source, next): (Source, &Continuation),
    timeline: &PacketLog,
) -> bool {
    let Some(end_time) = timeline.end_time() else {
        // A timeline that starts ahead of the own feed would stall whenever that standby fails.
        let mut packets = next.feed.packets().iterate_from(0);
        return source == Source::Own
            || packets
                .next()
                .is_some_and(|(_, first)| now - first.time >= MAX_REPAIR_LAG);
    };
    let usual_silence = (feeds.values())
        .filter(|feed| feed.lock().get_doubt_at_end(timeline).is_some())
        .map(FeedBuffer::usual_silence)
        .max();
    let packets = next.feed.packets();
    let halfway = packets.get_packet(packets.find_index(next.packet.time + FEED_TIMEOUT / 2));
    halfway.is_some_and(|packet| now - packet.time >= FEED_TIMEOUT / 2)
        && now - end_time >= FEED_TIMEOUT + usual_silence.unwrap_or_default()
}
