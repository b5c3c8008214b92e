//! Finds the rate that the splitter's link carries, where that is less than the configured uplink.
//!
//! A queue on the link delays and drops the feed, the heartbeats and the expulsions along with the
//! media, so it must stand in the egress scheduler instead. A longer route, a stalled process or a lossy
//! path looks like congestion too, but does not respond to the rate. Only what responds lowers the limit.

use std::collections::VecDeque;
use std::time::Duration;

use proofcast_proto::{Time, millis};

/// A longer common delay is a queue. Most links hold more, so the reaction precedes the first loss.
const QUEUE_DELAY: Duration = millis(70);

/// A queue has drained below this delay, or by this much. A probe fails at it.
pub const DRAINED_DELAY: Duration = millis(40);

/// A smaller change between two samples is jitter.
const MIN_DELAY_CHANGE: Duration = millis(15);

/// Exceeds the random loss of any path on which the stream plays.
const MAX_LOSS_RATIO: f64 = 0.12;

/// A loss that a lower rate does not reduce to this part is no congestion, and is tolerated for this long.
const RELIEVED_LOSS_RATIO: f64 = 0.75;
const LOSS_TOLERANCE_DURATION: Duration = millis(60_000);

/// The members of a full team need this long for the traffic that shows their loss.
const LOSS_CHECK_TIMEOUT: Duration = millis(20_000);

/// The share of the estimated capacity at which a queue is drained.
const DRAIN_GAIN: f64 = 0.7;

/// A test lowers the rate for steps of this duration, and at most this often.
const TEST_STEP_DURATION: Duration = millis(500);
const MAX_TEST_STEP_COUNT: u32 = 4;

/// This many delayed samples within this time are no accident.
const MIN_DELAYED_SAMPLE_COUNT: usize = 3;
const DELAYED_SAMPLE_RETENTION: Duration = millis(2_000);

/// The time after a cut in which its effect is awaited.
const DRAIN_DURATION: Duration = millis(1_000);

/// A probe sends this multiple of the limit for this long, so a limit doubles within 3 s.
const PROBE_GAIN: f64 = 1.3;
const PROBE_DURATION: Duration = millis(1_000);

/// The pause after a congestion. It doubles with each that follows, until probes succeed in a row.
const MIN_PROBE_INTERVAL: Duration = millis(1_000);
const MAX_PROBE_INTERVAL: Duration = millis(8_000);

/// While nobody is refused, the limit rises only to this multiple of the traffic: 8 streams for the 3 of the turns.
const MAX_HEADROOM_FACTOR: f64 = 2.7;

/// A limit that is higher than that is dropped this long after the last congestion.
const LIMIT_RETENTION: Duration = millis(30_000);

/// The mean rate is measured over this many samples, which take about a second.
const MEAN_SAMPLE_COUNT: usize = 6;
const HISTORY_LENGTH: usize = 5 * MEAN_SAMPLE_COUNT;

/// The first cut within this time leaves the rate that the link carried before. Without a growing delay or
/// a loss it leaves this multiple, so that a false alarm refuses nobody.
const CUT_RETENTION: Duration = millis(6_000);
const PROVEN_RATE_FACTOR: f64 = 1.3;

/// Within this time, only a queue at a further cut or in a probe confirms a first cut.
const CONFIRMATION_TIMEOUT: Duration = millis(10_000);

/// A constant delay with missing bytes may be a full queue, or a longer route and a liar. It justifies this many cuts.
const MAX_UNPROVEN_CUT_COUNT: u32 = 2;

/// Each cut lowers a limit at least to this part, so an overestimate does not persist.
const MAX_CUT_RATIO: f64 = 0.92;

/// Without a sample for this long, nothing is known of the link any more.
const SAMPLE_TIMEOUT: Duration = millis(5_000);

/// A congested link keeps delivering, so a longer pause between samples after one without a delay is an outage.
const MIN_OUTAGE_DURATION: Duration = millis(600);

/// For this long after an outage, connections still retransmit and viewers catch up.
const OUTAGE_RECOVERY_DURATION: Duration = millis(3_000);

/// Carries the signals of a small team.
const MIN_LIMIT_KBPS: f64 = 200.0;

