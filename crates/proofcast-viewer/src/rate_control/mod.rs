//! Decides the highest rendition that the viewer's link and its team carry.
//!
//! Lateness alone says nothing of the link, because teammates can cause it. The rate of the link comes
//! only from a queue that the splitter's pongs have met, and from the splitter's padding.

mod arrival_log;
mod probe;

use std::collections::VecDeque;
use std::time::Duration;

use proofcast_proto::wire::PaddingRequest;
use proofcast_proto::{Catalog, RenditionIndex, Time, millis};

use self::arrival_log::ArrivalLog;
use self::probe::{Probe, ProbeResult};
use crate::api::RenditionReason;

/// What the downlink is assumed to carry until it is measured.
const INITIAL_DOWNLINK_KBPS: f64 = 2_800.0;

/// In bitrates of a rendition: what it takes with headers, parity and signals.
const WIRE_RATIO: f64 = 1.2;

/// Likewise, the downlink that a viewer needs to enter a rendition, and to stay in it. The rest lets it finish the
/// keyframe interval if the link halves.
const ENTRY_HEADROOM: f64 = 1.6;
const MIN_HEADROOM: f64 = 1.5;

/// One probe in ten reads lower than the link's rate by this factor.
const PROBE_TOLERANCE: f64 = 1.1;

/// The rate of a full link is measured over this time, which outlasts jitter and the gap between blocks.
const RATE_WINDOW: Duration = millis(300);

/// A probe no longer holds once the bursts have slowed to this part of their rate at its time.
const CHANGED_BURST_RATIO: f64 = 0.75;

/// A longer delay of a pong is a queue, and not jitter.
const MIN_QUEUE_DELAY: Duration = millis(60);

/// A link with the least headroom drains the queue of a keyframe within this time.
const MAX_QUEUE_DURATION: Duration = millis(1_000);

/// The lag is rising once it exceeds its usual peak by this much.
const MIN_LAG_RISE: Duration = millis(120);

/// The usual peak is the lowest among these periods.
const LAG_PERIOD: Duration = millis(500);
const LAG_PERIOD_COUNT: usize = 8;

/// With a longer lag, as a part of the play deadline, the link is measured although it shows no queue.
const LATE_RATIO: f64 = 0.45;

/// With slower fetches, as a part of the play deadline, a viewer that the cache supplies would be late at its
/// next loss or fall of the link.
const MAX_FETCH_RATIO: f64 = 0.33;

/// The interval between two probes is a third of the time since the last switch, within these bounds.
const MIN_PROBE_INTERVAL: Duration = millis(2_000);
const MAX_PROBE_INTERVAL: Duration = millis(8_000);

/// The viewer leaves a rendition in which this many of [`LAG_PERIOD_COUNT`] periods have skipped chunks.
/// One outage ends in at most two such periods.
const MAX_ERRORED_PERIOD_COUNT: usize = 4;

/// Call [`Self::poll_action`] on each tick. It outlives the renditions' pipelines.
pub(crate) struct RateController {
    /// `None` until the viewer has a catalog with several renditions.
    ceiling: Option<Ceiling>,
    downlink_kbps: Option<f64>,
    datagrams: ArrivalLog,
    fetches: ArrivalLog,
    /// The newest first.
    periods: VecDeque<Period>,
    skipped_chunk_count: u64,
    /// The longest queue that a pong has met since the last tick.
    queue_delay: Option<Duration>,
    /// When the first and the last of the latest consecutive pongs that met a queue arrived.
    queued_times: Option<(Time, Time)>,
    pinged_at: Time,
    probe: Option<Probe>,
    probe_id: u8,
    /// The rendition of the last tick, and when that began.
    current: Option<RenditionIndex>,
    entered_at: Time,
    /// An up-switch adds to the lag, so it waits for a keyframe at which that is not rising, and for some time
    /// also for one that is not late.
    postpones_rise: bool,
    /// When the link last had a backlog.
    busy_at: Time,
    /// When a queue last gave the link's rate. A probe would then add nothing but load.
    measured_at: Time,
    fetched_at: Time,
    probed_at: Time,
    /// [`Symptoms::tight_burst_kbps`] at the last probe.
    probed_burst_kbps: f64,
    raised_at: Time,
    lowered_at: Time,
    /// The least time from a down-switch to the next probe. It doubles while up-switches fail.
    hold_duration: Duration,
}

#[derive(Clone, Copy)]
struct Ceiling {
    index: RenditionIndex,
    reason: RenditionReason,
}

struct Period {
    started_at: Time,
    peak_lag: Duration,
    has_error: bool,
}

/// What one tick shows of the link.
struct Symptoms {
    /// By how much the lag exceeds its usual peak.
    lag_rise: Duration,
    /// Whether a pong has just met a queue that one block can cause.
    has_slight_queue: bool,
    /// Whether the viewer lags although media arrives. None does in an outage, which no switch would end.
    is_starved: bool,
    /// Whether it is starved, and a pong has just met a queue.
    is_full: bool,
    /// Whether every pong of the last [`MAX_QUEUE_DURATION`] has met a queue.
    has_standing_queue: bool,
    /// The rate of a full link. The bytes of a fetch count only once it is complete, so they give none.
    capacity_kbps: Option<f64>,
    /// The rate of the fastest recent burst, if that does not show the headroom of the current rendition.
    tight_burst_kbps: Option<f64>,
}

/// The read-only input of one tick.
#[derive(Clone, Copy)]
pub(crate) struct PlaybackView<'a> {
    pub now: Time,
    pub catalog: &'a Catalog,
    pub current: RenditionIndex,
    /// The highest rendition that the user allows.
    pub limit: RenditionIndex,
    /// The time since the seal of the oldest incomplete block.
    pub lag: Duration,
    /// Of all renditions.
    pub skipped_chunk_count: u64,
    /// While the cache supplies the stream, the mean time of a fetch as a part of `play_deadline`.
    pub fetch_ratio: Option<f64>,
    pub play_deadline: Duration,
    /// `None` while the splitter is silent or overloaded.
    pub round_trip: Option<Duration>,
}

#[derive(Debug, PartialEq)]
pub(crate) enum RateAction {
    SendPing,
    RequestPadding(PaddingRequest),
}

impl RateController {
    pub fn new() -> Self {
        Self {
            ceiling: None,
            downlink_kbps: None,
            datagrams: ArrivalLog::new(),
            fetches: ArrivalLog::new(),
            periods: VecDeque::new(),
            skipped_chunk_count: 0,
            queue_delay: None,
            queued_times: None,
            pinged_at: Time::MIN,
            probe: None,
            probe_id: 0,
            current: None,
            entered_at: Time::MIN,
            postpones_rise: false,
            busy_at: Time::MIN,
            measured_at: Time::MIN,
            fetched_at: Time::MIN,
            probed_at: Time::MIN,
            probed_burst_kbps: f64::INFINITY,
            raised_at: Time::MIN,
            lowered_at: Time::MIN,
            hold_duration: MIN_PROBE_INTERVAL,
        }
    }

    /// Returns the highest rendition to play, and why no higher one is.
    pub fn get_ceiling(&self) -> Option<(RenditionIndex, RenditionReason)> {
        let max_index =
            (self.current.filter(|_| self.postpones_rise)).unwrap_or(RenditionIndex(u8::MAX));
        (self.ceiling).map(|ceiling| (ceiling.index.min(max_index), ceiling.reason))
    }

    pub fn get_downlink_kbps(&self) -> Option<u32> {
        self.downlink_kbps.map(|rate_kbps| rate_kbps as u32)
    }

    /// Returns the highest bitrate at which a new session is to start.
    pub fn get_start_kbps(&self) -> u32 {
        (self.downlink_kbps.unwrap_or(INITIAL_DOWNLINK_KBPS) / ENTRY_HEADROOM) as u32
    }