/// What one round of probes shows.
#[derive(Clone, Copy, Debug)]
pub struct LinkSample {
    pub sent_at: Time,
    /// All that the shard had sent by then.
    pub wire_byte_count: u64,
    /// The queueing delay that most members have.
    pub delay: Duration,
    /// The lasting loss that most members have, if they get enough traffic to tell.
    pub loss_ratio: Option<f64>,
    /// Whether most members have recently had a stall, which keeps their loss unknown.
    pub has_stalls: bool,
    /// The sums over the sampled members. One liar can falsify their ratio, so it proves no congestion.
    pub sent_byte_count: u64,
    pub received_byte_count: u64,
}

#[derive(Clone, Copy)]
pub struct LinkLoad {
    /// What the turns and the signals need at least. Only a loss that stays at this rate lowers the limit further.
    pub min_kbps: f64,
    /// The configured uplink.
    pub max_kbps: f64,
    pub has_refused_members: bool,
    /// Whether the load budget is reduced, so that a probe would only add to a queue.
    pub is_overloaded: bool,
}

/// What the egress scheduler applies.
#[derive(Clone, Copy, Debug, Default, PartialEq)]
pub struct LinkControl {
    /// Replaces a higher configured uplink.
    pub limit_kbps: Option<u32>,
    /// The fallback waits while all traffic together exceeds this rate.
    pub throttle_kbps: Option<u32>,
    /// Replaces `limit_kbps` for pacing, but not for planning.
    pub probe_kbps: Option<u32>,
    /// Whether `limit_kbps` may be a false alarm, so that it must end no established reservation.
    pub is_unconfirmed: bool,
}

/// The measurement that no longer describes the link.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Reset {
    Delay,
    Loss,
}

#[derive(Default)]
pub struct LinkEstimator {
    limit_kbps: Option<f64>,
    state: State,
    /// Newest first.
    history: VecDeque<LinkSample>,
    /// When the last sample was handled.
    sampled_at: Time,
    /// Until then the samples show the aftermath of an outage.
    recovered_at: Option<Time>,
    /// The sending times of the recent samples that showed a queue.
    delayed_times: Vec<Time>,
    loss_check: Option<LossCheck>,
    /// Of the first cut in a series without a queue. A sample can show less loss by chance.
    first_loss_check: Option<LossCheck>,
    /// A loss ratio that did not respond to the rate, and until when it is tolerated.
    tolerated_loss: Option<(f64, Time)>,
    probe_interval: Duration,
    /// When the link was last congested.
    congested_at: Time,
    cut_at: Option<Time>,
    unconfirmed_until: Option<Time>,
    /// Since the last sample without a delay.
    unproven_cut_count: u32,
}

#[derive(Clone, Copy, Default)]
#[expect(clippy::large_enum_variant, reason = "a shard has one")]
enum State {
    #[default]
    Idle,
    Testing(Test),
    Draining,
    Probing {
        started_at: Time,
    },
}

/// Throttles the fallback, to see whether a delay responds.
#[derive(Clone, Copy)]
struct Test {
    started_at: Time,
    step_count: u32,
    throttle_kbps: f64,
    /// The last sample before the delay, and the first and the last with it.
    before: LinkSample,
    first: LinkSample,
    last: LinkSample,
    peak_delay: Duration,
    rise_count: u32,
}

/// A cut for loss, until the loss after it is known.
#[derive(Clone, Copy)]
struct LossCheck {
    loss_ratio: f64,
    previous_limit_kbps: Option<f64>,
    expires_at: Time,
}

impl LinkEstimator {
    pub fn poll_control(&mut self, now: Time) -> LinkControl {
        if !self.history.is_empty() && now - self.sampled_at > SAMPLE_TIMEOUT {
            *self = Self::default();
        }
        let scale_limit = |gain: f64| self.limit_kbps.map(|limit| (limit * gain) as u32);
        let mut control = LinkControl {
            limit_kbps: scale_limit(1.0),
            is_unconfirmed: self
                .unconfirmed_until
                .is_some_and(|until| now < until || self.loss_check.is_some()),
            ..LinkControl::default()
        };
        match self.state {
            State::Testing(test) => {
                control.throttle_kbps = Some(test.throttle_kbps.max(MIN_LIMIT_KBPS) as u32)
            }
            State::Draining if self.history[0].delay >= DRAINED_DELAY => {
                control.throttle_kbps = scale_limit(DRAIN_GAIN)
            }
            State::Probing { .. } => control.probe_kbps = scale_limit(PROBE_GAIN),
            State::Idle | State::Draining => {}
        }
        control
    }

    pub fn handle_sample(
        &mut self,
        now: Time,
        sample: LinkSample,
        load: LinkLoad,
    ) -> Option<Reset> {
        let pause = now - std::mem::replace(&mut self.sampled_at, now);
        if pause >= MIN_OUTAGE_DURATION
            && (self.history.front()).is_some_and(|last| last.delay < DRAINED_DELAY)
        {
            (self.state, self.recovered_at) = (State::Idle, Some(now + OUTAGE_RECOVERY_DURATION));
        }
        self.history.truncate(HISTORY_LENGTH);
        self.history.push_front(sample);
        if self.recovered_at > Some(now) {
            return Some(Reset::Loss);
        }
        let previous = *self.history.get(1)?;
        // A link that is known to be narrow gets no benefit of the doubt.
        let has_queue = sample.delay >= self.limit_kbps.map_or(QUEUE_DELAY, |_| DRAINED_DELAY);
        self.delayed_times
            .retain(|time| sample.sent_at - *time < DELAYED_SAMPLE_RETENTION);
        (self.delayed_times).extend(has_queue.then_some(sample.sent_at));
        self.check_loss(now, sample);
        if sample.delay < DRAINED_DELAY {
            self.unproven_cut_count = 0;
        }
        let tolerated_ratio =
            (self.tolerated_loss.filter(|(_, until)| now < *until)).map_or(0.0, |(ratio, _)| ratio);
        let loss_ratio =
            (sample.loss_ratio).filter(|ratio| *ratio > MAX_LOSS_RATIO + tolerated_ratio);

        match (self.state, loss_ratio) {
            (State::Probing { .. }, _) if loss_ratio.is_some() || sample.delay >= DRAINED_DELAY => {
                self.delayed_times.clear();
                self.unconfirmed_until.take_if(|_| has_queue);
                return self.start_draining(now);
            }
            (State::Probing { started_at }, _) if sample.sent_at - started_at >= PROBE_DURATION => {
                self.limit_kbps = (self.limit_kbps.map(|limit| limit * PROBE_GAIN))
                    .filter(|limit| *limit < load.max_kbps);
                self.probe_interval /= 2;
                self.first_loss_check = None;
                self.state = State::Idle;
                self.start_probe(now, load);
            }
            (_, Some(loss_ratio)) => {
                self.loss_check = Some(LossCheck {
                    loss_ratio,
                    previous_limit_kbps: self.limit_kbps,
                    expires_at: now + LOSS_CHECK_TIMEOUT,
                });
                self.first_loss_check = self.first_loss_check.or(self.loss_check);
                let capacity_kbps = self.compute_mean_kbps() * (1.0 - loss_ratio).max(0.5);
                let min_kbps = match self.limit_kbps.is_some_and(|limit| limit <= load.min_kbps) {
                    true => MIN_LIMIT_KBPS,
                    false => load.min_kbps,
                };
                return self.cut_limit(now, capacity_kbps, min_kbps, 1.0);
            }
            (State::Testing(test), _) => return self.continue_test(now, test, sample, load),
            (State::Draining, _) if sample.sent_at - self.congested_at >= DRAIN_DURATION => {
                self.delayed_times.retain(|_| has_queue);
                self.state = State::Idle
            }
            (State::Idle, _) if has_queue => {
                self.state = State::Testing(Test {
                    started_at: now,
                    step_count: 1,
                    throttle_kbps: sample.compute_delivered_kbps(previous) * DRAIN_GAIN,
                    before: previous,
                    first: sample,
                    last: sample,
                    peak_delay: sample.delay,
                    rise_count: u32::from((DRAINED_DELAY..sample.delay).contains(&previous.delay)),
                });
            }
            (State::Idle, _) if now - self.congested_at >= DRAIN_DURATION + self.probe_interval => {
                self.start_probe(now, load)
            }
            _ => {}
        }
        None
    }