    /// Returns whether the link may not carry `bitrate_kbps` with its headers and parity.
    pub fn is_overloaded(&self, bitrate_kbps: u32) -> bool {
        (self.downlink_kbps)
            .is_none_or(|rate_kbps| rate_kbps < f64::from(bitrate_kbps) * WIRE_RATIO)
    }

    pub fn is_probing(&self) -> bool {
        self.probe.is_some()
    }

    pub fn record_datagram(&mut self, now: Time, size: usize) {
        if self.ceiling.is_some() {
            self.datagrams.record_bytes(now..now, size);
            (self.probe.iter_mut()).for_each(|probe| probe.record_bytes(size));
        }
    }

    /// A driver passes a response whole, so its bytes count as spread over the time since the last one.
    pub fn record_fetch(&mut self, now: Time, size: usize) {
        let started_at = std::mem::replace(&mut self.fetched_at, now).max(now - LAG_PERIOD);
        self.fetches.record_bytes(started_at..now, size);
    }

    /// Records how long a pong has waited in the downlink's queue.
    pub fn record_queue_delay(&mut self, delay: Duration) {
        self.queue_delay = self.queue_delay.max(Some(delay));
    }

    pub fn record_padding(&mut self, now: Time, id: u8, sent_at: Time) {
        if let Some(probe) = &mut self.probe {
            probe.record_datagram(now, id, sent_at);
        }
    }

    pub fn poll_action(&mut self, view: PlaybackView) -> Option<RateAction> {
        let now = view.now;
        let ceiling = self.ceiling.get_or_insert(Ceiling {
            index: view.current,
            reason: RenditionReason::Downlink,
        });
        // The link has not been tested with a higher rendition than the user allows.
        ceiling.index = ceiling.index.min(view.limit.max(view.current));
        // A link that has just fallen may fall again, so the hold lasts from the switch itself.
        if self.current > Some(view.current) {
            self.lowered_at = now;
        }
        if self.current.replace(view.current) != Some(view.current) {
            (self.entered_at, self.busy_at) = (now, now);
        }
        let symptoms = self.observe_link(&view);
        self.postpones_rise = symptoms.lag_rise > LAG_PERIOD
            || (view.is_late() && now - self.raised_at < MAX_PROBE_INTERVAL);
        self.cancel_fall(&view);
        let round_trip = view.round_trip.unwrap_or_default();
        if let Some(probe) = self.probe.take_if(|probe| probe.has_ended(now, round_trip)) {
            self.probed_at = now;
            let next_kbps = self.apply_probe(&view, probe.compute_result()?)?;
            return Some(self.start_probe(now, next_kbps));
        }
        if symptoms.is_full {
            self.busy_at = now;
        }
        if let Some(rate_kbps) = symptoms.capacity_kbps {
            self.measured_at = now;
            self.apply_capacity(&view, rate_kbps);
        }
        // The splitter may refuse the probe that would give the rate of a link that fetches fill.
        if symptoms.has_standing_queue && now - self.measured_at > MAX_QUEUE_DURATION {
            let index = RenditionIndex(view.current.0.saturating_sub(1));
            self.lower_ceiling(now, index, RenditionReason::Downlink);
        }
        let is_cache_slow =
            view.fetch_ratio > Some(MAX_FETCH_RATIO) && now - self.entered_at > view.play_deadline;
        if is_cache_slow
            || (symptoms.is_starved && self.is_delivery_failing(&view, symptoms.is_full))
        {
            let index = RenditionIndex(view.current.0.saturating_sub(1));
            self.lower_ceiling(now, index, RenditionReason::Delivery);
        }
        view.round_trip?;
        if let Some(rate_kbps) = self.select_probe_rate(&view, &symptoms) {
            self.probed_burst_kbps = symptoms.tight_burst_kbps.unwrap_or(f64::INFINITY);
            return Some(self.start_probe(now, rate_kbps));
        }
        let is_sample_due = now - self.pinged_at > LAG_PERIOD / 2;
        (symptoms.is_starved || (symptoms.tight_burst_kbps.is_some() && is_sample_due)).then(|| {
            self.pinged_at = now;
            RateAction::SendPing
        })
    }