    fn continue_test(
        &mut self,
        now: Time,
        mut test: Test,
        sample: LinkSample,
        load: LinkLoad,
    ) -> Option<Reset> {
        test.rise_count += u32::from(sample.delay >= test.peak_delay + MIN_DELAY_CHANGE);
        test.peak_delay = test.peak_delay.max(sample.delay);
        if sample.delay >= DRAINED_DELAY {
            test.last = sample;
        }
        let is_draining =
            sample.delay < DRAINED_DELAY || sample.delay + DRAINED_DELAY <= test.peak_delay;
        let is_lasting =
            test.rise_count > 0 || self.delayed_times.len() >= MIN_DELAYED_SAMPLE_COUNT;
        let is_step_over = sample.sent_at - test.started_at >= TEST_STEP_DURATION * test.step_count;
        // A full queue keeps its delay while it drops datagrams, and while TCP refills it.
        let delivery_ratio = sample.compute_delivery_ratio(test.first);
        let is_dropping = is_step_over
            && delivery_ratio < 1.0 - MAX_LOSS_RATIO
            && self.unproven_cut_count < MAX_UNPROVEN_CUT_COUNT;
        if test.rise_count > 1 || (is_draining && is_lasting) || is_dropping {
            self.unproven_cut_count += u32::from(is_dropping);
            // The link has been busy between two samples with a delay, and may have idled before them.
            let starts = [test.before, test.first]
                .into_iter()
                .filter(|start| start.sent_at < test.last.sent_at);
            let capacity_kbps = starts
                .map(|start| test.last.compute_delivered_kbps(start))
                .fold(MIN_LIMIT_KBPS, f64::max);
            let proven_factor = match test.rise_count > 0 || is_dropping {
                true => 1.0,
                false => PROVEN_RATE_FACTOR,
            };
            return self.cut_limit(now, capacity_kbps, load.min_kbps, proven_factor);
        }
        if sample.delay < DRAINED_DELAY {
            self.state = State::Idle;
            return None;
        }
        if is_step_over {
            let has_backlog = (delivery_ratio - 1.0).abs() > MAX_LOSS_RATIO;
            let is_steady =
                test.rise_count == 0 && sample.delay + MIN_DELAY_CHANGE > test.peak_delay;
            if test.step_count == MAX_TEST_STEP_COUNT || (is_steady && !has_backlog) {
                self.state = State::Idle;
                self.delayed_times.clear();
                return Some(Reset::Delay);
            }
            test.step_count += 1;
            test.throttle_kbps *= DRAIN_GAIN;
        }
        self.state = State::Testing(test);
        None
    }

    /// Undoes a cut that has not reduced the loss, and a series of cuts after which the first loss is back.
    fn check_loss(&mut self, now: Time, sample: LinkSample) {
        (self.first_loss_check)
            .take_if(|check| now >= check.expires_at || sample.delay >= DRAINED_DELAY);
        // Connections that keep stalling show that the loss has stayed, although they hide its ratio.
        let is_unchanged = sample.has_stalls && now - self.congested_at >= OUTAGE_RECOVERY_DURATION;
        let loss_ratio = (sample.loss_ratio).or(self
            .loss_check
            .filter(|_| is_unchanged)
            .map(|check| check.loss_ratio));
        let checks = [
            (self.first_loss_check).filter(|_| !matches!(self.state, State::Probing { .. })),
            (self.loss_check).take_if(|check| loss_ratio.is_some() || now >= check.expires_at),
        ];
        if let Some(loss_ratio) = loss_ratio
            && let Some(check) = (checks.into_iter().flatten())
                .find(|check| loss_ratio > check.loss_ratio * RELIEVED_LOSS_RATIO)
        {
            self.limit_kbps = check.previous_limit_kbps;
            self.tolerated_loss = Some((loss_ratio, now + LOSS_TOLERANCE_DURATION));
            (self.first_loss_check).take_if(|first| first.expires_at == check.expires_at);
            self.cut_at.take_if(|_| self.limit_kbps.is_none());
        }
    }

    fn cut_limit(
        &mut self,
        now: Time,
        capacity_kbps: f64,
        mut min_kbps: f64,
        proven_factor: f64,
    ) -> Option<Reset> {
        if self.limit_kbps.is_none() || self.cut_at < Some(now - CUT_RETENTION) {
            self.unconfirmed_until = Some(now + CONFIRMATION_TIMEOUT);
        } else if self.history[0].delay >= DRAINED_DELAY || self.first_loss_check.is_none() {
            self.unconfirmed_until = None;
        }
        // The older half of the history precedes the congestion.
        if self.cut_at.replace(now) < Some(now - CUT_RETENTION)
            && self.history.len() > HISTORY_LENGTH
        {
            let proven_kbps =
                self.history[HISTORY_LENGTH / 2].compute_sent_kbps(self.history[HISTORY_LENGTH]);
            min_kbps = min_kbps.max(proven_kbps * proven_factor);
        }
        let limit_kbps = self.limit_kbps.unwrap_or(f64::MAX);
        self.limit_kbps = Some(
            capacity_kbps
                .min(limit_kbps * MAX_CUT_RATIO)
                .max(min_kbps)
                .min(limit_kbps),
        );
        self.start_draining(now)
    }

    fn start_draining(&mut self, now: Time) -> Option<Reset> {
        (self.state, self.congested_at) = (State::Draining, now);
        self.probe_interval =
            (self.probe_interval * 2).clamp(MIN_PROBE_INTERVAL, MAX_PROBE_INTERVAL);
        Some(Reset::Loss)
    }

    /// Starts none unless a higher limit would be of use.
    fn start_probe(&mut self, now: Time, load: LinkLoad) {
        let needed_kbps = match load.has_refused_members {
            true => f64::MAX,
            false => self.compute_mean_kbps().max(load.min_kbps) * MAX_HEADROOM_FACTOR,
        };
        if load.is_overloaded {
            return;
        }
        if self.loss_check.is_none() && self.limit_kbps.is_some_and(|limit| limit < needed_kbps) {
            self.state = State::Probing { started_at: now };
        } else if now - self.congested_at >= LIMIT_RETENTION && self.limit_kbps >= Some(needed_kbps)
        {
            self.limit_kbps = None;
        }
    }

    fn compute_mean_kbps(&self) -> f64 {
        self.history[0]
            .compute_sent_kbps(self.history[MEAN_SAMPLE_COUNT.min(self.history.len() - 1)])
    }
}

impl LinkSample {
    fn compute_sent_kbps(self, earlier: Self) -> f64 {
        let byte_count = self.wire_byte_count.saturating_sub(earlier.wire_byte_count);
        byte_count as f64
            / 125.0
            / (self.sent_at - earlier.sent_at)
                .max(millis(1))
                .as_secs_f64()
    }

    /// Returns the share of the bytes since `earlier` that have arrived, within limits that bound a lie.
    fn compute_delivery_ratio(self, earlier: Self) -> f64 {
        let received_count = self.received_byte_count - earlier.received_byte_count;
        let sent_count = self.sent_byte_count - earlier.sent_byte_count;
        ((received_count + 1) as f64 / (sent_count + 1) as f64).clamp(0.3, 1.5)
    }

    /// Returns the rate at which the bytes since `earlier` have arrived.
    fn compute_delivered_kbps(self, earlier: Self) -> f64 {
        let send_duration = (self.sent_at - earlier.sent_at).max(millis(1));
        let arrival_duration = (send_duration + self.delay).saturating_sub(earlier.delay);
        let stretch = arrival_duration
            .div_duration_f64(send_duration)
            .clamp(0.5, 3.0);
        self.compute_sent_kbps(earlier) * self.compute_delivery_ratio(earlier) / stretch
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the limit after 5 s without a delay, and then samples with `delays_ms` that begin after `pause_ms`.
    fn estimate_limit(pause_ms: u64, delays_ms: &[u64]) -> Option<u32> {
        let (mut estimator, mut now) = (LinkEstimator::default(), Time::ZERO);
        let load = LinkLoad {
            min_kbps: 1_000.0,
            max_kbps: 100_000.0,
            has_refused_members: false,
            is_overloaded: false,
        };
        for (index, delay_ms) in (0..).zip([0; 30].iter().chain(delays_ms)) {
            now = now + millis(if index == 30 { pause_ms } else { 170 });
            let sample = LinkSample {
                sent_at: Time::ZERO + millis(170 * index),
                wire_byte_count: 200_000 * index,
                delay: millis(*delay_ms),
                loss_ratio: Some(0.0),
                has_stalls: false,
                sent_byte_count: 0,
                received_byte_count: 0,
            };
            estimator.handle_sample(now, sample, load);
        }
        estimator.poll_control(now).limit_kbps
    }

    #[test]
    fn growing_queue_sets_a_limit_and_the_aftermath_of_an_outage_does_not() {
        assert!(estimate_limit(250, &[80, 160, 240]).is_some());
        assert_eq!(estimate_limit(1_300, &[1_200, 900, 600, 300, 0]), None);
    }
}