    fn observe_link(&mut self, view: &PlaybackView) -> Symptoms {
        let (now, lag_rise) = (view.now, self.record_lag(view));
        let has_standing_queue = self.record_queue_sample(now);
        let queue_delay = self.queue_delay.take().unwrap_or_default();
        let get_peaks =
            |window| [&self.datagrams, &self.fetches].map(|log| log.get_peak_kbps(now, window));
        let [datagram_kbps, fetch_kbps] = match lag_rise > MIN_LAG_RISE || view.is_late() {
            true => get_peaks(RATE_WINDOW),
            false => [0.0; 2],
        };
        let is_starved =
            datagram_kbps + fetch_kbps > view.get_bitrate_kbps(RenditionIndex::LOWEST) / 2.0;
        let has_queue = is_starved && queue_delay >= MIN_QUEUE_DELAY;
        // The queue of a probe is the probe's own, but it drains at the link's rate like any other.
        let is_full = has_queue && self.probe.is_none() && now - self.probed_at > LAG_PERIOD;
        // The link may have been idle before the queue formed.
        let busy_duration = queue_delay.clamp(RATE_WINDOW / 3, RATE_WINDOW);
        // One burst on an idle link fills no window, and would give a lower rate.
        let queued_duration =
            (self.queued_times).map_or(Duration::ZERO, |(first, last)| last - first);
        let is_measurable = queued_duration + queue_delay >= RATE_WINDOW / 2;
        let has_slight_queue = queue_delay >= MIN_QUEUE_DELAY / 2;
        let bitrate_kbps = view.get_bitrate_kbps(view.current);
        let may_be_tight = view.current > RenditionIndex::LOWEST
            && (lag_rise > MIN_LAG_RISE / 4 || has_slight_queue);
        Symptoms {
            lag_rise,
            has_slight_queue,
            is_starved,
            is_full,
            has_standing_queue,
            capacity_kbps: (has_queue && is_measurable && fetch_kbps * 2.0 < datagram_kbps)
                .then(|| datagram_kbps.max(get_peaks(busy_duration)[0])),
            tight_burst_kbps: (may_be_tight.then(|| get_peaks(RATE_WINDOW / 5).iter().sum()))
                .filter(|rate_kbps| {
                    (bitrate_kbps / 2.0..bitrate_kbps * MIN_HEADROOM).contains(rate_kbps)
                }),
        }
    }

    /// Returns whether the queue has stood for [`MAX_QUEUE_DURATION`] in the current rendition.
    fn record_queue_sample(&mut self, now: Time) -> bool {
        let Some(delay) = self.queue_delay else {
            return false;
        };
        let started_at = (self.queued_times)
            .filter(|(_, last_at)| now - *last_at <= LAG_PERIOD)
            .map_or(now, |(first_at, _)| first_at);
        self.queued_times = (delay >= MIN_QUEUE_DELAY).then_some((started_at, now));
        // The queue after a switch is that of the previous rendition, and of the blocks that were held back.
        delay >= MIN_QUEUE_DELAY
            && now - started_at.max(self.entered_at + MAX_QUEUE_DURATION) >= MAX_QUEUE_DURATION
    }

    /// Returns whether chunks keep missing their deadline, or are about to. Repeated datagrams can fill a link
    /// that would carry the rendition.
    fn is_delivery_failing(&self, view: &PlaybackView, is_full: bool) -> bool {
        let earlier_lags = self.periods.iter().skip(2).map(|period| period.peak_lag);
        let is_rising = is_full && view.is_late() && earlier_lags.max() < Some(view.lag);
        let errored_count = (self.periods.iter().filter(|period| period.has_error)).count();
        view.now - self.entered_at > view.play_deadline
            && (is_rising || errored_count >= MAX_ERRORED_PERIOD_COUNT)
    }

    fn get_index(&self) -> RenditionIndex {
        (self.ceiling).map_or(RenditionIndex::LOWEST, |ceiling| ceiling.index)
    }

    /// Returns by how much the lag exceeds its usual peak.
    fn record_lag(&mut self, view: &PlaybackView) -> Duration {
        if (self.periods.front()).is_none_or(|period| view.now - period.started_at >= LAG_PERIOD) {
            self.periods.truncate(LAG_PERIOD_COUNT - 1);
            self.periods.push_front(Period {
                started_at: view.now,
                peak_lag: Duration::ZERO,
                has_error: false,
            });
        }
        let previous_count =
            std::mem::replace(&mut self.skipped_chunk_count, view.skipped_chunk_count);
        self.periods[0].peak_lag = self.periods[0].peak_lag.max(view.lag);
        self.periods[0].has_error |= view.skipped_chunk_count > previous_count;
        let peaks = self.periods.iter().skip(1).map(|period| period.peak_lag);
        view.lag
            .saturating_sub(peaks.min().unwrap_or(Duration::MAX))
    }

    /// Takes a rate at which the link was full.
    fn apply_capacity(&mut self, view: &PlaybackView, rate_kbps: f64) {
        self.downlink_kbps = Some(rate_kbps);
        let bitrate_kbps = view.get_bitrate_kbps(view.current);
        if rate_kbps < bitrate_kbps * MIN_HEADROOM || bitrate_kbps == 0.0 {
            // The viewer must also catch up, before the link falls further.
            let lag_ratio = view
                .lag
                .div_duration_f64(view.play_deadline)
                .min(LATE_RATIO);
            let index = view.find_rendition(rate_kbps / (1.0 + 1.5 * lag_ratio));
            self.lower_ceiling(view.now, index, RenditionReason::Downlink);
        }
    }

    /// Keeps the current rendition if the link has shown its headroom again before the keyframe, as it does after
    /// a burst of loss.
    fn cancel_fall(&mut self, view: &PlaybackView) {
        let needed_kbps = view.get_bitrate_kbps(view.current) * MIN_HEADROOM;
        if let Some(ceiling) = &mut self.ceiling
            && ceiling.index < view.current
            && ceiling.reason == RenditionReason::Downlink
            && !view.is_late()
            && (1.0..self.datagrams.get_recent_kbps(view.now, RATE_WINDOW))
                .contains(&(needed_kbps * PROBE_TOLERANCE))
        {
            (ceiling.index, self.downlink_kbps) = (view.current, Some(needed_kbps));
        }
    }

    /// Returns the rate of a longer probe that is to follow at once.
    fn apply_probe(&mut self, view: &PlaybackView, result: ProbeResult) -> Option<f64> {
        if !result.is_lower_bound {
            self.apply_capacity(view, result.rate_kbps * PROBE_TOLERANCE);
        }
        self.downlink_kbps = Some(result.rate_kbps);
        let [possible, confirmed] = [result.rate_kbps, result.rate_kbps.min(result.tested_kbps)]
            .map(|rate_kbps| view.find_rendition(rate_kbps).min(view.limit));
        let needed_kbps = view.get_bitrate_kbps(view.limit) * ENTRY_HEADROOM;
        let may_be_faster = result.rate_kbps > result.tested_kbps * 2.0;
        if self.is_held(view.now) || view.now - self.busy_at < LAG_PERIOD {
            return None;
        }
        if confirmed > self.get_index() {
            self.raised_at = view.now;
            self.ceiling = Some(Ceiling {
                index: confirmed,
                reason: RenditionReason::Downlink,
            });
        }
        let is_promising = possible > self.get_index() || may_be_faster;
        let next_kbps = result.rate_kbps.min(needed_kbps);
        (is_promising && self.get_index() < view.limit && next_kbps > result.tested_kbps)
            .then_some(next_kbps)
    }

    fn lower_ceiling(&mut self, now: Time, index: RenditionIndex, reason: RenditionReason) {
        if index >= self.get_index() {
            return;
        }
        if self.raised_at > self.lowered_at {
            self.hold_duration = match now - self.raised_at < MAX_PROBE_INTERVAL {
                true => (self.hold_duration * 2).min(MAX_PROBE_INTERVAL),
                false => MIN_PROBE_INTERVAL,
            };
        }
        (self.ceiling, self.lowered_at) = (Some(Ceiling { index, reason }), now);
        (self.periods.iter_mut()).for_each(|period| period.has_error = false);
    }

    fn is_held(&self, now: Time) -> bool {
        now - self.lowered_at < self.hold_duration
    }

    /// Returns the rate to test now, if any.
    fn select_probe_rate(&self, view: &PlaybackView, symptoms: &Symptoms) -> Option<f64> {
        let (now, index) = (view.now, self.get_index());
        let get_needed_kbps = |index| view.get_bitrate_kbps(index) * ENTRY_HEADROOM;
        let idle_duration = now - self.probed_at;
        if self.probe.is_some() || index < view.current || now - self.measured_at < LAG_PERIOD {
            return None;
        }
        // Only a probe gives the rate of a link that fetches fill.
        if symptoms.is_full && symptoms.capacity_kbps.is_none() {
            return (view.current > RenditionIndex::LOWEST
                && idle_duration > MIN_PROBE_INTERVAL / 2)
                .then(|| view.get_bitrate_kbps(view.current));
        }
        let has_queue = (self.queued_times).is_some_and(|(_, last_at)| now - last_at < LAG_PERIOD);
        let is_late = symptoms.is_starved && view.is_late();
        let recovery_duration =
            LAG_PERIOD * (1 + u32::from(symptoms.is_starved) + u32::from(is_late));
        if self.is_held(now)
            || (has_queue && symptoms.is_starved && view.fetch_ratio.is_none())
            || index > view.current
            || now - self.busy_at < recovery_duration
            || get_needed_kbps(view.limit) == 0.0
            // A late viewer has no capacity for a probe, and in the lowest rendition no use for one.
            || (is_late && view.current == RenditionIndex::LOWEST && symptoms.lag_rise > MIN_LAG_RISE)
        {
            return None;
        }
        let steady_duration = now - self.lowered_at.max(self.raised_at);
        let interval = (self.downlink_kbps).map_or(MIN_PROBE_INTERVAL, |_| {
            (steady_duration / 3).clamp(MIN_PROBE_INTERVAL, MAX_PROBE_INTERVAL)
        });
        let burst_kbps = (symptoms.tight_burst_kbps).filter(|_| symptoms.has_slight_queue);
        let is_doubtful = is_late || burst_kbps.is_some();
        let interval = match burst_kbps {
            Some(rate_kbps) if rate_kbps < self.probed_burst_kbps * CHANGED_BURST_RATIO => {
                LAG_PERIOD
            }
            _ if is_doubtful => interval / 2,
            _ => interval,
        };
        if idle_duration < interval {
            None
        } else if index < view.limit {
            let rate_kbps = self.downlink_kbps.unwrap_or(INITIAL_DOWNLINK_KBPS);
            Some(rate_kbps.min(get_needed_kbps(view.limit)))
        } else {
            is_doubtful.then(|| get_needed_kbps(view.current))
        }
    }

    fn start_probe(&mut self, now: Time, rate_kbps: f64) -> RateAction {
        self.probe_id = self.probe_id.wrapping_add(1);
        let probe = self.probe.insert(Probe::new(now, self.probe_id, rate_kbps));
        RateAction::RequestPadding(probe.request())
    }
}

impl PlaybackView<'_> {
    fn is_late(&self) -> bool {
        self.lag > self.play_deadline.mul_f64(LATE_RATIO)
    }

    /// Returns 0 in the first seconds of a stream.
    fn get_bitrate_kbps(&self, index: RenditionIndex) -> f64 {
        (self.catalog.renditions.get(index)).map_or(0.0, |entry| entry.bitrate_kbps.into())
    }

    /// Returns the highest rendition to enter on a link of `downlink_kbps`.
    fn find_rendition(&self, downlink_kbps: f64) -> RenditionIndex {
        (self.catalog).find_fitting((downlink_kbps / ENTRY_HEADROOM).round() as u32)
    }
}

#[cfg(test)]
mod tests;
